#include "tree/bit_column.h"

#include <algorithm>
#include <array>
#include <optional>
#include <vector>

#include "base/wide_vectors.h"

#ifdef __x86_64__
#include <immintrin.h>
#endif

namespace baton::tree {
namespace {

constexpr int kMostInOneLoad = 57;

std::uint8_t bits_for(std::uint64_t greatest) {
  const int bits = std::bit_width(greatest);
  return bits > kMostInOneLoad ? 64 : bits;
}

struct Survey {
  std::uint64_t greatest = 0;
  std::uint64_t least_less_one = UINT64_MAX;  // Zero wraps around, and so does not count.
  std::size_t marked = 0;
};

Survey survey(std::span<const std::uint64_t> numbers) {
  Survey found;
  for (const std::uint64_t number : numbers) {
    found.greatest = std::max(found.greatest, number);
    found.least_less_one = std::min(found.least_less_one, number - 1);
    found.marked += number != 0 ? 1 : 0;
  }
  return found;
}

// Writes up to eight bytes too far.
class BitWriter {
 public:
  BitWriter(char* to, int bits) : to_(to), bits_(bits) {}

  void add(std::uint64_t number) { put(number, bits_); }

  // Each put waits for the last, so narrow numbers go several at once.
  void add(std::span<const std::uint64_t> rest) {
    for (; bits_ <= kMostInOneLoad / 4 && rest.size() >= 4; rest = rest.subspan(4)) {
      put((rest[0] | rest[1] << bits_) | (rest[2] | rest[3] << bits_) << 2 * bits_, 4 * bits_);
    }
    for (; bits_ <= kMostInOneLoad / 2 && rest.size() >= 2; rest = rest.subspan(2)) {
      put(rest[0] | rest[1] << bits_, 2 * bits_);
    }
    for (const std::uint64_t number : rest) {
      add(number);
    }
  }

 private:
  void put(std::uint64_t number, unsigned bits) {
    pending_ |= number << used_;
    store(to_, pending_);
    used_ += bits;
    to_ += used_ / 8;
    pending_ = used_ >= 64 ? 0 : pending_ >> (used_ & ~7U);
    used_ %= 8;
  }

  char* to_;
  const int bits_;
  std::uint64_t pending_ = 0;
  unsigned used_ = 0;
};

#ifdef __x86_64__
// Eight numbers take a whole number of bytes, so each eight lie as the first do. One load of
// sixteen bytes holds two of them.
struct EightNumbers {
  std::array<std::uint64_t, 8> bytes_of;  // Which bytes of its load each starts in.
  std::array<std::uint64_t, 8> bits_before;
};

constexpr auto kEightNumbersByWidth = [] {
  std::array<EightNumbers, 65> all{};
  for (std::size_t width = 0; width < all.size(); ++width) {
    for (std::size_t row = 0; row < 8; ++row) {
      const std::size_t skipped = row * width / 8 - row / 2 * 2 * width / 8;
      all[width].bytes_of[row] = 0x0706050403020100 + skipped * 0x0101010101010101;
      all[width].bits_before[row] = row * width % 8;
    }
  }
  return all;
}();

BATON_WIDE_VECTORS void add_eights(std::span<std::uint64_t> sums, const char* from,
                                   const BitColumn column, unsigned shift) {
  const std::size_t width = std::min<std::size_t>(column.bits, 64);
  const EightNumbers eight = kEightNumbersByWidth[width];
  const __m256i mask = _mm256_set1_epi64x(width == 64 ? ~0ULL : (1ULL << width) - 1);
  const __m256i up = _mm256_set1_epi64x(shift);
  for (std::size_t done = 0; done < sums.size(); done += 8, from += width) {
#pragma GCC unroll 2
    for (std::size_t row = 0; row < 8; row += 4) {
      const auto four = [row](auto* numbers) {
        return reinterpret_cast<const __m256i_u*>(numbers + row);
      };
      __m256i numbers =
          _mm256_loadu2_m128i(reinterpret_cast<const __m128i_u*>(from + (row + 2) * width / 8),
                              reinterpret_cast<const __m128i_u*>(from + row * width / 8));
      numbers = _mm256_shuffle_epi8(numbers, _mm256_loadu_si256(four(eight.bytes_of.data())));
      numbers = _mm256_srlv_epi64(numbers, _mm256_loadu_si256(four(eight.bits_before.data())));
      numbers = _mm256_add_epi64(_mm256_sllv_epi64(numbers & mask, up),
                                 _mm256_loadu_si256(four(&sums[done])));
      _mm256_storeu_si256(reinterpret_cast<__m256i_u*>(&sums[done + row]), numbers);
    }
  }
}
#endif

}  // namespace

[[gnu::flatten]] void BitColumn::add_to(std::span<std::uint64_t> sums, const char* node, int rows,
                                        int first, unsigned shift) const {
  const auto add_singly = [&](int from, int end) {
    spread(node, rows, from, end,
           [=, to = sums.data()](int row, Word number) { to[row - first] += number << shift; });
  };
  const int end = first + static_cast<int>(sums.size());
#ifdef __x86_64__
  if (const int start = (first + 7) / 8 * 8, stop = end / 8 * 8;
      form == Form::kDense && start < stop && has_wide_vectors()) {
    add_singly(first, start);
    add_eights(sums.subspan(start - first, stop - start),
               node + offset + std::min<std::size_t>(bits, 64) * start / 8, *this, shift);
    return add_singly(stop, end);
  }
#endif
  add_singly(first, end);
}

// Weighs the forms for some numbers that are not all zero, and appends one.
class BitColumn::Writer {
 public:
  Writer(std::span<const Word> numbers, std::string& node)
      : numbers_(numbers),
        node_(node),
        found_(with_wide_vectors([numbers] { return survey(numbers); })) {}

