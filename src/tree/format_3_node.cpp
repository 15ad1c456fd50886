#include "tree/format_3_node.h"

#include <lz4.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <memory>
#include <vector>

#include "tree/node.h"

namespace baton::tree {
namespace {

using pages::kPageBytes;

constexpr std::size_t kMostColumns = 255;
constexpr std::size_t kCopyStep = 32;

// Quicker than memcpy for a few dozen bytes. It reads and writes up to a step too far.
void copy_in_steps(char* to, const char* from, std::size_t bytes) {
  for (std::size_t done = 0; done < bytes; done += kCopyStep) {
    std::memcpy(to + done, from + done, kCopyStep);
    asm volatile("");  // Or g++ 12 makes one call of the loop.
  }
}

// One byte from each of many rows, in the shortest of four forms. Each starts with its form and a
// usual value:
//
//   constant   nothing more
//   sparse     a bit for each row that differs, then those rows' bytes
//   nibbles    four bits for each row, added to the value
//   bytes      a byte for each row
struct ByteColumn {
  enum class Form : std::uint8_t { kConstant, kSparse, kNibbles, kBytes };

  Form form;
  char usual;
  std::string_view marks;  // Whole words of bits, if sparse.
  std::string_view bytes;

  static ByteColumn read(ByteReader& from, std::size_t rows);

  // Calls `put` with a row and its byte, for at least each row whose byte is not the usual one.
  template <typename Put>
  void spread(std::size_t rows, const Put& put) const {
    const char* next = bytes.data();
    if (form == Form::kBytes) {
      for (std::size_t row = 0; row < rows; ++row) {
        put(row, next[row]);
      }
    } else if (form == Form::kNibbles) {
      const char least = usual;
      for (std::size_t pair = 0; pair < rows / 2; ++pair) {
        const auto both = static_cast<std::uint8_t>(next[pair]);
        put(2 * pair, static_cast<char>(least + (both & 0xF)));
        put(2 * pair + 1, static_cast<char>(least + (both >> 4)));
      }
      if (rows % 2 != 0) {
        put(rows - 1, static_cast<char>(least + next[rows / 2]));
      }
    }
    for (std::size_t at = 0; at < marks.size(); at += sizeof(std::uint64_t)) {
      for (auto word = load<std::uint64_t>(&marks[at]); word != 0; word &= word - 1) {
        put(8 * at + std::countr_zero(word), *next++);
      }
    }
  }
};

ByteColumn ByteColumn::read(ByteReader& from, std::size_t rows) {
  ByteColumn column{from.fixed<Form>(), from.fixed<char>()};
  if (column.form == Form::kSparse) {
    column.marks = from.bytes((rows + 63) / 64 * sizeof(std::uint64_t));
    std::size_t unusual = 0;
    for (std::size_t at = 0; at < column.marks.size(); at += sizeof(std::uint64_t)) {
      unusual += std::popcount(load<std::uint64_t>(&column.marks[at]));
    }
    column.bytes = from.bytes(unusual);
  } else if (column.form != Form::kConstant) {
    column.bytes = from.bytes(column.form == Form::kBytes ? rows : (rows + 1) / 2);
  }
  return column;
}

// An entry's lengths, which are its first columns.
struct Lengths {
  std::uint16_t key;
  std::uint16_t payload;
};

struct Buffers {
  std::vector<Lengths> lengths;
  std::vector<std::uint16_t> starts;
  std::vector<ByteColumn> columns;
  std::array<char, kPageBytes + kCopyStep> tails;
};

Buffers& buffers() {
  thread_local const auto mine = std::make_unique<Buffers>();
  return *mine;
}

// The bytes have passed their checksum, so they are checked only so far as to stay in the page.
class Unpacker : NodeView {
 public:
  explicit Unpacker(char* page) : NodeView(page), bytes_(page) {}

