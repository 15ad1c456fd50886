#include "sql/bind/coerce.h"

#include <algorithm>

#include "catalog/domains.h"
#include "catalog/extensions.h"
#include "sql/bind/containers.h"
#include "sql/bind/enum_names.h"
#include "sql/bind/expr_tools.h"
#include "sql/bind/field_uses.h"
#include "sql/bind/literals.h"
#include "sql/bind/routine_names.h"
#include "sql/bind/syntax_functions.h"
#include "sql/bound/routine_call.h"
#include "types/io.h"
#include "types/ordering.h"
#include "types/range.h"
#include "types/record.h"

namespace baton::sql::binding {
namespace {

// A function is told its result type, so only a leaf can simply be given another.
ExprPtr relabel(const ExprPtr& expr, Type to) {
  if (expr->as<bound::ColumnRef>() || expr->as<bound::Constant>() || expr->as<bound::Parameter>()) {
    return make_expr(expr->node, to);
  }
  return make_expr(bound::Call{&syntax_functions().relabel}, to, {expr});
}

constexpr std::string_view kDomainCheck = "baton_in_domain";
// The modifier of a record that can have any of several shapes, which do not compare.
constexpr std::int32_t kUnlikeShapes = -2;

ExprPtr checked_by(std::string_view check, const Binder& binder, const ExprPtr& value, Type type) {
  return make_expr(bound::Call{binder.catalog.functions().overloads(check).front()}, type, {value});
}

// A permanent table's values were checked when each rule was validated, and a cast checks what it
// makes. Neither covers a variable, a parameter, a function's result or a temporary table.
bool is_known_to_fit(const Binder& binder, const ExprPtr& value) {
  if (const auto* column = value->as<bound::ColumnRef>()) {
    return binder.validated_columns.contains(column->id);
  }
  if (value->type.has_domain() && !is_domain_check(*value)) {
    return false;
  }
  return value->as<bound::Constant>() ||
         (value->as<bound::Call>() && bound::called_routine(*value) == catalog::kNoOid &&
          std::ranges::all_of(value->args, [&](const ExprPtr& part) {
            const TypeId id =
                types::is_array(part->type.id) ? types::element_of(part->type.id) : part->type.id;
            return !types::is_record(id) || is_known_to_fit(binder, part);
          }));
}

ExprPtr rechecked_by(std::string_view check, const Binder& binder, const ExprPtr& value,
                     Type type) {
  return !catalog::holds_domain(type, binder.catalog) || is_known_to_fit(binder, value)
             ? value
             : checked_by(check, binder, value, type);
}

ExprPtr apply_cast(const types::CastPlan& plan, ExprPtr expr, Type to) {
  for (const types::CastStep& step : plan) {
    expr = make_expr(bound::Call{step.function}, &step == &plan.back() ? to : step.result,
                     {std::move(expr)});
  }
  return expr->type.base() == to ? expr : relabel(expr, to);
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

// `text || value` is as immutable as the value's cast to text, so such a cast is spelled out.
bool join_as_texts(Binder& binder, const types::Resolution& resolution, ExprList& args) {
  const std::vector<TypeId>& params = resolution.function->params;
  const std::size_t other = std::ranges::find(params, TypeId::kAnyNonArray) - params.begin();
  if (other == params.size()) {
    return false;
  }
  const auto cast = types::find_cast(args[other]->type.id, TypeId::kText, CastContext::kExplicit);
  if (!cast || std::ranges::any_of(*cast, [](const types::CastStep& step) {
        return step.function->volatility != types::Volatility::kImmutable;
      })) {
    return false;
  }
  args[other] = coerce(binder, args[other], TypeId::kText, CastContext::kExplicit);
  return true;
}

bool is_row_constructor(const ExprPtr& expr) {
  const auto* call = expr->as<bound::Call>();
  return call != nullptr && call->function == &syntax_functions().row &&
         expr->type.id == TypeId::kRecord;
}

ExprPtr settle_field(Binder& binder, const ExprPtr& field, Type to) {
  const auto untyped = binder.untyped_fields.extract(field);
  if (untyped.empty()) {
    return field;
  }
  // Release 0.4.0 stored these as they were written, for each session to read.
  const auto* literal = untyped.mapped()->as<bound::Constant>();
  const bool is_read_late = literal != nullptr && literal->is_stored && !literal->value.is_null() &&
                            depends_on_session(literal->value.as_bytes(), to.id);
  return coerce(binder, is_read_late ? field : untyped.mapped(),
                to.id == TypeId::kInterval ? to.base() : to.id, CastContext::kExplicit);
}

// Gives the untyped fields of a ROW(...) the types that they have in `model`. With `widens`, so do
// those that have an implicit cast.
ExprPtr settle_fields(Binder& binder, const ExprPtr& row, Type model, bool widens) {
  const std::vector<RecordField>* shape =
      is_row_constructor(row) ? binder.fields_of(model) : nullptr;
  if (shape == nullptr || shape->size() != row->args.size() / 2) {
    return row;
  }
  std::vector<NamedValue> fields = record_fields(binder, row);
  for (std::size_t i = 0; i < fields.size(); ++i) {
    const Type type = (*shape)[i].type;
    ExprPtr& field = fields[i].expr;
    field = settle_fields(binder, settle_field(binder, field, type), type, widens);
    if (widens && !types::is_record(type.id) &&
        types::can_cast(field->type.id, type.id, CastContext::kImplicit)) {
      field = coerce(binder, field, type.id);
    }
  }
  return make_record(binder, fields);
}

void require_one_shape(Type type) {
  if (type.id == TypeId::kRecord && type.typmod == kUnlikeShapes) {
    throw SqlError(sqlstate::kDatatypeMismatch,
                   "cannot compare records of dissimilar column types");
  }
}

void require_same_field(const Binder& binder, TypeId left, TypeId right, std::size_t index) {
  types::require_like_fields(left, right, index);
  const TypeId element = types::is_array(left) ? types::element_of(left) : left;
  if (left != right && !types::is_record(element) && !binder.binds_a_definition()) {
    throw SqlError(sqlstate::kDatatypeMismatch, "cannot compare dissimilar column types {} and {}",
                   type_name(left), type_name(right));
  }
}

void require_comparable(Binder& binder, Type left, Type right) {
  require_one_shape(left);
  require_one_shape(right);
  const std::vector<RecordField>* ours = binder.fields_of(left);
  const std::vector<RecordField>* theirs = binder.fields_of(right);
  if (ours == nullptr || theirs == nullptr || left.base() == right.base()) {
    return;
  }
  types::require_as_many_fields(ours->size(), theirs->size());
  for (std::size_t i = 0; i < ours->size(); ++i) {
    const Binder::Nesting nesting = binder.enter_expression();
    require_same_field(binder, (*ours)[i].type.id, (*theirs)[i].type.id, i);
    require_comparable(binder, (*ours)[i].type, (*theirs)[i].type);
  }
}

// Whether any two of them can be compared, as far as their fields are known.
bool have_like_fields(Binder& binder, const ExprList& records) try {
  std::optional<std::vector<Type>> seen;
  for (const ExprPtr& record : records) {
    require_one_shape(record->type);
    if (binder.fields_of(record->type) == nullptr) {
      continue;
    }
    const ExprList fields = exprs_of(record_fields(binder, record));
    std::vector<Type>& earlier = seen ? *seen : seen.emplace(fields.size());
    types::require_as_many_fields(earlier.size(), fields.size());
    for (std::size_t i = 0; i < fields.size(); ++i) {
      const auto* constant = fields[i]->as<bound::Constant>();
      if (constant != nullptr && constant->value.is_null()) {
        continue;
      }
      if (earlier[i].id != TypeId::kInvalid) {
        require_same_field(binder, earlier[i].id, fields[i]->type.id, i);
        require_comparable(binder, earlier[i], fields[i]->type);
      }
      earlier[i] = fields[i]->type;
    }
  }
  return true;
} catch (const SqlError& error) {
  if (error.state != sqlstate::kDatatypeMismatch) {
    throw;
  }
  return false;
}

ExprPtr convert(Binder& binder, const ExprPtr& expr, Type to, CastContext how) {
  const Type from = expr->type.base();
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
  const bool is_of_partition = is_row_of_partition(from.id, to.id, binder.catalog);
  if (types::is_row_type(from.id) && types::is_row_type(to.id) && from.id != to.id &&
      !is_of_partition && !binder.binds_a_definition()) {
    return nullptr;
  }
  if (from.id != to.id && !is_of_partition) {
    record_filled_row(binder, to.id);
  }
  const auto plan = types::find_cast(from, to, is_of_partition ? CastContext::kExplicit : how);
  return plan ? apply_cast(*plan, settle_fields(binder, expr, to, false), to) : nullptr;
}

// Where all the typed ones are arrays of one domain, or elements of those, an untyped one is taken
// for one too, and so has that domain's length or scale. `role` gives an operand's place:
// kAnyArray, kAnyElement, or another type for none.
void fit_by_roles(Binder& binder, ExprList& exprs, absl::FunctionRef<TypeId(std::size_t)> role) {
  const auto is_array_of_domain = [](const ExprPtr& each) {
    return each->type.has_domain() && types::is_array(each->type.domain) && each->type.typmod >= 0;
  };
  const auto model = std::ranges::find_if(exprs, is_array_of_domain);
  if (model == exprs.end()) {
    return;
  }
  const auto wanted = [&, array = (*model)->type](std::size_t i) {
    return role(i) == TypeId::kAnyArray     ? array
           : role(i) == TypeId::kAnyElement ? types::element_type_of(array)
                                            : Type();
  };
  for (std::size_t i = 0; i < exprs.size(); ++i) {
    if (wanted(i).has_domain() && exprs[i]->type.id != TypeId::kUnknown &&
        exprs[i]->type.domain != wanted(i).domain) {
      return;
    }
  }
  for (std::size_t i = 0; i < exprs.size(); ++i) {
    if (wanted(i).has_domain() && exprs[i]->type.id == TypeId::kUnknown) {
      exprs[i] = exprs[i]->as<bound::Constant>()
                     ? read_fitted_literal(binder, exprs[i], wanted(i).base())
                     : coerce(binder, exprs[i], wanted(i).base(), CastContext::kAssignment);
    }
  }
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

void note_cast(Recording& recording, const ExprPtr& expr, Type to) {
  if (const auto source = recording.sources.find(expr); source != recording.sources.end()) {
    recording.implied_casts.try_emplace(source->second, to);
  }
}

}  // namespace

ExprPtr try_coerce(Binder& binder, const ExprPtr& expr, Type to, CastContext how) {
  // An array's own modifier is applied afterwards, but its elements' domain has one to read them
  // by.
  const bool reads_intervals = to.has_domain() && expr->type.id == TypeId::kUnknown &&
                               expr->as<bound::Constant>() &&
                               types::element_of(to.id) == TypeId::kInterval;
  ExprPtr result = reads_intervals ? read_literal(binder, expr, to.base())
                                   : convert(binder, expr, to.base(), how);
  if (result && binder.recording != nullptr && how != CastContext::kExplicit) {
    binder.recording->notes_types ? note_cast(*binder.recording, expr, to)
                                  : show_cast(*binder.recording, expr, to.id);
  }
  if (!result || result->type.domain == to.domain) {
    return result;
  }
  return to.has_domain()                 ? checked_by(kDomainCheck, binder, result, to)
         : how == CastContext::kExplicit ? relabel(result, result->type.base())
                                         : result;
}

ExprPtr coerce(Binder& binder, const ExprPtr& expr, Type to, CastContext how) {
  if (ExprPtr result = try_coerce(binder, expr, to, how)) {
    return result;
  }
  throw SqlError(sqlstate::kCannotCoerce, "cannot cast type {} to {}", type_name(expr->type),
                 type_name(to));
}

ExprPtr read_when_run(const ExprPtr& literal, Type type) {
  return apply_cast(*types::find_cast(TypeId::kText, type, CastContext::kExplicit),
                    make_expr(literal->node, TypeId::kText), type);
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
    return rechecked_by("baton_still_in_domains", binder, result, column.type);
  }
  throw SqlError(sqlstate::kDatatypeMismatch, "column \"{}\" is of type {} but {} is of type {}",
                 column.name, type_name(column.type), what, type_name(expr->type))
      .with_hint("You will need to rewrite or cast the expression.");
}

ExprPtr recheck_all_but_nulls(const Binder& binder, const ExprPtr& value) {
  return rechecked_by("baton_null_or_still_in_domains", binder, value, value->type);
}

bool is_domain_check(const bound::Expr& expr) {
  const auto* call = expr.as<bound::Call>();
  return call != nullptr && call->function->name == kDomainCheck;
}

void match_records(Binder& binder, ExprPtr& left, ExprPtr& right) {
  if (types::is_record(left->type.id) && types::is_record(right->type.id)) {
    right = settle_fields(binder, right, left->type, true);
    left = settle_fields(binder, left, right->type, true);
    try {
      require_comparable(binder, left->type, right->type);
    } catch (const SqlError& error) {
      if (error.state != sqlstate::kDatatypeMismatch) {
        throw;
      }
      // As in PostgreSQL, only a value fails, so a definition that has this can still be dumped.
      ExprPtr& side = is_row_constructor(left) ? right : left;
      const Type other = (&side == &left ? right : left)->type;
      side = checked_by("baton_unlike_record", binder, side,
                        side->type.id == other.id ? other : side->type);
    }
  }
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

void fit_to_array_of_domain(Binder& binder, ExprList& exprs) {
  fit_by_roles(binder, exprs, [](std::size_t) { return TypeId::kAnyArray; });
}

Type common_type(const ExprList& exprs, std::string_view construct) {
  const Type first = exprs.front()->type;
  if (first.id != TypeId::kUnknown && std::ranges::all_of(exprs, [&](const ExprPtr& expr) {
        return expr->type.base() == first.base();
      })) {
    const auto shares_domain = [&](const ExprPtr& expr) {
      return expr->type.domain == first.domain;
    };
    return std::ranges::all_of(exprs, shares_domain) ? first : first.base();
  }
  return types::common_type(types_of(exprs), construct);
}

Type coerce_to_common_type(Binder& binder, ExprList& exprs, std::string_view construct) {
  fit_to_array_of_domain(binder, exprs);
  Type type = common_type(exprs, construct);
  if (type == TypeId::kRecord && !have_like_fields(binder, exprs)) {
    type.typmod = kUnlikeShapes;
  }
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

void require_ordering(const Binder& binder, Type type) {
  if (binder.will_run) {
    require_one_shape(type);
  }
  if (types::find_ordering(type.id) == nullptr) {
    throw SqlError(sqlstate::kUndefinedFunction,
                   "could not identify an ordering operator for type {}", type_name(type))
        .with_hint("Use an explicit ordering operator or modify the query.");
  }
}

void require_equality(const Binder& binder, Type type) {
  if (binder.will_run) {
    require_one_shape(type);
  }
  if (types::find_ordering(type.id) == nullptr) {
    throw SqlError(sqlstate::kUndefinedFunction,
                   "could not identify an equality operator for type {}", type_name(type));
  }
}

Type bind_type(Binder& binder, const ast::TypeName& name) {
  binder.need_schema(name.name.schema);
  const Type type = resolve_type(name, binder.catalog, binder.search_path);
  binder.note_type(type.declared().id);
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
  if (resolution.function->comparison != types::Comparison::kNone) {
    match_records(binder, args[0], args[1]);
  }
  fit_by_roles(binder, args, [&](std::size_t i) {
    const TypeId param = declared[std::min(i, declared.size() - 1)];
    return !types::is_polymorphic(param)         ? param
           : types::is_array(resolution.args[i]) ? TypeId::kAnyArray
                                                 : TypeId::kAnyElement;
  });
  for (std::size_t i = 0; i < args.size(); ++i) {
    const bool takes_anything = declared[std::min(i, declared.size() - 1)] == TypeId::kAny;
    args[i] = takes_anything
                  ? settle_literal(binder, args[i])
                  : coerce_operand(binder, args[i], resolution.args[i], *resolution.function);
  }
}

void refuse_if_extension_lacks(const Binder& binder, std::string_view name, const SqlError& error) {
  if (error.state == sqlstate::kUndefinedFunction &&
      catalog::is_lacking_in_extension(binder.catalog, name)) {
    throw unsupported(fmt::format("this form of the extension's {}", name));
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
  const auto resolve = [&] {
    try {
      return binder.catalog.functions().resolve_operator(name, types_of(args));
    } catch (const SqlError& error) {
      if (std::ranges::all_of(args, [](const ExprPtr& arg) {
            return types::can_cast(arg->type.id, TypeId::kText, CastContext::kImplicit);
          })) {
        refuse_if_extension_lacks(binder, name, error);
      }
      throw;
    }
  };
  types::Resolution resolution = resolve();
  if (name == "||" && join_as_texts(binder, resolution, args)) {
    resolution = resolve();
  }
  return call_resolved(binder, resolution, std::move(args));
}

ExprPtr call_scalar(Binder& binder, std::string_view name, ExprList args) {
  const types::Resolution resolution =
      binder.catalog.functions().resolve_function(name, types_of(args));
  return call_resolved(binder, resolution, std::move(args));
}

}  // namespace baton::sql::binding
