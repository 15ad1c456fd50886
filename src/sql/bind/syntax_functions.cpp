#include "sql/bind/syntax_functions.h"

#include <algorithm>
#include <cmath>

#include "base/error.h"
#include "catalog/shape.h"
#include "sql/bound/packed_row.h"
#include "types/array.h"
#include "types/json/assignment.h"
#include "types/kernel.h"
#include "types/ordering.h"
#include "types/record.h"

namespace baton::sql::binding {
namespace {

using types::Row;
using types::Value;

std::vector<Value> values_of(Row row) {
  std::vector<Value> values(row.size());
  for (std::size_t i = 0; i < row.size(); ++i) {
    values[i] = row[i];
  }
  return values;
}

Value build_array(Row row) {
  return types::make_array(types::element_of(row.call.result_type.id), values_of(row),
                           row.call.arena());
}

Value build_nested_array(Row row) {
  return types::stack_arrays(types::element_of(row.call.result_type.id), values_of(row),
                             row.call.arena());
}

Value take_element(Row row) {
  std::vector<std::int64_t> subscripts;
  for (std::size_t i = 1; i < row.size(); ++i) {
    subscripts.push_back(row[i].as_int());
  }
  return types::array_element(row[0], subscripts);
}

Value take_slice(Row row) {
  const auto bound_at = [&](std::size_t i) {
    return row[i].as_bool() ? std::optional(row[i + 1].as_int()) : std::nullopt;
  };
  std::vector<types::SliceBounds> bounds;
  for (std::size_t i = 1; i < row.size(); i += 4) {
    bounds.push_back({bound_at(i), bound_at(i + 2)});
  }
  return types::array_slice(row[0], bounds, row.call.arena());
}

// PostgreSQL pads a name with zeros to 64 bytes.
Value take_name_byte(Row row) {
  const std::int64_t index = row[1].as_int();
  if (index < 0 || index > std::int64_t{catalog::kMaxNameBytes}) {
    return Value::null();
  }
  const std::string_view name = row[0].as_bytes();
  return Value::of_int(index < std::ssize(name) ? static_cast<unsigned char>(name[index]) : 0);
}

Value build_record(Row row) {
  std::vector<types::Field> fields;
  for (std::size_t i = 0; i < row.size(); i += 2) {
    fields.push_back({row[i].as_bytes(), row.type(i + 1).id, row[i + 1]});
  }
  return types::make_record(fields, row.call.arena());
}

Value take_field(Row row) {
  std::vector<types::Field> fields = types::record_fields(row[0]);
  return types::field_of_type(fields, row[1].as_int(), row.call.result_type.id).value;
}

std::vector<Value> assigned_subscripts(Row row, std::size_t first) {
  std::vector<Value> subscripts = values_of(row);
  subscripts.erase(subscripts.begin(), subscripts.begin() + first);
  if (std::ranges::any_of(subscripts, &Value::is_null)) {
    throw SqlError(sqlstate::kNullValueNotAllowed, "subscript in assignment must not be null");
  }
  return subscripts;
}

Value put_element(Row row) {
  std::vector<std::int64_t> subscripts;
  std::ranges::transform(assigned_subscripts(row, 2), std::back_inserter(subscripts),
                         &Value::as_int);
  return types::with_element(row[0], types::element_of(row.call.result_type.id), subscripts, row[1],
                             row.call.arena());
}

Value put_member(Row row) {
  return Value::of_bytes(row.call.arena().copy(
      types::json::with_member(row[0], row[2].as_bool(), assigned_subscripts(row, 3), row[1])));
}

Value put_field(Row row) {
  std::vector<types::Field> fields = types::record_fields(row[0].is_null() ? row[3] : row[0]);
  types::field_of_type(fields, row[2].as_int(), row.type(1).id).value = row[1];
  return types::make_record(fields, row.call.arena());
}

template <bool kNull>
Value test_fields(Row row) {
  const auto passes = [](const types::Field& field) { return field.value.is_null() == kNull; };
  return Value::of_bool(
      row[0].is_null() ? kNull : std::ranges::all_of(types::record_fields(row[0]), passes));
}

template <int kSign>
void extreme(const types::Call& call, Value* out) {
  const auto compare = types::ordering_of(call.result_type.id).compare;
  std::fill_n(out, call.rows, Value::null());
  for (const types::Argument& arg : call.args) {
    for (std::size_t row = 0; row < call.rows; ++row) {
      if (!arg[row].is_null() && (out[row].is_null() || compare(arg[row], out[row]) * kSign > 0)) {
        out[row] = arg[row];
      }
    }
  }
}

Value check_frame_distance(Row row) {
  if (row[0].is_null()) {
    throw SqlError(sqlstate::kNullValueNotAllowed, "frame offset must not be null");
  }
  if (types::is_nan(row[0], row.type(0).id) ||
      types::ordering_of(row.type(0).id).compare(row[0], row[1]) < 0) {
    throw SqlError(sqlstate::kInvalidPrecedingOrFollowingSize,
                   "invalid preceding or following size in window function");
  }
  return row[0];
}

Value check_object(Row row) {
  if (!row[0].is_null() && row[0].as_bytes() != "object") {
    throw SqlError(sqlstate::kInvalidParameterValue, "cannot make a record from a JSON {}",
                   row[0].as_bytes());
  }
  return Value::of_bool(true);
}

void keep_first(const types::Call& call, const types::States& states) {
  for (std::size_t row = 0; row < call.rows; ++row) {
    Value& kept = *reinterpret_cast<Value*>(states[row]);
    if (kept.is_null()) {
      kept = call.args[0][row].copy_to(states.arena);
    }
  }
}

struct OnlyValue {
  Value kept;  // First, for kept_value().
  bool is_set;
};

void keep_only(const types::Call& call, const types::States& states) {
  for (std::size_t row = 0; row < call.rows; ++row) {
    OnlyValue& state = *reinterpret_cast<OnlyValue*>(states[row]);
    if (!state.is_set) {
      state = {call.args[0][row].copy_to(states.arena), true};
    } else if (!state.kept.identical(call.args[0][row])) {
      throw SqlError(sqlstate::kCardinalityViolation,
                     "an ungrouped column has several values for one primary key")
          .with_hint("A restore left that key with NULLs or duplicates. Mend those rows.");
    }
  }
}

Value kept_value(const types::Call& /*call*/, const char* state) {
  return *reinterpret_cast<const Value*>(state);
}

Value table_of_row(Row row) { return Value::of_int(load<types::Oid>(row[0].as_bytes().data())); }

Value version_of_row(Row row) {
  std::string version(bound::unpack_entry(row[0]).key);
  ByteWriter(version).fixed(bound::hash_of_row(row[0]));
  return Value::of_bytes(row.call.arena().copy(version));
}

Value is_sampled(Row row) {
  const double percent = row[1].is_null() ? -1 : row[1].as_double();
  if (std::isnan(percent) || percent < 0 || percent > 100) {
    throw SqlError(sqlstate::kInvalidTablesampleArgument,
                   "sample percentage must be between 0 and 100");
  }
  if (row[2].is_null()) {
    throw SqlError(sqlstate::kInvalidTablesampleRepeat,
                   "TABLESAMPLE REPEATABLE parameter cannot be null");
  }
  const auto seed = std::bit_cast<std::int64_t>(row[2].as_double());
  const std::uint64_t hash =
      types::combine_hashes(bound::hash_of_row(row[0]), types::hash_int(seed));
  return Value::of_bool(static_cast<double>(hash >> 32) < percent / 100 * 0x1p32);
}

Value first_argument(Row row) { return row[0]; }

// The body of a strict one is never given a NULL.
template <Value (*kBody)(Row)>
types::Function of_row(const char* name, bool strict) {
  return {.name = name,
          .strict = strict,
          .kernel = strict ? types::row_kernel([](Row row) {
            return row.has_null() ? Value::null() : kBody(row);
          })
                           : types::row_kernel([](Row row) { return kBody(row); })};
}

}  // namespace

const SyntaxFunctions& syntax_functions() {
  static const SyntaxFunctions all{
      .relabel = of_row<first_argument>("relabel", true),
      .array = of_row<build_array>("array", false),
      .nested_array = of_row<build_nested_array>("array", false),
      .element = of_row<take_element>("element", true),
      .slice = of_row<take_slice>("slice", true),
      .name_byte = of_row<take_name_byte>("element", true),
      .row = of_row<build_record>("row", false),
      .field = of_row<take_field>("field", true),
      .with_element = of_row<put_element>("with_element", false),
      .with_member = of_row<put_member>("with_member", false),
      .with_field = of_row<put_field>("with_field", false),
      .all_null = of_row<test_fields<true>>("all_null", false),
      .none_null = of_row<test_fields<false>>("none_null", false),
      .greatest = {.name = "greatest", .strict = false, .kernel = extreme<1>},
      .least = {.name = "least", .strict = false, .kernel = extreme<-1>},
      .frame_distance = of_row<check_frame_distance>("distance", false),
      .require_object = of_row<check_object>("require_object", false),
      .table_of_row = of_row<table_of_row>("tableoid", true),
      .version_of_row = of_row<version_of_row>("ctid", true),
      .is_sampled = of_row<is_sampled>("is_sampled", false),
      .group_value = {.name = "any_value",
                      .kind = types::FunctionKind::kAggregate,
                      .aggregate = {sizeof(Value), keep_first, kept_value}},
      .checked_group_value = {.name = "only_value",
                              .kind = types::FunctionKind::kAggregate,
                              .strict = false,
                              .aggregate = {sizeof(OnlyValue), keep_only, kept_value}}};
  return all;
}

}  // namespace baton::sql::binding
