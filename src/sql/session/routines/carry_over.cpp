#include "sql/session/routines/carry_over.h"

#include "catalog/session.h"
#include "sql/bind/routine_names.h"

namespace baton::sql::routines {
namespace {

std::vector<types::Field> follow_columns(std::span<types::Field> fields, const catalog::Table& from,
                                         const catalog::Table& to, types::Context& context) {
  std::vector<types::Value> values(from.columns.size());
  for (std::size_t i = 0; const catalog::ColumnPosition position : from.live_columns()) {
    values[position] = types::field_of_type(fields, i++, from.columns[position].type.id).value;
  }
  std::vector<types::Field> carried;
  for (const catalog::ColumnPosition position : to.live_columns()) {
    const catalog::Column& column = to.columns[position];
    types::Value value;
    if (position >= from.columns.size()) {
      if (column.missing_value) {
        ByteReader in(*column.missing_value);
        value = types::unpack_value(in);
      }
    } else if (const catalog::Column& old = from.columns[position]; old.dropped) {
      throw catalog::outdated_shape(to.name);
    } else if (!values[position].is_null()) {
      if (!types::can_cast(old.type.id, column.type.id, types::CastContext::kAssignment)) {
        throw types::outdated_record();
      }
      value = types::convert_loosely(values[position], old.type, column.type, context);
    }
    carried.push_back({column.name, column.type.id, value});
  }
  return carried;
}

}  // namespace

bool may_hold_rows(types::TypeId type) {
  static const types::TypeId records = types::array_of(types::TypeId::kRecord);
  return types::holds_rows(type) || type == types::TypeId::kRecord || type == records;
}

bool has_same_columns(types::Value value, types::TypeId type, const catalog::Catalog& from,
                      const catalog::Catalog& to) {
  if (value.is_null() || !may_hold_rows(type)) {
    return true;
  }
  if (types::is_array(type)) {
    const types::Array array = types::Array::unpack(value);
    return std::ranges::all_of(array.elements, [&](types::Value element) {
      return has_same_columns(element, array.element_type, from, to);
    });
  }
  const catalog::Table* was = relation_of_type(type, from);
  const catalog::Table* now = relation_of_type(type, to);
  return (was == nullptr || now == nullptr ||
          (was->live_columns() == now->live_columns() &&
           row_shape_of(*was) == row_shape_of(*now))) &&
         std::ranges::all_of(types::record_fields(value), [&](const types::Field& field) {
           return has_same_columns(field.value, field.type, from, to);
         });
}

types::Value carry_over(types::Value value, types::TypeId type, const catalog::Catalog& from,
                        const catalog::Catalog& to, types::Context& context) {
  if (&from == &to || value.is_null() || !may_hold_rows(type)) {
    return value;
  }
  if (types::is_array(type)) {
    types::Array array = types::Array::unpack(value);
    for (types::Value& element : array.elements) {
      element = carry_over(element, array.element_type, from, to, context);
    }
    return array.pack(*context.arena);
  }
  std::vector<types::Field> fields = types::record_fields(value);
  for (types::Field& field : fields) {
    field.value = carry_over(field.value, field.type, from, to, context);
  }
  const catalog::Table* was = relation_of_type(type, from);
  const catalog::Table* now = relation_of_type(type, to);
  if (was != nullptr && now != nullptr && was != now) {
    fields = follow_columns(fields, *was, *now, context);
  }
  return types::make_record(fields, *context.arena);
}

}  // namespace baton::sql::routines
