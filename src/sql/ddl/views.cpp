#include "sql/ddl/views.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "catalog/column_set.h"
#include "catalog/shape_rows.h"
#include "sql/ddl/columns.h"
#include "sql/ddl/field_users.h"

namespace baton::sql::ddl {
namespace {

// Other views and prepared statements rely on the columns, so a replacement may only add some.
void require_same_columns(const Table& before, const Table& after) {
  if (after.columns.size() < before.columns.size()) {
    throw SqlError(sqlstate::kInvalidTableDefinition, "cannot drop columns from view");
  }
  for (std::size_t i = 0; i < before.columns.size(); ++i) {
    const Column& was = before.columns[i];
    const Column& now = after.columns[i];
    if (was.name != now.name) {
      throw SqlError(sqlstate::kInvalidTableDefinition,
                     R"(cannot change name of view column "{}" to "{}")", was.name, now.name);
    }
    if (was.type != now.type) {
      throw SqlError(sqlstate::kInvalidTableDefinition,
                     "cannot change data type of view column \"{}\" from {} to {}", was.name,
                     types::format_type(was.type.declared()),
                     types::format_type(now.type.declared()));
    }
  }
}

void require_no_cycle(const catalog::Catalog& catalog, const Table& view) {
  absl::flat_hash_set<Oid> seen;
  for (std::vector<const Table*> pending{&view}; !pending.empty();) {
    const Table* next = pending.back();
    pending.pop_back();
    for (const catalog::Dependency& use : next->view_uses) {
      if (use.relation == view.oid) {
        throw SqlError(sqlstate::kInvalidObjectDefinition, "view \"{}\" would depend on itself",
                       view.name);
      }
      const Table* used = catalog.find_table(use.relation);
      if (used != nullptr && seen.insert(use.relation).second) {
        pending.push_back(used);
      }
    }
  }
}

// Binding a view again gives the same text for as long as its names mean the same.
bool binds_as(const Table& view, const catalog::Catalog& catalog, const std::string& sql) {
  try {
    return rename_in_view(view, {}, catalog) == sql;
  } catch (const SqlError& error) {
    if (error.state != sqlstate::kAmbiguousColumn && error.state != sqlstate::kUndefinedColumn) {
      throw;
    }
    return false;
  }
}

void require_policies_bind_alike(const catalog::Catalog& before, const catalog::Catalog& after,
                                 const Table& user) {
  for (const catalog::Policy& policy : user.row_security.policies) {
    for (const Table& test : tests_as_views(policy)) {
      if (!binds_as(test, after, test.view_sql) && binds_as(test, before, test.view_sql)) {
        throw unsupported(
            fmt::format("a column name that changes the meaning of policy \"{}\"", policy.name))
            .with_hint("Drop the policy, and create it again in the same transaction.");
      }
    }
  }
}

}  // namespace

std::vector<Table> tests_as_views(const catalog::Policy& policy) {
  std::vector<Table> views;
  for (const catalog::RowTest* test : {&policy.of_old_rows, &policy.of_new_rows}) {
    if (!test->query.empty()) {
      views.emplace_back().view_sql = test->query;
      views.back().view_uses = test->uses;
    }
  }
  return views;
}

bool view_uses(const Table& view, Oid relation, std::optional<ColumnPosition> column) {
  return std::ranges::any_of(view.view_uses, [&](const catalog::Dependency& use) {
    return use.relation == relation && (!column || catalog::contains(use.columns, *column));
  });
}

void define_query(Edit& edit, Table& view, const ast::Query& query, const ast::Names& columns) {
  const CatalogPtr newest = edit.catalog();
  ViewDefinition definition = define_view(query, edit.binding(*newest));
  for (const catalog::Dependency& use : definition.uses) {
    if (catalog::is_temporary(use.relation) && view.kind == TableKind::kView &&
        !view.is_temporary()) {
      throw SqlError(sqlstate::kInvalidTableDefinition,
                     "cannot create temporary relation in non-temporary schema");
    }
    edit.rely_on(use.relation, *newest);
  }
  if (columns.size() > definition.columns.size()) {
    throw SqlError(sqlstate::kSyntaxError, "CREATE VIEW specifies more column names than columns");
  }
  for (std::size_t i = 0; i < definition.columns.size(); ++i) {
    const bound::OutputColumn& column = definition.columns[i];
    append_column(edit, view, i < columns.size() ? columns[i] : column.name, column.type);
  }
  view.view_sql = std::move(definition.sql);
  view.view_uses = std::move(definition.uses);
}

void create_view(Edit& edit, const ast::CreateView& statement) {
  Table view{.schema = edit.schema_for(statement.name),
             .name = statement.name.name,
             .kind = TableKind::kView};
  std::optional<Locked> replaced;
  while (statement.replace && !replaced && !edit.try_claim(view.schema, view.name)) {
    replaced = edit.try_lock({edit.catalog()->schema_name(view.schema), view.name});
  }
  if (!statement.replace) {
    edit.claim(view.schema, view.name);
  }

  const CatalogPtr newest = edit.catalog();
  define_query(edit, view, *statement.query, statement.columns);

  if (replaced) {
    require_kind(*replaced, ast::ObjectKind::kView);
    require_same_columns(replaced->table, view);
    view.oid = replaced->table.oid;
    view.revision = replaced->table.revision;
    view.comment = replaced->table.comment;
    std::ranges::copy(replaced->table.columns, view.columns.begin());
    require_no_cycle(*newest, view);
  } else {
    view.oid = edit.new_oid();
  }
  save_new_column_names(edit, view, *newest);
}

void save_new_column_names(Edit& edit, Table& relation, const catalog::Catalog& before,
                           const Renaming& renaming) {
  edit.save(relation);
  for (const Oid oid : renaming.column ? views_naming_columns(before, relation.oid)
                                       : views_using(before, relation.oid)) {
    const CatalogPtr after = edit.catalog();
    const Table& was = before.table(oid);
    const Table* view = after->find_table(oid);
    // Only a renaming locks the views. Otherwise another transaction may have replaced this one.
    const bool same_view = view != nullptr && (renaming.column || view->revision == was.revision);
    if (same_view && !binds_as(*view, *after, rename_in_view(was, renaming, before))) {
      throw unsupported(
          fmt::format("a column name that changes the meaning of view \"{}\"", was.name))
          .with_hint("Drop the view first, and create it again afterwards.");
    }
  }
  for (const CatalogPtr after = edit.catalog(); const Oid oid : after->users_of(relation.oid)) {
    if (const Table* user = after->find_table(oid)) {
      require_policies_bind_alike(before, *after, *user);
    }
  }
}

std::vector<Oid> views_using(const catalog::Catalog& catalog, Oid relation,
                             std::optional<ColumnPosition> column) {
  std::vector<Oid> views;
  for (const Table& table : catalog.dependents_of(relation)) {
    if (view_uses(table, relation, column)) {
      views.push_back(table.oid);
    }
  }
  return views;
}

std::vector<Oid> views_naming_columns(const catalog::Catalog& catalog, Oid relation) {
  std::set<Oid> views = views_using_fields(catalog, relation);
  std::ranges::copy(views_using(catalog, relation), std::inserter(views, views.end()));
  return {views.begin(), views.end()};
}

}  // namespace baton::sql::ddl
