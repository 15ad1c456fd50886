#include <absl/container/flat_hash_set.h>

#include "runtime/pace.h"
#include "types/array.h"
#include "types/functions/builtins.h"
#include "types/io.h"
#include "types/ordering.h"
#include "types/row_list.h"
#include "types/scan.h"
#include "types/utf8.h"

namespace baton::types {
namespace {

using enum TypeId;

// IS NOT DISTINCT FROM.
auto same_as(Value wanted, TypeId type) {
  return
      [wanted, compare = ordering_of(type).compare, pace = runtime::Pace()](Value element) mutable {
        pace.step(1 + (wanted.has_bytes() ? wanted.as_bytes().size() : 0));
        return wanted.is_null() || element.is_null() ? wanted.is_null() && element.is_null()
                                                     : compare(wanted, element) == 0;
      };
}

// A NULL argument counts as an empty array.
Array flat_argument(Row row, std::size_t index, SqlState refusal = sqlstate::kFeatureNotSupported) {
  Array array =
      row[index].is_null() ? Array{element_of(row.type(index).id)} : Array::unpack(row[index]);
  if (array.dimensions.size() > 1) {
    throw SqlError(refusal, "argument must be empty or one-dimensional array");
  }
  array.dimensions.resize(1);
  return array;
}

Value repack(const Array& flat, Arena& arena) {
  return make_array(flat.element_type, flat.elements, arena, flat.dimensions[0].lower);
}

Value concatenate(Row row) {
  if (row.has_null()) {
    return row[0].is_null() ? row[1] : row[0];
  }
  Array left = Array::unpack(row[0]);
  const Array right = Array::unpack(row[1]);
  if (left.elements.empty() || right.elements.empty()) {
    return left.elements.empty() ? row[1] : row[0];
  }
  // An array with one dimension fewer is one more item of the other.
  const std::size_t depth = std::max(left.dimensions.size(), right.dimensions.size());
  Dimensions shapes[] = {left.dimensions, right.dimensions};
  for (Dimensions& shape : shapes) {
    if (shape.size() < depth) {
      shape.insert(shape.begin(), Dimension{1, right.dimensions[0].lower});
    }
  }
  if (!std::equal(shapes[0].begin() + 1, shapes[0].end(), shapes[1].begin() + 1, shapes[1].end())) {
    throw SqlError(sqlstate::kArraySubscriptError, "cannot concatenate incompatible arrays");
  }
  left.dimensions = shapes[0];
  left.dimensions[0].length += shapes[1][0].length;
  left.elements.insert(left.elements.end(), right.elements.begin(), right.elements.end());
  return left.pack(row.call.arena());
}

std::vector<std::int32_t> bounds_argument(Row row, std::size_t index) {
  if (row[index].is_null()) {
    throw SqlError(sqlstate::kNullValueNotAllowed,
                   "dimension array or low bound array cannot be null");
  }
  std::vector<std::int32_t> bounds;
  for (const Value bound : flat_argument(row, index, sqlstate::kArraySubscriptError).elements) {
    if (bound.is_null()) {
      throw SqlError(sqlstate::kNullValueNotAllowed, "dimension values cannot be null");
    }
    bounds.push_back(static_cast<std::int32_t>(bound.as_int()));
  }
  return bounds;
}

Array fill(Row row) {
  const std::vector<std::int32_t> lengths = bounds_argument(row, 1);
  const std::vector<std::int32_t> lowers = row.call.args.size() > 2
                                               ? bounds_argument(row, 2)
                                               : std::vector<std::int32_t>(lengths.size(), 1);
  if (lowers.size() != lengths.size()) {
    throw SqlError(sqlstate::kArraySubscriptError, "wrong number of array subscripts");
  }
  Array filled{row.type(0).id};
  std::size_t count = 1;
  for (std::size_t i = 0; i < lengths.size(); ++i) {
    check_array_size(count *= static_cast<std::uint32_t>(lengths[i]));
    if (std::int64_t{lowers[i]} + lengths[i] > INT32_MAX) {
      throw SqlError(sqlstate::kProgramLimitExceeded, "array lower bound is too large: {}",
                     lowers[i]);
    }
    filled.dimensions.push_back({lengths[i], lowers[i]});
  }
  filled.elements.assign(lengths.empty() ? 0 : count, row[0]);
  return filled;
}

void add_building(Registry& registry) {
  const auto both = [&](Text name, Registry::Params params, auto body) {
    registry.function(name, params, kAnyCompatibleArray, body);
    registry.op("||", params, kAnyCompatibleArray, body);
  };
  both("array_cat", {kAnyCompatibleArray, kAnyCompatibleArray},
       [](Row row) { return concatenate(row); });
  both("array_append", {kAnyCompatibleArray, kAnyCompatible}, [](Row row) {
    Array array = flat_argument(row, 0, sqlstate::kDataException);
    array.elements.push_back(row[1]);
    return repack(array, row.call.arena());
  });
  both("array_prepend", {kAnyCompatible, kAnyCompatibleArray}, [](Row row) {
    Array array = flat_argument(row, 1, sqlstate::kDataException);
    array.elements.insert(array.elements.begin(), row[0]);
    return repack(array, row.call.arena());
  });
  registry.function("array_remove", {kAnyCompatibleArray, kAnyCompatible}, kAnyCompatibleArray,
                    [](Row row) {
                      Array array = flat_argument(row, 0);
                      std::erase_if(array.elements, same_as(row[1], array.element_type));
                      return row[0].is_null() ? row[0] : repack(array, row.call.arena());
                    });
  registry.function("array_replace", {kAnyCompatibleArray, kAnyCompatible, kAnyCompatible},
                    kAnyCompatibleArray, [](Row row) {
                      if (row[0].is_null()) {
                        return row[0];
                      }
                      Array array = Array::unpack(row[0]);
                      std::ranges::replace_if(array.elements, same_as(row[1], array.element_type),
                                              row[2]);
                      return array.pack(row.call.arena());
                    });
  registry.function(
      "trim_array", {kAnyArray, kInt4}, kAnyArray, [](const Call& call, Value array, Int count) {
        const Dimensions dimensions = Array::unpack(array).dimensions;
        const auto [length, lower] = dimensions.empty() ? Dimension{} : dimensions[0];
        if (count < 0 || count > length) {
          throw SqlError(sqlstate::kArraySubscriptError,
                         "number of elements to trim must be between 0 and {}", length);
        }
        return array_slice(array, std::array{SliceBounds{.upper = lower + length - count - 1}},
                           call.arena());
      });
  const auto filled = [](Row row) { return fill(row); };
  registry.function("array_fill", {kAnyElement, kInt4Array}, kAnyArray, filled);
  registry.function("array_fill", {kAnyElement, kInt4Array, kInt4Array}, kAnyArray, filled);
}

// The subscripts of the elements that equal the second argument.
std::vector<Value> positions(Row row) {
  const Array array = flat_argument(row, 0);
  auto matches = same_as(row[1], array.element_type);
  std::vector<Value> found;
  for (Int i = 0; i < std::ssize(array.elements); ++i) {
    if (matches(array.elements[i])) {
      found.push_back(Value::of_int(array.dimensions[0].lower + i));
    }
  }
  return found;
}

// Whether all of `wanted`, or else any of it, is in `array`. NULLs are never found.
bool contains(const Array& array, const Array& wanted, bool all) {
  const Ordering& ordering = ordering_of(array.element_type);
  const auto equal = [&](Value a, Value b) { return ordering.compare(a, b) == 0; };
  runtime::Pace pace;
  const auto hash = [&](Value value) { return ordering.hash(value); };
  // It never grows, which would neither yield nor survive an interrupt.
  absl::flat_hash_set<Value, decltype(hash), decltype(equal)> present(0, hash, equal);
  present.reserve(array.elements.size());
  for (const Value element : array.elements) {
    pace.step(8);
    if (!element.is_null()) {
      present.insert(element);
    }
  }
  const auto found = [&](Value value) {
    pace.step(8);
    return !value.is_null() && present.contains(value);
  };
  return all ? std::ranges::all_of(wanted.elements, found)
             : std::ranges::any_of(wanted.elements, found);
}

Int bucket_among(Row row) {
  const Array bounds = Array::unpack(row[1]);
  if (bounds.dimensions.size() > 1) {
    throw SqlError(sqlstate::kArraySubscriptError, "thresholds must be one-dimensional array");
  }
  if (std::ranges::any_of(bounds.elements, &Value::is_null)) {
    throw SqlError(sqlstate::kNullValueNotAllowed, "thresholds array must not contain NULLs");
  }
  const auto compare = ordering_of(bounds.element_type).compare;
  return std::ranges::partition_point(bounds.elements,
                                      [&](Value bound) { return compare(bound, row[0]) <= 0; }) -
         bounds.elements.begin();
}

void add_searching(Registry& registry) {
  registry.function("width_bucket", {kAnyCompatible, kAnyCompatibleArray}, kInt4, [](Row row) {
    return row.has_null() ? Value::null() : Value::of_int(bucket_among(row));
  });
  const auto position = [](Row row) {
    const Int start = row.size() > 2 ? row[2].as_int() : INT32_MIN;
    if (row.size() > 2 && row[2].is_null()) {
      throw SqlError(sqlstate::kNullValueNotAllowed, "initial position must not be null");
    }
    for (const Value subscript : positions(row)) {
      if (subscript.as_int() >= start) {
        return subscript;
      }
    }
    return Value::null();
  };
  registry.function("array_position", {kAnyCompatibleArray, kAnyCompatible}, kInt4, position);
  registry.function("array_position", {kAnyCompatibleArray, kAnyCompatible, kInt4}, kInt4,
                    position);
  registry.function(
      "array_positions", {kAnyCompatibleArray, kAnyCompatible}, kInt4Array, [](Row row) {
        return row[0].is_null() ? row[0] : make_array(kInt4, positions(row), row.call.arena());
      });
  const auto pair = {kAnyArray, kAnyArray};
  registry.op("@>", pair, kBool,
              [](const Array& a, const Array& b) { return contains(a, b, true); });
  registry.op("<@", pair, kBool,
              [](const Array& a, const Array& b) { return contains(b, a, true); });
  registry.op("&&", pair, kBool,
              [](const Array& a, const Array& b) { return contains(a, b, false); });
}

template <typename Measure>
void add_dimension_measure(Registry& registry, Text name, Measure /*measure*/) {
  registry.function(name, {kAnyArray, kInt4}, kInt4, [](const Array& array, Int number) {
    const bool exists = number >= 1 && number <= std::ssize(array.dimensions);
    return exists ? Value::of_int(Measure{}(array.dimensions[number - 1])) : Value::null();
  });
}

void add_array_measures(Registry& registry) {
  add_dimension_measure(registry, "array_length", [](Dimension d) { return d.length; });
  add_dimension_measure(registry, "array_lower", [](Dimension d) { return d.lower; });
  add_dimension_measure(registry, "array_upper",
                        [](Dimension d) { return d.lower + d.length - 1; });
  registry.function("cardinality", {kAnyArray}, kInt4,
                    [](const Array& array) { return array.elements.size(); });
  registry.function("array_ndims", {kAnyArray}, kInt4, [](const Array& array) {
    return array.elements.empty() ? std::nullopt : std::optional(array.dimensions.size());
  });
  registry.function("array_dims", {kAnyArray}, kText, [](const Array& array) {
    std::string text;
    for (const auto [length, lower] : array.dimensions) {
      text += fmt::format("[{}:{}]", lower, lower + length - 1);
    }
    return text.empty() ? std::nullopt : std::optional(text);
  });
}

std::optional<std::string> array_to_string(Row row) {
  if (row[0].is_null() || row[1].is_null()) {
    return std::nullopt;
  }
  const Array array = Array::unpack(row[0]);
  const Value null_text = row.size() > 2 ? row[2] : Value::null();
  std::string joined;
  Text before;
  for (runtime::Pace pace; const Value element : array.elements) {
    pace.step(16 + row[1].as_bytes().size());
    if (!element.is_null() || !null_text.is_null()) {
      joined += std::exchange(before, row[1].as_bytes());
      joined += element.is_null() ? null_text.as_bytes()
                                  : Text(to_text(element, array.element_type, row.call.context));
      check_value_size(joined.size());
    }
  }
  return joined;
}

std::vector<Value> split_string(Row row) {
  Text text = row[0].as_bytes();
  std::vector<Value> elements;
  runtime::Pace pace;
  const auto add = [&](Text part) {
    pace.step();
    const Value value = Value::of_bytes(part);
    elements.push_back(row.size() > 2 && row[2].identical(value) ? Value::null() : value);
    check_array_size(elements.size());
  };
  while (row[1].is_null() && !text.empty()) {
    add(utf8::take_character(text));
  }
  if (!text.empty()) {
    std::ranges::for_each(split(text, row[1].as_bytes()), add);
  }
  return elements;
}

std::unique_ptr<RowSource> string_to_table(const Call& call) {
  auto rows = std::make_unique<RowList>();
  for (const Value part : split_string({call, 0})) {
    rows->add(part);
  }
  return rows;
}

void add_text_forms(Registry& registry) {
  const auto join = [](Row row) { return array_to_string(row); };
  const auto cut = [](Row row) {
    return row[0].is_null() ? row[0] : make_array(kText, split_string(row), row.call.arena());
  };
  registry.function("array_to_string", {kAnyArray, kText}, kText, join).stable();
  registry.function("array_to_string", {kAnyArray, kText, kText}, kText, join).stable();
  registry.set_function("string_to_table", {kText, kText}, kText, string_to_table).strict = false;
  registry.set_function("string_to_table", {kText, kText, kText}, kText, string_to_table).strict =
      false;
  registry.function("string_to_array", {kText, kText}, kTextArray, cut);
  registry.function("string_to_array", {kText, kText, kText}, kTextArray, cut);
}

}  // namespace

void add_array_functions(Registry& registry) {
  add_building(registry);
  add_searching(registry);
  add_array_measures(registry);
  add_text_forms(registry);
}

}  // namespace baton::types
