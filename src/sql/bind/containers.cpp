#include "sql/bind/containers.h"

#include <algorithm>

#include "base/check.h"
#include "sql/bind/coerce.h"
#include "sql/bind/expr_tools.h"
#include "sql/bind/expression.h"
#include "sql/bind/field_uses.h"
#include "sql/bind/names.h"
#include "sql/bind/syntax_functions.h"
#include "types/array.h"

namespace baton::sql::binding {
namespace {

bool holds_array(const ExprPtr& expr) { return types::is_array(expr->type.id); }

ExprPtr make_array(Type type, ExprList items, bool nested) {
  const SyntaxFunctions& syntax = syntax_functions();
  return make_expr(bound::Call{nested ? &syntax.nested_array : &syntax.array}, type,
                   std::move(items));
}

ExprPtr bind_position(Scope& scope, const ast::Expr& position) {
  if (ExprPtr index = try_coerce(scope.binder, bind_expr(scope, position), TypeId::kInt4,
                                 CastContext::kAssignment)) {
    return index;
  }
  throw SqlError(sqlstate::kDatatypeMismatch, "array subscript must have type integer")
      .at(position.offset);
}

using Subscripts = std::vector<const ast::Subscript*>;

// Among slices, a plain subscript n means 1:n.
ExprPtr bind_slice(Scope& scope, const ExprPtr& array, const Subscripts& steps) {
  ExprList args{array};
  const auto add_bound = [&](const ast::ExprPtr& position, bool present) {
    args.push_back(bool_constant(present));
    args.push_back(position ? bind_position(scope, *position) : int_constant(1));
  };
  for (const ast::Subscript* step : steps) {
    add_bound(step->lower, step->lower || !step->slice);
    add_bound(step->upper, step->upper != nullptr);
  }
  return make_expr(bound::Call{&syntax_functions().slice},
                   array_type_of({types::element_of(array->type.id), array->type.typmod}),
                   std::move(args));
}

ExprPtr bind_json_key(Scope& scope, const ast::Subscript* step) {
  if (step->slice) {
    throw SqlError(sqlstate::kDatatypeMismatch, "jsonb subscript does not support slices");
  }
  // As in a path, a key of either kind serves for both objects and arrays.
  ExprPtr key = bind_expr(scope, *step->upper);
  if (!types::can_cast(key->type.id, TypeId::kInt4, CastContext::kImplicit) &&
      !types::can_cast(key->type.id, TypeId::kText, CastContext::kImplicit)) {
    throw SqlError(sqlstate::kDatatypeMismatch, "subscript type {} is not supported",
                   type_name(key->type))
        .with_hint("jsonb subscript must be coercible to either integer or text.");
  }
  return key;
}

ExprPtr bind_json_path(Scope& scope, ExprPtr value, const Subscripts& steps) {
  for (const ast::Subscript* step : steps) {
    const ExprPtr key =
        coerce(scope.binder, bind_json_key(scope, step), TypeId::kText, CastContext::kExplicit);
    value =
        call_operator(scope.binder, "#>", {value, make_array(TypeId::kTextArray, {key}, false)});
  }
  return value;
}

void require_array(const ExprPtr& array, const Subscripts& steps) {
  if (!holds_array(array)) {
    throw SqlError(sqlstate::kDatatypeMismatch,
                   "cannot subscript type {} because it does not support subscripting",
                   type_name(array->type));
  }
  if (steps.size() > types::kMaxArrayDimensions) {
    throw SqlError(sqlstate::kProgramLimitExceeded,
                   "number of array dimensions ({}) exceeds the maximum allowed ({})", steps.size(),
                   types::kMaxArrayDimensions);
  }
}

using Steps = std::span<const ast::Expr* const>;

ExprPtr with_part(Scope& scope, const ExprPtr& whole, Steps steps, const ExprPtr& value);

ExprPtr with_checked_part(Scope& scope, const ExprPtr& whole, Steps steps, const ExprPtr& value) {
  return coerce_to_column(scope.binder, with_part(scope, whole, steps, value),
                          {.type = whole->type});
}

ExprPtr with_field(Scope& scope, const ExprPtr& record, Steps steps, const ExprPtr& value) {
  Binder& binder = scope.binder;
  const std::string& name = steps.front()->as<ast::FieldSelection>()->name;
  if (!types::is_record(record->type.id)) {
    throw SqlError(sqlstate::kDatatypeMismatch,
                   "cannot assign to field \"{}\" because type {} is not a composite type", name,
                   type_name(record->type));
  }
  const ExprPtr part =
      with_checked_part(scope, select_field(binder, record, name), steps.subspan(1), value);
  std::vector<NamedValue> fields = record_fields(binder, record);
  for (NamedValue& field : fields) {
    field.expr = null_constant(field.expr->type);
  }
  const auto index = std::ranges::find(fields, name, &NamedValue::name) - fields.begin();
  return make_expr(bound::Call{&syntax_functions().with_field}, record->type.base(),
                   {record, part, int_constant(index), make_record(binder, fields)});
}

ExprPtr with_subscripted(Scope& scope, const ExprPtr& whole, Steps steps, const ExprPtr& value) {
  Subscripts subscripts;
  for (; !steps.empty() && steps.front()->as<ast::Subscript>(); steps = steps.subspan(1)) {
    subscripts.push_back(steps.front()->as<ast::Subscript>());
  }
  ExprList args{whole};
  if (whole->type.id == TypeId::kJsonb) {
    args.push_back(with_part(scope, null_constant(TypeId::kJsonb), steps, value));
    for (const ast::Subscript* step : subscripts) {
      const ExprPtr key = bind_json_key(scope, step);
      if (step == subscripts.front()) {
        args.push_back(
            bool_constant(key->type.id == TypeId::kInt4 || key->type.id == TypeId::kInt2));
      }
      args.push_back(coerce(scope.binder, key, TypeId::kText, CastContext::kExplicit));
    }
    return make_expr(bound::Call{&syntax_functions().with_member}, whole->type.base(),
                     std::move(args));
  }
  require_array(whole, subscripts);
  for (const ast::Subscript* step : subscripts) {
    args.push_back(step->slice ? throw unsupported("assignment to a slice")
                               : bind_position(scope, *step->upper));
  }
  const ExprPtr element = make_expr(bound::Call{&syntax_functions().element},
                                    types::element_type_of(whole->type), args);
  args.insert(args.begin() + 1, with_checked_part(scope, element, steps, value));
  return make_expr(bound::Call{&syntax_functions().with_element}, whole->type.base(),
                   std::move(args));
}

// The whole is read twice, and may itself be the result of an assignment, so it gets a name.
// The result has the base type, since the whole's own domain waits for the last assignment.
ExprPtr with_part(Scope& scope, const ExprPtr& whole, Steps steps, const ExprPtr& value) {
  Binder& binder = scope.binder;
  if (steps.empty()) {
    const ExprPtr cast = try_coerce(binder, value, whole->type.base(), CastContext::kAssignment);
    return cast ? cast
                : throw SqlError(sqlstate::kDatatypeMismatch,
                                 "the assigned part is of type {} but expression is of type {}",
                                 type_name(whole->type), type_name(value->type));
  }
  const ColumnId name = binder.new_column(whole->type);
  const auto change = steps.front()->as<ast::Subscript>() ? with_subscripted : with_field;
  return make_expr(bound::Let{name}, whole->type.base(),
                   {whole, change(scope, binder.reference(name), steps, value)});
}

}  // namespace

ExprPtr assign_part(Scope& scope, const ExprPtr& whole, const ast::Expr& part,
                    const ExprPtr& value) {
  std::vector<const ast::Expr*> steps;
  for (const ast::Expr* step = &part; !step->as<ast::ColumnRef>();) {
    steps.push_back(step);
    const auto* subscript = step->as<ast::Subscript>();
    const auto* field = step->as<ast::FieldSelection>();
    CHECK(subscript != nullptr || field != nullptr, "a part is neither an element nor a field");
    step = (subscript != nullptr ? subscript->argument : field->argument).get();
  }
  std::ranges::reverse(steps);
  return with_part(scope, whole, steps, value);
}

Type array_type_of(Type element) {
  return {types::array_of(element.id), element.id == TypeId::kRecord ? -1 : element.typmod};
}

bool nests_in_array(Type type) {
  return types::is_array(type.id) && types::type_info(type.id).array == TypeId::kInvalid;
}

ExprPtr bind_node(Scope& scope, const ast::ArrayConstructor& array) {
  if (array.elements.empty()) {
    throw SqlError(sqlstate::kIndeterminateDatatype, "cannot determine type of empty array")
        .with_hint("Explicitly cast to the desired type, for example ARRAY[]::integer[].");
  }
  ExprList items = bind_exprs(scope, array.elements);
  const Type type = coerce_to_common_type(scope.binder, items, "ARRAY");
  const bool nested = nests_in_array(type);
  // Each would be one element. What earlier releases stored or dumped makes two dimensions of them.
  const Binder& binder = scope.binder;
  const bool is_new_definition =
      binder.recording != nullptr && binder.session.host != nullptr && !binder.is_of_restore;
  if (nested && type.has_domain() && !types::is_array(type.domain) &&
      (is_new_definition || !binder.binds_a_definition())) {
    throw unsupported("an array of a domain over an array");
  }
  return make_array(array_type_of(nested ? Type(types::element_of(type.id), type.typmod) : type),
                    std::move(items), nested);
}

ExprPtr bind_array_as(Scope& scope, const ast::ArrayConstructor& array, Type type) {
  ExprList items;
  for (const ast::ExprPtr& element : array.elements) {
    const auto* inner = element->as<ast::ArrayConstructor>();
    items.push_back(inner ? bind_array_as(scope, *inner, type) : bind_expr(scope, *element));
  }
  const bool nested = std::ranges::any_of(items, nests_in_array, &bound::Expr::type);
  const Type element_type(types::element_of(type.id), type.typmod);
  for (ExprPtr& item : items) {
    item = coerce(scope.binder, item, nested ? type : element_type, CastContext::kExplicit);
  }
  return coerce(scope.binder, make_array(array_type_of(element_type), std::move(items), nested),
                type, CastContext::kExplicit);
}

ExprPtr bind_node(Scope& scope, const ast::Subscript& subscript) {
  Subscripts steps{&subscript};
  while (const auto* inner = steps.back()->argument->as<ast::Subscript>()) {
    if (steps.back()->after_parentheses) {
      break;
    }
    steps.push_back(inner);
  }
  std::ranges::reverse(steps);
  const ExprPtr array = bind_expr(scope, *steps.front()->argument);
  if (array->type.id == TypeId::kJsonb) {
    return bind_json_path(scope, array, steps);
  }
  if (array->type.id == TypeId::kName && steps.size() == 1 && !subscript.slice) {
    return make_expr(bound::Call{&syntax_functions().name_byte}, TypeId::kChar,
                     {array, bind_position(scope, *subscript.upper)});
  }
  require_array(array, steps);
  if (std::ranges::any_of(steps, &ast::Subscript::slice)) {
    return bind_slice(scope, array, steps);
  }
  ExprList args{array};
  for (const ast::Subscript* step : steps) {
    args.push_back(bind_position(scope, *step->upper));
  }
  return make_expr(bound::Call{&syntax_functions().element}, types::element_type_of(array->type),
                   std::move(args));
}

ExprList bind_row_fields(Scope& scope, const ast::RowConstructor& row) {
  ExprList values;
  for (const ast::ExprPtr& field : row.fields) {
    if (const auto expanded = expand_star(scope, *field)) {
      std::ranges::copy(exprs_of(*expanded), std::back_inserter(values));
    } else {
      values.push_back(bind_expr(scope, *field));
    }
  }
  return values;
}

ExprPtr bind_node(Scope& scope, const ast::RowConstructor& row) {
  std::vector<NamedValue> fields;
  for (ExprPtr& value : bind_row_fields(scope, row)) {
    fields.push_back({scope.binder.statement.arena.copy(fmt::format("f{}", fields.size() + 1)),
                      std::move(value)});
  }
  return make_record(scope.binder, fields);
}

ExprPtr bind_node(Scope& scope, const ast::FieldSelection& selection) {
  if (selection.name.empty()) {
    throw SqlError(sqlstate::kFeatureNotSupported, "row expansion via \"*\" is not supported here");
  }
  if (ExprPtr column = bind_column_of_row(scope, selection)) {
    return column;
  }
  const ExprPtr row = bind_expr(scope, *selection.argument);
  if (renamed_field(scope.binder, row->type.id, selection.name)) {
    record_new_name(scope.binder, selection);
  }
  return select_field(scope.binder, row, selection.name);
}

ExprPtr select_field(Binder& binder, const ExprPtr& record, std::string_view name) {
  if (!types::is_record(record->type.id)) {
    throw SqlError(sqlstate::kWrongObjectType,
                   "column notation .{} applied to type {}, which is not a composite type", name,
                   type_name(record->type));
  }
  if (binder.fields_of(record->type) != nullptr) {
    for (std::size_t place = 0; NamedValue & field : record_fields(binder, record)) {
      if (field.name == name) {
        record_field_uses(binder, record->type.id, place, 1);
        return std::move(field.expr);
      }
      ++place;
    }
  }
  throw SqlError(sqlstate::kUndefinedColumn, "could not identify column \"{}\" in record data type",
                 name);
}

ExprPtr make_record(Binder& binder, const std::vector<NamedValue>& fields) {
  ExprList args;
  std::vector<RecordField> shape;
  for (const NamedValue& field : fields) {
    args.push_back(binder.text_constant(field.name));
    if (field.expr->type.id == TypeId::kUnknown) {
      args.push_back(field.expr->as<bound::Parameter>() ? null_constant(TypeId::kText)
                                                        : settle_type(binder, field.expr));
      binder.untyped_fields[args.back()] = field.expr;
    } else {
      args.push_back(field.expr);
    }
    shape.push_back({field.name, args.back()->type});
  }
  return make_expr(bound::Call{&syntax_functions().row}, binder.record_type(std::move(shape)),
                   std::move(args));
}

std::vector<NamedValue> record_fields(Binder& binder, const ExprPtr& record) {
  const std::vector<RecordField>* shape = binder.fields_of(record->type);
  if (shape == nullptr) {
    throw SqlError(sqlstate::kWrongObjectType, "type {} is not composite", type_name(record->type));
  }
  const auto* call = record->as<bound::Call>();
  const bool just_built = call != nullptr && call->function == &syntax_functions().row;
  std::vector<NamedValue> fields;
  for (const auto& [name, type] : *shape) {
    const std::size_t index = fields.size();
    fields.push_back({name, just_built ? record->args[2 * index + 1]
                                       : make_expr(bound::Call{&syntax_functions().field}, type,
                                                   {record, int_constant(index)})});
  }
  return fields;
}

ExprList exprs_of(const std::vector<NamedValue>& values) {
  ExprList exprs;
  exprs.reserve(values.size());
  for (const NamedValue& value : values) {
    exprs.push_back(value.expr);
  }
  return exprs;
}

}  // namespace baton::sql::binding
