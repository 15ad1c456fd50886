#include "sql/bind/binder.h"

#include <algorithm>

#include "catalog/lookups.h"
#include "runtime/task.h"
#include "sql/bind/routine_call.h"
#include "sql/bind/routine_names.h"
#include "sql/parse/parse.h"

namespace baton::sql::binding {
namespace {

// The protocol counts parameters in 16 bits.
constexpr int kMaxParameters = 65535;
// Views that each read the one before twice would otherwise expand without end.
constexpr int kMaxQueries = 20000;
constexpr int kNodesBetweenYields = 256;
constexpr int kQueryLevels = 4;

}  // namespace

SqlError indeterminate_parameter(std::size_t index) {
  return {sqlstate::kIndeterminateDatatype, "could not determine data type of parameter ${}",
          index + 1};
}

Binder::Binder(const BindContext& bind_context)
    : catalog(bind_context.catalog),
      search_path(bind_context.search_path),
      session(bind_context.session),
      variables(bind_context.variables),
      keeps_unknown_names(bind_context.keeps_unknown_names),
      is_of_restore(bind_context.is_of_restore),
      stored_at(bind_context.stored_at),
      lookups(bind_context.lookups),
      inlining{.search_path = bind_context.search_path},
      author_(bind_context.author) {
  session.arena = &statement.arena;
}

void Binder::allow_parameters(std::span<const TypeId> declared) {
  has_parameters_ = true;
  for (const TypeId id : declared) {
    if (types::object_of(id) != 0 && !catalog.find_enum(raw(types::enum_of(id))) &&
        !relation_of_type(id, catalog)) {
      throw SqlError(sqlstate::kUndefinedObject, "type with OID {} does not exist", raw(id));
    }
    note_type(id);
    statement.parameters.emplace_back(id == TypeId::kInvalid
                                          ? TypeId::kUnknown
                                          : resolve_domain(types::type_info(id).id, catalog));
  }
}

ExprPtr Binder::parameter(int number) {
  if (variables != nullptr) {
    const std::string name = fmt::format("${}", number);
    if (ExprPtr value = bind_variable(*this, {&name, 1}, false)) {
      return value;
    }
  }
  if (!has_parameters_ || number < 1 || number > kMaxParameters) {
    throw SqlError(sqlstate::kUndefinedParameter, "there is no parameter ${}", number);
  }
  if (number > std::ssize(statement.parameters)) {
    statement.parameters.resize(number, TypeId::kUnknown);
  }
  const auto index = static_cast<std::uint32_t>(number - 1);
  return make_expr(bound::Parameter{index}, statement.parameters[index]);
}

ExprPtr Binder::settle_parameter(bound::Parameter parameter, TypeId type) {
  Type& settled = statement.parameters[parameter.index];
  if (settled.id == TypeId::kUnknown) {
    settled = type;
  }
  return make_expr(parameter, settled);
}

void Binder::check_parameters_settled() const {
  for (const auto& [field, untyped] : untyped_fields) {
    if (const auto* parameter = untyped->as<bound::Parameter>()) {
      throw indeterminate_parameter(parameter->index);
    }
  }
  for (std::size_t i = 0; i < statement.parameters.size(); ++i) {
    if (statement.parameters[i].id == TypeId::kUnknown) {
      throw indeterminate_parameter(i);
    }
  }
}

ColumnId Binder::new_column(Type type, std::string_view name) {
  constexpr std::size_t kTypicalColumns = 24;
  if (statement.columns.empty()) {
    statement.columns.reserve(kTypicalColumns);
  }
  return statement.add_column(type, std::string(name));
}

ExprPtr Binder::text_constant(std::string_view text, TypeId type) {
  return make_expr(bound::Constant{Value::of_bytes(statement.arena.copy(text))}, type);
}

std::size_t Binder::need(const catalog::Table& table, catalog::Privileges privilege) {
  if (lookups != nullptr && catalog.find_table(table.oid) != nullptr) {
    lookups->note(table);
  }
  constexpr std::size_t kTypicalNeeds = 2;
  statement.needs.reserve(kTypicalNeeds);
  statement.needs.push_back({.table = &table, .privilege = privilege, .through_view = inside_view});
  return statement.needs.size() - 1;
}

void Binder::need_schema(std::string_view name) {
  if (author_ != nullptr) {
    require_may_name(*author_, name, catalog);
  } else if (const catalog::Schema* schema = name.empty() ? nullptr : catalog.find_schema(name);
             schema != nullptr && std::ranges::count(statement.named_schemas, schema->oid) == 0) {
    statement.named_schemas.push_back(schema->oid);
  }
}

void Binder::need_column(std::size_t need, catalog::ColumnPosition column) {
  auto& columns = statement.needs[need].columns;
  if (std::ranges::find(columns, column) == columns.end()) {
    columns.push_back(column);
  }
}

void Binder::note_type(TypeId id) {
  if (const catalog::Oid object = types::object_of(id);
      object != catalog::kNoOid && std::ranges::count(statement.named_types, object) == 0) {
    statement.named_types.push_back(object);
    if (const catalog::Table* table = catalog.find_table(object); table && lookups != nullptr) {
      lookups->note(*table);
    }
  }
}

Type Binder::record_type(std::vector<RecordField> fields) {
  // One modifier for each shape, so that equal expressions have equal types.
  constexpr std::size_t kShapesSearched = 64;
  const auto same_field = [](const RecordField& a, const RecordField& b) {
    return a.name == b.name && a.type == b.type;
  };
  for (std::size_t i = 0; i < std::min(record_shapes_.size(), kShapesSearched); ++i) {
    if (std::ranges::equal(*record_shapes_[i], fields, same_field)) {
      return {TypeId::kRecord, static_cast<std::int32_t>(i)};
    }
  }
  record_shapes_.push_back(std::make_unique<std::vector<RecordField>>(std::move(fields)));
  return {TypeId::kRecord, static_cast<std::int32_t>(record_shapes_.size() - 1)};
}

const std::vector<RecordField>* Binder::fields_of(Type type) {
  if (const catalog::Table* table =
          types::is_row_type(type.id) ? relation_of_type(type.id, catalog) : nullptr) {
    std::vector<RecordField> fields;
    for (const catalog::ColumnPosition position : table->live_columns()) {
      fields.push_back({table->columns[position].name, table->columns[position].type});
    }
    type = record_type(std::move(fields));
  }
  return type.id == TypeId::kRecord && type.typmod >= 0 ? record_shapes_[type.typmod].get()
                                                        : nullptr;
}

Binder::Nesting::Nesting(Binder& binder, int levels) : binder_(binder), levels_(levels) {
  if (binder.depth_ + levels > kMaxNestingDepth) {
    throw nested_too_deeply();
  }
  if (++binder.work_ == kNodesBetweenYields) {
    binder.work_ = 0;
    runtime::yield_point();
  }
  binder.depth_ += levels;
}

Binder::Nesting Binder::enter_query() {
  if (++query_count_ > kMaxQueries) {
    throw SqlError(sqlstate::kStatementTooComplex, "statement has more than {} subqueries",
                   kMaxQueries);
  }
  return {*this, kQueryLevels};
}

}  // namespace baton::sql::binding
