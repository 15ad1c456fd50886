#include "sql/ddl/materialized_views.h"

#include <absl/cleanup/cleanup.h>

#include "catalog/batch_encoder.h"
#include "catalog/row_encoder.h"
#include "sql/ddl/create_table.h"
#include "sql/ddl/shared_fill.h"
#include "sql/ddl/table_data.h"
#include "sql/ddl/views.h"
#include "sql/exec/execution.h"
#include "sql/exec/readable.h"
#include "sql/exec/row_expression.h"

namespace baton::sql::ddl {
namespace {

// A query's rows as entries of the table. Their large values are written on the way.
class ResultEntries {
 public:
  ResultEntries(const Edit& edit, const txn::View& view, exec::Execution& execution,
                const Table& table)
      : execution_(execution),
        context_{edit.context().session, view, arena_, edit.context().functions},
        by_batch_(table),
        by_row_(table),
        columns_(table.columns.size()),
        row_(table.columns.size()) {}

  std::uint64_t count() const { return count_; }

  std::span<const txn::Entry> next() {
    if (next_ == batch_.rows && !read_batch()) {
      return {};
    }
    if (!entries_.empty()) {
      next_ = batch_.rows;
      return entries_;
    }
    for (std::size_t column = 0; column < row_.size(); ++column) {
      row_[column] = batch_.columns[column][next_];
    }
    ++next_;
    arena_.reset();
    lone_ = by_row_.encode_for_build(context_, row_);
    return {&lone_, 1};
  }

 private:
  bool read_batch() {
    batch_ = execution_.next();
    next_ = 0;
    if (!batch_) {
      return false;
    }
    count_ += batch_.rows;
    for (std::size_t column = 0; column < columns_.size(); ++column) {
      columns_[column] = types::Argument::column(batch_.columns[column], {});
    }
    arena_.reset();
    entries_ = by_batch_.encode(context_, columns_, batch_.rows);
    return true;
  }

  exec::Execution& execution_;
  Arena arena_;
  const catalog::WriteContext context_;
  catalog::BatchEncoder by_batch_;
  catalog::RowEncoder by_row_;
  std::vector<types::Argument> columns_;
  std::vector<types::Value> row_;
  exec::Batch batch_;
  std::span<const txn::Entry> entries_;
  txn::Entry lone_;
  std::size_t next_ = 0;
  std::uint64_t count_ = 0;
};

// Gives the table new trees, and drops those that it had.
std::uint64_t store_result(Edit& edit, const txn::View& view, exec::Execution& execution,
                           Table& table) {
  const Table old = table;
  table.large_value_tree = edit.transaction().create_tree();
  ResultEntries entries(edit, view, execution, table);
  table.tree = build_tree_shared(edit, [&] { return entries.next(); });
  for (Index& index : table.indexes) {
    build_index(edit, table, index);
  }
  drop_storage(edit, old);
  return entries.count();
}

std::uint64_t populate(Edit& edit, Table& table) {
  const Context& context = edit.context();
  for (std::vector<Oid> awaited;;) {
    const txn::View view = edit.snapshot_view();
    const CatalogPtr catalog = context.session.catalog(view);
    const plan::PlanPtr plan =
        plan::make_plan(bind_materialized_view(table, edit.binding(*catalog)), catalog, view);
    if (!plan->written_tables.empty()) {
      throw unsupported("a materialized view that locks or changes rows");
    }
    const auto has_type = [](const bound::OutputColumn& given, const Column& column) {
      return given.type.id == column.type.id;
    };
    if (!std::ranges::equal(plan->statement.output, table.columns, has_type)) {
      throw SqlError(sqlstate::kInvalidObjectDefinition,
                     "the query of materialized view \"{}\" no longer matches its columns",
                     table.name)
          .with_hint("Drop it, and create it again.");
    }
    context.authorize(*plan);
    if (exec::await_readable(edit.transaction(), *plan, awaited)) {
      continue;
    }
    exec::Execution execution(plan);
    const absl::Cleanup finish = [&] { execution.finish(); };
    const exec::Context running{context.session, view, context.facts, context.functions,
                                context.workspace};
    std::uint64_t rows = 0;
    context.run_in(catalog, view, [&] {
      context.functions.host_as<exec::UpkeepHost>().run_as_owner(table.oid, [&] {
        execution.start(running);
        rows = store_result(edit, view, execution, table);
      });
    });
    table.is_populated = true;
    edit.save(table);
    return rows;
  }
}

// No refresh needs these. But a script that works here should work on PostgreSQL too.
void require_fit_for_concurrently(const Table& view, const ast::Refresh& statement) {
  if (!view.is_populated) {
    throw SqlError(sqlstate::kFeatureNotSupported,
                   "CONCURRENTLY cannot be used when the materialized view is not populated");
  }
  if (!statement.with_data) {
    throw SqlError(sqlstate::kSyntaxError,
                   "CONCURRENTLY and WITH NO DATA options cannot be used together");
  }
}

}  // namespace

std::optional<std::uint64_t> create_materialized_view(Edit& edit,
                                                      const ast::CreateTableAs& statement) {
  std::optional<Table> view =
      start_table(edit, statement.name, statement.if_not_exists, statement.storage);
  if (!view) {
    return std::nullopt;
  }
  define_query(edit, *view, *statement.query, statement.columns);
  view->is_populated = false;
  renew_storage(edit, *view);
  edit.save(*view);
  return statement.with_data ? std::optional(populate(edit, *view)) : std::nullopt;
}

void refresh(Edit& edit, const ast::Refresh& statement) {
  Locked target = edit.lock(statement.view, false).value();
  Table& view = target.table;
  if (target.index != catalog::kNoOid || !view.is_materialized()) {
    throw SqlError(sqlstate::kFeatureNotSupported, "\"{}\" is not a materialized view",
                   statement.view.name);
  }
  if (statement.concurrently) {
    require_fit_for_concurrently(view, statement);
  }
  if (statement.with_data) {
    populate(edit, view);
    return;
  }
  view.is_populated = false;
  renew_storage(edit, view);
  edit.save(view);
}

}  // namespace baton::sql::ddl
