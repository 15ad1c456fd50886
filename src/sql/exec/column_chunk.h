// One column of a stripe's rows, in a form that is small, has no pointers and is quick to test.
//
//   numbers      values with no bytes and one scale: for each row, how far it is above the least
//   dictionary   up to 256 distinct values: for each row, which of them it has
//   list         anything else: each row's value, and where it ends
//
// What a row has in the first two is its *code*. Among numbers, the greatest code stands for NULL.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "sql/exec/columns.h"
#include "sql/exec/key_filter.h"

namespace baton::sql::exec {

using StripeRow = std::uint32_t;

class ColumnChunk {
 public:
  // Of the numbers that are not NULL. With none, the least is above the greatest.
  struct Bounds {
    IntegerRange range;
    std::uint32_t scale;
  };
  // A mask has a byte for each row, and is padded to a multiple of this.
  static constexpr std::size_t kMaskStep = 64;

  void assign(std::span<const Value> values);
  std::string_view bytes() const { return {memory_.data(), size_}; }
  // Fill this with another chunk's bytes, and then call open().
  char* room_for(std::size_t bytes);
  void open();

  std::optional<Bounds> bounds() const;
  // The values that the codes stand for, if they take one byte each. Some may be in no row.
  std::span<const Value> dictionary();

  // The values point into the chunk.
  void gather(std::span<const StripeRow> rising, Value* out) const;

  // For numbers. Clears the mask for each row that is NULL or outside the range.
  void mask_outside(IntegerRange range, std::uint8_t* mask) const;
  // These two move the rows that pass to the front, and return how many there are. The first is
  // for numbers, and the second has a byte for each value of the dictionary.
  std::size_t keep_keys(const KeyFilter& keys, std::span<StripeRow> rows) const;
  std::size_t keep_codes(const std::uint8_t* passes, std::span<StripeRow> rows) const;

 private:
  enum class Form : std::uint8_t { kNumbers, kDictionary, kListOfBytes, kListOfPacked };
  struct Header {
    Bounds bounds;
    std::uint32_t rows;
    Form form;
    std::uint8_t code_bytes;
    bool has_nulls;
  };
  static constexpr std::uint32_t kNullEnd = 1U << 31;

  char* start(std::size_t more_bytes);
  bool assign_numbers(std::span<const Value> values);
  bool assign_dictionary(std::span<const Value> values);
  void assign_list(std::span<const Value> values);
  const char* codes() const { return memory_.data() + sizeof(Header); }
  const char* after_codes() const {
    return codes() + std::size_t{header_.rows} * header_.code_bytes;
  }
  template <typename Use>
  auto with_codes(const Use& use) const;

  Header header_{};
  Buffer<char> memory_;
  std::size_t size_ = 0;
  std::vector<Value> dictionary_;
};

}  // namespace baton::sql::exec
