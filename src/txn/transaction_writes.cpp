// The members of Transaction that change data.
#include "base/error.h"
#include "tree/builder.h"
#include "tree/descent.h"
#include "tree/structure.h"
#include "txn/core.h"
#include "txn/graveyard.h"
#include "txn/row_access.h"
#include "txn/transaction.h"

namespace baton::txn {

namespace {

using tree::LatchedEntry;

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

}  // namespace

bool Transaction::insert(const View& view, TreeId tree, std::string_view key,
                         std::string_view value) {
  require_room(core_, tree, id());
  return RowAccess(*this, view, tree, key).insert(value);
}

std::size_t Transaction::insert_run(const View& view, TreeId tree, std::span<const Entry> rising) {
  require_room(core_, tree, id());
  return RowAccess(*this, view, tree, rising.front().key).insert_run(rising);
}

Outcome Transaction::update(const View& view, TreeId tree, std::string_view key,
                            std::string_view value, Basis basis, std::string& newest,
                            LockMode mode) {
  require_room(core_, tree, id());
  return RowAccess(*this, view, tree, key).update(value, mode, basis, newest);
}

Outcome Transaction::erase(const View& view, TreeId tree, std::string_view key, Basis basis,
                           std::string& newest, std::optional<std::string_view> moved_to) {
  require_room(core_, tree, id());
  return RowAccess(*this, view, tree, key).erase(moved_to, basis, newest);
}

Outcome Transaction::lock(const View& view, TreeId tree, std::string_view key, LockMode mode,
                          WaitPolicy policy, Basis basis, std::string& newest) {
  return RowAccess(*this, view, tree, key).lock(mode, policy, basis, newest);
}

Outcome Transaction::follow(const View& view, TreeId tree, std::string& key, LockMode mode,
                            WaitPolicy policy, std::string& newest) {
  for (std::optional<tree::Stamp> move;; key = newest) {
    RowAccess access(*this, view, tree, key, move);
    const Outcome outcome = access.lock(mode, policy, Basis::kView, newest);
    if (outcome != Outcome::kMoved) {
      return outcome == Outcome::kChanged ? Outcome::kDone : outcome;
    }
    move = access.move();
  }
}

// A grave is logged before its transaction's first version, so a crash between the two lets the ID
// be assigned again. The log's end has risen since, which keeps the keys apart.
std::string Transaction::next_grave_key() {
  return grave_key(writer_id(), raw(core_.log.appended()));
}

TreeId Transaction::create_tree() {
  require_primary();
  const View view = newest_view();
  const std::string key = next_grave_key();
  const TreeId tree = plant_with_grave(core_.forest, id(), key);
  std::string unused;
  erase(view, kGraveyardTree, key, Basis::kNewest, unused);
  return tree;
}

TreeId Transaction::build_tree(absl::FunctionRef<std::optional<Entry>()> next) {
  const TreeId tree = create_tree();
  tree::Builder builder(core_.forest, tree);
  while (const std::optional<Entry> entry = next()) {
    RowAccess::check_sizes(entry->key, entry->value.size());
    require_room(core_, tree, id());
    builder.add(entry->key, entry->value);
  }
  builder.finish();
  return tree;
}

void Transaction::drop_tree(TreeId tree) {
  require_primary();
  const std::uint64_t bytes = tree::estimate_pages(core_.forest, tree) * pages::kPageBytes;
  insert(newest_view(), kGraveyardTree, next_grave_key(), grave_value(tree, bytes));
}

void Transaction::log_message(std::string_view message) {
  require_primary();
  require_room(core_, TreeId{tree::kFixedTrees + 1}, id());
  secure_id();  // Or else, after a crash, another transaction could commit its pieces.
  log_change(message);
}

Lsn Transaction::write_counter(std::string_view key, std::string_view value) {
  require_primary();
  RowAccess::check_sizes(key, value.size());
  tree::PageChange change(core_.forest);
  LatchedEntry::find(core_.forest, kCounterTree, key, value.size()).value().put(change, {}, value);
  return change.commit();
}

void Transaction::create_counter(std::string_view key) {
  require_primary();
  const View view = newest_view();
  const std::string grave = next_grave_key();
  dig_counter_grave(core_.forest, id(), grave, key);
  std::string unused;
  erase(view, kGraveyardTree, grave, Basis::kNewest, unused);
}

void Transaction::drop_counter(std::string_view key) {
  require_primary();
  insert(newest_view(), kGraveyardTree, next_grave_key(), counter_grave_value(key));
}

bool Transaction::read_counter(std::string_view key, std::string& value) const {
  tree::Stamp stamp;
  return tree::read_entry(core_.forest, kCounterTree, key, stamp, value);
}

}  // namespace baton::txn