  bool unpack(ByteReader from) {
    copy_bytes(from.bytes(kSlotsOffset), bytes_);
    auto& header = *reinterpret_cast<Header*>(bytes_ + kTreeOffset);
    const std::size_t fence_bytes = header.lower_bytes + header.upper_bytes;
    if (used_bytes() > kPageBytes || fence_bytes > header.live) {
      return false;
    }
    header.heap = kPageBytes - header.live;
    copy_bytes(from.bytes(fence_bytes), bytes_ + kPageBytes - fence_bytes);
    if (count() == 0) {
      return true;
    }
    read_lengths(from);
    read_columns(from);
    const std::string_view compressed = from.rest();
    const int tail_bytes =
        LZ4_decompress_safe(compressed.data(), mine_.tails.data(), compressed.size(), kPageBytes);
    return tail_bytes >= 0 && lay_out(kPageBytes - fence_bytes, tail_bytes);
  }

 private:
  void read_lengths(ByteReader& from) {
    std::array<ByteColumn, sizeof(Lengths)> columns;
    std::array<char, sizeof(Lengths)> usual;
    for (std::size_t at = 0; at < columns.size(); ++at) {
      usual[at] = (columns[at] = ByteColumn::read(from, count())).usual;
    }
    mine_.lengths.assign(count(), load<Lengths>(usual.data()));
    for (std::size_t at = 0; at < columns.size(); ++at) {
      char* first = reinterpret_cast<char*>(mine_.lengths.data()) + at;
      columns[at].spread(
          count(), [first](std::size_t row, char value) { first[row * sizeof(Lengths)] = value; });
    }
  }

  void read_columns(ByteReader& from) {
    mine_.columns.resize(from.fixed<std::uint8_t>());
    for (std::size_t at = 0; at < mine_.columns.size(); ++at) {
      usual_[at] = (mine_.columns[at] = ByteColumn::read(from, count())).usual;
    }
  }

  // Every cell first gets the usual bytes and its tail, and then each column's other bytes.
  bool lay_out(std::size_t cells_end, std::size_t tail_bytes) {
    const std::size_t rows = count();
    const std::size_t columns = mine_.columns.size();
    mine_.starts.resize(rows);
    std::uint16_t* const starts = mine_.starts.data();
    const Lengths* const lengths = mine_.lengths.data();
    const char* tail = mine_.tails.data();
    char* const page = bytes_;
    std::size_t cell = header().heap;
    for (std::size_t row = 0; row < rows; ++row) {
      const std::size_t length = lengths[row].key + lengths[row].payload;
      if (length < columns || cell + kLengthBytes + length > cells_end) {
        return false;
      }
      store(page + cell, lengths[row].payload);
      starts[row] = cell + kLengthBytes;
      char* const key = page + cell + kLengthBytes;
      if (key + length + kCopyStep <= page + cells_end) [[likely]] {
        copy_in_steps(key, usual_.data(), columns);
        copy_in_steps(key + columns, tail, length - columns);
      } else {
        std::memcpy(key, usual_.data(), columns);
        std::memcpy(key + columns, tail, length - columns);
      }
      tail += length - columns;
      cell += kLengthBytes + length;
    }
    for (std::size_t at = 0; at < columns; ++at) {
      mine_.columns[at].spread(rows, [first = page + at, starts](std::size_t row, char value) {
        first[starts[row]] = value;
      });
    }
    auto* slots = reinterpret_cast<Slot*>(page + kSlotsOffset);
    for (std::size_t row = 0; row < rows; ++row) {
      slots[row] = {head_of({page + starts[row], lengths[row].key}),
                    static_cast<std::uint16_t>(starts[row] - kLengthBytes), lengths[row].key};
    }
    return cell == cells_end && tail == mine_.tails.data() + tail_bytes;
  }

  char* const bytes_;
  Buffers& mine_ = buffers();
  std::array<char, kMostColumns + kCopyStep> usual_{};
};

}  // namespace

bool unpack_format_3_node(std::string_view packed, char* page) {
  return Unpacker(page).unpack(ByteReader(packed));
}

}  // namespace baton::tree
