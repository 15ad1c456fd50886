#include "sql/bind/corrections.h"

#include <algorithm>
#include <initializer_list>

#include "catalog/extensions.h"
#include "catalog/misfit_index.h"
#include "catalog/named_objects.h"
#include "catalog/routine_reach.h"
#include "sql/bind/definition.h"
#include "sql/bound/routine_call.h"
#include "types/scan.h"
#include "types/type_oids.h"

namespace baton::sql {
namespace {

using bound::Expr;
using types::TypeId;

const types::Function* function_of(const Expr& expr) {
  const auto* call = expr.as<bound::Call>();
  const auto* compare = expr.as<bound::ArrayCompare>();
  return call != nullptr ? call->function : (compare != nullptr ? compare->op : nullptr);
}

bool gives(const Expr& expr, TypeId type) {
  return expr.type.id == type || types::element_of(expr.type.id) == type;
}

// Comparisons, and sums and products of integers, have always given the same.
bool calls_a_doubtful_function(const Expr& expr) {
  const types::Function* function = function_of(expr);
  if (function == nullptr || function->volatility != types::Volatility::kImmutable) {
    return false;
  }
  const auto is_among = [&](std::initializer_list<std::string_view> names) {
    return std::ranges::count(names, function->name) != 0;
  };
  const bool takes_integers = std::ranges::all_of(
      expr.args, [](const auto& arg) { return types::is_integer(arg->type.id); });
  return !is_among({"=", "<>", "<", "<=", ">", ">="}) &&
         !(takes_integers && is_among({"+", "-", "*"}));
}

bool calls(const Expr& expr, std::string_view name, TypeId first_argument) {
  const types::Function* function = function_of(expr);
  return function != nullptr && function->name == name && expr.args[0]->type.id == first_argument;
}

bool may_be_msk(const Expr& name) {
  const auto* zone = name.as<bound::Constant>();
  return zone == nullptr ||
         (!zone->value.is_null() && types::equals_ignoring_case(zone->value.as_bytes(), "msk"));
}

bool may_make_instant_at_msk(const Expr& expr) {
  const types::Function* function = function_of(expr);
  return function != nullptr && function->name == "make_timestamptz" &&
         expr.args.back()->type.id == TypeId::kText && may_be_msk(*expr.args.back());
}

bool may_compare_records(const Expr& expr) {
  const auto has_records = [](const auto& arg) {
    return types::is_record(arg->type.id) || types::is_record(types::element_of(arg->type.id));
  };
  return !bound::called_routine(expr) && std::ranges::count_if(expr.args, has_records) > 1;
}

// Whether comparing by the items' common type may differ from comparing with each by its own.
bool is_list_whose_type_matters(const Expr& expr) {
  const auto is_exact = [](const auto& arg) {
    const TypeId type = arg->type.id;
    const bool was_padded = arg->args.size() == 1 && arg->args[0]->type.id == TypeId::kBpchar;
    return types::is_integer(type) || types::is_enum(type) ||
           (type == TypeId::kText && !was_padded);
  };
  return expr.as<bound::InList>() != nullptr && !std::ranges::all_of(expr.args, is_exact);
}

// As `a IN (b, 1, 2)` and `a NOT IN (b, 1, 2)` are bound.
bool may_list_columns_and_constants(const Expr& expr) {
  return std::ranges::any_of(expr.args, [&](const bound::ExprPtr& arg) {
    return expr.as<bound::Or>() != nullptr
               ? is_list_whose_type_matters(*arg)
               : expr.as<bound::And>() != nullptr && arg->as<bound::Not>() != nullptr &&
                     is_list_whose_type_matters(*arg->args[0]);
  });
}

// A polymorphic result now takes the length or scale of its argument's domain.
bool may_take_a_domains_modifier(const Expr& expr) {
  return bound::called_routine(expr) && expr.type.has_domain() && expr.type.typmod < 0 &&
         std::ranges::any_of(
             expr.args,
             [&](const auto& arg) {
               return arg->type.domain == expr.type.domain && arg->type.typmod >= 0;
             });
}

// An index reaches it through a user's IMMUTABLE function.
bool may_remove_accents(const Expr& expr, const catalog::Catalog& catalog) {
  const catalog::Oid routine = bound::called_routine(expr);
  return routine != catalog::kNoOid &&
         std::ranges::count(catalog::routines_reached(catalog, {routine}), catalog::kUnaccentBody,
                            &catalog::Routine::body) != 0;
}

// By its number or in a range, which once took other cases.
bool may_match_an_odd_letter(const Expr& expr) {
  const types::Function* function = function_of(expr);
  const auto may_name_one = [](const bound::ExprPtr& arg) {
    const auto* pattern = arg->as<bound::Constant>();
    if (pattern == nullptr || !pattern->value.has_bytes()) {
      return pattern == nullptr && gives(*arg, TypeId::kText);
    }
    const std::string_view text = pattern->value.as_bytes();
    return std::ranges::any_of(text, [](char byte) { return (byte & 0x80) != 0; }) ||
           std::ranges::any_of(std::array{"\\u", "\\U", "\\x"}, [&](const char* escape) {
             return text.find(escape) != std::string_view::npos;
           });
  };
  return function != nullptr && expr.args.size() > 1 &&
         (function->name.starts_with("regexp_") ||
          std::ranges::count(std::array{"~", "~*", "!~", "!~*", "substring"}, function->name) !=
              0) &&
         may_name_one(expr.args[1]);
}

bool shows_a_types_oid(const Expr& expr) {
  return (types::is_integer(expr.type.id) || expr.type.id == TypeId::kOid) &&
         expr.args.size() == 1 && expr.args[0]->type.id == TypeId::kRegType;
}

struct Correction {
  // The first catalog::kShapeFormat under which all that is stored has it. A release that writes a
  // shape and leaves its indexes as they were does not count, so those of 0.2.0 have 3.
  std::uint32_t format;
  bool (*concerns)(const Expr& part);  // An indexed column counts as an expression too.
  bool (*reaches)(const Expr& part, const catalog::Catalog& catalog) = nullptr;  // In its place.
};

constexpr Correction kCorrections[] = {
    // So many were corrected that a list would miss some. One that was not costs only a scan.
    {3, calls_a_doubtful_function},
    {3, [](const Expr& e) { return gives(e, TypeId::kLsn); }},
    {3, [](const Expr& e) { return e.as<bound::Constant>() && gives(e, TypeId::kInterval); }},
    {4,
     [](const Expr& e) { return calls(e, "timezone", TypeId::kText) && may_be_msk(*e.args[0]); }},
    {4, [](const Expr& e) { return calls(e, "sqrt", TypeId::kNumeric); }},
    {5, may_make_instant_at_msk},
    {5, may_compare_records},
    {5, may_take_a_domains_modifier},
    {5, may_list_columns_and_constants},
    {5, may_match_an_odd_letter},
    {5, shows_a_types_oid},
    {5, nullptr, may_remove_accents},
};

static_assert(std::ranges::max(kCorrections, {}, &Correction::format).format <=
              catalog::kShapeFormat);

bool is_corrected_since(std::uint32_t format, std::uint32_t up_to, const Expr& expr,
                        const catalog::Catalog& catalog) {
  return std::ranges::any_of(kCorrections,
                             [&](const Correction& each) {
                               return format < each.format && each.format <= up_to &&
                                      (each.concerns != nullptr ? each.concerns(expr)
                                                                : each.reaches(expr, catalog));
                             }) ||
         std::ranges::any_of(expr.args, [&](const auto& arg) {
           return is_corrected_since(format, up_to, *arg, catalog);
         });
}

bool is_corrected_since(std::uint32_t format, std::uint32_t up_to, const catalog::Table& table,
                        std::string_view sql, types::Type type, const catalog::Catalog& catalog) {
  if (format >= up_to || sql.empty()) {
    return false;
  }
  try {
    return is_corrected_since(format, up_to,
                              *bind_stored_expression(sql, table, type, catalog).expr, catalog);
  } catch (const SqlError& error) {
    if (!catalog::is_about_data(error)) {
      throw;
    }
    return true;  // It has a literal that is now refused.
  }
}

bool is_corrected_since(std::uint32_t format, std::uint32_t up_to, const catalog::Table& table,
                        const catalog::Index& index, const catalog::Catalog& catalog) {
  return is_corrected_since(format, up_to, table, index.predicate_sql, TypeId::kBool, catalog) ||
         std::ranges::any_of(index.parts, [&](const catalog::IndexPart& part) {
           return part.column
                      ? is_corrected_since(format, up_to, {bound::ColumnRef{}, part.type}, catalog)
                      : is_corrected_since(format, up_to, table, part.expression_sql, part.type,
                                           catalog);
         });
}

// Release 0.5.0 raised the format to 5 though it passed over some functions' values, and kept some
// that it knew to be stale. The tables that it made itself have the bit.
bool may_be_from_before_version_5(const catalog::Table& table) {
  return table.format < 5 || (table.format == 5 && table.oid < types::kNewerObjectBit);
}

bool has_corrections(const catalog::Table& table, const catalog::Index& index,
                     const catalog::Catalog& catalog, std::uint32_t up_to) {
  return !index.has_corrected_keys &&
         is_corrected_since(table.format, up_to, table, index, catalog);
}

bool has_own_rows(const catalog::Table& table) {
  return table.kind == catalog::TableKind::kTable && !table.partitioning;
}

}  // namespace

bool is_outdated(const catalog::Table& table, const catalog::Index& index,
                 const catalog::Catalog& catalog) {
  return has_corrections(table, index, catalog, catalog::kShapeFormat) ||
         (may_be_from_before_version_5(table) && index.has_every_key() &&
          catalog::calls_routines(index));
}

bool has_a_correction(const catalog::Table& table, const catalog::Column& column,
                      const catalog::Catalog& catalog) {
  // Release 0.5.0 left no mark on the values that it could not change.
  return is_corrected_since(std::min(table.format, catalog::kLeastShapeFormat),
                            catalog::kShapeFormat, table, column.generated_sql, column.type,
                            catalog);
}

bool has_a_correction(const catalog::Table& table, const catalog::Index& index,
                      const catalog::Catalog& catalog) {
  return is_corrected_since(std::min(table.format, catalog::kLeastShapeFormat),
                            catalog::kShapeFormat, table, index, catalog);
}

bool has_a_correction(const catalog::Table& table, const catalog::Check& check,
                      const catalog::Catalog& catalog) {
  return check.validated && is_corrected_since(table.format, catalog::kShapeFormat, table,
                                               check.sql, TypeId::kBool, catalog);
}

bool is_outdated(const catalog::Table& table, const catalog::Column& column,
                 const catalog::Catalog& catalog) {
  return !column.dropped && may_be_from_before_version_5(table) &&
         (catalog::names_routine(column.generated_sql) || has_a_correction(table, column, catalog));
}

bool is_outdated(const catalog::Table& table, const catalog::Check& check,
                 const catalog::Catalog& catalog) {
  return has_a_correction(table, check, catalog) ||
         (may_be_from_before_version_5(table) && check.validated &&
          catalog::names_routine(check.sql));
}

bool is_outdated(const catalog::Table& table, const catalog::Catalog& catalog) {
  if (table.format == catalog::kShapeFormat || !has_own_rows(table)) {
    return !has_rows_in_place(table, catalog);
  }
  const auto is_such = [&](const auto& part) { return is_outdated(table, part, catalog); };
  return std::ranges::any_of(table.columns, is_such) ||
         std::ranges::any_of(table.indexes, is_such) || std::ranges::any_of(table.checks, is_such);
}

// That release adds columns and checks to a table of format 4, and leaves its format as it is.
bool is_outdated_for_previous_release(const catalog::Table& table,
                                      const catalog::Catalog& catalog) {
  return has_own_rows(table) && table.format < 5 &&
         std::ranges::any_of(
             table.indexes,
             [&](const catalog::Index& index) {
               return has_corrections(table, index, catalog, 5);
             });
}

// A restore by 0.5.0 could leave rows outside their partitions too, so no table is too new.
bool has_rows_in_place(const catalog::Table& table, const catalog::Catalog& catalog) {
  return !table.partitioning || table.format == catalog::kShapeFormat ||
         !(catalog::calls_routines(table.partitioning->key) ||
           is_outdated(table, table.partitioning->key, catalog));
}

}  // namespace baton::sql
