#include "catalog/table_writer.h"

#include <algorithm>
#include <utility>

#include "catalog/domains.h"
#include "catalog/key_reach.h"
#include "catalog/named_objects.h"
#include "catalog/postponed.h"
#include "catalog/row_router.h"
#include "catalog/table_writer_impl.h"

namespace baton::catalog {
namespace {

using txn::Basis;
using txn::Outcome;
using types::Value;

constexpr int kMaxActionDepth = 500;

// Not while an index is being built, nor if keys may clash for now, nor if a row may be the parent
// of a later one.
bool can_hold_back(const Catalog& catalog, const Table& table) {
  return std::ranges::all_of(table.indexes, &Index::readable) &&
         std::ranges::none_of(table.indexes, &Index::is_deferrable) &&
         std::ranges::none_of(table.indexes, &Index::is_exclusion) &&
         !refers_to_own_tree(catalog, table);
}

}  // namespace

TableWriter::Impl::Impl(const Catalog& catalog, const Table& table, ExpressionCompiler& compiler,
                        Columns assigned, const Table& target)
    : catalog_(catalog),
      table_(table),
      compiler_(compiler),
      assigned_(changeable_columns(table, assigned)),
      primary_key_(table.primary_key()),
      can_hold_back_(can_hold_back(catalog, table)),
      encoder_(table),
      generated_(table, compiler),
      recorder_(table.listings.empty() ? nullptr
                                       : std::make_unique<ChangeRecorder>(catalog, table)),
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
    if (index.is_declared_unique() && is_postponed(table, index)) {
      postponed_keys_.push_back(&index);
    }
    if (!index.is_primary() && index.fault != IndexFault::kPostponed) {
      indexes_.emplace_back(table, index, compiler);
      has_deferrable_key_ |= index.is_deferrable();
    }
  }
  for (const Check& check : domain_checks_ = checks_of_domains(table, catalog)) {
    checks_.push_back({&check, nullptr});
  }
  for (const Check& check : table.checks) {
    checks_.push_back({&check, nullptr});
  }
  std::ranges::sort(checks_, {}, [](const CompiledCheck& each) { return each.check->name; });
  for (const ForeignKey& key : table.foreign_keys) {
    parents_.emplace_back(catalog, table, key, changed_rows_);
  }
  contest_keys_taken_by(*this);
  const auto calls_through_domain = [&](const Check& check) {
    return std::ranges::any_of(domains_of(table.columns[check.uses[0]].type, catalog),
                               [](const Table* domain) { return calls_routines(*domain); });
  };
  if (calls_routines(table) || std::ranges::any_of(domain_checks_, calls_through_domain)) {
    expect_functions();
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

bool TableWriter::Impl::is_referenced_by(Oid table) const {
  return std::ranges::any_of(children_,
                             [&](const ChildAction& each) { return each.child().oid == table; });
}

void TableWriter::Impl::share_statement(const Impl& other) {
  contest_keys_taken_by(other);
  if (other.runs_functions_) {
    expect_functions();
  }
  shares_indexes_ |= other.table_.oid == table_.oid || is_referenced_by(other.table_.oid);
}

void TableWriter::Impl::contest_keys_taken_by(const Impl& writer) {
  if (parents_.empty() || (!writer.erases_ && writer.assigned_.empty())) {
    return;
  }
  const KeyReach reach = reach_of(
      catalog_, {.table = &writer.table_, .erases = writer.erases_, .assigned = writer.assigned_});
  for (ParentCheck& parent : parents_) {
    if (std::ranges::count(reach.acting_keys, parent.key().oid) != 0) {
      parent.contest();
      is_acted_on_ = true;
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

void TableWriter::Impl::queue_turn(Turns& turns) {
  if (std::ranges::none_of(children_, &ChildAction::has_work) &&
      std::ranges::none_of(parents_, &ParentCheck::has_work)) {
    finished_rows_ = changed_rows_;
    return;
  }
  if (!turns.empty() && turns.back().writer == this) {
    turns.pop_back();
  }
  turns.push_back({this, changed_rows_});
}

void TableWriter::Impl::take_turn(const WriteContext& context, std::uint64_t last_row, int depth,
                                  Turns& later) {
  if (depth > kMaxActionDepth) {
    throw SqlError(sqlstate::kStatementTooComplex,
                   "foreign key actions are nested more than {} levels deep", kMaxActionDepth);
  }
  // Each key takes all the rows at once, unless the outcome could tell that from PostgreSQL's
  // order.
  const bool row_by_row =
      children_interfere_ || std::ranges::any_of(parents_, &ParentCheck::is_contested);
  for (std::uint64_t row = row_by_row ? finished_rows_ : last_row; row <= last_row; ++row) {
    for (ChildAction& child : children_) {
      if (TableWriter* changed = child.act_through(context, row)) {
        changed->impl_->queue_turn(later);
      }
    }
    for (ParentCheck& parent : parents_) {
      if (row == last_row || parent.is_contested()) {
        parent.check_through(context, row, depth > 0 || is_acted_on_);
      }
    }
  }
  finished_rows_ = last_row;
}

void TableWriter::Impl::abandon() {
  finished_rows_ = changed_rows_;
  std::ranges::for_each(children_, &ChildAction::abandon);
  std::ranges::for_each(parents_, &ParentCheck::abandon);
}

TableWriter::TableWriter(const Catalog& catalog, const Table& table, ExpressionCompiler& compiler,
                         Columns assigned, const Table* target)
    : impl_(table.partitioning ? nullptr
                               : std::make_unique<Impl>(catalog, table, compiler, assigned,
                                                        target != nullptr ? *target : table)),
      router_(impl_ ? nullptr : std::make_unique<RowRouter>(catalog, table, compiler, assigned)) {}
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

void TableWriter::expect_functions() {
  router_ ? router_->expect_functions() : impl_->expect_functions();
}

void TableWriter::expect_erasures() {
  router_ ? router_->expect_erasures() : impl_->expect_erasures();
}

void TableWriter::share_statement(TableWriter& other) {
  if (router_) {
    router_->share_statement(other);
  } else if (other.router_) {
    other.router_->share_statement(*this);
  } else {
    impl_->share_statement(*other.impl_);
    other.impl_->share_statement(*impl_);
  }
}

void TableWriter::finish(std::span<TableWriter* const> writers, const WriteContext& context) {
  if (std::ranges::any_of(writers, [](const TableWriter* each) { return !each->impl_; })) {
    std::vector<TableWriter*> direct;
    for (TableWriter* writer : writers) {
      writer->router_ ? writer->router_->take_used(direct) : direct.push_back(writer);
    }
    finish(direct, context);
    if (context.session.has_triggers()) {  // The statement's own are not those of a partition.
      context.session.triggers().end_statement();
    }
    return;
  }
  Impl::Turns due;
  bool may_have_keys_aside = false;
  bool has_triggers = false;
  for (TableWriter* writer : writers) {
    writer->impl_->queue_turn(due);
    may_have_keys_aside |= writer->impl_->may_set_keys_aside();
    has_triggers |= writer->impl_->has_triggers();
  }
  for (int depth = 0; !due.empty(); ++depth) {
    for (const auto& [writer, last_row] : std::exchange(due, {})) {
      writer->take_turn(context, last_row, depth, due);
    }
  }
  if (DeferredChecks& deferred = context.session.deferred();
      may_have_keys_aside && !deferred.empty()) {
    deferred.run(DeferredChecks::Which::kImmediate, context.session,
                 writers.front()->impl_->compiler(), context.printing);
  }
  // A foreign key's action may have fired those of another table.
  if ((has_triggers || may_have_keys_aside) && context.session.has_triggers()) {
    context.session.triggers().end_statement();
  }
}

void TableWriter::abandon() {
  std::vector<TableWriter*> direct;
  router_ ? router_->take_used(direct) : direct.push_back(this);
  for (TableWriter* writer : direct) {
    writer->impl_->abandon();
  }
}

}  // namespace baton::catalog
