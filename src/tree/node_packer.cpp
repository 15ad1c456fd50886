// Makes a packed node (packed_node.h).
#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <memory>
#include <string>
#include <vector>

#include "tree/packed_node.h"
#include "tree/stamp.h"

namespace baton::tree {
namespace {

constexpr std::size_t kLongestHead = 255;
constexpr std::size_t kLongestKeyHead = 64;
// Keys of one length up to this are wholly in fields, so that a search decodes no tail.
constexpr std::size_t kLongestKeyInFields = 32;
// Where a stamp's numbers end.
constexpr std::array<std::size_t, 5> kStampBreaks{8, 12, 13, 20, 26};

class NodePacker : NodeView {
 public:
  NodePacker(const char* page, const PackedNode* earlier)
      : NodeView(page), rows_(count()), earlier_(earlier) {}

  std::size_t pack(std::span<char> out) {
    mine_.columns.clear();
    mine_.fields.clear();
    mine_.model.clear();
    mine_.tails.clear();
    mine_.numbers.resize(rows_);
    if (rows_ > 0) {
      layout_.key_head = add_part(Part::kKey, layout_.keys);
      layout_.payload_head = add_part(Part::kPayload, layout_.payloads);
      earlier_ != nullptr ? add_earlier_tails() : add_tails();
    }
    return assemble(out);
  }

 private:
  using Number = std::uint64_t;
  using Field = PackedNode::Field;
  enum class Part : bool { kPayload, kKey };

  struct Buffers {
    std::vector<const char*> sources;
    std::vector<Number> numbers;
    std::vector<Field> fields;
    std::string model, columns, plain_tails, tails;
  };
  static Buffers& buffers() {
    thread_local const auto mine = std::make_unique<Buffers>();
    return *mine;
  }

  // Returns the length of its head.
  std::size_t add_part(Part part, PackedNode::Lengths& lengths) {
    mine_.sources.resize(rows_);
    for (int row = 0; row < rows_; ++row) {
      const std::string_view bytes = part == Part::kKey ? key(row) : payload(row);
      mine_.sources[row] = bytes.data();
      mine_.numbers[row] = earlier_ != nullptr && part == Part::kPayload
                               ? earlier_->payload_bytes(row)
                               : bytes.size();
      if (part == Part::kPayload && is_leaf() && bytes.size() >= sizeof(TxnId)) {
        layout_.newest_writer = std::max(layout_.newest_writer, load<TxnId>(bytes.data()));
      }
    }
    const auto [shortest, longest] = std::ranges::minmax(mine_.numbers);
    std::ranges::for_each(mine_.numbers, [least = shortest](Number& each) { each -= least; });
    lengths = {static_cast<std::uint16_t>(shortest),
               BitColumn::write(mine_.numbers, mine_.columns)};
    if (earlier_ != nullptr) {
      const PackedNode::Layout& old = earlier_->layout();
      const std::size_t head = part == Part::kKey ? old.key_head : old.payload_head;
      return add_head(part, head, head);
    }
    if (part == Part::kKey) {
      const bool is_fixed = shortest == longest && shortest <= kLongestKeyInFields;
      return add_head(part, is_fixed ? shortest : 0, std::min(shortest, kLongestKeyHead));
    }
    return add_head(part, std::min(shortest, Stamp::kLongBytes), std::min(shortest, kLongestHead));
  }

  // A byte of the result is zero if it is the same in every entry.
  std::array<char, kLongestHead> find_differences(std::size_t bytes) const {
    std::array<char, kLongestHead> differences;
    for (std::size_t next = 0; next < bytes; next += sizeof(Number)) {
      const std::size_t at = std::min(next, bytes - sizeof(Number));
      const auto first = load<Number>(mine_.sources[0] + at);
      Number differs = 0;
      for (const char* source : mine_.sources) {
        differs |= load<Number>(source + at) ^ first;
      }
      store(&differences[at], differs);
    }
    return differences;
  }

  // Takes `least` bytes, and as many more, up to `most`, as gain most over a guess at what they
  // would take in the tails: five eighths, as for text. A head has no bytes, or at least eight.
  std::size_t add_head(Part part, std::size_t least, std::size_t most) {
    if (most < sizeof(Number)) {
      return 0;
    }
    const auto differences = find_differences(most);
    const std::size_t constant_end = std::string_view(differences.data(), most).rfind('\0') + 1;
    const std::size_t model_start = mine_.model.size();
    mine_.model.append(mine_.sources[0], most);
    struct {
      std::size_t head, column_bytes, fields;
    } best{0, mine_.columns.size(), mine_.fields.size()};
    for (std::size_t at = 0;
         at < most && (at == best.head || at < std::max(constant_end, sizeof(Number)));) {
      std::size_t end = at + 1;
      if (differences[at] != 0) {
        while (end < std::min(most, at + sizeof(Number)) && differences[end] != 0 &&
               (part == Part::kKey || std::ranges::count(kStampBreaks, end) == 0)) {
          ++end;
        }
        add_field(part, at, end - at, most, &mine_.model[model_start]);
      }
      const std::size_t cost = mine_.columns.size() - best.column_bytes +
                               (mine_.fields.size() - best.fields) * sizeof(Field);
      if (at < least || (end >= sizeof(Number) && 8 * cost <= 5 * rows_ * (end - best.head))) {
        best = {end, mine_.columns.size(), mine_.fields.size()};
      }
      at = end;
    }
    mine_.model.resize(model_start + best.head);
    mine_.columns.resize(best.column_bytes);
    mine_.fields.resize(best.fields);
    return best.head;
  }

