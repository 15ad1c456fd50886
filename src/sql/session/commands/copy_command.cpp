// COPY: joins the client's data to an insert, or a query's rows to the client.
#include <absl/cleanup/cleanup.h>

#include "catalog/named_objects.h"
#include "runtime/heap.h"
#include "sql/copy/dumper.h"
#include "sql/copy/loader.h"
#include "sql/copy/target.h"
#include "sql/session/access/row_security.h"
#include "sql/session/commands/commands.h"
#include "sql/session/functions/table_ranges.h"
#include "types/json/json.h"

namespace baton::sql {
namespace {

constexpr std::size_t kSendBytes = std::size_t{64} << 10;

Format wire_format(const copy::Options& options) {
  return options.format == copy::Format::kBinary ? Format::kBinary : Format::kText;
}

std::uint64_t copy_from(Environment& env, const ast::Copy& statement,
                        const copy::Options& options) {
  copy::Target target;
  plan::PlanPtr plan;
  const txn::View view = open_statement(env, nullptr, [&](const txn::View& candidate) -> auto& {
    const catalog::CatalogPtr catalog = env.catalogs.catalog(candidate);
    if (!plan || plan->catalog != catalog) {
      target = copy::resolve_target(statement, options, *catalog, env.search_path());
      if (!target.table->is_temporary()) {
        env.require_writable("COPY FROM");
      }
      plan =
          plan::make_plan(bind_copy_from(*target.table, target.columns, env.bind_context(catalog)),
                          catalog, candidate);
    }
    return *plan;
  });

  require_no_policies(env, *target.table);
  // Only one who could change the expression may overrule it.
  const bool as_stored = env.takes_data_as_stored();
  if ((options.keep_generated || as_stored) && !env.authority().owns(target.table->oid)) {
    throw SqlError(sqlstate::kInsufficientPrivilege, "must be owner of table {}",
                   target.table->name);
  }
  std::vector<copy::Column> columns;
  for (const catalog::ColumnPosition position : target.columns) {
    const catalog::Column& column = target.table->columns[position];
    columns.push_back({column.name, column.type});
    if (as_stored && (column.type.id == types::TypeId::kJsonb ||
                      types::element_of(column.type.id) == types::TypeId::kJsonb)) {
      columns.back().type.typmod = types::json::kUnlimited;
    }
  }
  copy::Loader loader(target.table->name, std::move(columns), options, env.functions, [&] {
    const std::string_view data = env.replies.client().read_copy_data();
    env.replies.note_request();  // The client may have learned of a successor's commits since.
    return data;
  });
  exec::Context context = env.execution_context(view, {});
  context.external_rows = &loader;
  context.keeps_generated = options.keep_generated;
  context.as_stored = as_stored;

  const StatementFrame::Running running(env.frame(), plan->catalog, view, &plan->written_tables);
  exec::Execution execution(plan);
  const absl::Cleanup finish = [&] { execution.finish(); };
  const auto load = [&] {
    while (execution.next()) {
    }
  };
  execution.start(context);
  env.replies.client().begin_copy_in(wire_format(options), target.columns.size());
  try {
    env.is_restoring() ? env.run_as_owner(target.table->oid, load) : load();
  } catch (SqlError& error) {
    env.hide_unreadable(error, *plan);
    loader.locate(error, execution.rows_changed());
    throw;
  }
  return execution.rows_changed();
}

std::uint64_t send_rows(Environment& env, const plan::Plan& plan, const copy::Options& options,
                        absl::FunctionRef<exec::Batch()> next) {
  std::vector<copy::Column> columns;
  columns.reserve(plan.statement.output.size());
  for (const bound::OutputColumn& column : plan.statement.output) {
    columns.push_back({column.name, column.type});
  }
  copy::Dumper dumper(columns, options, env.functions, [&](std::string_view messages) {
    env.replies.client().write_copy_data(messages);
  });
  env.replies.client().begin_copy_out(wire_format(options), columns.size());

  std::uint64_t rows = 0;
  while (const exec::Batch batch = next()) {
    const runtime::heap::Refusable refusable;
    for (std::size_t row = 0; row < batch.rows; ++row) {
      dumper.add_row(batch, row);
      if (dumper.pending_bytes() >= kSendBytes) {
        env.replies.client().write_copy_data(dumper.take_messages());
      }
    }
    rows += batch.rows;
  }
  dumper.add_end();
  env.replies.client().write_copy_data(dumper.take_messages());
  env.replies.client().end_copy_out();
  return rows;
}

// The whole table's query is planned only for its privileges and its columns. A range tells of
// the key, whichever columns are copied.
std::uint64_t copy_range(Environment& env, Prepared& whole, const ast::Copy& statement,
                         const copy::Options& options) {
  const txn::View view = open_statement(env, whole);
  const plan::PlanPtr plan = whole.planned()->plan;
  const StatementFrame::Running running(env.frame(), plan->catalog, view);
  const copy::Target target =
      copy::resolve_target(statement, options, *plan->catalog, env.search_path());
  env.authority().require(*target.table, catalog::kSelect);
  require_no_policies(env, *target.table);
  RangeReader reader(view, target, options);
  return send_rows(env, *plan, options, [&] { return reader.next(); });
}

std::uint64_t copy_to(Environment& env, const SqlText& text, const ast::Copy& statement,
                      const copy::Options& options) {
  ast::QueryPtr tree = statement.query;
  if (!tree) {
    const txn::View view = env.open_view(txn::Transaction::Intent::kRead);
    tree = copy::query_of(
        statement,
        copy::resolve_target(statement, options, *env.catalogs.catalog(view), env.search_path()));
  }
  const PreparedPtr query = Prepared::of_query(text, tree);
  if (options.key_from || options.key_below) {
    return copy_range(env, *query, statement, options);
  }
  QueryRun run(env, *query, {});
  if (!run.plan().statement.returns_rows) {
    throw SqlError(sqlstate::kFeatureNotSupported, "COPY query must have a RETURNING clause");
  }
  return send_rows(env, run.plan(), options, [&] { return run.next(exec::kBatchRows); });
}

}  // namespace

void start(Environment& env, Portal& portal, const ast::Copy& copy) {
  runtime::begin_long_work();
  copy::Options options = copy::read_options(copy);
  options.for_subscriber = env.takes_replication_commands;
  const std::uint64_t rows = copy.from ? copy_from(env, copy, options)
                                       : copy_to(env, portal.statement()->text(), copy, options);
  portal.start_command(fmt::format("COPY {}", rows));
}

}  // namespace baton::sql