  BitColumn write(Tight tight) {
    const Word least = found_.least_less_one + 1;
    consider(Form::kDense, dense_bytes(rows(), bits_for(found_.greatest)));
    consider(Form::kSparse, sparse_bytes(rows(), found_.marked, found_.greatest - least));
    if (tight == Tight::kYes && least_bytes_ > kLeastBytesToTighten) {
      consider(Form::kSloped, fit_line());
      consider(Form::kCoded, list_values());
    }
    switch (best_) {
      case Form::kSparse:
        return write_sparse(least);
      case Form::kSloped:
        return write_dense(best_, bytes_of(line_), rest_, spread_);
      case Form::kCoded:
        return write_coded();
      default:
        return write_dense(best_, {}, numbers_, found_.greatest);
    }
  }

  BitColumn write_scaled(Word unit) {
    return write_dense(Form::kScaled, bytes_of(unit), numbers_, found_.greatest);
  }

 private:
  static constexpr std::size_t kLeastBytesToTighten = 2 * sizeof(Line);

  static std::string_view bytes_of(const auto& value) {
    return {reinterpret_cast<const char*>(&value), sizeof value};
  }
  static std::vector<Word>& scratch() {
    thread_local std::vector<Word> mine;
    return mine;
  }
  std::size_t rows() const { return numbers_.size(); }

  // A tight form is slower to read, so it must save an eighth.
  void consider(Form form, std::optional<std::size_t> bytes) {
    if (bytes && *bytes + (form > Form::kSparse ? *bytes / 8 : 0) < least_bytes_) {
      best_ = form;
      least_bytes_ = *bytes;
    }
  }

  // Through the first number and the last. Any line gives the right numbers, since sums wrap.
  std::optional<std::size_t> fit_line() {
    const Word rise = numbers_.back() - numbers_.front();
    if (numbers_.back() <= numbers_.front() || rise < found_.greatest / 2) {
      return std::nullopt;
    }
    const Word steps = rows() - 1;
    line_ = {numbers_.front(), rise / steps,
             static_cast<std::uint16_t>((rise % steps << 16) / steps)};
    if (const std::size_t middle = rows() / 2;
        numbers_[middle] - line_.at(middle) + rise / 4 > rise / 2) {
      return std::nullopt;
    }
    rest_.resize(rows());
    std::int64_t lowest = 0;
    std::int64_t highest = 0;
    for (std::size_t row = 0; row < rows(); ++row) {
      const auto above = static_cast<std::int64_t>(rest_[row] = numbers_[row] - line_.at(row));
      lowest = std::min(lowest, above);
      highest = std::max(highest, above);
    }
    for (Word& each : rest_) {
      each -= lowest;
    }
    line_.start += lowest;
    spread_ = static_cast<Word>(highest) - lowest;
    return sizeof line_ + dense_bytes(rows(), bits_for(spread_));
  }

  std::optional<std::size_t> list_values() {
    if (found_.greatest < 4 || 8 * least_bytes_ < 2 * rows()) {
      return std::nullopt;
    }
    values_.fill(numbers_.front());
    const bool are_few = with_wide_vectors([this] {
      return std::ranges::all_of(numbers_, [this](Word number) {
        if (matches(number) != 0) {
          return true;
        }
        values_[value_count_ % values_.size()] = number;
        return ++value_count_ <= values_.size();
      });
    });
    const int bits = bits_for(value_count_ - 1);
    return are_few ? std::optional(1 + (value_width() << bits) + dense_bytes(rows(), bits))
                   : std::nullopt;
  }
  // A bit for each of the values that is this one. A search would mostly guess wrong.
  Word matches(Word number) const {
    Word found = 0;
    for (std::size_t code = 0; code < values_.size(); ++code) {
      found |= -static_cast<Word>(values_[code] == number) & kCodeBits[code];
    }
    return found;
  }
  std::size_t value_width() const { return (std::bit_width(found_.greatest) + 7) / 8; }

