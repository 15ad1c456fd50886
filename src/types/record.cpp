#include "types/record.h"

#include <algorithm>

#include "base/error.h"
#include "base/ids.h"
#include "types/cast.h"
#include "types/io.h"
#include "types/ordering.h"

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

bool has_shape(std::span<const Field> fields, const RowShape& shape) {
  return std::ranges::equal(fields, shape, [](const Field& field, const RowField& wanted) {
    return field.name == wanted.name && field.type == wanted.type.id;
  });
}

SqlError outdated_record() {
  return {sqlstate::kDatatypeMismatch, "a record does not have the fields of its type"};
}

Field& field_of_type(std::span<Field> fields, std::size_t index, TypeId wanted) {
  if (index >= fields.size() ||
      (fields[index].type != wanted && !(is_record(fields[index].type) && is_record(wanted)))) {
    throw outdated_record();
  }
  return fields[index];
}

namespace {

EnumHost* realigning_host(TypeId type, const Context& context) {
  EnumHost* host = is_row_type(type) ? dynamic_cast<EnumHost*>(context.host) : nullptr;
  return host != nullptr && host->spans_a_schema_change() ? host : nullptr;
}

}  // namespace

std::optional<Value> realigned(const RowShape& given, std::span<const Value> values, Oid origin,
                               TypeId row_type, const RowShape& shape, Context& context) {
  EnumHost* host =
      &given != &shape && !values.empty() ? realigning_host(row_type, context) : nullptr;
  if (host == nullptr) [[likely]] {
    return std::nullopt;
  }
  std::vector<Field> fields = record_fields(make_record(given, values, *context.arena));
  host->realign(fields, origin, row_type, shape, context);
  return has_shape(fields, given) ? std::nullopt
                                  : std::optional(make_record(fields, *context.arena));
}

void realign(std::vector<Field>& fields, Oid origin, TypeId row_type, const RowShape& shape,
             Context& context) {
  if (EnumHost* host = realigning_host(row_type, context)) [[unlikely]] {
    host->realign(fields, origin, row_type, shape, context);
  }
}

Value conform_record(Value record, TypeId from, TypeId to, CastContext how, Context& context) {
  const RowShape shape = find_row_shape(to, context);
  std::vector<Field> fields = record_fields(record);
  realign(fields, is_row_type(from) ? object_of(from) : 0, to, shape, context);
  if (fields.size() != shape.size()) {
    throw SqlError(sqlstate::kCannotCoerce, "cannot cast type record to a type of {} fields",
                   shape.size())
        .with_detail(fields.size() < shape.size() ? "Input has too few columns."
                                                  : "Input has too many columns.");
  }
  const RowShape source = is_row_type(from) ? find_row_shape(from, context) : RowShape();
  const bool is_typed = has_shape(fields, source);
  const auto place_of = [&](const RowField& field) -> std::size_t {
    return std::ranges::find(fields, field.name, &Field::name) - fields.begin();
  };
  const bool by_name = is_row_type(from) && std::ranges::all_of(shape, [&](const RowField& field) {
                         return place_of(field) < fields.size();
                       });
  absl::InlinedVector<Value, 16> values;
  for (const RowField& field : shape) {
    const std::size_t place = by_name ? place_of(field) : values.size();
    Type type = is_typed ? source[place].type : fields[place].type;
    Value value = fields[place].value;
    if (how == CastContext::kExplicit && type != field.type && !value.is_null() &&
        can_cast(type.id, field.type.id, how)) {
      value = cast_value(value, type, field.type, how, context);
      type = field.type.base();
    }
    values.push_back(convert_loosely(value, type, field.type, context));
  }
  return make_record(shape, values, *context.arena);
}

void require_as_many_fields(std::size_t left, std::size_t right) {
  if (left != right) {
    throw SqlError(sqlstate::kDatatypeMismatch,
                   "cannot compare record types with different numbers of columns");
  }
}

void require_like_fields(TypeId left, TypeId right, std::size_t index) {
  if (left == right || (is_record(left) && is_record(right))) {
    return;
  }
  if (is_array(left) && is_array(right)) {
    return require_like_fields(element_of(left), element_of(right), index);
  }
  const Category category = type_info(left).category;
  if (category != type_info(right).category || find_ordering(left) != find_ordering(right) ||
      (category != Category::kNumeric && category != Category::kString)) {
    throw SqlError(sqlstate::kDatatypeMismatch,
                   "cannot compare dissimilar column types {} and {} at record column {}",
                   format_type(left), format_type(right), index + 1);
  }
}

Value fit_domain(Value value, Type type, Context& context) {
  return type.has_domain() ? context.host_as<EnumHost>().fit_domain(value, type, context) : value;
}

Value convert_loosely(Value value, Type from, Type to, Context& context) {
  if (to.has_domain() && to.domain != from.domain) {
    return fit_domain(convert_loosely(value, from, to.base(), context), to, context);
  }
  if (value.is_null() || (from.id == to.id && (to.typmod < 0 || to.typmod == from.typmod))) {
    return value;
  }
  if (is_record(from.id) && is_record(to.id)) {
    return to.id == TypeId::kRecord
               ? value
               : conform_record(value, from.id, to.id, CastContext::kAssignment, context);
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
