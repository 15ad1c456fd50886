#include "tree/packed_node.h"

#include <lz4.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <memory>
#include <string>
#include <vector>

#include "tree/byte_columns.h"
#include "tree/node.h"

namespace baton::tree {
namespace {

using pages::kPageBytes;

constexpr std::size_t kMostColumns = 255;
// Past the last constant column, looking stops after so many that did not pay, as in a text.
constexpr std::size_t kLongestLoss = 6;
constexpr std::size_t kCopyStep = 32;

// Quicker than memcpy for a few dozen bytes. It reads and writes up to a step too far.
void copy_in_steps(char* to, const char* from, std::size_t bytes) {
  for (std::size_t done = 0; done < bytes; done += kCopyStep) {
    std::memcpy(to + done, from + done, kCopyStep);
    asm volatile("");  // Or g++ 12 makes one call of the loop.
  }
}

// An entry's lengths, which are its first columns.
struct Lengths {
  std::uint16_t key;
  std::uint16_t payload;
};

struct Buffers {
  std::vector<Lengths> lengths;
  std::vector<const char*> sources;
  std::vector<std::uint16_t> starts;
  std::vector<std::uint8_t> values;
  std::vector<ByteColumn> columns;
  std::string packed;
  std::array<char, kPageBytes + kCopyStep> tails;
};

Buffers& buffers() {
  thread_local const auto mine = std::make_unique<Buffers>();
  return *mine;
}

class Packer : NodeView {
 public:
  explicit Packer(const char* page) : NodeView(page) {}

  std::size_t pack(std::span<char> out) {
    const Fences both = fences();
    std::string& packed = mine_.packed;
    packed.assign(page_, kSlotsOffset);
    packed.append(both.upper.value_or("")).append(both.lower);
    const std::size_t columns = count() > 0 ? add_columns() : 0;
    char* tails_end = mine_.tails.data();
    for (int slot = 0; slot < count(); ++slot) {
      tails_end = copy_bytes({key(slot).data() + columns, payload(slot).end()}, tails_end);
    }
    if (packed.size() >= out.size()) {
      return 0;
    }
    const int compressed =
        LZ4_compress_default(mine_.tails.data(), copy_bytes(packed, out.data()),
                             tails_end - mine_.tails.data(), out.size() - packed.size());
    return compressed > 0 ? packed.size() + compressed : 0;
  }

 private:
  void add_column(std::size_t at) {
    const std::span<std::uint8_t> values(mine_.values);
    const char* const* sources = mine_.sources.data();
    for (std::size_t row = 0; row < values.size(); ++row) {
      values[row] = sources[row][at];
    }
    ByteColumn::write(values, mine_.packed);
  }

  // A byte of the result is zero if that column is constant. The last few are not looked at.
  std::array<char, kMostColumns> find_differences(std::size_t columns) const {
    using Word = std::uint64_t;
    std::array<char, kMostColumns> differences;
    differences.fill(1);
    for (std::size_t at = 0; at + sizeof(Word) <= columns; at += sizeof(Word)) {
      const auto first = load<Word>(mine_.sources[0] + at);
      Word differs = 0;
      for (const char* source : mine_.sources) {
        differs |= load<Word>(source + at) ^ first;
      }
      store(&differences[at], differs);
    }
    return differences;
  }

  // Takes as many as gain most over a guess at what LZ4 would make of the same bytes: five eighths,
  // as for text. Returns how many.
  std::size_t add_columns() {
    const std::size_t rows = count();
    mine_.lengths.resize(rows);
    mine_.sources.resize(rows);
    mine_.values.resize(rows);
    std::size_t shortest = kMostColumns;
    for (std::size_t row = 0; row < rows; ++row) {
      mine_.lengths[row] = {static_cast<std::uint16_t>(key(row).size()),
                            static_cast<std::uint16_t>(payload(row).size())};
      mine_.sources[row] = reinterpret_cast<const char*>(&mine_.lengths[row]);
      shortest = std::min(shortest, key(row).size() + payload(row).size());
    }
    for (std::size_t at = 0; at < sizeof(Lengths); ++at) {
      add_column(at);
    }
    for (std::size_t row = 0; row < rows; ++row) {
      mine_.sources[row] = key(row).data();
    }
    std::string& packed = mine_.packed;
    packed.push_back(0);
    const std::size_t start = packed.size();
    std::size_t best = 0;
    std::size_t best_end = start;
    const auto differences = find_differences(shortest);
    const std::size_t constant_end = std::string_view(differences.data(), shortest).rfind('\0') + 1;
    for (std::size_t at = 0; at < std::min(shortest, std::max(best, constant_end) + kLongestLoss);
         ++at) {
      if (differences[at] == 0) {
        ByteColumn::write({reinterpret_cast<const std::uint8_t*>(mine_.sources[0] + at), 1},
                          packed);
      } else {
        add_column(at);
      }
      if (8 * (packed.size() - best_end) <= 5 * rows * (at + 1 - best)) {
        best = at + 1;
        best_end = packed.size();
      }
    }
    packed.resize(best_end);
    packed[start - 1] = static_cast<char>(best);
    return best;
  }

  Buffers& mine_ = buffers();
};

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

std::size_t pack_node(const char* page, std::span<char> out) { return Packer(page).pack(out); }

bool unpack_node(std::string_view packed, char* page) {
  return Unpacker(page).unpack(ByteReader(packed));
}

}  // namespace baton::tree
