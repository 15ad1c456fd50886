// The list after SELECT or RETURNING, and the clauses that refer to it by name or number.
#pragma once

#include "sql/bind/scope.h"

namespace baton::sql::binding {

// The name that a result column gets without AS.
std::string_view name_of(const ast::Expr& expr);

class TargetList {
 public:
  // Expands stars. Other targets wait, because GROUP BY must bind those that it names first.
  TargetList(Scope& scope, const std::vector<ast::Target>& targets);
  TargetList(Scope& scope, std::vector<NamedValue> columns);

  // Binds the targets that are still waiting.
  void bind_all();
  // An item of GROUP BY, which prefers an input column to a target of the same name.
  // It sets `source`, unless that is null.
  ExprPtr bind_group_key(const ast::Expr& item, KeySource* source);
  // An item of ORDER BY or DISTINCT ON. Returns its index, after adding it if it is no target.
  std::size_t find_or_add(const ast::Expr& item, std::string_view clause);
  // Call last. See call.h.
  void separate_sets();

  // The targets, then the items that were added.
  std::vector<NamedValue>& values() { return values_; }
  std::size_t result_width() const { return result_width_; }

 private:
  void bind(std::size_t index);
  std::optional<std::size_t> find_by_name(std::string_view name, std::string_view clause);
  std::optional<std::size_t> find_by_label(const ast::Expr& item, std::string_view clause);
  std::optional<std::size_t> find_by_text(const ast::Expr& item);
  ExprPtr as_key(std::size_t index);  // Null if it has an aggregate or a window call.
  std::size_t first_like(std::size_t index);
  std::size_t settle(std::size_t index);

  Scope& scope_;
  std::vector<NamedValue> values_;
  std::vector<const ast::Target*> syntax_;  // For each target. Null for one from a star.
  std::map<std::size_t, ExprPtr> trials_;
  std::size_t result_width_ = 0;
};

}  // namespace baton::sql::binding
