#include "sql/session/subscriptions/narrowing.h"

#include "types/io.h"
#include "types/likeness.h"
#include "types/ordering.h"

namespace baton::sql::subscriptions {
namespace {

using types::TypeId;

TypeId beneath_array(TypeId type) { return types::is_array(type) ? types::element_of(type) : type; }

// False for a type that only the publisher has.
bool is_built_in_as(TypeId type, types::Category category) {
  const types::TypeInfo* info = types::find_type(type);
  return info != nullptr && types::type_info(beneath_array(type)).category == category;
}

// An interval's modifier is a set of fields. A numeric's ends with a signed scale of 11 bits.
bool keeps_as_much(TypeId type, std::int32_t ours, std::int32_t theirs) {
  if (theirs == -1 || type == TypeId::kInterval) {
    return ours == theirs;
  }
  const auto scale = [](std::int32_t modifier) { return ((modifier - 4) & 0x7FF) ^ 0x400; };
  return type == TypeId::kNumeric ? scale(ours) >= scale(theirs) : ours >= theirs;
}

}  // namespace

bool may_narrow(types::Type ours, types::Type theirs) {
  const TypeId element = beneath_array(ours.id);
  if (ours.id == theirs.id) {
    return ours.typmod != -1 && !keeps_as_much(element, ours.typmod, theirs.typmod);
  }
  return ours.typmod != -1 || element == TypeId::kFloat4 || element == TypeId::kFloat8 ||
         element == TypeId::kName || element == TypeId::kChar ||
         is_built_in_as(element, types::Category::kDateTime);
}

// A text there has many spellings of one value here, and a domain's base type is not known.
bool is_narrowed(std::string_view text, types::Value value, TypeId ours, TypeId theirs,
                 types::Context& context) {
  if (ours == TypeId::kBpchar && types::without_padding(value) == text) {
    return false;
  }
  const bool goes_by_ours =
      types::find_type(theirs) == nullptr ||
      (is_built_in_as(theirs, types::Category::kString) &&
       !is_built_in_as(ours, types::Category::kString) && ours != TypeId::kChar);
  return !types::read_alike(text, types::to_text(value, ours, context),
                            goes_by_ours ? ours : theirs, context);
}

}  // namespace baton::sql::subscriptions
