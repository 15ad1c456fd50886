#include "types/functions/builtins.h"
#include "types/numeric.h"
#include "types/ordering.h"
#include "types/range.h"

namespace baton::types {
namespace {

using enum TypeId;

// Each is made for one batch, and applies a comparison such as std::less<> to two values.
struct IntegerOrder {
  explicit IntegerOrder(const Call& /*call*/) {}
  template <typename Test>
  bool holds(Value left, Value right) const {
    return Test{}(left.as_int(), right.as_int());
  }
};

struct BytesOrder {
  explicit BytesOrder(const Call& /*call*/) {}
  template <typename Test>
  bool holds(Value left, Value right) const {
    return Test{}(left.as_bytes(), right.as_bytes());
  }
};

struct NumericOrder {
  explicit NumericOrder(const Call& /*call*/) {}
  template <typename Test>
  bool holds(Value left, Value right) const {
    return Test{}(numeric::compare(left, right), 0);
  }
};

struct AnyOrder {
  explicit AnyOrder(const Call& call) : compare(ordering_of(call.args[0].type.id).compare) {}
  template <typename Test>
  bool holds(Value left, Value right) const {
    return Test{}(compare(left, right), 0);
  }
  int (*compare)(Value, Value);
};

// The first bytes mostly decide, which spares finding where the padding starts.
struct PaddedOrder : AnyOrder {
  using AnyOrder::AnyOrder;
  template <typename Test>
  bool holds(Value left, Value right) const {
    if constexpr (Test{}(0, 1) == Test{}(1, 0)) {  // It asks only whether they are equal.
      return Test{}(without_padding(left), without_padding(right));
    }
    const auto first = [](Value text) {
      return text.as_bytes().empty() ? 0 : static_cast<unsigned char>(text.as_bytes()[0]);
    };
    const bool decides = first(left) != first(right) && std::min(first(left), first(right)) > ' ';
    return decides ? Test{}(first(left), first(right)) : AnyOrder::holds<Test>(left, right);
  }
};

template <typename Order, typename Test>
void compare_batch(const Call& call, Value* out) {
  const Order order(call);
  const Argument left = call.args[0];
  const Argument right = call.args[1];
  for (std::size_t row = 0, rows = call.rows; row < rows; ++row) {
    out[row] = left[row].is_null() || right[row].is_null()
                   ? Value::null()
                   : Value::of_bool(order.template holds<Test>(left[row], right[row]));
  }
}

// All six operators, between every two types of the family.
template <typename Order>
void add_family(Registry& registry, std::initializer_list<TypeId> family) {
  const std::tuple<Text, Comparison, Kernel> operators[] = {
      {"=", Comparison::kEq, compare_batch<Order, std::equal_to<>>},
      {"<>", Comparison::kNe, compare_batch<Order, std::not_equal_to<>>},
      {"<", Comparison::kLt, compare_batch<Order, std::less<>>},
      {"<=", Comparison::kLe, compare_batch<Order, std::less_equal<>>},
      {">", Comparison::kGt, compare_batch<Order, std::greater<>>},
      {">=", Comparison::kGe, compare_batch<Order, std::greater_equal<>>}};
  for (const auto& [name, comparison, kernel] : operators) {
    for (const TypeId left : family) {
      for (const TypeId right : family) {
        registry.add(FunctionKind::kOperator, name, std::array{left, right}, kBool, kernel)
            .comparison = comparison;
      }
    }
  }
}

template <bool kNull>
constexpr auto kCountArguments = [](Row row) {
  Int count = 0;
  for (std::size_t i = 0; i < row.size(); ++i) {
    count += row[i].is_null() == kNull ? 1 : 0;
  }
  return count;
};

}  // namespace

void add_comparisons(Registry& registry) {
  add_family<IntegerOrder>(registry, {kInt2, kInt4, kInt8});
  add_family<BytesOrder>(registry, {kText, kName});
  add_family<NumericOrder>(registry, {kNumeric});
  add_family<PaddedOrder>(registry, {kBpchar});
  add_family<AnyOrder>(registry, {kFloat4, kFloat8});
  for (const TypeId type :
       {kBool, kChar, kOid, kRegType, kXid, kXid8, kDate, kTime, kTimestamp, kTimestampTz}) {
    add_family<IntegerOrder>(registry, {type});
  }
  for (const TypeId type : {kBytea, kUuid, kAclItem, kAnyEnum, kInet, kBit, kVarbit, kTid}) {
    add_family<BytesOrder>(registry, {type});
  }
  for (const TypeId type : {kLsn, kInterval, kJsonb, kAnyArray, kRecord}) {
    add_family<AnyOrder>(registry, {type});
  }
  for (const RangeType type : kRangeTypes) {
    add_family<AnyOrder>(registry, {type.range});
  }
  registry.op("=", {kXid, kInt4}, kBool, [](std::uint32_t a, std::uint32_t b) { return a == b; });
  registry.op("<>", {kXid, kInt4}, kBool, [](std::uint32_t a, std::uint32_t b) { return a != b; });
  add_enum_functions(registry);
  registry.function("num_nulls", {kAny}, kInt4, kCountArguments<true>).repeat_last();
  registry.function("num_nonnulls", {kAny}, kInt4, kCountArguments<false>).repeat_last();
}

}  // namespace baton::types
