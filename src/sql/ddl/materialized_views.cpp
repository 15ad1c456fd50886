#include "sql/ddl/materialized_views.h"

#include <absl/cleanup/cleanup.h>

#include "catalog/row_encoder.h"
#include "sql/ddl/create_table.h"
#include "sql/ddl/table_data.h"
#include "sql/ddl/views.h"
#include "sql/exec/execution.h"
#include "sql/exec/readable.h"
#include "sql/exec/row_expression.h"

namespace baton::sql::ddl {
namespace {

using NextRow = absl::FunctionRef<std::optional<std::span<const types::Value>>()>;

// Gives the table new trees, with the rows that `next` gives, and drops those that it had.
void replace_rows(Edit& edit, const txn::View& view, Table& table, NextRow next) {
  const Table old = table;
  table.large_value_tree = edit.transaction().create_tree();
  catalog::RowEncoder encoder(table);
  Arena arena;
  const catalog::WriteContext context{edit.context().session, view, arena,
                                      edit.context().functions};
  table.tree = edit.transaction().build_tree([&]() -> std::optional<txn::Entry> {
    const auto row = next();
    if (!row) {
      return std::nullopt;
    }
    arena.reset();
    const txn::Entry entry{encoder.key(context, *row), encoder.encode(context, *row)};
    encoder.write_large_values(context);
    return entry;
  });
  for (Index& index : table.indexes) {
    build_index(edit, table, index);
  }
  drop_storage(edit, old);
}

std::uint64_t store_result(Edit& edit, const txn::View& view, exec::Execution& execution,
                           Table& table) {
  std::uint64_t count = 0;
  exec::Batch batch;
  std::size_t next = 0;
  std::vector<types::Value> row(table.columns.size());
  replace_rows(edit, view, table, [&]() -> std::optional<std::span<const types::Value>> {
    if (next == batch.rows) {
      batch = execution.next();
      next = 0;
    }
    if (!batch) {
      return std::nullopt;
    }
    for (std::size_t column = 0; column < row.size(); ++column) {
      row[column] = batch.columns[column][next];
    }
    ++next;
    ++count;
    return row;
  });
  return count;
}

std::uint64_t populate(Edit& edit, Table& table) {
  const Context& context = edit.context();
  for (std::vector<Oid> awaited;;) {
    const txn::View view = edit.transaction().begin_statement(txn::Transaction::Intent::kWrite);
    const CatalogPtr catalog = context.session.catalog(view);
    const plan::PlanPtr plan =
        plan::make_plan(bind_materialized_view(table, edit.binding(*catalog)), catalog, view);
    if (!plan->written_tables.empty()) {
      throw unsupported("a materialized view that locks or changes rows");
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
  Locked target = *edit.lock(statement.view, false);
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
