// The families of built-in functions, one to a file, and the short names that those files share.
#pragma once

#include "types/registry.h"

namespace baton::types {

void add_comparisons(Registry& registry);
void add_arithmetic(Registry& registry);
void add_math_functions(Registry& registry);
void add_string_functions(Registry& registry);
void add_like(Registry& registry);
void add_loose_text(Registry& registry);
void add_byte_functions(Registry& registry);
void add_hashes(Registry& registry);
void add_bit_strings(Registry& registry);
void add_network_functions(Registry& registry);
void add_ranges(Registry& registry);
void add_datetime_operators(Registry& registry);
void add_array_functions(Registry& registry);
void add_enum_functions(Registry& registry);
void add_series(Registry& registry);
void add_aggregates(Registry& registry);
void add_regex_functions(Registry& registry);
void add_sql_text_functions(Registry& registry);
void add_number_patterns(Registry& registry);
void add_datetime_functions(Registry& registry);
void add_datetime_patterns(Registry& registry);
void add_extract(Registry& registry);
void add_json_access(Registry& registry);
void add_json_building(Registry& registry);
void add_json_populating(Registry& registry);
void add_id_snapshot_functions(Registry& registry);
void add_statistics(Registry& registry);
void add_collecting_aggregates(Registry& registry);

using Int = std::int64_t;
using Text = std::string_view;

// What a timestamptz means depends on the session's zone.
inline Volatility volatility_over(TypeId type) {
  return type == TypeId::kTimestampTz ? Volatility::kStable : Volatility::kImmutable;
}

// Adds a function once for each count of arguments from `required` up, and gives `body` a Row
// that has no NULLs.
template <typename Lambda>
void add_with_optional(Registry& registry, std::string_view name, Registry::Params params,
                       std::size_t required, TypeId result, Lambda /*body*/) {
  for (std::size_t count = required; count <= params.size(); ++count) {
    registry.add(FunctionKind::kScalar, name, {params.begin(), count}, result,
                 row_kernel([](Row row) {
                   return row.has_null() ? Value::null()
                                         : to_value(Lambda{}(row), detail::result_arena(row.call));
                 }));
  }
}

}  // namespace baton::types
