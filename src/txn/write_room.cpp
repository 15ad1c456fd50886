#include "txn/write_room.h"

#include "base/error.h"
#include "txn/core.h"

namespace baton::txn {
namespace {

void refuse_if_full(const Core& core) {
  using Peers = pages::Room::Peers;
  const auto refusal = [](std::string_view why) {
    return SqlError(sqlstate::kDiskFull, "could not write: {}", why)
        .with_hint("Writes are taken again as soon as there is room.");
  };
  const pages::Room& room = core.forest.pool.room();
  if (room.is_short()) [[unlikely]] {
    throw refusal("the disk is full");
  }
  if (core.log.replicas_full() || room.are_full(Peers::kVoters)) [[unlikely]] {
    throw refusal("the synchronous replicas' disks are full");
  }
  if (room.are_full(Peers::kPageServers)) [[unlikely]] {
    throw refusal("the page servers' disks are full");
  }
  if (core.log.is_overgrown()) [[unlikely]] {
    throw SqlError(sqlstate::kConfigurationLimitExceeded,
                   "could not write: too much log has not reached a checkpoint")
        .with_detail("A page server is away, or the disk cannot keep up with the writes.")
        .with_hint("Writes are taken again as soon as the log can be let go.");
  }
}

}  // namespace

// The catalog stays open, so that tables and replication slots can be dropped.
void require_room(const Core& core, TreeId tree, TxnId writer) {
  if (raw(tree) > tree::kFixedTrees && core.order.leading()) {
    using Holds = pages::Room::Holds;
    core.forest.pool.room().slow_down(writer == TxnId{} ? Holds::kNothing : Holds::kLocks);
    for (refuse_if_full(core); core.forest.pool.room().must_wait(); refuse_if_full(core)) {
      pages::Room::pause();
    }
  }
  core.log.await_allowance();
}

}  // namespace baton::txn
