// A node as it is stored, lent and, when memory is short, cached. One entry, or one column of all,
// is read without decoding the rest. It knows no schema: it finds that the same bytes of each entry
// tend to be alike.
//
//   header     as in a node
//   layout     where the other parts are, the entries' lengths, and the newest writer
//   fields     which runs of up to eight bytes differ between entries
//   model      the first bytes of a key and of a payload, with each field at its least value
//   fences
//   columns    for each field, how far each entry is above the model (bit_column.h)
//   tails      the rest of each key and payload (tail_packer.h)
//
// Say that three rows have the balances 700, 1000 and 702. The model has 700, six of their eight
// bytes are in no field, and the column holds 0, 300 and 2 in nine bits each, less the low bit that
// all lack. So a shared prefix, an untouched stamp and a number's high bytes cost nothing a row.
//
// A *tight* node may also have the tight forms of column, one column for several fields, and two
// fields for the same bytes, of which each row uses one. That keeps a few outliers from widening
// the rest. In the pool, a leaf may name a shared symbol table in place of holding its own.
//
// A PackedNode may be used on bytes that are changing. Its answers are then garbage, but it reads
// within the slack that the buffer pool keeps, and writes only what it was given to.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "tree/bit_column.h"
#include "tree/node.h"
#include "tree/shared_symbols.h"
#include "tree/stamp.h"
#include "tree/symbols.h"
#include "tree/tail_packer.h"
#include "tree/wanted.h"

namespace baton::tree {

// As in pages::PageFormat. The entries keep their slots, and their cells come back in key order.
std::size_t pack_node(const char* page, std::span<char> out);
bool unpack_node(std::string_view packed, char* page);
// As in pages::PageFormat. The node must be sound.
std::string_view share_symbols(std::string_view packed, char* out);

inline constexpr std::size_t kLongestHead = 255;
// What the model and the fields hold of one payload, with room for a load from its last byte.
struct NewHead {
  int slot = 0;
  std::array<char, kLongestHead + sizeof(std::uint64_t)> before, after;
};
class PackedNode;
// As pack_node() of a leaf that differs from `earlier` only in those, and in its overlay's header.
std::size_t replace_heads(const char* overlay, const PackedNode& earlier,
                          std::span<const NewHead> heads, std::span<char> out);

// Not thread-safe, and must not be kept across a wait.
class PackedNode : NodeView {
 public:
  static constexpr std::uint8_t kPacking = 4;
  static constexpr std::uint8_t kTightPacking = 5;
  static constexpr std::size_t kHeaderBytes = kSlotsOffset;
  static constexpr std::size_t kFlagsOffset = Stamp::kFlagsOffset;
  static constexpr std::size_t kPaddingBytes = 16;  // At the end, for reads that take too much.

  struct Lengths {
    std::uint16_t least;
    BitColumn above;
  };
  struct Field {
    std::uint8_t in_key;  // Then it is big-endian.
    std::uint8_t first;
    std::uint8_t bytes;
    std::uint8_t shift;  // Low bits in which no entry differs from the model.
    BitColumn column;
  };
  struct Layout {
    TxnId newest_writer;
    Lengths keys, payloads;
    BitColumn tail_ends;
    std::uint16_t symbols_at, tails_at, tails_end;
    std::uint8_t key_head, payload_head;  // How much of each the model has.
    std::uint8_t fields;
    TailForm tail_form;
    SharedSymbols::Name shared_symbols;  // With TailForm::kSharedSymbols.
  };

  // Whether the bytes are in today's form, and all its parts lie within them.
  static bool is_sound(std::string_view packed);
  static bool is_of_format_3(std::string_view packed) {
    return packed.size() >= kHeaderBytes && load<Header>(&packed[kTreeOffset]).packing == 0;
  }

  explicit PackedNode(const char* packed);
  PackedNode(const PackedNode&) = delete;
  PackedNode& operator=(const PackedNode&) = delete;

  int count() const { return rows_; }
  Fences fences() const;
  const Layout& layout() const { return layout_; }
  Field field(int index) const {
    return load<Field>(page_ + kHeaderBytes + sizeof(Layout) + index * sizeof(Field));
  }
  std::string_view model() const {
    return {model_, model_ + layout_.key_head + layout_.payload_head};
  }
  std::string_view bytes(std::size_t first, std::size_t end) const {
    return {page_ + first, page_ + end};
  }
  std::size_t live_bytes() const { return header_.live; }
  static std::size_t live_bytes_of(const char* page) {
    return load<Header>(page + kTreeOffset).live;
  }
  // The length of what starts at `page`, or zero if that is not a packed node.
  static std::size_t length_if_packed(const char* page) {
    return is_packed(page) ? load<Layout>(page + kHeaderBytes).tails_end + kPaddingBytes : 0;
  }
  // Appends the node as it is stored and lent: with a symbol table of its own, if it shares one.
  // The bytes must not be changing.
  void append_standalone(std::string& out) const;
  // By how many bytes that is longer.
  std::size_t shared_bytes() const { return shared_ != nullptr ? shared_->stored.size() : 0; }
  // Of a leaf. A snapshot that sees every writer up to this one sees all its entries.
  TxnId newest_writer() const { return layout_.newest_writer; }

