#include "sql/bound/whole_results.h"

#include <algorithm>

#include "sql/bound/routine_call.h"
#include "sql/bound/walk.h"

namespace baton::sql::bound {
namespace {

using types::TypeId;
using WholeValueChange = absl::FunctionRef<ExprPtr(const ExprPtr&)>;

bool may_have_rows(const Expr& expr) {
  const TypeId type = expr.type.id;
  return !expr.type.has_domain() &&
         types::is_record(types::is_array(type) ? types::element_of(type) : type);
}

// It makes text or JSON of values of any type. Taking a field declares no parameters.
bool only_prints(const types::Function& function, types::Type result) {
  const TypeId type = function.kind == types::FunctionKind::kCast ? result.id : function.result;
  return !function.needs_session && !function.params.empty() &&
         (type == TypeId::kText || type == TypeId::kVarchar || type == TypeId::kJson ||
          type == TypeId::kJsonb);
}

// Changes each row that is only printed, or is put in a column that nothing reads.
class WholeValues {
 public:
  WholeValues(WholeValueChange change, const ColumnSet* read) : change_(change), read_(read) {}

  ExprPtr in(const ExprPtr& expr, bool is_whole) const {
    is_whole = is_whole && may_have_rows(*expr);
    const auto* call = expr->as<Call>();
    const bool has_whole_arguments = call != nullptr
                                         ? only_prints(*call->function, expr->type)
                                         : is_whole && (expr->as<Case>() || expr->as<Coalesce>());
    Expr copy = *expr;
    for (ExprPtr& argument : copy.args) {
      argument = in(argument, has_whole_arguments);
    }
    bool has_changed = copy.args != expr->args;
    if (auto* subquery = std::get_if<Subquery>(&copy.node)) {
      subquery->query = in(subquery->query);
      has_changed |= subquery->query != expr->as<Subquery>()->query;
    }
    const ExprPtr result = has_changed ? std::make_shared<const Expr>(std::move(copy)) : expr;
    return is_whole ? change_(result) : result;
  }

  RelPtr in(const RelPtr& rel) const {
    const std::vector<ExprPtr> whole = whole_values_of(*rel);
    return map_expressions(
        map_inputs(rel, [&](const RelPtr& input) { return in(input); }),
        [&](const ExprPtr& expr, bool /*is_condition*/) {
          return in(expr, may_have_rows(*expr) && std::ranges::count(whole, expr) != 0);
        });
  }

 private:
  bool is_unread(ColumnId column) const { return read_ != nullptr && !read_->contains(column); }

  std::vector<ExprPtr> whole_values_of(const Rel& rel) const {
    std::vector<ExprPtr> whole;
    if (const auto* compute = rel.as<Compute>()) {
      for (const auto& [id, expr] : compute->columns) {
        if (is_unread(id)) {
          whole.push_back(expr);
        }
      }
    } else if (const auto* sets = rel.as<ExpandSets>(); sets != nullptr && !sets->is_in_from) {
      for (const auto& [call, columns] : sets->calls) {
        if (columns.size() == 1 && is_unread(columns.front())) {
          whole.push_back(call);
        }
      }
    } else if (const auto* aggregate = rel.as<Aggregate>()) {
      for (const AggregateCall& call : aggregate->calls) {
        if (!call.distinct && call.order.empty() && only_prints(*call.function, {})) {
          whole.insert(whole.end(), call.args.begin(), call.args.end());
        }
      }
    }
    return whole;
  }

  WholeValueChange change_;
  const ColumnSet* read_;  // Null for all.
};

ExprPtr marked_as_whole(const ExprPtr& expr) {
  if (called_routine(*expr) == catalog::kNoOid ||
      expr->as<Call>()->function->volatility != types::Volatility::kVolatile) {
    return expr;
  }
  std::vector<ExprPtr> args = expr->args;
  const std::int64_t marked = args[0]->as<Constant>()->value.as_int() | kResultStaysWhole;
  args[0] = make_expr(Constant{types::Value::of_int(marked)}, args[0]->type);
  return make_expr(expr->node, expr->type, std::move(args));
}

ExprPtr without_reference(const ExprPtr& expr) {
  return expr->as<ColumnRef>() != nullptr ? make_expr(Constant{}, expr->type) : expr;
}

}  // namespace

void mark_whole_results(Statement& statement, Output output) {
  if (!statement.calls_for_rows) {
    return;
  }
  ColumnSet read = usage_of(*WholeValues(without_reference, nullptr).in(statement.root)).read;
  for (const OutputColumn& column : statement.output) {
    if (output == Output::kAsBound) {
      read.add(column.id);
    }
  }
  statement.root = WholeValues(marked_as_whole, &read).in(statement.root);
}

// Its taker must know where the row has come from, so a choice between two will not do.
ExprPtr mark_whole_results(const ExprPtr& expr, Output output) {
  return WholeValues(marked_as_whole, nullptr)
      .in(expr, output == Output::kAnyColumns && expr->as<Call>() != nullptr);
}

}  // namespace baton::sql::bound
