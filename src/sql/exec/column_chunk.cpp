#include "sql/exec/column_chunk.h"

#include <absl/container/flat_hash_map.h>

#include <limits>
#include <string>

namespace baton::sql::exec {
namespace {

constexpr std::size_t kMostInDictionary = 256;

template <typename Code>
constexpr Code kNullCode = std::numeric_limits<Code>::max();

// With a fixed count and no aliasing, the compiler makes vector code of it.
template <typename Code>
void mask_codes_outside(const Code* __restrict codes, Code low, Code span,
                        std::uint8_t* __restrict mask) {
  for (std::size_t row = 0; row < ColumnChunk::kMaskStep; ++row) {
    mask[row] &= static_cast<Code>(codes[row] - low) <= span ? 1 : 0;
  }
}

template <typename Test>
std::size_t keep_rows_if(std::span<StripeRow> rows, const Test& test) {
  std::size_t kept = 0;
  for (const StripeRow row : rows) {
    rows[kept] = row;
    kept += test(row);
  }
  return kept;
}

template <typename Read>
void gather_rows(std::span<const StripeRow> rows, Value* out, const Read read) {
  if (rows.back() - rows.front() + std::size_t{1} == rows.size()) {
#pragma GCC unroll 4
    for (std::size_t i = 0, first = rows.front(), count = rows.size(); i < count; ++i) {
      out[i] = read(first + i);
    }
  } else {
    std::ranges::transform(rows, out, read);
  }
}

}  // namespace

template <typename Use>
auto ColumnChunk::with_codes(const Use& use) const {
  char* const start = memory_.data() + sizeof(Header);
  switch (header_.code_bytes) {
    case 1:
      return use(reinterpret_cast<std::uint8_t*>(start));
    case 2:
      return use(reinterpret_cast<std::uint16_t*>(start));
    case 4:
      return use(reinterpret_cast<std::uint32_t*>(start));
    default:
      return use(reinterpret_cast<std::uint64_t*>(start));
  }
}

char* ColumnChunk::room_for(std::size_t bytes) {
  size_ = bytes;
  return memory_.reserve(bytes + kMaskStep * sizeof(std::uint64_t));
}

// Returns the place after the codes.
char* ColumnChunk::start(std::size_t more_bytes) {
  const std::size_t codes_end = sizeof(Header) + std::size_t{header_.rows} * header_.code_bytes;
  store(room_for(codes_end + more_bytes), header_);
  return memory_.data() + codes_end;
}

void ColumnChunk::open() {
  header_ = load<Header>(memory_.data());
  dictionary_.clear();
  if (header_.form == Form::kDictionary) {
    for (ByteReader in({after_codes(), bytes().end()}); !in.done();) {
      dictionary_.push_back(types::unpack_value(in));
    }
  }
}

void ColumnChunk::assign(std::span<const Value> values) {
  header_ = {.rows = static_cast<std::uint32_t>(values.size()),
             .has_nulls = std::ranges::any_of(values, &Value::is_null)};
  if (!assign_numbers(values) && !assign_dictionary(values)) {
    assign_list(values);
  }
  open();
}

bool ColumnChunk::assign_numbers(std::span<const Value> values) {
  const auto first = std::ranges::find_if_not(values, &Value::is_null);
  const std::uint32_t scale = first != values.end() ? first->scale() : 0;
  IntegerRange range = IntegerRange::none();
  for (const Value value : values) {
    if (value.is_null()) {
      continue;
    }
    if (value.has_bytes() || value.scale() != scale) {
      return false;
    }
    range.widen(value.as_int());
  }
  const std::uint64_t span = range.is_empty() ? 0 : range.span();
  if (span == kNullCode<std::uint64_t>) {
    return false;
  }
  header_.bounds = {range, scale};
  header_.form = Form::kNumbers;
  header_.code_bytes = std::bit_ceil((std::bit_width(span + 1) + 7U) / 8);
  start(0);
  with_codes([&]<typename Code>(Code* to) {
    std::ranges::transform(values, to, [range](Value value) -> Code {
      return value.is_null() ? kNullCode<Code> : range.above_least(value.as_int());
    });
  });
  return true;
}

bool ColumnChunk::assign_dictionary(std::span<const Value> values) {
  absl::flat_hash_map<std::string_view, std::uint8_t> known;
  std::string row_codes(values.size(), '\0');
  std::string entries;
  types::pack_value(Value::null(), entries);
  for (std::size_t row = 0; row < values.size(); ++row) {
    if (const Value value = values[row]; !value.is_null()) {
      if (!value.has_bytes()) {
        return false;
      }
      const auto [entry, is_new] = known.try_emplace(value.as_bytes(), known.size() + 1);
      if (known.size() == kMostInDictionary) {
        return false;
      }
      if (is_new) {
        types::pack_value(value, entries);
      }
      row_codes[row] = static_cast<char>(entry->second);
    }
  }
  header_.form = Form::kDictionary;
  header_.code_bytes = 1;
  char* const end = start(entries.size());
  row_codes.copy(end - row_codes.size(), row_codes.size());
  entries.copy(end, entries.size());
  return true;
}

void ColumnChunk::assign_list(std::span<const Value> values) {
  const bool are_bytes =
      std::ranges::all_of(values, [](Value value) { return value.has_bytes() || value.is_null(); });
  std::string all;
  std::vector<std::uint32_t> ends;
  ends.reserve(values.size());
  for (const Value value : values) {
    are_bytes ? void(all += value.as_bytes()) : types::pack_value(value, all);
    ends.push_back(all.size() | (value.is_null() ? kNullEnd : 0));
  }
  header_.form = are_bytes ? Form::kListOfBytes : Form::kListOfPacked;
  header_.code_bytes = sizeof(std::uint32_t);
  all.copy(start(all.size()), all.size());
  std::ranges::copy(ends, reinterpret_cast<std::uint32_t*>(memory_.data() + sizeof(Header)));
}

std::optional<ColumnChunk::Bounds> ColumnChunk::bounds() const {
  return header_.form == Form::kNumbers ? std::optional(header_.bounds) : std::nullopt;
}

std::span<const Value> ColumnChunk::dictionary() {
  if (dictionary_.empty() && header_.code_bytes == 1) {
    const auto [range, scale] = header_.bounds;
    dictionary_.resize(kMostInDictionary);
    for (std::uint64_t code = 0; !range.is_empty() && code <= range.span(); ++code) {
      dictionary_[code] = Value::of_decimal(range.least + code, scale);
    }
  }
  return dictionary_;
}

void ColumnChunk::gather(std::span<const StripeRow> rising, Value* out) const {
  if (header_.form == Form::kNumbers) {
    const std::uint64_t least = header_.bounds.range.least;
    const std::uint32_t scale = header_.bounds.scale;
    with_codes([&]<typename Code>(const Code* from) {
      const auto number = [=](std::size_t row) {
        return Value::of_decimal(least + from[row], scale);
      };
      header_.has_nulls
          ? gather_rows(rising, out,
                        [=](std::size_t row) {
                          return from[row] == kNullCode<Code> ? Value::null() : number(row);
                        })
          : gather_rows(rising, out, number);
    });
  } else if (header_.form == Form::kDictionary) {
    gather_rows(rising, out, [from = codes(), values = dictionary_.data()](std::size_t row) {
      return values[static_cast<std::uint8_t>(from[row])];
    });
  } else {
    const auto* ends = reinterpret_cast<const std::uint32_t*>(codes());
    gather_rows(rising, out, [ends, all = after_codes()](std::size_t row) {
      const std::uint32_t first = row > 0 ? ends[row - 1] & ~kNullEnd : 0;
      return ends[row] >= kNullEnd ? Value::null()
                                   : Value::of_bytes({all + first, all + ends[row]});
    });
    for (Value& value : std::span(out, header_.form == Form::kListOfPacked ? rising.size() : 0)) {
      ByteReader in(value.as_bytes());
      value = value.is_null() ? value : types::unpack_value(in);
    }
  }
}

void ColumnChunk::mask_outside(IntegerRange range, std::uint8_t* mask) const {
  const IntegerRange own = header_.bounds.range;
  range = range.within(own);
  if (range.is_empty()) {
    std::fill_n(mask, header_.rows, 0);
  } else if (header_.has_nulls || range.span() != own.span()) {
    with_codes([&, rows = header_.rows]<typename Code>(const Code* from) {
      for (std::size_t row = 0; row < rows; row += kMaskStep) {
        mask_codes_outside<Code>(from + row, own.above_least(range.least), range.span(),
                                 mask + row);
      }
    });
  }
}

// A NULL may pass for a key, which the join then finds out.
std::size_t ColumnChunk::keep_keys(const KeyFilter& keys, std::span<StripeRow> rows) const {
  const std::uint64_t least = header_.bounds.range.least;
  return with_codes([&](const auto* from) {
    return keys.with_test([&](const auto may_hold) {
      return keep_rows_if(rows, [=](StripeRow row) { return may_hold(least + from[row]); });
    });
  });
}

std::size_t ColumnChunk::keep_codes(const std::uint8_t* passes, std::span<StripeRow> rows) const {
  return keep_rows_if(rows, [passes, from = codes()](StripeRow row) {
    return passes[static_cast<std::uint8_t>(from[row])];
  });
}

}  // namespace baton::sql::exec
