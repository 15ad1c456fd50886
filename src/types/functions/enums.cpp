// enum_first(), enum_last() and enum_range(). Their arguments may be NULLs that only give the type.
#include "base/error.h"
#include "types/array.h"
#include "types/enum.h"
#include "types/functions/builtins.h"

namespace baton::types {
namespace {

using enum TypeId;

const EnumType& type_of(Row row) {
  return find_enum(row.type(0).id, EnumUse::kRead, row.call.context);
}

template <bool kFirst>
constexpr auto kEnd = [](Row row) {
  const EnumType& type = type_of(row);
  if (type.labels.empty()) {
    throw SqlError(sqlstate::kObjectNotInPrerequisiteState, "enum {} contains no values",
                   type.name);
  }
  return type.value_of(kFirst ? type.labels.front() : type.labels.back(), row.call.arena());
};

constexpr auto kRange = [](Row row) {
  const EnumType& type = type_of(row);
  const Value low = row.size() == 2 ? row[0] : Value::null();
  const Value high = row.size() == 2 ? row[1] : Value::null();
  std::vector<Value> values;
  for (const EnumLabel& label : type.labels) {
    if ((low.is_null() || label.rank >= rank_of(low)) &&
        (high.is_null() || label.rank <= rank_of(high))) {
      values.push_back(type.value_of(label, row.call.arena()));
    }
  }
  return make_array(type.id(), values, row.call.arena());
};

}  // namespace

void add_enum_functions(Registry& registry) {
  registry.function("enum_first", {kAnyEnum}, kAnyEnum, kEnd<true>).stable();
  registry.function("enum_last", {kAnyEnum}, kAnyEnum, kEnd<false>).stable();
  registry.function("enum_range", {kAnyEnum}, kAnyArray, kRange).stable();
  registry.function("enum_range", {kAnyEnum, kAnyEnum}, kAnyArray, kRange).stable();
}

}  // namespace baton::types
