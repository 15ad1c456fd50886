#include "catalog/table_writer.h"

#include <algorithm>
#include <utility>

#include "catalog/domains.h"
#include "catalog/postponed.h"
#include "catalog/row_router.h"
#include "catalog/table_writer_impl.h"

namespace baton::catalog {
namespace {

using txn::Basis;
using txn::Outcome;
using types::Value;

// Not while an index is being built, nor if keys may clash for now.
bool can_hold_back(const Table& table) {
  return std::ranges::all_of(table.indexes, &Index::readable) &&
         std::ranges::none_of(table.indexes, &Index::is_deferrable) &&
         std::ranges::none_of(table.indexes, &Index::is_exclusion);
}

}  // namespace

TableWriter::Impl::Impl(const Catalog& catalog, const Table& table, ExpressionCompiler& compiler,
                        Columns assigned, const StatementWrites& writes, const Table& target)
    : catalog_(catalog),
      table_(table),
      target_(target),
      writes_(writes),
      is_shared_(writes.is_shared(catalog, table)),
      compiler_(compiler),
      assigned_(changeable_columns(table, assigned)),
      primary_key_(table.primary_key()),
      can_hold_back_(can_hold_back(table)),
      rows_(catalog, table),
      generated_(table, compiler),
      triggers_(table.triggers.empty() && target.triggers.empty()
                    ? nullptr
                    : std::make_unique<RowTriggers>(table, target, assigned)),
      before_(table.columns.size()),
      after_(table.columns.size()) {
  for (std::size_t position = 0; position < table.columns.size(); ++position) {
    if (table.refuses_null(position)) {
      required_.push_back(position);
    }
  }
  for (const Index& index : table.indexes) {
    if ((index.is_declared_unique() || index.is_exclusion()) && is_postponed(table, index)) {
      postponed_keys_.push_back(&index);
    }
    if (!index.is_primary() && index.fault != IndexFault::kPostponed) {
      indexes_.emplace_back(table, index, compiler);
    }
  }
  if (std::ranges::any_of(table.indexes, &Index::is_deferrable)) {
    set_aside_.resize(indexes_.size());
  }
  // Every other value was checked as it became its domain's.
  for (Check& check : domain_checks_ = checks_of_domains(table, catalog)) {
    if (table.columns[check.uses[0]].is_generated()) {
      check.immutable = true;  // So it runs only when the column is computed.
      checks_.push_back({&check, nullptr});
    }
  }
  for (const Check& check : table.checks) {
    checks_.push_back({&check, nullptr});
  }
  std::ranges::sort(checks_, {}, [](const CompiledCheck& each) { return each.check->name; });
  for (const ForeignKey& key : table.foreign_keys) {
    ParentCheck& parent = parents_.emplace_back(catalog, table, key);
    if (writes.is_contested(key)) {
      parent.contest();
      is_acted_on_ = true;
    }
  }
  if (table.partition_of != kNoOid) {
    bounds_.emplace(catalog, table, table, compiler);
  }
  for (const Table* referenced : lineage_of(catalog, table)) {
    for (const Oid oid : referenced->referenced_by) {
      const Table& child = catalog.table(oid);
      for (const ForeignKey& key : child.foreign_keys) {
        if (key.parent == referenced->oid && !child.partitioning) {
          const ChildAction& added = children_.emplace_back(catalog, child, key, compiler, &table);
          for (auto other = children_.rbegin();
               other != children_.rend() && &other->child() == &child; ++other) {
            children_interfere_ |= added.interferes_with(*other);
          }
        }
      }
    }
  }
}

bool TableWriter::Impl::passes(CompiledCheck& check, std::span<const Value> row, Arena& arena) {
  if (!check.expression) {
    check.expression = compiler_.compile(table_, check.check->sql, types::TypeId::kBool);
  }
  const Value result = check.expression->evaluate(row, arena);
  return result.is_null() || result.as_bool();
}

// Throws 40001 instead if a default partition may have come to take the row since the snapshot.
SqlError TableWriter::Impl::out_of_bounds(const WriteContext& context, Row row) const {
  for (const Table* each : lineage_of(catalog_, table_)) {
    if (each->partition_of != kNoOid && each->bound.is_default()) {
      context.session.require_same_partition(catalog_, catalog_.table(each->partition_of));
    }
  }
  return violations(context).out_of_bounds(row);
}

TableWriter::TableWriter(const Catalog& catalog, const Table& table, ExpressionCompiler& compiler,
                         Columns assigned, const StatementWrites& writes, const Table* target)
    : impl_(table.partitioning ? nullptr
                               : std::make_unique<Impl>(catalog, table, compiler, assigned, writes,
                                                        target != nullptr ? *target : table)),
      router_(impl_ ? nullptr
                    : std::make_unique<RowRouter>(catalog, table, compiler, assigned, writes)) {}
TableWriter::TableWriter(TableWriter&&) noexcept = default;
TableWriter::~TableWriter() = default;

const Table& TableWriter::holder() const {
  return router_ ? router_->writer().holder() : impl_->table();
}

void TableWriter::turn_to(const WriteContext& context, const Table& holder) {
  if (router_) {
    router_->turn_to(context, holder);
  }
}

std::size_t TableWriter::rows_tree_of(std::size_t tree) const {
  return router_ ? router_->rows_tree_of(tree) : 0;
}

std::size_t TableWriter::partitions_met() const { return router_ ? router_->partitions_met() : 0; }

void TableWriter::insert(const WriteContext& context, std::span<const Value> row) {
  if (router_) {
    row = router_->route(context, row);
    return router_->writer().insert(context, row);
  }
  impl_->insert(context, row);
}

void TableWriter::insert_later(const WriteContext& context, std::span<const Value> row,
                               EntrySink& later) {
  router_ ? router_->insert_later(context, row, later) : impl_->insert_later(context, row, later);
}

bool TableWriter::try_append(const WriteContext& context, BatchEncoder& encoder,
                             std::span<const types::Argument> columns, std::size_t rows) {
  return impl_ && impl_->try_append(context, encoder, columns, rows);
}

void TableWriter::write_entries(const WriteContext& context, std::size_t tree,
                                std::span<const txn::Entry> entries, std::size_t& written) {
  (router_ ? router_->writer_of_tree(tree) : *this)
      .impl_->write_entries(context, tree - rows_tree_of(tree), entries, written);
}

bool TableWriter::try_insert(const WriteContext& context, std::span<Value> row,
                             std::span<const Index* const> arbiters,
                             std::string& conflicting_row_key, bool is_retry) {
  if (router_) {
    return router_->try_insert(context, row, arbiters, conflicting_row_key, is_retry);
  }
  if (impl_->try_insert(context, row, arbiters, conflicting_row_key, is_retry)) {
    return true;
  }
  if (impl_->has_triggers()) {
    std::ranges::copy(impl_->triggered_row(), row.begin());
  }
  impl_->generated().copy_last_values(row);
  return false;
}

Outcome TableWriter::update(const WriteContext& context, const txn::Entry& old,
                            std::span<const Value> values, Basis basis, std::string& newest) {
  return router_ ? router_->update(context, old, values, basis, newest)
                 : impl_->update(context, old, values, basis, newest);
}

std::optional<std::string> TableWriter::rehearse_update(const WriteContext& context,
                                                        const txn::Entry& old,
                                                        std::string_view earlier,
                                                        std::span<const Value> values) {
  return impl_->rehearse_update(context, old, earlier, values);
}

Outcome TableWriter::erase(const WriteContext& context, const txn::Entry& old, Basis basis,
                           std::string& newest, EntrySink* later) {
  return router_ ? router_->erase(context, old, basis, newest, later)
                 : impl_->erase(context, old, basis, newest, later);
}

bool TableWriter::has_triggers_before_update() const { return impl_->has_triggers_before_update(); }

void TableWriter::allow_moves() { impl_->allow_moves(); }

std::span<const Value> TableWriter::row_to_move() const { return impl_->row_to_move(); }

Outcome TableWriter::move_out(const WriteContext& context, const txn::Entry& old, const Move& move,
                              Basis basis, std::string& newest) {
  return impl_->erase(context, old, basis, newest, nullptr, &move);
}

bool TableWriter::is_overtaken(const txn::View& view, std::string_view key) const {
  return (router_ ? router_->writer() : *this).impl_->is_overtaken(view, key);
}

void TableWriter::erase_entries(const WriteContext& context, std::size_t tree,
                                std::span<const std::string_view> keys) {
  (router_ ? router_->writer_of_tree(tree) : *this)
      .impl_->erase_entries(context, tree - rows_tree_of(tree), keys);
}

const Value* TableWriter::written_value(ColumnPosition column) const {
  return router_ ? router_->written_value(column) : impl_->written_value(column);
}

void TableWriter::begin(const WriteContext& context, ChangeKind kind) {
  router_ ? router_->begin(context, kind) : impl_->begin(context, kind);
}

bool TableWriter::was_skipped() const {
  return (router_ ? router_->writer() : *this).impl_->skipped();
}

void TableWriter::count_as_assigned(Columns columns) {
  router_ ? router_->count_as_assigned(columns) : impl_->count_as_assigned(columns);
}

}  // namespace baton::catalog
