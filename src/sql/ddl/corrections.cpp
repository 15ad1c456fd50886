#include "sql/ddl/corrections.h"

#include <algorithm>
#include <initializer_list>

#include "catalog/misfit_index.h"
#include "sql/bind/definition.h"

namespace baton::sql::ddl {
namespace {

using bound::Expr;
using types::TypeId;

const types::Function* function_of(const Expr& expr) {
  const auto* call = expr.as<bound::Call>();
  const auto* compare = expr.as<bound::ArrayCompare>();
  return call != nullptr ? call->function : (compare != nullptr ? compare->op : nullptr);
}

// A name that ends in % stands for all that start so.
bool calls(const Expr& expr, std::initializer_list<std::string_view> names) {
  const types::Function* function = function_of(expr);
  return function != nullptr && std::ranges::any_of(names, [&](std::string_view name) {
           return name.ends_with('%') ? function->name.starts_with(name.substr(0, name.size() - 1))
                                      : function->name == name;
         });
}

bool gives(const Expr& expr, TypeId type) {
  return expr.type.id == type || types::element_of(expr.type.id) == type;
}

bool reads(const Expr& expr, TypeId type, std::size_t argument = 0) {
  return argument < expr.args.size() && gives(*expr.args[argument], type);
}

struct Correction {
  // The first catalog::kShapeFormat under which all that is stored has it. A release that writes a
  // shape and leaves its indexes as they were does not count, so those of 0.2.0 have 3.
  std::uint32_t format;
  bool (*concerns)(const Expr& part);  // An indexed column counts as an expression too.
};

constexpr Correction kCorrections[] = {
    {3, [](const Expr& e) { return calls(e, {"~", "!~", "~*", "!~*", "regexp_%"}); }},
    {3, [](const Expr& e) { return calls(e, {"substring"}) && reads(e, TypeId::kText, 1); }},
    {3, [](const Expr& e) { return calls(e, {"width_bucket", "ln", "log%", "pow%", "^"}); }},
    {3,
     [](const Expr& e) { return calls(e, {"to_char", "to_number", "to_date", "to_timestamp"}); }},
    {3, [](const Expr& e) { return calls(e, {"timezone", "make_timestamptz"}); }},
    {3, [](const Expr& e) { return calls(e, {"#>", "#>>", "#-", "jsonb_set", "jsonb_insert"}); }},
    {3, [](const Expr& e) { return calls(e, {"json_extract_path%", "jsonb_extract_path%"}); }},
    {3, [](const Expr& e) { return calls(e, {"all_null", "none_null"}); }},
    {3, [](const Expr& e) { return gives(e, TypeId::kLsn); }},
    {3, [](const Expr& e) { return e.as<bound::Constant>() && gives(e, TypeId::kInterval); }},
    // A float's text, which once followed the writer's extra_float_digits.
    {3,
     [](const Expr& e) {
       return types::is_collatable(e.type.id) &&
              (reads(e, TypeId::kFloat4) || reads(e, TypeId::kFloat8));
     }},
};

static_assert(std::ranges::max(kCorrections, {}, &Correction::format).format <=
              catalog::kShapeFormat);

bool is_corrected_since(std::uint32_t format, const Expr& expr) {
  return std::ranges::any_of(
             kCorrections,
             [&](const Correction& each) { return format < each.format && each.concerns(expr); }) ||
         std::ranges::any_of(expr.args,
                             [&](const auto& arg) { return is_corrected_since(format, *arg); });
}

}  // namespace

bool is_outdated(const catalog::Table& table, std::string_view sql, types::Type type,
                 const catalog::Catalog& catalog) {
  if (table.format == catalog::kShapeFormat || sql.empty()) {
    return false;
  }
  try {
    return is_corrected_since(table.format,
                              *bind_stored_expression(sql, table, type, catalog).expr);
  } catch (const SqlError& error) {
    if (!catalog::is_about_data(error)) {
      throw;
    }
    return true;  // It has a literal that is now refused.
  }
}

bool is_outdated(const catalog::Table& table, const catalog::Index& index,
                 const catalog::Catalog& catalog) {
  return is_outdated(table, index.predicate_sql, TypeId::kBool, catalog) ||
         std::ranges::any_of(index.parts, [&](const catalog::IndexPart& part) {
           return part.column ? is_corrected_since(table.format, {bound::ColumnRef{}, part.type})
                              : is_outdated(table, part.expression_sql, part.type, catalog);
         });
}

}  // namespace baton::sql::ddl
