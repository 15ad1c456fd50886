#include "catalog/parent_check.h"

#include <algorithm>
#include <optional>

#include "catalog/child_finder.h"
#include "catalog/keys.h"
#include "catalog/violations.h"
#include "runtime/task.h"

namespace baton::catalog {

using types::Value;

std::span<const Value> unpack_key(ByteReader& in, std::span<Value> values) {
  std::ranges::generate(values, [&] { return types::unpack_value(in); });
  return values;
}

std::size_t gather_key(std::span<const ColumnPosition> columns, std::span<const Value> row,
                       std::vector<Value>& values) {
  values.clear();
  for (const ColumnPosition column : columns) {
    values.push_back(row[column]);
  }
  return std::ranges::count_if(values, &Value::is_null);
}

ParentFinder::ParentFinder(const Catalog& catalog, const ForeignKey& key)
    : parent_(catalog.table(key.parent)), index_(*parent_.find_index(key.parent_index)) {
  for (const IndexPart& part : index_.parts) {
    value_of_part_.push_back(std::ranges::find(key.parent_columns, *part.column) -
                             key.parent_columns.begin());
  }
}

void ParentFinder::make_key(std::span<const Value> values) {
  key_.clear();
  for (std::size_t i = 0; i < index_.parts.size(); ++i) {
    key_column(index_.parts[i]).append(values[value_of_part_[i]], key_);
  }
}

bool ParentFinder::exists(const txn::View& view, std::span<const Value> values) {
  make_key(values);
  return key_.size() <= txn::kMaxKeyBytes && view.read(index_.tree, key_, unused_);
}

bool ParentFinder::lock(const WriteContext& context, std::span<const Value> values) {
  txn::Transaction& transaction = context.transaction();
  make_key(values);
  return key_.size() <= txn::kMaxKeyBytes &&
         (transaction.isolation() == txn::Isolation::kReadCommitted
              ? lock_newest(transaction, context.view)
              : lock_in_snapshot(transaction));
}

// A newer version of the parent's other columns does no harm.
bool ParentFinder::lock_in_snapshot(txn::Transaction& transaction) {
  const txn::View snapshot = transaction.begin_statement(txn::Transaction::Intent::kWrite);
  std::string found;
  if (!snapshot.read(index_.tree, key_, found)) {
    return false;
  }
  const bool is_primary = index_.is_primary();
  const txn::Outcome outcome =
      transaction.lock(snapshot, parent_.tree, is_primary ? key_ : found, txn::LockMode::kKeyShare,
                       txn::WaitPolicy::kWait, txn::Basis::kView, unused_);
  const auto has_kept_key = [&] {
    std::string holder;
    return is_primary ||
           (transaction.newest_view().read(index_.tree, key_, holder) && holder == found);
  };
  if (outcome != txn::Outcome::kDone && (outcome != txn::Outcome::kChanged || !has_kept_key())) {
    throw txn::concurrent_change("update");
  }
  return true;
}

bool ParentFinder::lock_newest(txn::Transaction& transaction, const txn::View& view) {
  const auto lock_row = [&](std::string_view row_key) {
    return transaction.lock(view, parent_.tree, row_key, txn::LockMode::kKeyShare,
                            txn::WaitPolicy::kWait, txn::Basis::kNewest,
                            unused_) == txn::Outcome::kDone;
  };
  if (index_.is_primary()) {
    return lock_row(key_);
  }
  // The row may change its key before it is locked, so the entry is read again afterwards.
  std::string locked;
  std::string row_key;
  while (transaction.newest_view().read(index_.tree, key_, row_key)) {
    if (row_key == locked) {
      return true;
    }
    locked = lock_row(row_key) ? row_key : std::string();
    runtime::yield_point();
  }
  return false;
}

ParentCheck::ParentCheck(const Catalog& catalog, const Table& child, const ForeignKey& key,
                         const std::uint64_t& changed_rows)
    : catalog_(catalog),
      child_(child),
      key_(key),
      changed_rows_(changed_rows),
      finder_(catalog, key) {}

void ParentCheck::check(const WriteContext& context, std::span<const Value> row) {
  // Past this much, a transaction is a bulk load. Only what fails now is left for later.
  constexpr std::size_t kMostUntriedBytes = 1 << 20;
  const std::size_t nulls = gather_key(key_.columns, row, values_);
  if (key_.match_full ? nulls == values_.size() : nulls != 0) {
    return;
  }
  DeferredChecks& deferred = context.session.deferred();
  if (deferred.defers(key_.oid, key_.timing)) {
    std::string& queue =
        deferred.queue({DeferredChecks::Kind::kHasParent, child_.oid, key_.oid, child_.oid});
    if (queue.size() < kMostUntriedBytes || !passes(context)) {
      note(queue);
    }
  } else if (contested_ || !passes(context)) {
    note(noted_);
  }
}

bool ParentCheck::passes(const WriteContext& context) {
  return std::ranges::none_of(values_, &Value::is_null) && finder_.lock(context, values_);
}

void ParentCheck::note(std::string& noted) const {
  ByteWriter(noted).varint(changed_rows_);
  for (const Value value : values_) {
    types::pack_value(value, noted);
  }
  check_pending_size(key_.name, noted.size());
}

void ParentCheck::check_through(const WriteContext& context, std::uint64_t last_row,
                                bool follows_action) {
  if (noted_.empty()) {
    return;
  }
  ByteReader noted(std::string_view(noted_).substr(done_bytes_));
  run(context, noted, last_row, contested_ || follows_action);
  done_bytes_ = noted_.size() - noted.remaining();
  if (noted.done()) {
    noted_ = std::string();
    done_bytes_ = 0;
  }
}

void ParentCheck::verify(const WriteContext& context, std::string_view queued) {
  ByteReader noted(queued);
  run(context, noted, UINT64_MAX, true);
}

// A key without a parent is no fault if its child has been deleted or changed since.
void ParentCheck::run(const WriteContext& context, ByteReader& noted, std::uint64_t last_row,
                      bool may_be_outdated) {
  Arena keys;
  std::optional<ChildFinder> orphans;
  values_.resize(key_.columns.size());
  for (; is_due(noted, last_row); runtime::yield_point()) {
    noted.varint();
    unpack_key(noted, values_);
    if (passes(context)) {
      continue;
    }
    if (!may_be_outdated) {
      throw failure(context, values_);
    }
    const std::span<Value> key = keys.allocate_array<Value>(values_.size());
    std::ranges::copy(values_, key.begin());
    (orphans ? *orphans : orphans.emplace(child_, key_)).add(key);
  }
  if (orphans) {
    orphans->for_each(context.transaction().begin_statement(txn::Transaction::Intent::kWrite),
                      false, [&](std::size_t number, const std::string& /*row_key*/) {
                        throw failure(context, orphans->key(number));
                      });
  }
}

SqlError ParentCheck::failure(const WriteContext& context, std::span<const Value> values) const {
  const Violations violations(catalog_, child_, context.printing);
  return std::ranges::any_of(values, &Value::is_null) ? violations.partly_null(key_)
                                                      : violations.no_parent(key_, values);
}

}  // namespace baton::catalog
