#include "types/likeness.h"

#include "base/error.h"
#include "types/io.h"
#include "types/ordering.h"

namespace baton::types {

bool are_alike(Value left, Value right, TypeId type, const Context& printing) {
  if (left.identical(right) || left.is_null() || right.is_null()) {
    return left.identical(right);
  }
  const Ordering* ordering = find_ordering(type);
  return (ordering == nullptr || ordering->compare(left, right) == 0) &&
         to_text(left, type, printing) == to_text(right, type, printing);
}

Context as_in_a_stream(Context context) {
  context.zone = {};
  context.date_style = {};
  context.extra_float_digits = 1;
  return context;
}

bool read_alike(std::string_view left, std::string_view right, TypeId type, Context& context) try {
  if (left == right) {
    return true;
  }
  const TypeInfo* info = find_type(type);
  if (info == nullptr) {
    return false;
  }
  if (info->category == Category::kNumeric) {
    type = TypeId::kNumeric;
  } else if (is_array(type) && type_info(info->element).category == Category::kNumeric) {
    type = array_of(TypeId::kNumeric);
  }
  const Ordering* ordering = find_ordering(type);
  return ordering != nullptr &&
         ordering->compare(from_text(left, type, context), from_text(right, type, context)) == 0;
} catch (const SqlError& error) {
  // The second is from an array whose elements have no order.
  if (!error.state.code.starts_with("22") && error.state != sqlstate::kUndefinedFunction) {
    throw;
  }
  return false;
}

}  // namespace baton::types
