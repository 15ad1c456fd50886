#include "sql/ddl/create_table.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <array>

#include "base/schedule_point.h"
#include "sql/bound/walk.h"
#include "sql/ddl/column_changes.h"
#include "sql/ddl/columns.h"
#include "sql/ddl/constraints.h"
#include "sql/ddl/generated.h"
#include "sql/ddl/indexes.h"
#include "sql/ddl/inheritance.h"
#include "sql/ddl/like.h"
#include "sql/ddl/partitions.h"
#include "sql/ddl/publications.h"
#include "sql/ddl/row_order.h"
#include "sql/ddl/statements.h"
#include "sql/ddl/storage_options.h"
#include "sql/ddl/table_data.h"
#include "sql/exec/execution.h"
#include "sql/exec/readable.h"
#include "sql/parse/print.h"
#include "sql/plan/plan.h"
#include "sql/plan/simplify.h"

namespace baton::sql::ddl {
namespace {

using Kind = ast::Constraint::Kind;
using Intent = txn::Transaction::Intent;

std::vector<const ast::Constraint*> constraints_as_written(const ast::CreateTable& statement) {
  std::vector<const ast::Constraint*> all;
  const auto add = [&](const std::vector<ast::Constraint>& constraints) {
    for (const ast::Constraint& constraint : constraints) {
      all.push_back(&constraint);
    }
  };
  for (const ast::ColumnDefinition& column : statement.columns) {
    add(column.constraints);
  }
  add(statement.constraints);
  std::ranges::stable_sort(all, {}, &ast::Constraint::offset);
  return all;
}

bound::Statement bind_with_parameters(const Edit& edit, const ast::Query& query,
                                      const catalog::Catalog& catalog) {
  const std::vector<types::TypeId>& types = edit.context().parameter_types;
  BindContext context = edit.binding(catalog);
  context.variables = edit.context().variables;
  return types.empty() ? bind_query(query, context) : bind_query(query, context, types);
}

void set_on_commit(Table& table, ast::OnCommit action) {
  using enum catalog::OnCommit;
  if (action != ast::OnCommit::kUnstated && !table.is_temporary()) {
    throw SqlError(sqlstate::kInvalidTableDefinition,
                   "ON COMMIT can only be used on temporary tables");
  }
  table.on_commit = std::array{kPreserveRows, kPreserveRows, kDeleteRows, kDrop}.at(raw(action));
}

bool has_columns(const bound::Statement& query, std::span<const bound::OutputColumn> columns) {
  return std::ranges::equal(query.output, columns, [](const auto& a, const auto& b) {
    return a.name == b.name && a.type == b.type;
  });
}

bool has_string(const ast::ExprPtr& expr) {
  return expr && to_sql(*expr).find('\'') != std::string::npos;
}

// A string in one of its expressions may turn out to be its own name, as a regclass.
bool may_name_itself(const ast::CreateTable& table) {
  return std::ranges::any_of(table.columns, has_string, &ast::ColumnDefinition::default_value) ||
         std::ranges::any_of(table.columns, has_string, &ast::ColumnDefinition::generated) ||
         std::ranges::any_of(constraints_as_written(table), has_string, &ast::Constraint::check);
}

const bound::ExprPtr* find_computation(const bound::Rel& rel, bound::ColumnId column) {
  if (const auto* compute = rel.as<bound::Compute>()) {
    for (const auto& [id, expr] : compute->columns) {
      if (id == column) {
        return &expr;
      }
    }
  }
  const bound::ExprPtr* found = nullptr;
  bound::for_each_input(rel, [&](const bound::RelPtr& input) {
    found = found != nullptr ? found : find_computation(*input, column);
  });
  return found;
}

// PostgreSQL types a table that it fills at once by the plan. So if constants decide a CASE or a
// COALESCE, the column gets the length or precision of the branch that is left.
void take_decided_modifiers(const bound::Statement& query, const catalog::Catalog& catalog,
                            Table& table) {
  Arena arena;
  for (std::size_t i = 0; i < query.output.size(); ++i) {
    types::Type& type = table.columns[i].type;
    const bound::ExprPtr* expr =
        type.typmod < 0 ? find_computation(*query.root, query.output[i].id) : nullptr;
    if (expr != nullptr && ((*expr)->as<bound::Case>() || (*expr)->as<bound::Coalesce>())) {
      type.typmod = plan::simplify(*expr, catalog.functions(), arena)->type.typmod;
    }
  }
}

// The sources are not locked, so they may have changed since the table took its `columns` from
// them.
std::uint64_t fill(Edit& edit, const ast::QualifiedName& target, const ast::QueryPtr& source,
                   std::span<const bound::OutputColumn> columns) {
  const ast::Query insert{.body = ast::Insert{.table = target, .source = source}};
  const Context& context = edit.context();
  for (std::vector<catalog::Oid> awaited;;) {
    const txn::View view = edit.snapshot_view();
    const CatalogPtr catalog = context.session.catalog(view);
    if (!has_columns(bind_with_parameters(edit, *source, *catalog), columns)) {
      throw Outdated(target.name.substr(1));
    }
    const plan::PlanPtr plan =
        plan::make_plan(bind_with_parameters(edit, insert, *catalog), catalog, view);
    context.authorize(*plan);
    if (exec::await_readable(edit.transaction(), *plan, awaited) ||
        !context.session.lock_for_write(*catalog, plan->written_tables,
                                        context.facts.search_path())) {
      continue;
    }
    exec::Execution execution(plan);
    const absl::Cleanup finish = [&] { execution.finish(); };
    const exec::Context running{context.session,   view,
                                context.facts,     context.functions,
                                context.workspace, context.parameters};
    context.run_in(catalog, view, [&] {
      execution.start(running);
      while (execution.next()) {
      }
    });
    return execution.rows_changed();
  }
}

}  // namespace

std::optional<Table> start_table(Edit& edit, const ast::QualifiedName& name, bool if_not_exists,
                                 const ast::Options& options) {
  Table table{.schema = edit.schema_for(name), .name = name.name};
  if (!edit.claim(table.schema, table.name, if_not_exists)) {
    return std::nullopt;
  }
  set_table_options(edit, table, options);
  table.oid = edit.new_oid();
  table.row_counter = edit.new_counter(table);
  return table;
}

void create_table(Edit& edit, const ast::CreateTable& statement) {
  std::optional<Table> table =
      start_table(edit, statement.name, statement.if_not_exists, statement.storage);
  if (!table) {
    return;
  }
  set_on_commit(*table, statement.on_commit);
  publish_new_table(edit, *table);
  ExpandedTable expanded = expand_likes(edit, statement);
  std::optional<Table> parent;
  if (statement.partition_of) {
    parent = edit.lock_table(statement.partition_of->parent);
    require_partitioned(*parent);
    inherit_row_order(*parent, *table);
    expanded.table.columns = partition_columns(*edit.catalog(), *parent, statement.columns);
  }
  edit.confirm_names();  // Before the new table can hide one of its sources.
  if (may_name_itself(expanded.table)) {
    edit.save(*table);
  }
  for (const ast::ColumnDefinition& column : expanded.table.columns) {
    define_column(edit, *table, column,
                  parent || std::ranges::count(statement.columns, column.name,
                                               &ast::ColumnDefinition::name) == 0);
  }
  for (const ast::ColumnDefinition& column : expanded.table.columns) {
    if (column.generated) {
      set_generation(edit, *table, require_column(*table, column.name), *column.generated);
    }
  }
  if (statement.partition_by) {
    table->partitioning = define_partitioning(edit, *table, *statement.partition_by);
  }
  const std::vector<const ast::Constraint*> constraints = constraints_as_written(expanded.table);
  for (const Kind kind : {Kind::kCheck, Kind::kPrimaryKey, Kind::kUnique, Kind::kExclusion}) {
    for (const ast::Constraint* constraint : constraints) {
      if (constraint->kind == kind) {
        add_constraint(edit, *table, *constraint);
      }
    }
  }
  require_keys_within_partitions(*table);
  if (parent) {
    inherit_checks(edit, *parent, *table);
  }
  renew_storage(edit, *table);
  leave_room_for_defaults(edit, *table);
  edit.save(*table);
  for (const ast::Constraint* constraint : constraints) {
    if (constraint->kind == Kind::kForeignKey) {
      add_constraint(edit, *table, *constraint);
      edit.save(*table);
    }
  }
  if (parent) {
    attach_new_partition(edit, parent->oid, table->oid, statement.partition_of->bound);
  } else if (table->partitioning) {
    inherit_listings(edit, table->oid);
  }
  const ast::QualifiedName name{edit.catalog()->schema_name(table->schema), table->name};
  for (ast::CreateIndex& index : expanded.indexes) {
    index.table = name;
    create_index(edit, index);
  }
  for (ast::Comment& each : expanded.comments) {
    each.name = name;
    comment(edit, each);
  }
}

std::optional<std::uint64_t> create_table_as(Edit& edit, const ast::CreateTableAs& statement) {
  std::optional<Table> table =
      start_table(edit, statement.name, statement.if_not_exists, statement.storage);
  if (!table) {
    return std::nullopt;
  }
  set_on_commit(*table, statement.on_commit);
  publish_new_table(edit, *table);
  const CatalogPtr catalog =
      edit.context().session.catalog(edit.transaction().begin_statement(Intent::kWrite));
  const bound::Statement query = bind_with_parameters(edit, *statement.query, *catalog);
  if (statement.columns.size() > query.output.size()) {
    throw SqlError(sqlstate::kSyntaxError, "too many column names were specified");
  }
  for (std::size_t i = 0; i < query.output.size(); ++i) {
    append_column(edit, *table,
                  i < statement.columns.size() ? statement.columns[i] : query.output[i].name,
                  query.output[i].type);
  }
  schedule_point("ddl.create_as.described");
  renew_storage(edit, *table);
  if (!statement.with_data) {
    edit.save(*table);
    return std::nullopt;
  }
  take_decided_modifiers(query, *catalog, *table);
  // Until it is filled the table has a name that no query can spell, so that it cannot hide one
  // of its own sources that lies later in the search path.
  const std::string name = std::exchange(table->name, catalog::kHiddenNamePrefix + table->name);
  edit.save(*table);
  const ast::QualifiedName target{edit.catalog()->schema_name(table->schema), table->name};
  const std::uint64_t rows = fill(edit, target, statement.query, query.output);
  table->name = name;
  edit.save(*table);
  return rows;
}

}  // namespace baton::sql::ddl
