// A quoted literal before IN or BETWEEN is read once for each comparison, as that one's type.
// Stored text has one spelling for each literal, so where the readings differ it gets each
// comparison.
#pragma once

#include <absl/functional/function_ref.h>

#include <span>

#include "sql/bind/binder.h"

namespace baton::sql::binding {

// Does nothing unless text is being stored, and the left operand is or has such a literal.
class SpelledTests {
 public:
  // Make it after binding `left`.
  SpelledTests(Binder& binder, const ast::Expr& left);

  // Call after binding each comparison. `right` has several items only for a list.
  void note(std::string_view op, std::span<const ast::ExprPtr> right);
  // `whole` is the key by which print.h finds the text of the IN or BETWEEN. Throws 54001 if that
  // is too long.
  void finish(const void* whole,
              absl::FunctionRef<std::string(const std::vector<std::string>&)> join);

 private:
  Recording* recording_;
  const ast::Expr& left_;
  std::vector<const ast::Expr*> literals_;
  Substitutions last_readings_;
  std::string first_left_;
  bool differs_ = false;
  std::vector<std::string> tests_;
  std::size_t bytes_ = 0;
};

}  // namespace baton::sql::binding