  BitColumn write_coded() {
    std::string head(1, static_cast<char>(value_width() - 1));
    for (const Word value : std::span(values_).first(std::bit_ceil(value_count_))) {
      head += bytes_of(value).substr(0, value_width());
    }
    rest_.resize(rows());
    with_wide_vectors([this] {
      std::ranges::transform(numbers_, rest_.begin(),
                             [this](Word number) { return std::countr_zero(matches(number)); });
    });
    return write_dense(Form::kCoded, head, rest_, value_count_ - 1);
  }

  BitColumn write_dense(Form form, std::string_view head, std::span<const Word> numbers,
                        Word greatest) {
    const BitColumn column{static_cast<std::uint16_t>(node_.size()), bits_for(greatest), form};
    const std::size_t start = node_.append(head).size();
    const std::size_t end = start + dense_bytes(rows(), column.bits);
    node_.resize(end + sizeof(Word));
    with_wide_vectors([=, to = &node_[start]] { BitWriter(to, column.bits).add(numbers); });
    node_.resize(end);
    return column;
  }

  BitColumn write_sparse(Word least) {
    const std::size_t start = node_.size();
    const BitColumn column{static_cast<std::uint16_t>(start), bits_for(found_.greatest - least),
                           Form::kSparse};
    node_.resize(start + least_bytes_ + sizeof(Word));
    char* to = &node_[start];
    store(to, least);
    BitWriter writer(to + sparse_head_bytes(rows()), column.bits);
    // A branch for each row would mostly be guessed wrong.
    for (std::size_t first = 0; first < rows(); first += kMarksInWord) {
      const auto some =
          numbers_.subspan(first, std::min<std::size_t>(kMarksInWord, rows() - first));
      Word word = 0;
      for (std::size_t row = some.size(); row-- > 0;) {
        word = 2 * word + (some[row] != 0 ? 1 : 0);
      }
      std::memcpy(to + sizeof(Word) + first / 8, &word, (some.size() + 7) / 8);
      for (; word != 0; word &= word - 1) {
        writer.add(some[std::countr_zero(word)] - least);
      }
    }
    node_.resize(start + least_bytes_);
    return column;
  }

  using Values = std::array<Word, 1 << kMostCodeBits>;
  static constexpr Values kCodeBits = [] {
    Values bits{};
    for (std::size_t code = 0; code < bits.size(); ++code) {
      bits[code] = Word{1} << code;
    }
    return bits;
  }();

  const std::span<const Word> numbers_;
  std::string& node_;
  const Survey found_;
  Form best_ = Form::kDense;
  std::size_t least_bytes_ = SIZE_MAX;
  Line line_{};
  Word spread_ = 0;
  std::vector<Word>& rest_ = scratch();  // What each row stores, if that is not its number.
  Values values_{};
  std::size_t value_count_ = 1;
};

BitColumn BitColumn::write(std::span<const std::uint64_t> numbers, std::string& node, Tight tight) {
  if (std::ranges::all_of(numbers, [](Word number) { return number == 0; })) {
    return {.offset = static_cast<std::uint16_t>(node.size())};
  }
  return Writer(numbers, node).write(tight);
}

BitColumn BitColumn::write_scaled(std::span<const std::uint64_t> units, std::uint64_t unit,
                                  std::string& node) {
  return Writer(units, node).write_scaled(unit);
}

std::size_t BitColumn::sparse_bytes(std::size_t rows, std::size_t marked, std::uint64_t spread) {
  return sparse_head_bytes(rows) + dense_bytes(marked, bits_for(spread));
}

std::size_t BitColumn::head_bytes(const char* from, int rows) const {
  switch (form) {
    case Form::kSparse:
      return sparse_head_bytes(rows);
    case Form::kSloped:
      return sizeof(Line);
    case Form::kCoded:
      return 1 + (value_bytes(from) << codes().bits);
    case Form::kScaled:
      return sizeof(Word);
    default:
      return 0;
  }
}

std::size_t BitColumn::bytes(const char* node, int rows) const {
  const char* from = node + offset;
  return head_bytes(from, rows) +
         dense_bytes(form == Form::kSparse ? rank(from, rows) : rows, bits);
}

bool BitColumn::lies_within(const char* node, int rows, std::size_t end) const {
  if (bits > 64 || form > Form::kScaled || offset > end) {
    return false;
  }
  const std::size_t numbers_at = offset + head_bytes(node + offset, rows);
  return numbers_at + dense_bytes(rows, bits) <= end ||
         (numbers_at <= end && offset + bytes(node, rows) <= end);
}

}  // namespace baton::tree
