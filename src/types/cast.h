// Conversions between types, allowed where PostgreSQL allows them.
#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>
#include <span>

#include "types/function.h"

namespace baton::types {

// Each allows everything that the ones before it do.
enum class CastContext : std::uint8_t { kImplicit, kAssignment, kExplicit };

// A function of one argument, to be called with `result` as its result type.
struct CastStep {
  const Function* function;
  Type result;
};

// The conversion, then the check or rounding that the target's typmod asks for. Either is left
// out when it would change nothing, so no steps means that the value is only relabelled.
using CastPlan = absl::InlinedVector<CastStep, 2>;

// Nothing if `context` does not allow it. kUnknown becomes any type, through that type's input.
std::optional<CastPlan> find_cast(Type from, Type to, CastContext context);

bool can_cast(TypeId from, TypeId to, CastContext context);

// Whether it is the step that converts each element of an array, in every context alike.
bool only_casts_elements(const Function* step, Type result);
// Whether two functions are one, or steps that give such a result alike in two contexts.
bool work_alike(const Function* one, const Function* other, Type result);
// Whether its modifier, or its elements', is a length. An explicit cast cuts a value that is
// longer, and an implied one refuses it.
bool may_have_a_length(TypeId type);

// For a date or timestamp, or an array of them, that is compared with a wider type: the implicit
// cast, except that what lies beyond that type's range sorts between its finite values and
// infinity. Null for other types.
const Function* find_comparison_cast(TypeId from, TypeId to);

// Converts one value. Throws 42846 if `how` does not allow it.
Value cast_value(Value value, Type from, Type to, CastContext how, Context& context);

// The type of a CASE, UNION, VALUES, ARRAY or COALESCE, which `construct` names in the error
// (42804) when there is none. All unknown gives text.
TypeId common_type(std::span<const TypeId> types, std::string_view construct);

}  // namespace baton::types
