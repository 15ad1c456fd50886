#include "sql/ddl/policies.h"

#include <algorithm>

#include "sql/bind/row_security.h"
#include "sql/ddl/ownership.h"
#include "sql/ddl/views.h"
#include "sql/parse/parse.h"
#include "types/io.h"

namespace baton::sql::ddl {
namespace {

ast::Query query_of_test(const ast::ExprPtr& expr, const Table& table,
                         const catalog::Catalog& catalog) {
  ast::Query query = *parse_query(
      fmt::format("SELECT FROM {}.{}", types::quote_identifier(catalog.schema_name(table.schema)),
                  types::quote_identifier(table.name)));
  std::get<ast::Select>(query.body).where = expr;
  return query;
}

void set_policy(Edit& edit, const Table& table, catalog::Policy& policy,
                const ast::Policy& statement) {
  if ((statement.of_old_rows && policy.command == 'a') ||
      (statement.of_new_rows && (policy.command == 'r' || policy.command == 'd'))) {
    throw SqlError(sqlstate::kSyntaxError, "{} cannot be applied to this command",
                   policy.command == 'a' ? "USING" : "WITH CHECK");
  }
  const CatalogPtr newest = edit.catalog();
  for (const auto& [expr, test] : {std::pair(statement.of_old_rows, &policy.of_old_rows),
                                   {statement.of_new_rows, &policy.of_new_rows}}) {
    if (expr) {
      ViewDefinition view = define_view(query_of_test(expr, table, *newest), edit.binding(*newest));
      *test = {std::move(view.sql), std::move(view.uses)};
      std::ranges::for_each(
          test->uses, [&](const catalog::Dependency& use) { edit.rely_on(use.relation, *newest); });
    }
  }
  if (!statement.roles.empty()) {
    policy.roles.clear();
  }
  for (const ast::RoleSpec& role : statement.roles) {
    if (role.kind == ast::RoleSpec::Kind::kPublic) {
      policy.roles = {catalog::kNoOid};
      break;
    }
    policy.roles.push_back(rely_on_role(edit, find_role(edit, role)));
  }
}

template <typename Part>
void require_free_name(const std::vector<Part>& parts, std::string_view kind,
                       const std::string& name, const Table& table) {
  if (std::ranges::count(parts, name, &Part::name) != 0) {
    throw SqlError(sqlstate::kDuplicateObject, R"({} "{}" for table "{}" already exists)", kind,
                   name, table.name);
  }
}

SqlError no_such_part(std::string_view kind, const std::string& name, const Table& table) {
  return {sqlstate::kUndefinedObject, R"({} "{}" for table "{}" does not exist)", kind, name,
          table.name};
}

std::optional<Table> lock_if_any(Edit& edit, const ast::QualifiedName& name, bool if_exists) {
  std::optional<Locked> locked = edit.lock(name, if_exists);
  if (!locked) {
    return std::nullopt;
  }
  require_kind(*locked, ast::ObjectKind::kTable);
  return std::move(locked->table);
}

SqlError read_by(const catalog::Policy& policy) {
  return unsupported(fmt::format("a new name or type for what policy {} reads", policy.name))
      .with_hint("Drop the policy, and create it again in the same transaction.");
}

void require_same_reads(const catalog::Policy& policy, const catalog::Dependency& use,
                        const Table& old, const Table& changed) {
  bool is_same = old.name == changed.name && old.schema == changed.schema;
  for (const ColumnPosition position : use.columns) {
    const Column& column = changed.columns[position];
    if (column.dropped) {
      throw SqlError(sqlstate::kDependentObjectsStillExist,
                     "cannot drop column {} because policy {} depends on it",
                     old.columns[position].name, policy.name);
    }
    is_same = is_same && column.name == old.columns[position].name &&
              column.type == old.columns[position].type;
  }
  if (!is_same) {
    throw read_by(policy);
  }
}

}  // namespace

void change_policy(Edit& edit, const ast::Policy& statement) {
  std::optional<Table> table = lock_if_any(edit, statement.table, statement.if_exists);
  if (!table) {
    return;
  }
  std::vector<catalog::Policy>& policies = table->row_security.policies;
  if (statement.verb == ast::Policy::Verb::kCreate) {
    require_free_name(policies, "policy", statement.name, *table);
    policies.push_back({edit.new_oid(), statement.name, statement.command, statement.permissive});
  }
  const auto policy = std::ranges::find(policies, statement.name, &catalog::Policy::name);
  if (policy == policies.end()) {
    return edit.skip_or_throw(statement.if_exists, no_such_part("policy", statement.name, *table));
  }
  if (statement.verb == ast::Policy::Verb::kDrop) {
    policies.erase(policy);
  } else if (!statement.new_name.empty()) {
    require_free_name(policies, "policy", statement.new_name, *table);
    policy->name = statement.new_name;
  } else {
    set_policy(edit, *table, *policy, statement);
  }
  edit.save(*table);
}

void remove_from_policies(Edit& edit, Oid role) {
  const auto names_role = [&](const Table& table) {
    return std::ranges::any_of(table.row_security.policies, [&](const catalog::Policy& policy) {
      return std::ranges::count(policy.roles, role) != 0;
    });
  };
  for (const Oid oid : edit.lock_listed(
           [&](const catalog::Catalog& newest) { return relations_where(newest, names_role); })) {
    Table table = edit.lock(oid).value();
    for (catalog::Policy& policy : table.row_security.policies) {
      // No role may free itself of another's restriction.
      if (policy.permissive || edit.authority(*edit.catalog()).owns(oid)) {
        std::erase(policy.roles, role);
      }
    }
    std::erase_if(table.row_security.policies,
                  [](const catalog::Policy& policy) { return policy.roles.empty(); });
    edit.save(table);
  }
}

void change_rule(Edit& edit, const ast::Rule& statement) {
  std::optional<Table> table =
      lock_if_any(edit, statement.table, !statement.event && statement.may_differ);
  if (!table) {
    return;
  }
  if (statement.event && !statement.may_differ) {
    require_free_name(table->rules, "rule", statement.name, *table);
  }
  const bool had_it = std::erase_if(table->rules, [&](const catalog::Rule& rule) {
                        return rule.name == statement.name;
                      }) != 0;
  if (statement.event) {
    constexpr std::array kKinds{catalog::kInsertChange, catalog::kUpdateChange,
                                catalog::kDeleteChange};
    table->rules.push_back({edit.new_oid(), statement.name, kKinds.at(raw(*statement.event))});
  } else if (!had_it) {
    return edit.skip_or_throw(statement.may_differ, no_such_part("rule", statement.name, *table));
  }
  edit.save(*table);
}

void require_policies_hold(const catalog::Catalog& before, const Table& changed) {
  for (const Oid oid : before.users_of(changed.oid)) {
    const Table* user = oid == changed.oid ? &changed : before.find_table(oid);
    for (const catalog::Policy& policy :
         user != nullptr ? user->row_security.policies : std::vector<catalog::Policy>()) {
      for (const catalog::RowTest* test : {&policy.of_old_rows, &policy.of_new_rows}) {
        const auto use = std::ranges::find(test->uses, changed.oid, &catalog::Dependency::relation);
        if (use != test->uses.end()) {
          require_same_reads(policy, *use, before.table(changed.oid), changed);
        }
      }
    }
  }
}

void require_no_policy_names(const catalog::Catalog& catalog, Oid relation) {
  for (const Oid oid : catalog.users_of(relation)) {
    const Table* user = catalog.find_table(oid);
    // Only a subquery looks up the name of a policy's own table.
    const auto names_it = [&](const catalog::RowTest& test) {
      return std::ranges::count(test.uses, relation, &catalog::Dependency::relation) != 0 &&
             (oid != relation || expression_of(test).find("SELECT") != std::string::npos);
    };
    for (const catalog::Policy& policy :
         user != nullptr ? user->row_security.policies : std::vector<catalog::Policy>()) {
      if (names_it(policy.of_old_rows) || names_it(policy.of_new_rows)) {
        throw read_by(policy);
      }
    }
  }
}

}  // namespace baton::sql::ddl
