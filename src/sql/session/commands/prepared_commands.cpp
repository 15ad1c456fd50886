// PREPARE, EXECUTE, DEALLOCATE and EXPLAIN.
#include <absl/strings/ascii.h>

#include "sql/exec/row_expression.h"
#include "sql/session/commands/commands.h"
#include "sql/session/queries/stored_rows.h"

namespace baton::sql {
namespace {

// Gives the portal the arguments as its parameters, and returns the query that takes them.
PreparedPtr bind_arguments(Environment& env, Portal& portal, const ast::Execute& execute) {
  PreparedPtr query = env.statements.use(env, execute.name);
  if (!query->is_query()) {
    throw unsupported("EXECUTE of a statement that is not a query");
  }
  const std::span<const types::Type> types = query->parameter_types();
  if (execute.arguments.size() != types.size()) {
    throw SqlError(sqlstate::kSyntaxError,
                   "wrong number of parameters for prepared statement \"{}\"", execute.name)
        .with_detail(fmt::format("Expected {} parameters but got {}.", types.size(),
                                 execute.arguments.size()));
  }
  const txn::View view = env.open_view(txn::Transaction::Intent::kRead);
  const catalog::CatalogPtr catalog = env.catalogs.catalog(view);
  const StatementFrame::Running running(env.frame(), catalog, view);
  portal.parameters.clear();
  BindContext context = env.bind_context(catalog);
  for (std::size_t position = 0; position < types.size(); ++position) {
    context.author = &env.authority();
    const auto argument = exec::compile(
        bind_argument(*execute.arguments[position], position + 1, types[position], context),
        env.functions);
    portal.parameters.push_back(argument->evaluate({}, portal.arena).copy_to(portal.arena));
  }
  return query;
}

exec::ExplainOptions read_options(const ast::Options& options) {
  exec::ExplainOptions chosen;
  for (const ast::Option& option : options) {
    if (option.name == "analyze") {
      chosen.analyze = option.as_boolean();
    } else if (option.name == "costs") {
      chosen.costs = option.as_boolean();
    } else if (option.name == "timing") {
      chosen.timing = option.as_boolean();
    } else if (option.name == "format") {
      const std::string format = absl::AsciiStrToLower(option.value.value_or(""));
      if (format == "xml" || format == "yaml") {
        throw unsupported("an EXPLAIN format other than TEXT or JSON").at(option.offset);
      }
      if (format != "text" && format != "json") {
        throw SqlError(sqlstate::kInvalidParameterValue,
                       "unrecognized value for EXPLAIN option \"format\": \"{}\"", format)
            .at(option.offset);
      }
      chosen.json = format == "json";
    } else if (option.name == "verbose" || option.name == "buffers" || option.name == "wal" ||
               option.name == "settings" || option.name == "summary") {
      option.as_boolean();  // These ask for more detail, and there is none.
    } else {
      throw SqlError(sqlstate::kSyntaxError, "unrecognized EXPLAIN option \"{}\"", option.name)
          .at(option.offset);
    }
  }
  return chosen;
}

// Through a view, or under a policy.
bool reads_hidden_values(const plan::Plan& plan, const catalog::Authority& reader) {
  return std::ranges::any_of(plan.statement.needs, [&](const catalog::Need& need) {
    return (need.privilege & catalog::kSelect) != 0 &&
           need.table->kind != catalog::TableKind::kView &&
           (!reader.meets(need) || reader.is_bound_by_policies(*need.table));
  });
}

// A plan that is only shown needs neither locks nor a transaction that can write.
txn::View open_for_explain(Environment& env, Prepared& query, bool runs) {
  if (runs) {
    return open_statement(env, query);
  }
  txn::View view = env.open_view(txn::Transaction::Intent::kRead);
  env.authorize(query.plan_for(env, view));
  return view;
}

}  // namespace

void start(Environment& env, Portal& portal, const ast::Prepare& prepare) {
  std::vector<types::TypeId> types;
  types.reserve(prepare.parameter_types.size());
  env.use_transactions_catalog();
  for (const ast::TypeName& type : prepare.parameter_types) {
    require_may_name(env.authority(), type.name.schema, env.statement_catalog());
    types.push_back(resolve_type(type, env.statement_catalog(), env.search_path()).declared().id);
  }
  PreparedPtr query = Prepared::of_query(portal.statement()->text(), prepare.query, types);
  query->share_memory_of(*portal.statement());
  query->analyze(env);
  query->fix_columns();
  env.statements.add(prepare.name, std::move(query));
  portal.start_command("PREPARE");
}

void start(Environment& env, Portal& portal, const ast::Execute& execute) {
  portal.start_query(env, bind_arguments(env, portal, execute));
}

void start(Environment& env, Portal& portal, const ast::Deallocate& deallocate) {
  if (deallocate.name.empty()) {
    env.statements.remove_named();
  } else {
    env.statements.get(deallocate.name);
    env.statements.remove(deallocate.name);
  }
  portal.start_command(deallocate.name.empty() ? "DEALLOCATE ALL" : "DEALLOCATE");
}

bool asks_for_json(const ast::Options& explain_options) {
  return read_options(explain_options).json;
}

void start(Environment& env, Portal& portal, const ast::Explain& explain) {
  exec::ExplainOptions options = read_options(explain.options);
  const auto* execute = std::get_if<ast::Execute>(&explain.subject);
  const PreparedPtr query =
      execute != nullptr ? bind_arguments(env, portal, *execute) : portal.statement()->inner();
  const txn::View view = open_for_explain(env, *query, options.analyze);
  const StatementFrame::Running running(env.frame(), query->planned()->plan->catalog, view,
                                        &query->planned()->plan->written_tables);
  options.is_blind = reads_hidden_values(*query->planned()->plan, env.authority());
  if (options.is_blind) {
    env.notice(SqlError(sqlstate::kSuccessfulCompletion, "this plan was made without statistics")
                   .with_detail("The statement reads rows or columns that you may not. Outside "
                                "EXPLAIN it can get another plan."));
  }
  auto rows = std::make_unique<StoredRows>(env.engine.workspace, 1);
  try {
    for (const std::string& line : exec::explain(
             query->planned()->plan, env.execution_context(view, portal.parameters), options)) {
      rows->add_texts({line});
    }
  } catch (SqlError& error) {
    env.hide_unreadable(error, *query->planned()->plan);
    throw;
  }
  portal.start_command("EXPLAIN", std::move(rows));
}

}  // namespace baton::sql
