#include "txn/write_room.h"

#include <absl/cleanup/cleanup.h>

#include "base/error.h"
#include "base/schedule_point.h"
#include "runtime/delay.h"
#include "tree/page_change.h"
#include "txn/core.h"

namespace baton::txn {
namespace {

void await_log_file() {
  runtime::delay_for(runtime::Delay::kLogFile, std::chrono::milliseconds(5),
                     runtime::Interruptible::kYes);
}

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

// Voters with no room for another file can save only what fits in the present one. A primary whose
// log went further would step down, and then no node would answer. A change leaves room for its
// own rollback, and for cleanup. A small one leaves little, since it may be the drop that helps.
void refuse_beyond_voters_file(Core& core, TxnId writer) {
  const pages::Room& room = core.forest.pool.room();
  const std::uint64_t segment_bytes = core.options.storage.log_segment_bytes;
  if (!room.are_full(pages::Room::Peers::kVoters) || room.has_a_voter_free(segment_bytes))
      [[likely]] {
    return;
  }
  std::map<TxnId, VersionSpan> writers;
  core.participants.list_writers(0, writers);
  const std::uint64_t undo_bytes = writers[writer].undo_log_bytes;
  const Lsn end = core.log.appended() + undo_bytes +
                  std::min(segment_bytes / 128 + 16 * undo_bytes, segment_bytes / 16);
  if (raw(end) / segment_bytes != raw(core.log.saved()) / segment_bytes) {
    throw SqlError(sqlstate::kDiskFull,
                   "could not write: the synchronous replicas' disks have no room for more log")
        .with_hint("Writes are taken again as soon as there is room.");
  }
}

}  // namespace

// The catalog stays open, so that tables and replication slots can be dropped.
void require_room(Core& core, TreeId tree, TxnId writer) {
  runtime::check_may_be_delayed();
  if (raw(tree) > tree::kFixedTrees && core.order.leading()) {
    using Holds = pages::Room::Holds;
    core.forest.pool.room().slow_down(writer == TxnId{} ? Holds::kNothing : Holds::kLocks);
    do {
      refuse_if_full(core);
    } while (core.forest.pool.room().pause_if_due());
  } else if (tree == kCatalogTree && core.order.leading()) {
    refuse_beyond_voters_file(core, writer);
  }
  core.log.await_allowance();
  while (core.holds_on_writers.load(std::memory_order_relaxed) != 0) [[unlikely]] {
    await_log_file();
  }
}

bool refuses_writes(const Core& core) try {
  refuse_if_full(core);
  return false;
} catch (const SqlError&) {
  return true;
}

Lsn commit_schema_change(Core& core, const Commit& commit) {
  log::Log& log = core.log;
  const std::uint64_t segment_bytes = core.options.storage.log_segment_bytes;
  const auto segment_of = [&](Lsn position) { return raw(position) / segment_bytes; };
  // Half is for the log's seal, and half for the commit and whatever others append meanwhile.
  const std::uint64_t margin = std::min<std::uint64_t>(64 << 10, segment_bytes / 4);
  const Deadline overdue = after(std::chrono::seconds(2));
  bool holds_writers = false;
  const absl::Cleanup lets_them_go = [&] { core.holds_on_writers -= holds_writers ? 1 : 0; };
  while (true) {
    refuse_beyond_voters_file(core, commit.id);
    if (const auto segment = segment_of(log.durable());
        segment == segment_of(log.appended() + margin)) {
      schedule_point("commit.found_room");
      const Lsn latest{(segment + 1) * segment_bytes - margin / 2};
      if (const Lsn end = core.order.append_schema_change(commit, latest); end != Lsn{}) {
        return end;
      }
    }
    if (Clock::now() > overdue && core.options.storage.disk->is_out_of_room()) {
      throw SqlError(sqlstate::kDiskFull, "could not commit: the disk has no room for more log")
          .with_hint("The transaction has been rolled back.");
    }
    if (Clock::now() > overdue && !std::exchange(holds_writers, true)) {
      ++core.holds_on_writers;
      schedule_point("commit.holds_writers");
    }
    // Records that change no page go first into the next file, and wait in the commit's place.
    while (segment_of(log.appended()) != segment_of(log.appended() + margin)) {
      tree::PageChange(core.forest).commit();
    }
    log.request_flush();
    await_log_file();
  }
}

}  // namespace baton::txn
