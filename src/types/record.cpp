#include "types/record.h"

#include "base/error.h"
#include "base/ids.h"
#include "types/cast.h"
#include "types/io.h"

namespace baton::types {

RowShape find_row_shape(TypeId id, const Context& context) {
  auto* host = dynamic_cast<EnumHost*>(context.host);
  std::optional<RowShape> shape = host != nullptr ? host->find_row_shape(id) : std::nullopt;
  if (!shape) {
    throw SqlError(sqlstate::kUndefinedObject, "type with OID {} does not exist", raw(id));
  }
  return *std::move(shape);
}

Value make_record(const RowShape& shape, std::span<const Value> values, Arena& arena) {
  absl::InlinedVector<Field, 16> fields;
  for (const RowField& field : shape) {
    fields.push_back({field.name, field.type.id, values[fields.size()]});
  }
  return make_record(fields, arena);
}

Value conform_record(Value record, const RowShape& shape, Context& context) {
  std::vector<Field> fields = record_fields(record);
  if (fields.size() != shape.size()) {
    throw SqlError(sqlstate::kCannotCoerce, "cannot cast type record to a type of {} fields",
                   shape.size())
        .with_detail(fields.size() < shape.size() ? "Input has too few columns."
                                                  : "Input has too many columns.");
  }
  for (std::size_t i = 0; i < shape.size(); ++i) {
    fields[i] = {shape[i].name, shape[i].type.id,
                 convert_loosely(fields[i].value, fields[i].type, shape[i].type, context)};
  }
  return make_record(fields, *context.arena);
}

Value fit_domain(Value value, Type type, Context& context) {
  return type.has_domain() ? context.host_as<EnumHost>().fit_domain(value, type, context) : value;
}

Value convert_loosely(Value value, Type from, Type to, Context& context) {
  if (to.has_domain()) {
    return fit_domain(convert_loosely(value, from, {to.id, to.typmod}, context), to, context);
  }
  if (value.is_null() || (from.id == to.id && (to.typmod < 0 || to.typmod == from.typmod))) {
    return value;
  }
  if (is_record(from.id) && is_record(to.id)) {
    return to.id == TypeId::kRecord
               ? value
               : conform_record(value, find_row_shape(to.id, context), context);
  }
  if (can_cast(from.id, to.id, CastContext::kAssignment)) {
    return cast_value(value, from, to, CastContext::kAssignment, context);
  }
  return from_text(context.arena->copy(to_text(value, from.id, context)), to, context);
}

Value with_element(Value array, TypeId element_type, std::span<const std::int64_t> subscripts,
                   Value element, Arena& arena) {
  Array result = array.is_null() ? Array{element_type} : Array::unpack(array);
  if (result.dimensions.empty()) {
    check_array_size(1, subscripts.size());
    for (const std::int64_t subscript : subscripts) {
      result.dimensions.push_back({1, static_cast<std::int32_t>(subscript)});
    }
    result.elements.resize(1);
  }
  if (result.dimensions.size() != subscripts.size()) {
    throw SqlError(sqlstate::kArraySubscriptError, "wrong number of array subscripts");
  }
  if (subscripts.size() == 1) {
    auto& [length, lower] = result.dimensions.front();
    const std::int64_t first = std::min<std::int64_t>(lower, subscripts[0]);
    const std::int64_t count = std::max(std::int64_t{lower} + length, subscripts[0] + 1) - first;
    check_array_size(count);
    result.elements.insert(result.elements.begin(), lower - first, Value::null());
    result.elements.resize(count);
    result.dimensions.front() = {static_cast<std::int32_t>(count),
                                 static_cast<std::int32_t>(first)};
  }
  std::size_t position = 0;
  for (std::size_t i = 0; i < subscripts.size(); ++i) {
    const auto [length, lower] = result.dimensions[i];
    if (subscripts[i] < lower || subscripts[i] - lower >= length) {
      throw SqlError(sqlstate::kArraySubscriptError, "array subscript out of range");
    }
    position = position * length + (subscripts[i] - lower);
  }
  result.elements[position] = element;
  return result.pack(arena);
}

}  // namespace baton::types
