#include "sql/bind/array_items.h"

#include <utility>

#include "sql/bind/same_value.h"
#include "sql/bind/syntax_functions.h"
#include "types/cast.h"

namespace baton::sql::bound {
namespace {

using binding::syntax_functions;

ExprPtr converted(ExprPtr item, types::TypeId to) {
  const auto plan = types::find_cast(item->type.id, to, types::CastContext::kExplicit);
  for (const types::CastStep& step : *plan) {
    item = make_expr(Call{step.function}, step.result, {std::move(item)});
  }
  if (item->type.id == to) {
    return item;
  }
  return item->as<ColumnRef>() || item->as<Constant>() || item->as<Parameter>()
             ? make_expr(item->node, to)
             : make_expr(Call{&syntax_functions().relabel}, to, {item});
}

}  // namespace

std::optional<std::vector<ExprPtr>> array_items(const Expr& expr) {
  const Expr& array = unlabeled(expr);
  const auto* call = array.as<Call>();
  if (call != nullptr && call->function == &syntax_functions().array) {
    return array.args;
  }
  auto items = call != nullptr && types::only_casts_elements(call->function, array.type)
                   ? array_items(*array.args[0])
                   : std::nullopt;
  if (items) {
    for (ExprPtr& item : *items) {
      item = converted(std::move(item), types::element_of(array.type.id));
    }
  }
  return items;
}

}  // namespace baton::sql::bound
