#include "catalog/row_router.h"

#include "catalog/triggers.h"
#include "catalog/violations.h"

namespace baton::catalog {

RowRouter::RowRouter(const Catalog& catalog, const Table& table, ExpressionCompiler& compiler,
                     Columns assigned, const StatementWrites& writes)
    : catalog_(catalog),
      table_(table),
      compiler_(compiler),
      writes_(writes),
      assigned_(assigned.begin(), assigned.end()),
      live_(table.live_columns()) {
  if (can_move_rows(catalog, table, assigned)) {
    whole_rows_.emplace(table, live_);
    moved_.resize(table.columns.size());
  }
}

RowRouter::Leaf& RowRouter::add_leaf(const Table& partition) {
  Leaf& leaf = leaves_.emplace_back(
      partition, TableWriter(catalog_, partition, compiler_,
                             positions_in(partition, table_, assigned_), writes_, &table_));
  const std::vector<ColumnPosition> own = positions_in(partition, table_, live_);
  leaf.has_same_positions = own == live_ && partition.columns.size() == table_.columns.size();
  leaf.positions.resize(table_.columns.size());
  for (std::size_t i = 0; i < own.size(); ++i) {
    leaf.positions[live_[i]] = own[i];
  }
  leaf.first_tree = trees_.size();
  trees_.resize(trees_.size() + 1 + partition.indexes.size(), &leaf);
  leaf.writer.count_as_assigned(positions_in(partition, table_, also_assigned_));
  if (whole_rows_) {
    leaf.writer.allow_moves();
  }
  by_oid_[partition.oid] = &leaf;
  return leaf;
}

void RowRouter::begin(const WriteContext& context, ChangeKind kind) {
  begin_statement_triggers(context.session.triggers(), table_, kind, assigned_, context.printing);
}

void RowRouter::turn_to(const WriteContext& context, const Table& partition) {
  has_moved_ = false;
  if (current_ == nullptr || &current_->table != &partition) {
    const auto found = by_oid_.find(partition.oid);
    current_ = found != by_oid_.end() ? found->second : &add_leaf(partition);
  }
  if (!current_->is_used) {
    context.session.require_same_partition(catalog_, partition);
    current_->is_used = true;
    used_.push_back(current_);
  }
}

std::vector<TableWriter*> RowRouter::take_used() {
  std::vector<TableWriter*> writers;
  for (Leaf* leaf : used_) {
    leaf->is_used = false;
    writers.push_back(&leaf->writer);
  }
  used_.clear();
  return writers;
}

const Table& RowRouter::partition_for(const WriteContext& context, Row row) {
  const Table* table = &table_;
  while (table->partitioning) {
    std::unique_ptr<PartitionFinder>& finder = finders_[table->oid];
    if (!finder) {
      finder = std::make_unique<PartitionFinder>(*table, table_, &compiler_);
    }
    const Oid found = finder->find(row, context.arena);
    if (found == kNoOid) {
      context.session.require_same_partition(catalog_, *table);
      throw Violations(catalog_, *table, context.printing).no_partition(finder->last_key());
    }
    table = current_ != nullptr && current_->table.oid == found ? &current_->table
                                                                : &catalog_.table(found);
  }
  return *table;
}

RowRouter::Row RowRouter::in_current_positions(Row row) {
  if (current_->has_same_positions) [[likely]] {
    return row;
  }
  placed_.assign(current_->table.columns.size(), {});
  for (const ColumnPosition column : live_) {
    placed_[position_of(column)] = row[column];
  }
  return placed_;
}

RowRouter::Row RowRouter::route(const WriteContext& context, Row row) {
  turn_to(context, partition_for(context, row));
  return in_current_positions(row);
}

void RowRouter::insert_later(const WriteContext& context, Row row, EntrySink& later) {
  row = route(context, row);
  current_->later = &later;
  writer().insert_later(context, row, *current_);
}

bool RowRouter::try_insert(const WriteContext& context, std::span<types::Value> row,
                           std::span<const Index* const> arbiters, std::string& conflicting_row_key,
                           bool is_retry) {
  upserts_ = true;
  route(context, row);
  arbiters_.clear();
  for (const Index* arbiter : arbiters) {
    arbiters_.push_back(part_of_index(catalog_, current_->table, arbiter->oid));
  }
  for (const Index& index : current_->table.indexes) {
    if (arbiters.empty() && index.is_exclusion()) {
      throw unsupported("ON CONFLICT over an exclusion constraint");
    }
    if (arbiters.empty() && index.is_declared_unique() &&
        (index.readable || index.fault != IndexFault::kNone)) {
      arbiters_.push_back(&index);
    }
  }
  if (current_->has_same_positions) {
    return writer().try_insert(context, row, arbiters_, conflicting_row_key, is_retry);
  }
  const bool is_inserted =
      writer().try_insert(context, placed_, arbiters_, conflicting_row_key, is_retry);
  for (const ColumnPosition column : live_) {
    row[column] = placed_[position_of(column)];
  }
  return is_inserted;
}

txn::Outcome RowRouter::update(const WriteContext& context, const txn::Entry& old, Row values,
                               txn::Basis basis, std::string& newest) {
  if (!whole_rows_ ||
      (basis == txn::Basis::kNewest && writer().is_overtaken(context.view, old.key))) {
    return writer().update(context, old, values, basis, newest);
  }
  if (writer().has_triggers_before_update()) {
    const txn::Outcome outcome = writer().update(context, old, values, basis, newest);
    const Row row = writer().row_to_move();
    if (row.empty()) {
      return outcome;
    }
    for (const ColumnPosition column : live_) {
      moved_[column] = row[position_of(column)].copy_to(context.arena);
    }
    return move_row(context, old, partition_for(context, moved_), basis, newest);
  }
  whole_rows_->read_row(current_->table, old, {basis, context.view, context.transaction()},
                        context.arena, moved_);
  for (std::size_t i = 0; i < assigned_.size(); ++i) {
    moved_[assigned_[i]] = values[i];
  }
  const Table& destination = partition_for(context, moved_);
  return &destination == &current_->table ? writer().update(context, old, values, basis, newest)
                                          : move_row(context, old, destination, basis, newest);
}

const types::Value* RowRouter::written_value(ColumnPosition column) const {
  const types::Value* written = writer().written_value(position_of(column));
  return written == nullptr && has_moved_ ? &moved_[column] : written;
}

txn::Outcome RowRouter::move_row(WriteContext context, const txn::Entry& old,
                                 const Table& destination, txn::Basis basis, std::string& newest) {
  context.moves_row = true;
  if (upserts_) {
    throw SqlError(sqlstate::kFeatureNotSupported, "invalid ON UPDATE specification")
        .with_detail(
            "The result tuple would appear in a different partition than the original tuple.");
  }
  const txn::Outcome outcome =
      writer().move_out(context, old, {destination, in_current_positions(moved_)}, basis, newest);
  if (outcome == txn::Outcome::kDone && !writer().was_skipped()) {
    turn_to(context, destination);
    writer().insert(context, in_current_positions(moved_));
    has_moved_ = true;
  }
  return outcome;
}

txn::Outcome RowRouter::erase(const WriteContext& context, const txn::Entry& old, txn::Basis basis,
                              std::string& newest, EntrySink* later) {
  current_->later = later;
  return writer().erase(context, old, basis, newest, later != nullptr ? current_ : nullptr);
}

}  // namespace baton::catalog
