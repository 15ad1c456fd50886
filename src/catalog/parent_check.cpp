#include "catalog/parent_check.h"

#include <algorithm>
#include <utility>

#include "catalog/keys.h"
#include "catalog/violations.h"
#include "runtime/task.h"

namespace baton::catalog {

using types::Value;

void check_pending_size(const ForeignKey& key, std::size_t bytes) {
  if (bytes > kMaxPendingKeyBytes) {
    throw SqlError(sqlstate::kProgramLimitExceeded,
                   "one statement leaves more than {} MB of keys to check for foreign key \"{}\"",
                   kMaxPendingKeyBytes >> 20, key.name)
        .with_hint("Change the rows in several statements.");
  }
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
  if (transaction.isolation() == txn::Isolation::kReadCommitted) {
    make_key(values);
    return key_.size() <= txn::kMaxKeyBytes && lock_newest(transaction, context.view);
  }
  // The snapshot must have the parent too, but a newer version of its other columns does no harm.
  if (!exists(transaction.begin_statement(txn::Transaction::Intent::kWrite), values)) {
    return false;
  }
  if (!lock_newest(transaction, transaction.newest_view())) {
    throw SqlError(sqlstate::kSerializationFailure,
                   "could not serialize access due to concurrent update");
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

ParentCheck::ParentCheck(const Catalog& catalog, const Table& child, const ForeignKey& key)
    : catalog_(catalog), child_(child), key_(key), finder_(catalog, key) {}

void ParentCheck::check(const WriteContext& context, std::span<const Value> row) {
  const std::size_t nulls = gather_key(key_.columns, row, values_);
  if (key_.match_full && nulls != 0 && nulls != values_.size()) {
    throw Violations(catalog_, child_, context.printing).partly_null(key_);
  }
  if (nulls == 0 && !finder_.lock(context, values_)) {
    for (const Value value : values_) {
      types::pack_value(value, missing_);
    }
    check_pending_size(key_, missing_.size());
  }
}

void ParentCheck::finish(const WriteContext& context) {
  const std::string missing = std::exchange(missing_, {});
  for (ByteReader in(missing); !in.done();) {
    std::ranges::generate(values_, [&] { return types::unpack_value(in); });
    if (!finder_.lock(context, values_)) {
      throw Violations(catalog_, child_, context.printing).no_parent(key_, values_);
    }
    runtime::yield_point();
  }
}

}  // namespace baton::catalog