  struct Found {
    int slot;  // The first whose key is at least the one looked for.
    bool exists;
  };
  Found find(std::string_view key) const;

  std::size_t key_bytes(int slot) const { return length(layout_.keys, layout_.key_head, slot); }
  std::size_t payload_bytes(int slot) const {
    return length(layout_.payloads, layout_.payload_head, slot);
  }
  bool keys_have_tails() const {
    return layout_.keys.least > layout_.key_head || !layout_.keys.above.is_zero();
  }
  // Fills `entry` with the key and then the payload. Those are as long as the calls above said.
  void read(int slot, std::size_t key_bytes, std::span<char> entry) const;

  // The first bytes past the heads: the key's, and then the payload's. It may write further, but
  // not from `limit` on. Returns false if they are malformed.
  bool read_tail(int slot, char* to, std::size_t bytes, const char* limit) const;
  // The same for several, one after another, of a node that is not changing.
  struct TailRead {
    char* to;
    std::uint32_t bytes;
    int slot;
  };
  bool read_tails(std::span<const TailRead> reads, const char* limit) const;

  // Up to eight bytes of each entry.
  struct Stretch {
    bool of_key = false;
    std::size_t offset = 0;
    std::size_t bytes = sizeof(std::uint64_t);
  };
  // Gives them for each slot from `first` on, as numbers. Only those before the returned offset are
  // right.
  std::size_t read_column(Stretch stretch, int first, std::span<std::uint64_t> out) const;
  std::size_t read_column(std::size_t payload_offset, int first,
                          std::span<std::uint64_t> out) const {
    return read_column({false, payload_offset}, first, out);
  }
  // The byte at an offset in the payloads' heads, if all have the same.
  std::optional<std::uint8_t> shared_byte(std::size_t offset) const;

  // Whether unpack() would leave out what is not wanted: every value starts with the lead, and the
  // heads say how much of each tail is.
  bool fits(const Wanted& wanted) const;
  // If it fits, and all that is wanted lies in the heads: where the wanted variable bytes end in
  // every value, or zero if there are none.
  std::optional<std::size_t> end_within_heads(const Wanted& wanted) const;
  // Makes a node of the slots from `first` up to `end`. Returns false if the bytes are malformed.
  bool unpack(char* page, int first, int end, const Wanted* wanted = nullptr) const;
  // Appends a node that is the same to a reader who wants only that. Returns false, having done
  // nothing, if too little would be saved. The bytes must not be changing.
  bool append_trimmed(const Wanted& wanted, std::string& out) const;
  // The same, and far quicker, but only if no tail is wanted. The bytes may be changing.
  bool append_without_tails(const Wanted& wanted, std::string& out) const;

 private:
  struct Cells;
  static Cells& scratch_cells();
  static bool is_packed(const char* page) {
    const std::uint8_t packing = load<Header>(page + kTreeOffset).packing;
    return packing == kPacking || packing == kTightPacking;
  }

  std::size_t length(const Lengths& lengths, std::size_t head, int slot) const {
    return std::max(head, (lengths.least + lengths.above.at(page_, rows_, slot)) & kOffsetMask);
  }
  std::size_t head_of_part(const Field& field) const {
    return field.in_key != 0 ? layout_.key_head : layout_.payload_head;
  }
  // Makes reading so many tails quicker.
  void expect_tails(std::size_t count) const;
  void read_key(int slot, std::span<char> key) const;
  void add_field(const Field& field, int slot, char* part) const;
  bool lay_out(int slot, char* key, std::size_t key_bytes, std::size_t payload_bytes,
               const char* limit) const;
  std::optional<std::size_t> trim_tails(const Wanted& wanted, std::span<std::uint64_t> ends,
                                        std::span<char> tails) const;
  void append_wanted(const Wanted& wanted, std::span<const std::uint64_t> tail_ends,
                     std::string_view tails, std::string& out) const;
  void measure(int first, int end, const Wanted* wanted, Cells& cells) const;

  const Header header_;  // The bytes may have any alignment.
  const Layout layout_;
  const int rows_;
  const char* const model_;
  const SharedSymbols* const shared_;
  // Its own are made ready when the first tail is read.
  mutable const SymbolReader* symbols_;
  mutable SymbolReader own_symbols_;
};

}  // namespace baton::tree
