#include "catalog/partition_hash.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <limits>

#include "base/bytes.h"
#include "types/numeric.h"

namespace baton::catalog {
namespace {

using types::TypeId;

constexpr std::uint64_t kPartitionSeed = 0x7A5B22367996DCFD;

// Bob Jenkins's lookup3, with PostgreSQL's start and its seed for partitions.
class Lookup3 {
 public:
  std::uint64_t of(std::string_view bytes) && {
    constexpr std::size_t kBlockBytes = sizeof(words_);
    words_.fill(0x9E3779B9 + static_cast<std::uint32_t>(bytes.size()) + 3923095);
    words_[0] += kPartitionSeed >> 32;
    words_[1] += static_cast<std::uint32_t>(kPartitionSeed);
    mix();
    for (; bytes.size() >= kBlockBytes; bytes.remove_prefix(kBlockBytes)) {
      add(bytes, 0);
      mix();
    }
    add(bytes, 8);
    std::size_t at = 2;
    for (const int turn : {14, 11, 25, 16, 4, 14, 24}) {
      const std::uint32_t before = words_[(at + 2) % 3];
      words_[at] = (words_[at] ^ before) - std::rotl(before, turn);
      at = (at + 1) % 3;
    }
    return std::uint64_t{words_[1]} << 32 | words_[2];
  }

 private:
  void add(std::string_view bytes, int last_shift) {
    std::array<std::uint32_t, 3> block{};
    bytes.copy(reinterpret_cast<char*>(block.data()), sizeof(block));
    words_ = {words_[0] + block[0], words_[1] + block[1], words_[2] + (block[2] << last_shift)};
  }

  void mix() {
    std::size_t at = 0;
    for (const int turn : {4, 6, 8, 16, 19, 4}) {
      std::uint32_t& before = words_[(at + 2) % 3];
      words_[at] = (words_[at] - before) ^ std::rotl(before, turn);
      at = (at + 1) % 3;
      before += words_[at];
    }
  }

  std::array<std::uint32_t, 3> words_{};
};

bool is_hashed_as_bytes(TypeId type) {
  return type == TypeId::kText || type == TypeId::kVarchar || type == TypeId::kBpchar ||
         type == TypeId::kName || type == TypeId::kBytea || type == TypeId::kUuid;
}

std::uint64_t hash_of_float(double number) {
  std::string bytes;
  ByteWriter(bytes).fixed(std::isnan(number) ? std::numeric_limits<double>::quiet_NaN() : number);
  return number == 0 ? kPartitionSeed : Lookup3().of(bytes);
}

// Of its digits in base 10,000, without zeros at either end, and of the first one's place.
std::uint64_t hash_of_numeric(types::Value value) {
  if (!types::numeric::is_finite(value)) {
    return kPartitionSeed;
  }
  std::string sent;  // The count, that place, the sign, the scale, and then the digits.
  types::numeric::append_binary(value, sent);
  const auto word = [&](std::size_t number) {
    return static_cast<std::int16_t>(__builtin_bswap16(load<std::uint16_t>(&sent[2 * number])));
  };
  std::string digits;
  for (std::size_t number = 4; number < sent.size() / 2; ++number) {
    ByteWriter(digits).fixed(word(number));
  }
  return digits.empty() ? kPartitionSeed - 1 : Lookup3().of(digits) ^ std::int64_t{word(1)};
}

bool is_hashed_as_float(TypeId type) { return type == TypeId::kFloat4 || type == TypeId::kFloat8; }

std::uint64_t hash_of_part(types::Value value, TypeId type) {
  if (is_hashed_as_float(type)) {
    return hash_of_float(value.as_double());
  }
  if (type == TypeId::kNumeric) {
    return hash_of_numeric(value);
  }
  if (is_hashed_as_bytes(type)) {
    const std::string_view bytes = value.as_bytes();
    return Lookup3().of(type == TypeId::kBpchar ? bytes.substr(0, bytes.find_last_not_of(' ') + 1)
                                                : bytes);
  }
  const std::int64_t number = value.as_int();
  std::array<char, sizeof(std::uint32_t)> folded{};
  store(folded.data(), static_cast<std::uint32_t>(number ^ (number < 0 ? ~number : number) >> 32));
  return Lookup3().of({folded.data(), folded.size()});
}

}  // namespace

bool has_partition_hash(TypeId type) {
  return is_hashed_as_bytes(type) || is_hashed_as_float(type) || type == TypeId::kNumeric ||
         types::is_integer(type) || type == TypeId::kBool || type == TypeId::kOid ||
         types::type_info(type).category == types::Category::kDateTime;
}

std::uint64_t partition_hash(const Index& key, std::span<const types::Value> values) {
  std::uint64_t hash = 0;
  for (std::size_t i = 0; i < values.size(); ++i) {
    if (!values[i].is_null()) {
      hash ^= hash_of_part(values[i], key.parts[i].type.id) + 0x49A0F4DD15E5A8E3 + (hash << 54) +
              (hash >> 7);
    }
  }
  return hash;
}

}  // namespace baton::catalog
