#include "types/functions/builtins.h"
#include "types/scan.h"

namespace baton::types {
namespace {

using enum TypeId;

template <typename Combine>
constexpr auto kCombineBits = [](Text left, Text right) {
  if (left.size() != right.size()) {
    throw SqlError(SqlState{"22026"}, "cannot combine bit strings of different sizes");
  }
  std::string bits(left);
  std::ranges::transform(left, right, bits.begin(),
                         [](char a, char b) { return static_cast<char>(Combine{}(a, b) | '0'); });
  return bits;
};

std::string shifted_left(Text bits, Int by) {
  std::string shifted(bits.size(), '0');
  if (std::abs(by) < std::ssize(bits)) {
    bits.copy(&shifted[std::max<Int>(-by, 0)], bits.size() - std::abs(by), std::max<Int>(by, 0));
  }
  return shifted;
}

Int checked_bit_index(Int index, Int count) {
  if (index < 0 || index >= count) {
    throw SqlError(sqlstate::kArraySubscriptError, "bit index {} out of valid range (0..{})", index,
                   count - 1);
  }
  return index;
}

}  // namespace

void add_bit_strings(Registry& registry) {
  registry.op("&", {kBit, kBit}, kBit, kCombineBits<std::bit_and<>>);
  registry.op("|", {kBit, kBit}, kBit, kCombineBits<std::bit_or<>>);
  registry.op("#", {kBit, kBit}, kBit, kCombineBits<std::bit_xor<>>);
  registry.op("~", {kBit}, kBit, [](Text bits) {
    return kCombineBits<std::bit_xor<>>(bits, std::string(bits.size(), '1'));
  });
  registry.op("<<", {kBit, kInt4}, kBit, [](Text bits, Int by) { return shifted_left(bits, by); });
  registry.op(">>", {kBit, kInt4}, kBit, [](Text bits, Int by) { return shifted_left(bits, -by); });
  registry.op("||", {kVarbit, kVarbit}, kVarbit,
              [](Text left, Text right) { return std::string(left).append(right); });
  for (const Text name : {"length", "bit_length"}) {
    registry.function(name, {kBit}, kInt4, [](Text bits) { return bits.size(); });
  }
  registry.function("octet_length", {kBit}, kInt4, [](Text bits) { return (bits.size() + 7) / 8; });
  registry.function("bit_count", {kBit}, kInt8,
                    [](Text bits) { return std::ranges::count(bits, '1'); });
  registry.function("get_bit", {kBit, kInt4}, kInt4, [](Text bits, Int index) {
    return bits[checked_bit_index(index, std::ssize(bits))] - '0';
  });
  registry.function("get_bit", {kBytea, kInt8}, kInt4, [](Text bytes, Int index) {
    return bytes[checked_bit_index(index, 8 * std::ssize(bytes)) / 8] >> (index % 8) & 1;
  });
  registry.function("set_bit", {kBit, kInt4, kInt4}, kBit, [](Text bits, Int index, Int bit) {
    std::string changed(bits);
    changed[checked_bit_index(index, std::ssize(bits))] = bit == 1 ? '1' : '0';
    if (bit != 0 && bit != 1) {
      throw SqlError(sqlstate::kInvalidParameterValue, "new bit must be 0 or 1");
    }
    return changed;
  });
}

}  // namespace baton::types
