#include "sql/bind/spelled_tests.h"

#include <fmt/format.h>

#include "sql/parse/print.h"

namespace baton::sql::binding {
namespace {

// Nesting multiplies the text.
constexpr std::size_t kMostSpelledBytes = 4 << 20;

void find_quoted_literals(const ast::Expr& expr, std::vector<const ast::Expr*>& found) {
  if (const auto* literal = expr.as<ast::Literal>();
      literal != nullptr && literal->kind == ast::Literal::Kind::kString) {
    found.push_back(&expr);
  } else if (const auto* collate = expr.as<ast::Collate>()) {
    find_quoted_literals(*collate->argument, found);
  } else if (const auto* row = expr.as<ast::RowConstructor>()) {
    for (const ast::ExprPtr& field : row->fields) {
      find_quoted_literals(*field, found);
    }
  }
}

}  // namespace

SpelledTests::SpelledTests(Binder& binder, const ast::Expr& left)
    : recording_(binder.recording), left_(left) {
  if (recording_ != nullptr && !recording_->notes_types) {
    find_quoted_literals(left, literals_);
  }
  for (const ast::Expr* literal : literals_) {  // An aggregate's arguments may be bound twice.
    recording_->substitutions.erase(literal);
  }
}

void SpelledTests::note(std::string_view op, std::span<const ast::ExprPtr> right) {
  if (literals_.empty()) {
    return;
  }
  Substitutions& substitutions = recording_->substitutions;
  const std::string left = to_sql(left_, substitutions);
  first_left_ = first_left_.empty() ? left : first_left_;
  differs_ = differs_ || left != first_left_;
  if (bytes_ <= kMostSpelledBytes) {
    std::vector<std::string> items;
    for (const ast::ExprPtr& item : right) {
      items.push_back(to_sql(*item, substitutions));
    }
    const std::string list = fmt::to_string(fmt::join(items, ", "));
    tests_.push_back(
        fmt::format("({} {} {})", left, op, right.size() > 1 ? "(" + list + ")" : list));
    bytes_ += tests_.back().size();
  }
  for (const ast::Expr* literal : literals_) {
    if (auto reading = substitutions.extract(literal)) {
      last_readings_[literal] = std::move(reading.mapped());
    }
  }
}

void SpelledTests::finish(const void* whole,
                          absl::FunctionRef<std::string(const std::vector<std::string>&)> join) {
  if (literals_.empty()) {
    return;
  }
  recording_->substitutions.merge(last_readings_);
  if (!differs_) {
    return;
  }
  if (bytes_ > kMostSpelledBytes) {
    throw SqlError(sqlstate::kStatementTooComplex,
                   "a literal before IN or BETWEEN takes too many types to be stored")
        .with_hint("Give the literal a type.");
  }
  recording_->substitutions[whole] = join(tests_);
}

}  // namespace baton::sql::binding
