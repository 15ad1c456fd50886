#include "catalog/unfinished_index.h"

#include <vector>

#include "base/check.h"
#include "catalog/row_reader.h"

namespace baton::catalog {

UnfinishedIndex::UnfinishedIndex(txn::Transaction& transaction, const Table& table,
                                 IndexEntries& entries)
    : transaction_(transaction),
      table_(table),
      entries_(entries),
      tree_(entries.index().tree),
      view_(transaction.newest_view()) {}

bool UnfinishedIndex::put(const txn::Entry& entry) {
  while (!transaction_.insert(view_, tree_, entry.key, entry.value)) {
    if (!lock(entry.key)) {
      continue;
    }
    if (found_ == entry.value) {
      return true;
    }
    if (!is_stale({entry.key, found_})) {
      return false;
    }
    erase(entry.key);
  }
  return true;
}

// In a unique index the key may be another row's. In any other, the entry may have older INCLUDE
// values.
void UnfinishedIndex::remove(const txn::Entry& entry) {
  if (lock(entry.key) && (found_ == entry.value || !entries_.index().is_declared_unique())) {
    erase(entry.key);
  }
}

void UnfinishedIndex::remove_if_stale(std::string_view key) {
  if (lock(key) && is_stale({key, found_})) {
    erase(key);
  }
}

bool UnfinishedIndex::lock(std::string_view key) {
  return transaction_.lock(view_, tree_, key, txn::LockMode::kUpdate, txn::WaitPolicy::kWait,
                           txn::Basis::kNewest, found_) == txn::Outcome::kDone;
}

bool UnfinishedIndex::is_stale(const txn::Entry& entry) {
  const Index& index = entries_.index();
  const std::string_view row_key = row_key_of(index, entry);
  const txn::View newest = transaction_.newest_view();
  std::string stored;
  if (!read_joined(newest, table_, row_key, stored)) {
    return true;
  }
  if (!judged_ || judged_->key != row_key || judged_->stored != stored) {
    Arena arena;
    std::vector<types::Value> row(table_.columns.size());
    RowReader(table_, index.uses).read_row({row_key, stored}, newest, arena, row);
    std::string buffer;
    absl::flat_hash_map<std::string, std::string> all;
    entries_.for_each_entry(row, row_key, arena, buffer,
                            [&](const txn::Entry& right) { all.emplace(right.key, right.value); });
    judged_ = JudgedRow{std::string(row_key), std::move(stored), std::move(all)};
  }
  const auto right = judged_->entries.find(std::string(entry.key));
  return right == judged_->entries.end() || right->second != entry.value;
}

void UnfinishedIndex::erase(std::string_view key) {
  const txn::Outcome outcome = transaction_.erase(view_, tree_, key, txn::Basis::kNewest, found_);
  CHECK(outcome == txn::Outcome::kDone, "a locked entry of index {} changed", entries_.index().oid);
}

}  // namespace baton::catalog