  // Only the first `readable` bytes of each source may be read.
  void add_field(Part part, std::size_t first, std::size_t bytes, std::size_t readable,
                 char* model) {
    const std::span<Number> numbers(mine_.numbers);
    const char* const* sources = mine_.sources.data();
    const std::size_t at = std::min(first, readable - sizeof(Number));
    const std::size_t unused_bits = 64 - 8 * bytes;
    for (std::size_t row = 0; row < numbers.size(); ++row) {
      const Number word = load<Number>(sources[row] + at) >> 8 * (first - at);
      numbers[row] =
          (part == Part::kKey ? __builtin_bswap64(word) : word << unused_bits) >> unused_bits;
    }
    auto [least, greatest] = std::ranges::minmax(numbers);
    if (bytes == sizeof(Number)) {  // It may be a number with both signs.
      const auto [low, high] = std::ranges::minmax(
          numbers, {}, [](Number each) { return static_cast<std::int64_t>(each); });
      least = high - low < greatest - least ? low : least;
    }
    Number any = 0;
    for (Number& number : numbers) {
      any |= number -= least;
    }
    const int shift = std::countr_zero(any);
    for (Number& number : numbers) {
      number >>= shift;
    }
    const Number stored = part == Part::kKey ? __builtin_bswap64(least << unused_bits) : least;
    std::memcpy(model + first, &stored, bytes);
    mine_.fields.push_back({part == Part::kKey, static_cast<std::uint8_t>(first),
                            static_cast<std::uint8_t>(bytes), static_cast<std::uint8_t>(shift),
                            BitColumn::write(numbers, mine_.columns)});
  }

  void add_tails() {
    std::string& plain = mine_.plain_tails;
    plain.resize(pages::kPageBytes + kLongestSymbol);
    char* end = plain.data();
    for (int row = 0; row < rows_; ++row) {
      end = copy_bytes(key(row).substr(layout_.key_head), end);
      end = copy_bytes(payload(row).substr(layout_.payload_head), end);
      mine_.numbers[row] = end - plain.data();
    }
    const PackedTails packed = pack_tails(tree(), {plain.data(), end}, mine_.numbers, mine_.tails);
    layout_.tail_form = packed.form;
    layout_.tails_at = packed.table_bytes;
    layout_.tail_ends = BitColumn::write(mine_.numbers, mine_.columns);
  }

  void add_earlier_tails() {
    const PackedNode::Layout& old = earlier_->layout();
    for (int row = 0; row < rows_; ++row) {
      mine_.numbers[row] = earlier_->tail_end(row);
    }
    mine_.tails = earlier_->packed_tails();
    layout_.tail_form = old.tail_form;
    layout_.tails_at = old.tails_at - old.symbols_at;
    layout_.tail_ends = BitColumn::write(mine_.numbers, mine_.columns);
  }

  // Until now, offsets were from the start of their part.
  std::size_t assemble(std::span<char> out) {
    const Fences both = fences();
    const std::string_view upper = both.upper.value_or("");
    const std::size_t columns_at = kSlotsOffset + sizeof layout_ +
                                   mine_.fields.size() * sizeof(Field) + mine_.model.size() +
                                   upper.size() + both.lower.size();
    const std::size_t symbols_at = columns_at + mine_.columns.size();
    const std::size_t bytes = symbols_at + mine_.tails.size() + PackedNode::kPaddingBytes;
    if (bytes > std::min(out.size(), pages::kPageBytes)) {
      return 0;
    }
    for (BitColumn* column : {&layout_.keys.above, &layout_.payloads.above, &layout_.tail_ends}) {
      column->offset += columns_at;
    }
    layout_.fields = mine_.fields.size();
    layout_.symbols_at = symbols_at;
    layout_.tails_at += symbols_at;
    layout_.tails_end = symbols_at + mine_.tails.size();
    Header packed_header = header();
    packed_header.packing = PackedNode::kPacking;
    packed_header.live = earlier_ != nullptr ? earlier_->live_bytes() : packed_header.live;

    char* to = copy_bytes({page_, kTreeOffset}, out.data());
    const auto put = [&](const auto& value) {
      store(to, value);
      to += sizeof value;
    };
    put(packed_header);
    put(layout_);
    for (Field field : mine_.fields) {
      field.column.offset += columns_at;
      put(field);
    }
    for (const std::string_view part : std::initializer_list<std::string_view>{
             mine_.model, upper, both.lower, mine_.columns, mine_.tails}) {
      to = copy_bytes(part, to);
    }
    std::fill_n(to, PackedNode::kPaddingBytes, 0);
    return bytes;
  }

  const int rows_;
  const PackedNode* const earlier_;
  Buffers& mine_ = buffers();
  PackedNode::Layout layout_{};
};

}  // namespace

std::size_t pack_node(const char* page, std::span<char> out) {
  return NodePacker(page, nullptr).pack(out);
}

std::size_t pack_node_with_tails(const char* heads, const PackedNode& earlier,
                                 std::span<char> out) {
  return NodePacker(heads, &earlier).pack(out);
}

}  // namespace baton::tree
