#include "catalog/parent_check.h"

#include <algorithm>
#include <optional>

#include "catalog/child_finder.h"
#include "catalog/child_forecast.h"
#include "catalog/deferrable_key.h"
#include "catalog/keys.h"
#include "catalog/partitions.h"
#include "catalog/postponed.h"
#include "catalog/violations.h"
#include "runtime/task.h"

namespace baton::catalog {

using types::Value;

std::span<const Value> unpack_key(ByteReader& in, std::span<Value> values) {
  std::ranges::generate(values, [&] { return types::unpack_value(in); });
  return values;
}

std::span<const Value> unpack_key(ByteReader& in, std::size_t width, Arena& arena) {
  const std::span<Value> values = arena.allocate_array<Value>(width);
  std::ranges::generate(values, [&] { return types::unpack_value(in).copy_to(arena); });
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
    : catalog_(catalog),
      foreign_key_(key),
      referenced_(catalog.table(key.parent)),
      parent_(&referenced_),
      index_(parent_->find_index(key.parent_index)) {
  for (const IndexPart& part : index_->parts) {
    value_of_part_.push_back(std::ranges::find(key.parent_columns, *part.column) -
                             key.parent_columns.begin());
  }
}

// A unique key has every column of the partition keys, at every level.
bool ParentFinder::turn_to_partition(std::span<const Value> values) {
  for (parent_ = &referenced_; parent_->partitioning;) {
    if (has_stray_rows(*parent_)) [[unlikely]] {
      throw stray_rows_error(*parent_);
    }
    partition_key_.clear();
    for (const IndexPart& part : parent_->partitioning->key.parts) {
      const auto found =
          std::ranges::find_if(foreign_key_.parent_columns, [&](ColumnPosition each) {
            return referenced_.columns[each].name == parent_->columns[*part.column].name;
          });
      partition_key_.push_back(values[found - foreign_key_.parent_columns.begin()]);
    }
    const Oid partition = find_partition(*parent_->partitioning, partition_key_, key_);
    if (partition == kNoOid) {
      return false;
    }
    parent_ = &catalog_.table(partition);
  }
  index_ = part_of_index(catalog_, *parent_, foreign_key_.parent_index);
  return true;
}

bool ParentFinder::make_key(std::span<const Value> values) {
  if (referenced_.partitioning && !turn_to_partition(values)) {
    return false;
  }
  require_upgraded(*parent_, *index_);
  key_.clear();
  for (std::size_t i = 0; i < index_->parts.size(); ++i) {
    key_column(index_->parts[i]).append(values[value_of_part_[i]], key_);
  }
  return key_.size() <= txn::kMaxKeyBytes;
}

bool ParentFinder::exists(const txn::View& view, std::span<const Value> values) {
  return make_key(values) && (view.of(index_->tree).read(key_, unused_) ||
                              (index_->is_deferrable() && is_set_aside(view, *index_, key_)));
}

bool ParentFinder::lock(const WriteContext& context, std::span<const Value> values) {
  txn::Transaction& transaction = context.transaction();
  const bool may_exist = make_key(values);
  if (referenced_.partitioning) {
    context.session.require_same_partition(catalog_, *parent_);
  }
  if (!may_exist) {
    return false;
  }
  // Release 0.2.0 let a referenced key become deferrable.
  if (index_->is_deferrable() && is_set_aside(transaction.newest_view(), *index_, key_))
      [[unlikely]] {
    return true;
  }
  return transaction.isolation() == txn::Isolation::kReadCommitted
             ? lock_newest(transaction, context.view)
             : lock_in_snapshot(transaction);
}

// A newer version of the parent's other columns does no harm.
bool ParentFinder::lock_in_snapshot(txn::Transaction& transaction) {
  const txn::View snapshot = transaction.begin_statement(txn::Transaction::Intent::kWrite);
  std::string found;
  if (!snapshot.of(index_->tree).for_use(txn::ReadUse::kUnderLock).read(key_, found)) {
    return false;
  }
  const bool is_primary = index_->is_primary();
  const txn::Outcome outcome =
      transaction.lock(snapshot, parent_->tree, is_primary ? key_ : found, txn::LockMode::kKeyShare,
                       txn::WaitPolicy::kWait, txn::Basis::kView, unused_);
  const auto has_kept_key = [&] {
    std::string holder;
    return is_primary ||
           (transaction.newest_view().of(index_->tree).read(key_, holder) && holder == found);
  };
  if (outcome != txn::Outcome::kDone && (outcome != txn::Outcome::kChanged || !has_kept_key())) {
    throw txn::concurrent_change("update");
  }
  return true;
}

bool ParentFinder::lock_newest(txn::Transaction& transaction, const txn::View& view) {
  const auto lock_row = [&](std::string_view row_key) {
    return transaction.lock(view, parent_->tree, row_key, txn::LockMode::kKeyShare,
                            txn::WaitPolicy::kWait, txn::Basis::kNewest,
                            unused_) == txn::Outcome::kDone;
  };
  if (index_->is_primary()) {
    return lock_row(key_);
  }
  // The row may change its key before it is locked, so the entry is read again afterwards.
  std::string locked;
  std::string row_key;
  while (transaction.newest_view().of(index_->tree).read(key_, row_key)) {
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

void ParentCheck::check(const WriteContext& context, std::uint64_t turn, std::span<const Value> row,
                        std::string_view row_key) {
  // Past this much, a transaction is a bulk load. Only what fails now is left for later.
  constexpr std::size_t kMostUntriedBytes = 1 << 20;
  const std::size_t nulls = gather_key(key_.columns, row, values_);
  if (key_.match_full ? nulls == values_.size() : nulls != 0) {
    return;
  }
  DeferredChecks& deferred = context.session.deferred();
  for (ChildForecast* forecast : deferred.forecasts) {
    forecast->note_new_child(key_.oid, values_);
  }
  if (deferred.defers(key_.oid, key_.timing)) {
    KeyQueue& queue =
        deferred.queue({DeferredChecks::Kind::kHasParent, child_.oid, key_.oid, child_.oid});
    if (queue.place().end < kMostUntriedBytes || !passes(context)) {
      note(context, queue, turn, row_key);
    }
  } else if (contested_ || !passes(context)) {
    note(context, noted_, turn, row_key);
  }
}

bool ParentCheck::passes(const WriteContext& context) {
  return std::ranges::none_of(values_, &Value::is_null) && finder_.lock(context, values_);
}

void ParentCheck::note(const WriteContext& context, KeyQueue& queue, std::uint64_t turn,
                       std::string_view row_key) {
  packed_.clear();
  for (const Value value : values_) {
    types::pack_value(value, packed_);
  }
  if (follows_rows()) {
    ByteWriter(packed_).sized(row_key);
  }
  queue.add(turn, packed_, context.session.deferred().make_overflow);
}

bool ParentCheck::still_has_key(const WriteContext& context, std::string_view row_key) const {
  const txn::View view = context.transaction().newest_view();
  std::string row;
  if (!view.of(child_.tree).read(row_key, row)) {
    return false;
  }
  ChildFinder finder(child_, key_, context.session.deferred().make_overflow);
  finder.add(values_);
  return finder.number_of({row_key, row}, view).has_value();
}

void ParentCheck::check_through(const WriteContext& context, std::uint64_t last_turn,
                                bool may_be_outdated) {
  while (noted_.has_due(last_turn)) {
    run(context, noted_, last_turn, may_be_outdated);
  }
  noted_.clear_if_empty();
}

void ParentCheck::verify(const WriteContext& context, KeyQueue& queued, std::uint64_t last_turn) {
  while (queued.has_due(last_turn)) {
    run(context, queued, last_turn, true);
  }
}

// A key without a parent is no fault if its child has been deleted or changed since. This stops
// once it has as many of those as one search can take.
void ParentCheck::run(const WriteContext& context, KeyQueue& noted, std::uint64_t last_turn,
                      bool may_be_outdated) {
  std::optional<ChildFinder> orphans;
  values_.resize(key_.columns.size());
  for (; noted.has_due(last_turn) && !(orphans && orphans->is_full()); runtime::yield_point()) {
    const std::string_view packed = noted.take();
    ByteReader in(packed);
    unpack_key(in, values_);
    if (passes(context)) {
      continue;
    }
    if (!may_be_outdated || (follows_rows() && still_has_key(context, in.sized()))) {
      throw failure(context, values_);
    }
    if (follows_rows()) {
      continue;
    }
    if (!orphans) {
      orphans.emplace(child_, key_, context.session.deferred().make_overflow);
    }
    in = ByteReader(packed);
    orphans->add(unpack_key(in, values_.size(), orphans->arena()));
  }
  if (orphans) {
    const txn::View view = context.transaction().begin_statement(txn::Transaction::Intent::kWrite);
    orphans->for_each(view, false, [&](std::size_t number, const std::string& /*row_key*/) {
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
