#include "sql/bind/json_records.h"

#include <algorithm>

#include "sql/bind/coerce.h"
#include "sql/bind/expr_tools.h"
#include "sql/bind/expression.h"
#include "sql/bind/syntax_functions.h"

namespace baton::sql::binding {
namespace {

const ast::FunctionCall& only_call(const ast::FromFunctions& functions) {
  const auto* call = functions.calls.front()->as<ast::FunctionCall>();
  if (call != nullptr && (call->name.name == "unnest" ||
                          call->name.name.find("_populate_record") != std::string::npos)) {
    throw unsupported(fmt::format("a column definition list for {}", call->name.name));
  }
  if (call == nullptr || !makes_json_records(call->name.name)) {
    throw SqlError(sqlstate::kSyntaxError,
                   "a column definition list is only allowed for functions returning \"record\"");
  }
  if (functions.calls.size() > 1 || functions.with_ordinality) {
    throw SqlError(sqlstate::kSyntaxError,
                   "a column definition list cannot be used with WITH ORDINALITY or several "
                   "functions");
  }
  if (call->arguments.size() != 1) {
    throw SqlError(sqlstate::kUndefinedFunction, "function {} takes one argument", call->name.name);
  }
  return *call;
}

// As in PostgreSQL, a string that is a whole field loses the escapes that it does not need.
ExprPtr respelled(Binder& binder, const ExprPtr& field, const ExprPtr& text) {
  if (field->type.id == TypeId::kJsonb) {
    return field;
  }
  const ExprPtr kind = call_scalar(binder, "json_typeof", {field});
  return if_else(call_operator(binder, "=", {kind, binder.text_constant("string")}),
                 call_scalar(binder, "to_json", {text}), field);
}

// A JSON null, like a missing key, is NULL. Other values go through the type's text input.
ExprPtr read_field(Binder& binder, const ExprPtr& object, const std::string& key, Type type) {
  if (types::is_array(type.id) || types::is_record(type.id)) {
    throw unsupported("an array or record column made from JSON");
  }
  const ExprPtr name = binder.text_constant(key);
  const ExprPtr text = call_operator(binder, "->>", {object, name});
  const bool stays_json = type.id == TypeId::kJson || type.id == TypeId::kJsonb;
  const ExprPtr source =
      stays_json ? if_else(is_null(text), null_constant(object->type),
                           respelled(binder, call_operator(binder, "->", {object, name}), text))
                 : text;
  if (type.id == TypeId::kInterval) {  // Its modifier says what a bare number counts.
    const auto plan = types::find_cast(TypeId::kUnknown, type.base(), CastContext::kAssignment);
    return coerce(binder, make_expr(bound::Call{plan->front().function}, type.base(), {text}),
                  type);
  }
  return coerce(binder, coerce(binder, source, type.id, CastContext::kExplicit), type,
                CastContext::kAssignment);
}

}  // namespace

bool makes_json_records(std::string_view function) {
  return function == "json_to_record" || function == "jsonb_to_record" ||
         function == "json_to_recordset" || function == "jsonb_to_recordset";
}

BoundQuery bind_json_records(Scope& scope, const ast::FromFunctions& functions,
                             const ast::Alias& alias) {
  Binder& binder = scope.binder;
  const ast::FunctionCall& call = only_call(functions);
  const std::string json = call.name.name.starts_with("jsonb") ? "jsonb" : "json";
  const TypeId json_type = types::find_type(json)->id;
  ExprPtr source =
      coerce(binder, bind_in_clause(scope, *call.arguments.front(), {.name = "functions in FROM"}),
             json_type);
  if (call.name.name.ends_with("set")) {
    source = call_scalar(binder, json + "_array_elements", {source});
  }
  const ColumnId item = binder.new_column(json_type);
  const RelPtr items = make_rel(bound::ExpandSets{one_empty_row(), {{source, {item}}}});
  const ExprPtr kind = call_scalar(binder, json + "_typeof", {binder.reference(item)});
  BoundQuery rows{filtered(
      items, make_expr(bound::Call{&syntax_functions().require_object}, TypeId::kBool, {kind}))};
  for (std::size_t i = 0; i < alias.columns.size(); ++i) {
    const std::string& name = alias.columns[i];
    if (std::ranges::count(rows.columns, name, &NamedValue::name) > 0) {
      throw SqlError(sqlstate::kDuplicateColumn, "column name \"{}\" specified more than once",
                     name);
    }
    rows.columns.push_back({name, read_field(binder, binder.reference(item), name,
                                             bind_type(binder, alias.column_types[i]))});
  }
  return settle_columns(binder, std::move(rows));
}

}  // namespace baton::sql::binding
