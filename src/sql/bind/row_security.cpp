#include "sql/bind/row_security.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "sql/bind/coerce.h"
#include "sql/bind/expr_tools.h"
#include "sql/bind/expression.h"
#include "sql/parse/parse.h"

namespace baton::sql {
namespace binding {
namespace {

ExprPtr ask_about_role(Binder& binder, std::string_view question, catalog::Oid object) {
  return call_scalar(
      binder, question,
      {int_constant(object, TypeId::kOid), int_constant(binder.inside_view, TypeId::kOid)});
}

template <typename Connective>
ExprPtr connected(ExprList parts) {
  return parts.size() == 1 ? parts[0] : make_expr(Connective{}, TypeId::kBool, std::move(parts));
}

ExprPtr bind_row_test(Binder& binder, const catalog::Table& table, std::span<const ColumnId> row,
                      const catalog::RowTest& test, bound::PolicyCalls::Test& calls) {
  const std::pair opened(&test, binder.inside_view);
  if (std::ranges::count(binder.open_policies, opened) != 0) {
    return ask_about_role(binder, "baton_ends_policies", table.oid);
  }
  binder.open_policies.push_back(opened);
  const auto swap_lists = [&] {
    binder.statement.routines.swap(calls.routines);
    binder.statement.policies.swap(calls.policies);
  };
  swap_lists();
  const absl::Cleanup end = [&] {
    binder.open_policies.pop_back();
    swap_lists();
  };
  const Override<const catalog::Table*> own(binder.unpopulated, nullptr);
  const ExprPtr holds = binder.in_stored_text([&] {
    const Binder::Nesting nesting = binder.enter_query();
    const ast::Query& query = *binder.view_queries.emplace_back(parse_query(test.query));
    Scope scope(binder, nullptr);
    for (ScopeColumn& column : scope.add_table(table, {}, row).columns) {
      column.need.reset();
    }
    return bind_condition(scope, query.as<ast::Select>()->where, {.name = "POLICY"}, "POLICY");
  });
  // It cannot be planned, which must not stop the roles that it does not bind.
  return binder.unpopulated == nullptr
             ? holds
             : call_scalar(binder, "baton_refuse_unpopulated",
                           {binder.text_constant(binder.unpopulated->name)});
}

// As a condition, for which NULL is false.
bool always_gives(const ExprPtr& test, bool answer) {
  if (const auto* constant = test->as<bound::Constant>()) {
    return constant->value.is_true() == answer;
  }
  return (answer ? test->as<bound::Or>() != nullptr : test->as<bound::And>() != nullptr) &&
         std::ranges::any_of(test->args,
                             [&](const ExprPtr& part) { return always_gives(part, answer); });
}

// Any one permissive policy, and every restrictive one.
void add_policies(Binder& binder, const catalog::Table& table, std::span<const ColumnId> row,
                  char command, bool is_new, ExprList& all) {
  ExprList any;
  ExprList permitted_roles;
  ExprList restrictions;
  bound::PolicyCalls calls{&table, binder.inside_view};
  bool has_calls = false;
  for (const catalog::Policy& policy : table.row_security.policies) {
    const catalog::RowTest& test = is_new && command != 'r' && !policy.of_new_rows.query.empty()
                                       ? policy.of_new_rows
                                       : policy.of_old_rows;
    if ((policy.command != '*' && policy.command != command) || test.query.empty()) {
      continue;
    }
    ExprList roles;
    for (const catalog::Oid role : policy.roles) {
      roles.push_back(role == catalog::kNoOid
                          ? bool_constant(true)
                          : ask_about_role(binder, "baton_acts_with_role", role));
    }
    bound::PolicyCalls::Test& own = calls.tests.emplace_back();
    const ExprPtr holds = bind_row_test(binder, table, row, test, own);
    own.policy = &policy;
    own.is_decisive = always_gives(holds, policy.permissive);
    has_calls = has_calls || !own.routines.empty() || !own.policies.empty();
    if (policy.permissive) {
      permitted_roles.insert(permitted_roles.end(), roles.begin(), roles.end());
    }
    ExprList& kin = policy.permissive ? any : restrictions;
    kin.insert(own.is_decisive ? kin.begin() : kin.end(),
               make_expr(bound::Case{}, TypeId::kBool,
                         {connected<bound::Or>(roles), holds, bool_constant(!policy.permissive)}));
  }
  const auto any_of = [](const ExprList& parts) {
    return parts.empty() ? bool_constant(false) : connected<bound::Or>(parts);
  };
  if (has_calls) {
    binder.statement.policies.push_back(std::move(calls));
    if (!restrictions.empty()) {
      all.push_back(any_of(permitted_roles));  // Any other role calls nothing.
    }
  }
  all.insert(all.end(), restrictions.begin(), restrictions.end());
  all.push_back(any_of(any));
}

ExprPtr allows_row(Binder& binder, const catalog::Table& table, std::span<const ColumnId> row,
                   std::string_view commands, bool is_new) {
  if (!table.row_security.enabled) {
    return nullptr;
  }
  ExprList all;
  for (const char command : commands) {
    add_policies(binder, table, row, command, is_new, all);
  }
  const ExprPtr is_free = ask_about_role(binder, "baton_is_free_of_policies", table.oid);
  return table.row_security.policies.empty()
             ? is_free
             : make_expr(bound::Case{}, TypeId::kBool,
                         {is_free, bool_constant(true), connected<bound::And>(all)});
}

}  // namespace

std::string commands_of(const Binder& binder, const RangeEntry& table, char own) {
  const bool reads =
      !table.columns.empty() && !binder.statement.needs[*table.columns[0].need].columns.empty();
  return reads ? std::string{own, 'r'} : std::string{own};
}

ExprPtr allows_old_row(Binder& binder, const catalog::Table& table, std::span<const ColumnId> row,
                       std::string_view commands) {
  return allows_row(binder, table, row, commands, false);
}

ExprPtr new_row_check(Binder& binder, const bound::Modify& modify, std::string_view commands) {
  return require_allowed(binder, *modify.table,
                         allows_row(binder, *modify.table, modify.result, commands, true));
}

// With no policy the condition reads no row, so it comes before any is read.
RelPtr allowed_rows(Binder& binder, const bound::Scan& scan, std::string_view commands) {
  const ExprPtr allows = allows_old_row(binder, *scan.table, scan.columns, commands);
  return allows ? make_rel(bound::Filter{make_rel(scan), allows,
                                         !scan.table->row_security.policies.empty()})
                : make_rel(scan);
}

ExprPtr require_allowed(Binder& binder, const catalog::Table& table, const ExprPtr& allows) {
  return allows ? call_scalar(binder, "baton_require_policies",
                              {allows, binder.text_constant(table.name)})
                : nullptr;
}

ExprPtr only_if(const ExprPtr& first, const ExprPtr& second) {
  if (!first || !second) {
    return first ? first : second;
  }
  return make_expr(bound::Case{}, TypeId::kBool, {first, second, bool_constant(false)});
}

}  // namespace binding

std::string expression_of(const catalog::RowTest& test) {
  return test.query.empty()
             ? ""
             : to_sql(*parse_query(test.query)->as<ast::Select>()->where, Substitutions());
}

}  // namespace baton::sql
