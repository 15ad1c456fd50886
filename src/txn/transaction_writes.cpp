// The members of Transaction that change data.
#include <absl/cleanup/cleanup.h>

#include "base/error.h"
#include "runtime/task.h"
#include "tree/descent.h"
#include "tree/structure.h"
#include "txn/core.h"
#include "txn/graveyard.h"
#include "txn/private_row_access.h"
#include "txn/row_access.h"
#include "txn/seen_stored_tree.h"
#include "txn/transaction.h"
#include "txn/tree_build.h"
#include "txn/validator.h"
#include "txn/write_room.h"

namespace baton::txn {

using tree::LatchedEntry;

namespace {

enum class RowUse : bool { kLock, kChange };

// Gives `call` the access to one entry that suits its tree.
template <RowUse Use, class Call>
auto with_row(Transaction& transaction, const TreeView& tree, std::string_view key, Call call,
              const std::optional<tree::Stamp>& move = std::nullopt) {
  if (is_private(tree.id())) [[unlikely]] {
    return call(PrivateRowAccess(transaction.private_trees(), tree.view(), tree.id(), key));
  }
  if constexpr (Use == RowUse::kChange) {
    require_room(transaction.store().core(), tree.id(), transaction.id());
  }
  return call(RowAccess(transaction, tree.view(), tree.id(), key, move));
}

}  // namespace

void Transaction::note_written(const KeySpan& span) {
  if (holds_rows(span.tree)) {
    written_.add(span);
  }
}

// An insert that fails has read the key, and a serializable writer must find it in its snapshot.
bool Transaction::note_insert(const TreeView& tree, std::string_view key, bool is_done) {
  if (is_done) {
    note_written(KeySpan::of_key(tree.id(), key));
  } else if (std::string unused; validator_ != nullptr && holds_rows(tree.id()) &&
                                 !tree.read(key, unused) && !tree.has_written(key) &&
                                 tree.view().transaction_pin_ != nullptr) {
    depend_on(core_.order.last_ending());
    throw concurrent_change("update");
  }
  return is_done;
}

bool Transaction::insert(const View& view, TreeId tree, std::string_view key,
                         std::string_view value) {
  return note_insert(view.of(tree), key,
                     with_row<RowUse::kChange>(*this, view.of(tree), key,
                                               [&](auto&& row) { return row.insert(value); }));
}

std::optional<bool> Transaction::try_insert(const View& view, TreeId tree, const Entry& entry,
                                            std::string& unfinished) {
  const std::optional<bool> is_done = with_row<RowUse::kChange>(
      *this, view.of(tree), entry.key,
      [&](auto&& row) { return row.try_insert(entry.value, unfinished); });
  return is_done ? std::optional(note_insert(view.of(tree), entry.key, *is_done)) : std::nullopt;
}

bool Transaction::insert_unused(const View& view, TreeId tree, const Entry& entry) {
  return note_insert(view.of(tree), entry.key,
                     with_row<RowUse::kChange>(*this, view.of(tree), entry.key, [&](auto&& row) {
                       return row.insert_unused(entry.value);
                     }));
}

std::size_t Transaction::insert_run(const View& view, TreeId tree, std::span<const Entry> rising) {
  constexpr std::size_t kMostSingleKeys = 32;
  const std::size_t count = with_row<RowUse::kChange>(
      *this, view.of(tree), rising.front().key, [&](auto&& row) { return row.insert_run(rising); });
  if (count > kMostSingleKeys) {
    note_written({tree, rising.front().key, rising[count - 1].key, KeySpan::End::kIncluded});
    return count;
  }
  for (const Entry& entry : rising.first(std::max<std::size_t>(count, 1))) {
    note_insert(view.of(tree), entry.key, count != 0);
  }
  return count;
}

// Their keys are not noted. Whoever reads one has read its row.
void Transaction::put_for_rows(const View& view, TreeId tree, std::span<const Entry> entries,
                               Expect expected) {
  while (!entries.empty()) {
    const auto& [key, value] = entries.front();
    std::size_t count = 0;
    if (is_private(tree)) [[unlikely]] {
      count = insert_run(view, tree, entries);
      if (std::string unused; count == 0) {
        update(view, tree, key, value, Basis::kNewest, unused);
      }
    } else {
      require_room(core_, tree, id());
      RowAccess first(*this, view, tree, key);
      count = entries.size() > 1 ? first.insert_absent(entries) : 0;
      if (count == 0) {
        first.put(value, expected);
      }
    }
    entries = entries.subspan(std::max<std::size_t>(count, 1));
    if (!entries.empty()) {
      expected = Expect::kEntry;
      runtime::yield_point();
    }
  }
}

Outcome Transaction::update(const View& view, TreeId tree, std::string_view key,
                            std::string_view value, Basis basis, std::string& newest,
                            LockMode mode) {
  const Outcome outcome = with_row<RowUse::kChange>(*this, view.of(tree), key, [&](auto&& row) {
    return row.update(value, mode, basis, newest);
  });
  if (outcome == Outcome::kDone) {
    note_written(KeySpan::of_key(tree, key));
  }
  return outcome;
}

Outcome Transaction::erase(const View& view, TreeId tree, std::string_view key, Basis basis,
                           std::string& newest, std::optional<std::string_view> moved_to) {
  const Outcome outcome = with_row<RowUse::kChange>(
      *this, view.of(tree), key, [&](auto&& row) { return row.erase(moved_to, basis, newest); });
  if (outcome == Outcome::kDone) {
    note_written({.tree = tree, .first = key, .last = key, .is_erased = true});
  }
  return outcome;
}

// A row that SKIP LOCKED takes is read like any other, since a rollback may free it again.
Outcome Transaction::lock(const View& view, TreeId tree, std::string_view key, LockMode mode,
                          WaitPolicy policy, Basis basis, std::string& newest) {
  const Outcome outcome = with_row<RowUse::kLock>(
      *this, view.of(tree), key, [&](auto&& row) { return row.lock(mode, policy, basis, newest); });
  if (policy == WaitPolicy::kSkipLocked && validator_ != nullptr && holds_rows(tree)) [[unlikely]] {
    outcome == Outcome::kBusy ? validator_->note_skipped(tree, key)
                              : validator_->note(KeySpan::of_key(tree, key), ReadUse::kResult);
  }
  return outcome;
}

Outcome Transaction::follow(const View& view, TreeId tree, std::string& key, LockMode mode,
                            WaitPolicy policy, std::string& newest) {
  for (std::optional<tree::Stamp> move;; key = newest) {
    const auto lock_row = [&](auto&& row) {
      const Outcome locked = row.lock(mode, policy, Basis::kView, newest);
      move = row.move();
      return locked;
    };
    const Outcome outcome = with_row<RowUse::kLock>(*this, view.of(tree), key, lock_row, move);
    if (outcome != Outcome::kMoved) {
      return outcome == Outcome::kChanged ? Outcome::kDone : outcome;
    }
  }
}

SavedRow Transaction::find_saved_row(const TreeView& changed, std::string_view key) {
  constexpr int kMostOwnVersions = 8;
  using enum SavedRow::Kind;
  if (is_private(changed.id())) {
    return {.kind = kSame};
  }
  SavedRow row;
  View& view = row.view.emplace(View(core_, self_.id, dependencies_, changed.view().statement_));
  view.private_trees_ = &private_;
  view.own_pin_.emplace(pin_published());
  tree::Stamp stamp;
  SeenStoredTree(view.of(changed.id())).copy([&](tree::Forest& forest, TreeId id) {
    return tree::read_entry(forest, id, key, stamp, row.value);
  });
  std::optional<std::uint32_t> earlier_statement;
  for (int versions = 0; view.is_own(stamp); ++versions) {
    if (stamp.previous == tree::VersionAddress{} || versions == kMostOwnVersions) {
      return {.kind = versions == kMostOwnVersions ? kUnknown : kSame};
    }
    earlier_statement = versions == 1 ? stamp.statement : earlier_statement;
    view.step_back(stamp, row.value, false);
  }
  if (view.snapshot().finished(stamp.writer)) {
    return {.kind = kSame};
  }
  if (!stamp.has(tree::Stamp::kOnSavedRow)) {
    return {.kind = kUnknown};
  }
  while (!view.sees(stamp) && stamp.previous != tree::VersionAddress{}) {
    view.step_back(stamp, row.value, true);
  }
  row.writer = stamp.writer;
  if (earlier_statement) {
    const auto noted = std::ranges::find_if(own_changes_, [&](const OwnChanges& each) {
      return each.writer == id() && each.statement == earlier_statement &&
             each.saved_writer == row.writer && each.tree == changed.id() && each.key == key;
    });
    if (noted == own_changes_.end()) {
      return {.kind = kUnknown};
    }
    row.own_changes = noted->changes;
  }
  row.kind = view.resolve(stamp, row.value) ? kOlder : kUnknown;
  return row;
}

void Transaction::note_own_changes(const TreeView& changed, std::string_view key,
                                   const SavedRow& saved, std::string changes) {
  constexpr std::size_t kMostRows = 4;
  constexpr std::size_t kMostBytes = 1024;
  if (own_changes_.size() == kMostRows) {
    own_changes_.erase(own_changes_.begin());
  }
  if (key.size() + changes.size() <= kMostBytes) {
    own_changes_.push_back({id(), changed.view().statement_, saved.writer, changed.id(),
                            std::string(key), std::move(changes)});
  }
}

void Transaction::outwait_writers(TreeId tree, std::string_view key) {
  with_row<RowUse::kLock>(*this, newest_view().of(tree), key,
                          [](auto&& row) { row.await_no_writer(); });
}

void Transaction::run_alone(const LockName& name, absl::FunctionRef<void()> brief) {
  if (is_private(name.tree)) {
    return brief();
  }
  Grant grant;
  if (core_.locks.request(self_.locker,
                          {.name = name, .mode = LockMode::kUpdate, .outlasts_others = true},
                          grant) == LockTable::Result::kQueued) {
    core_.locks.wait(self_.locker, grant, {});
  }
  const absl::Cleanup release = [&] {
    runtime::WakeBatch wakes;
    core_.locks.release(self_.locker, grant, wakes);
  };
  brief();
}

// A grave is logged before its transaction's first version, so a crash between the two lets the ID
// be assigned again. The log's end has risen since, which keeps the keys apart.
std::string Transaction::next_grave_key() {
  return grave_key(writer_id(), raw(core_.log.appended()));
}

TreeId Transaction::create_tree(TreeKind kind) {
  if (kind == TreeKind::kPrivate) {
    return private_->create();
  }
  require_primary();
  const View view = newest_view();
  const std::string key = next_grave_key();
  const TreeId tree = plant_with_grave(core_.forest, id(), key);
  std::string unused;
  erase(view, kGraveyardTree, key, Basis::kNewest, unused);
  return tree;
}

TreeId Transaction::build_tree(absl::FunctionRef<std::optional<Entry>()> next, TreeKind kind) {
  TreeBuild build(*this, {}, kind);
  build.fill(0, next);
  return build.finish();
}

void Transaction::drop_tree(TreeId tree) {
  if (is_private(tree)) [[unlikely]] {
    return private_->drop(tree);
  }
  require_primary();
  const std::uint64_t bytes = tree::estimate_pages(core_.forest, tree) * pages::kPageBytes;
  insert(newest_view(), kGraveyardTree, next_grave_key(), grave_value(tree, bytes));
  note_written(KeySpan::of_range(tree, {}));
}

void Transaction::log_message(std::string_view message) {
  require_primary();
  require_room(core_, TreeId{tree::kFixedTrees + 1}, id());
  secure_id();  // Or else, after a crash, another transaction could commit its pieces.
  log_change(message);
}

void Transaction::log_notifications(std::string_view packed) {
  constexpr std::size_t kBytesInRecord = 32 << 10;
  require_primary();
  require_room(core_, TreeId{tree::kFixedTrees + 1}, id());
  if (id() == TxnId{}) {
    secure_id();
  }
  notified_from_ = core_.log.appended();
  for (std::size_t at = 0; at < packed.size(); at += kBytesInRecord) {
    std::string record;
    ByteWriter(record).varint(id()).bytes(packed.substr(at, kBytesInRecord));
    core_.log.append(log::RecordType::kNotifications, record);
  }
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
