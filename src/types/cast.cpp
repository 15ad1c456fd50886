#include "types/cast.h"

#include "base/error.h"
#include "types/array.h"
#include "types/cast_table.h"
#include "types/datetime/calendar.h"
#include "types/io.h"
#include "types/record.h"
#include "types/typmod.h"

namespace baton::types {
namespace {

using enum TypeId;

// One kernel under both volatilities.
struct Conversion {
  explicit Conversion(Kernel kernel)
      : immutable(make_cast_function(kernel)),
        stable(make_cast_function(kernel, Volatility::kStable)) {}
  const Function* choose(bool is_stable) const { return is_stable ? &stable : &immutable; }

  Function immutable;
  Function stable;
};

Value run_steps(const CastPlan& plan, Value value, Type from, Context& context) {
  for (const CastStep& step : plan) {
    value = call_function(*step.function, context, {&value, 1}, {&from, 1}, step.result);
    from = step.result;
  }
  return value;
}

void convert_through_text(const Call& call, Value* out) {
  const Writer write = codec_of(call.args[0].type.id).write_text;
  const Reader read = codec_of(call.result_type.id).read_text;
  std::string text;
  for (std::size_t row = 0; row < call.rows; ++row) {
    out[row] = call.args[0][row];
    if (!out[row].is_null()) {
      text.clear();
      write(out[row], call.context, text);
      check_room(text.size(), call.arena());
      out[row] = read(call.arena().copy(text), call.result_type, call.context);
    }
  }
}

// An interval's fields decide what a bare number in its text means, and a bit string's length which
// of an integer's bits it takes.
bool needs_typmod(TypeId from, TypeId to) {
  return is_array(from) && is_array(to)
             ? needs_typmod(element_of(from), element_of(to))
             : (from == kUnknown && to == kInterval) || (is_integer(from) && to == kBit);
}

Array convert_elements(const Call& call, Array array, CastContext how) {
  const TypeId from = std::exchange(array.element_type, element_of(call.result_type.id));
  const Type to(array.element_type,
                needs_typmod(from, array.element_type) ? call.result_type.typmod : -1);
  const auto plan = find_cast(from, to, how);
  for (Value& element : array.elements) {
    element = run_steps(*plan, element, from, call.context);
  }
  return array;
}

template <CastContext kHow>
const Conversion& of_elements() {
  static const Conversion conversion(strict_kernel([](const Call& call, Array array) {
    return convert_elements(call, std::move(array), kHow);
  }));
  return conversion;
}

template <bool kTruncate>
const Function* typmod_function() {
  static const Function function =
      make_cast_function(strict_kernel([](const Call& call, Value value) {
        return apply_typmod(value, call.result_type, kTruncate, call.arena());
      }));
  return &function;
}

constexpr auto kWidenForComparison = [](const Call& call, std::int64_t value) {
  const bool is_date = call.args[0].type.id == kDate;
  const std::int64_t beyond = value < 0 ? kTimestampMinusInfinity + 1 : kTimestampInfinity - 1;
  if (is_date && is_finite_date(value) && !timestamp_in_range(__int128_t{value} * kMicrosPerDay)) {
    return beyond;
  }
  const std::int64_t local = is_date ? date_to_timestamp(value) : value;
  try {
    return call.result_type.id == kTimestampTz ? from_local(local, call.context.zone) : local;
  } catch (const SqlError&) {
    return beyond;
  }
};

constexpr auto kWidenElements = [](const Call& call, Array array) {
  const TypeId from = std::exchange(array.element_type, element_of(call.result_type.id));
  const CastPlan plan = {{find_comparison_cast(from, array.element_type), array.element_type}};
  for (Value& element : array.elements) {
    element = run_steps(plan, element, from, call.context);
  }
  return array;
};

template <CastContext kHow>
const Function* to_row_type() {
  static const Function function = [] {
    Function cast =
        make_cast_function(strict_kernel([](const Call& call, Value record) {
                             return conform_record(record, call.args[0].type.id,
                                                   call.result_type.id, kHow, call.context);
                           }),
                           Volatility::kStable);
    cast.needs_session = true;
    return cast;
  }();
  return &function;
}

// Whether the type's text depends on the session's settings, the clock or the catalog.
bool has_stable_text(TypeId id) {
  const TypeInfo& info = type_info(id);
  return info.category == Category::kDateTime || info.category == Category::kArray ||
         info.category == Category::kRange || is_enum(id) || is_record(id) ||
         (is_object_id(id) && id != kOid);
}

// Nothing if it is not allowed, and null if the value needs no change.
std::optional<const Function*> find_conversion(TypeId from, TypeId to, CastContext context) {
  static const Conversion through_text(convert_through_text);
  if (from == to) {
    return nullptr;
  }
  if (is_record(from) && to == kRecord) {
    return nullptr;
  }
  if (is_row_type(to) &&
      (from == kRecord || (is_row_type(from) && context == CastContext::kExplicit))) {
    return context == CastContext::kExplicit ? to_row_type<CastContext::kExplicit>()
                                             : to_row_type<CastContext::kAssignment>();
  }
  if (const DirectCast* direct = find_direct_cast(from, to)) {
    if (direct->context > context) {
      return std::nullopt;
    }
    return direct->function.kernel != nullptr ? &direct->function : nullptr;
  }
  const TypeInfo& source = type_info(from);
  const TypeInfo& target = type_info(to);
  if (source.element != kInvalid && target.element != kInvalid && to != kInt2Vector &&
      to != kOidVector) {
    const auto element = find_conversion(source.element, target.element, context);
    if (!element) {
      return std::nullopt;
    }
    const Conversion& each = context == CastContext::kExplicit
                                 ? of_elements<CastContext::kExplicit>()
                                 : of_elements<CastContext::kAssignment>();
    return each.choose(*element != nullptr && (*element)->volatility != Volatility::kImmutable);
  }
  if (from == kUnknown ||
      (target.category == Category::kString && context >= CastContext::kAssignment) ||
      (source.category == Category::kString && context == CastContext::kExplicit)) {
    return through_text.choose(has_stable_text(from) || has_stable_text(to));
  }
  return std::nullopt;
}

}  // namespace

std::optional<CastPlan> find_cast(Type from, Type to, CastContext context) {
  const auto conversion = find_conversion(from.id, to.id, context);
  if (!conversion) {
    return std::nullopt;
  }
  CastPlan plan;
  if (*conversion != nullptr) {
    plan.push_back({*conversion, needs_typmod(from.id, to.id) ? to : Type(to.id)});
  }
  if (to.typmod >= 0 && from.base() != to.base()) {
    plan.push_back(
        {context == CastContext::kExplicit ? typmod_function<true>() : typmod_function<false>(),
         to});
  }
  return plan;
}

bool can_cast(TypeId from, TypeId to, CastContext context) {
  return find_conversion(from, to, context).has_value();
}

bool only_casts_elements(const Function* step, Type result) {
  const auto is_of = [&](const Conversion& each) {
    return step == &each.immutable || step == &each.stable;
  };
  return (is_of(of_elements<CastContext::kExplicit>()) ||
          is_of(of_elements<CastContext::kAssignment>())) &&
         result.typmod < 0 && !is_record(element_of(result.id));
}

bool work_alike(const Function* one, const Function* other, Type result) {
  const auto only_rounds = [&](const Function* step) {
    return (step == typmod_function<true>() || step == typmod_function<false>()) &&
           !may_have_a_length(result.id);
  };
  return one == other || (only_rounds(one) && only_rounds(other)) ||
         (only_casts_elements(one, result) && only_casts_elements(other, result));
}

bool may_have_a_length(TypeId type) {
  const TypeId element = is_array(type) ? element_of(type) : type;
  return element == kVarchar || element == kBpchar || element == kBit || element == kVarbit;
}

const Function* find_comparison_cast(TypeId from, TypeId to) {
  static const Conversion widen(strict_kernel(kWidenForComparison));
  static const Conversion widen_elements(strict_kernel(kWidenElements));
  if (is_array(from) && is_array(to)) {
    return find_comparison_cast(element_of(from), element_of(to)) != nullptr
               ? widen_elements.choose(element_of(to) == kTimestampTz)
               : nullptr;
  }
  const bool widens = (from == kDate && to == kTimestamp) ||
                      ((from == kDate || from == kTimestamp) && to == kTimestampTz);
  return widens ? widen.choose(to == kTimestampTz) : nullptr;
}

Value cast_value(Value value, Type from, Type to, CastContext how, Context& context) {
  const auto plan = find_cast(from, to, how);
  if (!plan) {
    throw SqlError(sqlstate::kCannotCoerce, "cannot cast type {} to {}", format_type(from.id),
                   format_type(to.id));
  }
  return run_steps(*plan, value, from, context);
}

TypeId common_type(std::span<const TypeId> types, std::string_view construct) {
  TypeId best = kUnknown;
  for (const TypeId type : types) {
    if (type == kUnknown || type == best) {
      continue;
    }
    if (is_record(best) && is_record(type) && (best == kRecord || type == kRecord)) {
      best = kRecord;
      continue;
    }
    if (best != kUnknown && type_info(best).category != type_info(type).category) {
      throw SqlError(sqlstate::kDatatypeMismatch, "{} types {} and {} cannot be matched", construct,
                     format_type(best), format_type(type));
    }
    if (best == kUnknown ||
        (!type_info(best).preferred && can_cast(best, type, CastContext::kImplicit) &&
         !can_cast(type, best, CastContext::kImplicit))) {
      best = type;
    }
  }
  return best == kUnknown ? kText : best;
}

}  // namespace baton::types
