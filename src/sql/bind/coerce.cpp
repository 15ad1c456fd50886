#include "sql/bind/coerce.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "sql/bind/enum_names.h"
#include "sql/bind/expr_tools.h"
#include "sql/bind/object_literals.h"
#include "sql/bind/syntax_functions.h"
#include "types/io.h"
#include "types/ordering.h"
#include "types/range.h"

namespace baton::sql::binding {
namespace {

// A function is told its result type, so only a leaf can simply be given another.
ExprPtr relabel(const ExprPtr& expr, Type to) {
  if (expr->as<bound::ColumnRef>() || expr->as<bound::Constant>() || expr->as<bound::Parameter>()) {
    return make_expr(expr->node, to);
  }
  return make_expr(bound::Call{&syntax_functions().relabel}, to, {expr});
}

ExprPtr apply_cast(const types::CastPlan& plan, ExprPtr expr, Type to) {
  for (const types::CastStep& step : plan) {
    expr = make_expr(bound::Call{step.function}, &step == &plan.back() ? to : step.result,
                     {std::move(expr)});
  }
  return expr->type == to ? expr : relabel(expr, to);
}

// Whether the text could mean something else in another session, or later.
bool depends_on_session(std::string_view text, TypeId type) {
  const TypeId scalar = types::is_array(type) ? types::element_of(type) : type;
  if (types::is_range(scalar)) {
    return depends_on_session(text, types::bound_type_of(scalar));
  }
  if (scalar == TypeId::kTimestampTz) {
    return true;
  }
  if (types::type_info(scalar).category != types::Category::kDateTime) {
    return false;
  }
  // Only a year or an hour at the start settles the order of the fields.
  const std::size_t digits = text.find_first_not_of("0123456789");
  const bool is_plain =
      digits < text.size() &&
      (scalar == TypeId::kTime ? text[digits] == ':' : digits == 4 && text[digits] == '-');
  return !is_plain || std::ranges::any_of(text, absl::ascii_isalpha);
}

// Releases before 0.4.0 read every date month first, and stored some as they were written.
Value read_in_session(const Binder& binder, const bound::Constant& literal, Type type) {
  types::Context context = binder.session;
  if (literal.is_stored) {
    context.date_style = {};
  }
  return types::from_text(literal.value.as_bytes(), type, context);
}

void record_literal(Binder& binder, const ExprPtr& literal, std::string_view fixed_text,
                    Type type) {
  const auto found = binder.recording->literals.find(literal);
  if (found == binder.recording->literals.end()) {
    return;
  }
  binder.recording->substitutions[found->second] =
      fmt::format("{}::{}", types::quote_literal(fixed_text), type_name(type));
}

ExprPtr read_regclass(Binder& binder, const ExprPtr& literal, std::string_view text) {
  const catalog::Oid oid = resolve_regclass(text, binder.catalog, binder.search_path);
  if (!is_oid_text(text)) {  // Looking a name up takes the use of its schema, and nothing more.
    const std::size_t need = binder.need(*binder.catalog.find_relation(oid).table, 0);
    binder.statement.needs[need].only_for_columns = true;
  }
  if (binder.recording != nullptr) {
    binder.recording->uses[oid];
    record_literal(binder, literal, std::to_string(oid), TypeId::kRegClass);
  }
  return int_constant(oid, TypeId::kRegClass);
}

ExprPtr read_enum(Binder& binder, const ExprPtr& literal, std::string_view text, Type type) {
  const Value value = read_enum_literal(text, type.id, binder.catalog, binder.statement.arena);
  if (Recording* recording = binder.recording; recording && recording->literals.contains(literal)) {
    recording->substitutions[recording->literals[literal]] =
        stored_enum_literal(value, type.id, binder.catalog);
  }
  return make_expr(bound::Constant{value}, type);
}

// Refuses a bad one even if no row will need it.
void check_row_literal(const Binder& binder, const bound::Constant& literal, Type type) {
  if (!literal.is_stored && binder.session.host != nullptr) {
    read_in_session(binder, literal, type);
  }
}

ExprPtr read_literal(Binder& binder, const ExprPtr& literal, Type type) {
  const Value written = literal->as<bound::Constant>()->value;
  if (written.is_null()) {
    return null_constant(type);
  }
  const std::string_view text = written.as_bytes();
  if (type.id == TypeId::kRegClass) {
    return read_regclass(binder, literal, text);
  }
  if (types::enum_of(type.id) != TypeId::kInvalid) {
    return read_enum(binder, literal, text, type);
  }
  if (types::holds_rows(type.id)) {  // Its fields are read by the catalog that it runs with.
    check_row_literal(binder, *literal->as<bound::Constant>(), type);
    const ExprPtr kept = make_expr(literal->node, TypeId::kText);
    return apply_cast(*types::find_cast(kept->type, type, CastContext::kExplicit), kept, type);
  }
  const bool names_objects = is_object_literal(type.id);
  const Value value = names_objects && binder.session.host == nullptr
                          ? read_object_literal(text, type, binder.catalog, binder.statement.arena)
                          : read_in_session(binder, *literal->as<bound::Constant>(), type);
  if (names_objects && binder.recording != nullptr) {
    record_literal(binder, literal, types::to_text(value, type.id, types::Context{}), type);
  }
  if (binder.recording != nullptr && type.id == TypeId::kRegType &&
      types::object_of(static_cast<TypeId>(value.as_int())) != 0) {
    throw unsupported("a user's type as a regtype in a view or stored expression");
  }
  if (depends_on_session(text, type.id)) {
    binder.statement.reads_session = true;
    if (binder.recording != nullptr) {
      record_literal(binder, literal, types::to_text(value, type.id, types::Context{}), type);
    }
  }
  return make_expr(bound::Constant{value}, type);
}

ExprPtr coerce_unknown(Binder& binder, const ExprPtr& expr, Type to, CastContext how) {
  if (const auto* parameter = expr->as<bound::Parameter>()) {
    const ExprPtr settled = binder.settle_parameter(*parameter, to.id);
    if (ExprPtr result = try_coerce(binder, settled, to, how)) {
      return result;
    }
    throw SqlError(sqlstate::kAmbiguousParameter, "inconsistent types deduced for parameter ${}",
                   parameter->index + 1)
        .with_detail(fmt::format("{} versus {}", type_name(settled->type), type_name(to)));
  }
  // An interval's modifier says what a bare number counts. Other modifiers are applied afterwards,
  // because an explicit cast cuts a string that input would refuse.
  const Type read_as = to.id == TypeId::kInterval ? to : Type(to.id);
  return try_coerce(binder, read_literal(binder, expr, read_as), to, how);
}

ExprPtr call_resolved(Binder& binder, const types::Resolution& resolution, ExprList args) {
  coerce_arguments(binder, resolution, args);
  return make_expr(bound::Call{resolution.function}, resolution.result, std::move(args));
}

ExprPtr convert(Binder& binder, const ExprPtr& expr, Type to, CastContext how) {
  const Type from = expr->type;
  const bool keeps_modifier = how != CastContext::kExplicit || to.id == TypeId::kRecord;
  if (from == to || (from.id == to.id && to.typmod < 0 && keeps_modifier)) {
    return expr;
  }
  if (to.id == TypeId::kUnknown) {
    return nullptr;
  }
  if (from.id == TypeId::kUnknown) {
    return coerce_unknown(binder, expr, to, how);
  }
  if (types::is_record(from.id) && to.id == TypeId::kRecord) {
    return relabel(expr, to);
  }
  const auto plan = types::find_cast(from, to, how);
  return plan ? apply_cast(*plan, expr, to) : nullptr;
}

// Operands are cast before the expression that holds them, so theirs are in its text already.
void show_cast(Recording& recording, const ExprPtr& expr, TypeId to) {
  const auto source = recording.sources.extract(expr);
  if (source.empty() || expr->type.id == to || types::is_record(to) || types::holds_rows(to)) {
    return;
  }
  const bool is_array = types::is_array(to);
  const TypeId user = types::enum_of(to);
  const ast::TypeName type{
      .name = {.name =
                   user != TypeId::kInvalid
                       ? fmt::format("{}{}", types::kEnumNamePrefix, raw(user))
                       : std::string(types::type_info(is_array ? types::element_of(to) : to).name)},
      .is_array = is_array};
  const ast::ExprPtr unowned(ast::ExprPtr(), source.mapped());
  std::string text = to_sql(*ast::make_expr(ast::Cast{unowned, type}), recording.substitutions);
  recording.substitutions[source.mapped()] = std::move(text);
}

}  // namespace

ExprPtr try_coerce(Binder& binder, const ExprPtr& expr, Type to, CastContext how) {
  ExprPtr result = convert(binder, expr, {to.id, to.typmod}, how);
  if (result && binder.recording != nullptr && how != CastContext::kExplicit) {
    show_cast(*binder.recording, expr, to.id);
  }
  return result;
}

ExprPtr coerce(Binder& binder, const ExprPtr& expr, Type to, CastContext how) {
  if (ExprPtr result = try_coerce(binder, expr, to, how)) {
    return result;
  }
  throw SqlError(sqlstate::kCannotCoerce, "cannot cast type {} to {}", type_name(expr->type),
                 type_name(to));
}

ExprPtr into_domain(Binder& binder, const ExprPtr& value, Type to) {
  if (to.has_domain()) {
    return make_expr(bound::Call{binder.catalog.functions().overloads("baton_in_domain").front()},
                     to, {value});
  }
  return value->type.has_domain() ? relabel(value, to) : value;
}

ExprPtr coerce_argument(Binder& binder, const ExprPtr& expr, TypeId to,
                        std::string_view construct) {
  if (ExprPtr result = try_coerce(binder, expr, to, CastContext::kAssignment)) {
    return result;
  }
  throw SqlError(sqlstate::kDatatypeMismatch, "argument of {} must be type {}, not type {}",
                 construct, type_name(to), type_name(expr->type));
}

ExprPtr coerce_to_column(Binder& binder, const ExprPtr& expr, const catalog::Column& column,
                         std::string_view what) {
  if (ExprPtr result = try_coerce(binder, expr, column.type, CastContext::kAssignment)) {
    return result;
  }
  throw SqlError(sqlstate::kDatatypeMismatch, "column \"{}\" is of type {} but {} is of type {}",
                 column.name, type_name(column.type), what, type_name(expr->type))
      .with_hint("You will need to rewrite or cast the expression.");
}

ExprPtr settle_type(Binder& binder, const ExprPtr& expr) {
  if (expr->type.id != TypeId::kUnknown) {
    return expr;
  }
  const auto* parameter = expr->as<bound::Parameter>();
  return parameter ? binder.settle_parameter(*parameter, TypeId::kText)
                   : relabel(expr, TypeId::kText);
}

ExprPtr settle_literal(Binder& binder, const ExprPtr& expr) {
  if (const auto* parameter = expr->as<bound::Parameter>();
      parameter && expr->type.id == TypeId::kUnknown) {
    throw indeterminate_parameter(parameter->index);
  }
  return settle_type(binder, expr);
}

Type common_type(const ExprList& exprs, std::string_view construct) {
  const Type first = exprs.front()->type;
  if (first.id != TypeId::kUnknown &&
      std::ranges::all_of(exprs, [&](const ExprPtr& expr) { return expr->type == first; })) {
    const auto shares_domain = [&](const ExprPtr& expr) {
      return expr->type.domain == first.domain;
    };
    return std::ranges::all_of(exprs, shares_domain) ? first : Type(first.id, first.typmod);
  }
  return types::common_type(types_of(exprs), construct);
}

Type coerce_to_common_type(Binder& binder, ExprList& exprs, std::string_view construct) {
  const Type type = common_type(exprs, construct);
  for (ExprPtr& expr : exprs) {
    ExprPtr converted = try_coerce(binder, expr, type, CastContext::kImplicit);
    if (!converted) {
      throw SqlError(sqlstate::kCannotCoerce, "{} could not convert type {} to {}", construct,
                     type_name(expr->type), type_name(type));
    }
    expr = std::move(converted);
  }
  return type;
}

void require_ordering(Type type) {
  if (types::find_ordering(type.id) == nullptr) {
    throw SqlError(sqlstate::kUndefinedFunction,
                   "could not identify an ordering operator for type {}", type_name(type))
        .with_hint("Use an explicit ordering operator or modify the query.");
  }
}

void require_equality(Type type) {
  if (types::find_ordering(type.id) == nullptr) {
    throw SqlError(sqlstate::kUndefinedFunction,
                   "could not identify an equality operator for type {}", type_name(type));
  }
}

Type bind_type(Binder& binder, const ast::TypeName& name) {
  const Type type = resolve_type(name, binder.catalog, binder.search_path);
  if (binder.recording != nullptr && types::object_of(type.declared().id) != 0) {
    binder.recording->substitutions[&name] = type_name(type.declared());
  }
  return type;
}

std::string type_name(Type type) { return types::format_type(type.id); }

std::vector<TypeId> types_of(const ExprList& exprs) {
  std::vector<TypeId> result;
  result.reserve(exprs.size());
  for (const ExprPtr& expr : exprs) {
    result.push_back(expr->type.id);
  }
  return result;
}

ExprPtr coerce_operand(Binder& binder, const ExprPtr& expr, TypeId to,
                       const types::Function& function) {
  const types::Function* widen = function.comparison != types::Comparison::kNone
                                     ? types::find_comparison_cast(expr->type.id, to)
                                     : nullptr;
  return widen != nullptr ? make_expr(bound::Call{widen}, to, {expr}) : coerce(binder, expr, to);
}

void coerce_arguments(Binder& binder, const types::Resolution& resolution, ExprList& args) {
  const std::vector<TypeId>& declared = resolution.function->params;
  for (std::size_t i = 0; i < args.size(); ++i) {
    const bool takes_anything = declared[std::min(i, declared.size() - 1)] == TypeId::kAny;
    args[i] = takes_anything
                  ? settle_literal(binder, args[i])
                  : coerce_operand(binder, args[i], resolution.args[i], *resolution.function);
  }
}

ExprPtr call_operator(Binder& binder, std::string_view name, ExprList args) {
  for (ExprPtr& arg : args) {
    // Syntax such as BETWEEN repeats a parameter, whose first use may have settled its type.
    if (const auto* parameter = arg->as<bound::Parameter>();
        parameter && arg->type.id == TypeId::kUnknown) {
      arg = binder.parameter(parameter->index + 1);
    }
  }
  const types::Resolution resolution =
      binder.catalog.functions().resolve_operator(name, types_of(args));
  return call_resolved(binder, resolution, std::move(args));
}

ExprPtr call_scalar(Binder& binder, std::string_view name, ExprList args) {
  const types::Resolution resolution =
      binder.catalog.functions().resolve_function(name, types_of(args));
  return call_resolved(binder, resolution, std::move(args));
}

}  // namespace baton::sql::binding
