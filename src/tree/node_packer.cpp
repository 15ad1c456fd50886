// Makes a packed node (packed_node.h).
#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "base/short_bytes.h"
#include "base/wide_vectors.h"
#include "tree/packed_node.h"
#include "tree/stamp.h"

namespace baton::tree {
namespace {

constexpr std::size_t kLongestKeyHead = 64;
// Keys of one length up to this are wholly in fields, so that a search decodes no tail.
constexpr std::size_t kLongestKeyInFields = 32;
// Where a stamp's numbers end.
constexpr std::array<std::size_t, 5> kStampBreaks{8, 12, 13, 20, 26};

// Gathers the parts of a packed node, which gets the header of the page or overlay that it is
// given.
class PackedParts : protected NodeView {
 protected:
  using Number = std::uint64_t;
  using Field = PackedNode::Field;
  enum class Part : bool { kPayload, kKey };
  // A byte is zero if it is the same in every entry.
  using Differences = std::array<char, kLongestHead>;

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

  explicit PackedParts(const char* page) : NodeView(page), rows_(count()) {
    mine_.columns.clear();
    mine_.fields.clear();
    mine_.model.clear();
    mine_.numbers.resize(rows_);
  }

  // Of the field that starts at a byte which differs.
  static std::size_t end_of_field(Part part, const Differences& differences, std::size_t first,
                                  std::size_t most) {
    std::size_t end = first + 1;
    while (end < std::min(most, first + sizeof(Number)) && differences[end] != 0 &&
           (part == Part::kKey || std::ranges::count(kStampBreaks, end) == 0)) {
      ++end;
    }
    return end;
  }

  // Each of the numbers is as it was loaded from the field's first byte.
  void add_field(Part part, std::size_t first, std::size_t bytes, char* model) {
    const std::span<Number> numbers(mine_.numbers);
    const std::size_t unused_bits = 64 - 8 * bytes;
    Number least = ~Number{0};
    Number greatest = 0;
    for (Number& number : numbers) {  // minmax() would branch, and mostly guess wrong.
      number =
          (part == Part::kKey ? __builtin_bswap64(number) : number << unused_bits) >> unused_bits;
      least = std::min(least, number);
      greatest = std::max(greatest, number);
    }
    const bool differs = least != greatest;
    if ((least ^ greatest) >> 63 != 0) {  // It may be a number with both signs.
      const auto [low, high] = std::ranges::minmax(
          numbers, {}, [](Number each) { return static_cast<std::int64_t>(each); });
      least = high - low < greatest - least ? low : least;
    }
    const Number stored = part == Part::kKey ? __builtin_bswap64(least << unused_bits) : least;
    std::memcpy(model + first, &stored, bytes);
    if (!differs) {
      return;
    }
    Number any = 0;
    for (Number& number : numbers) {
      any |= number -= least;
    }
    const int shift = std::countr_zero(any);
    for (Number& number : numbers.first(shift > 0 ? rows_ : 0)) {
      number >>= shift;
    }
    mine_.fields.push_back({part == Part::kKey, static_cast<std::uint8_t>(first),
                            static_cast<std::uint8_t>(bytes), static_cast<std::uint8_t>(shift),
                            BitColumn::write(numbers, mine_.columns)});
  }

  // Until now, offsets were from the start of their part.
  std::size_t assemble(const Fences& both, std::string_view tails, std::span<char> out) {
    const std::string_view upper = both.upper.value_or("");
    const std::size_t columns_at = kSlotsOffset + sizeof layout_ +
                                   mine_.fields.size() * sizeof(Field) + mine_.model.size() +
                                   upper.size() + both.lower.size();
    const std::size_t symbols_at = columns_at + mine_.columns.size();
    const std::size_t bytes = symbols_at + tails.size() + PackedNode::kPaddingBytes;
    if (bytes > std::min(out.size(), pages::kPageBytes)) {
      return 0;
    }
    for (BitColumn* column : {&layout_.keys.above, &layout_.payloads.above, &layout_.tail_ends}) {
      column->offset += columns_at;
    }
    layout_.fields = mine_.fields.size();
    layout_.symbols_at = symbols_at;
    layout_.tails_at += symbols_at;
    layout_.tails_end = symbols_at + tails.size();
    Header packed_header = header();
    packed_header.packing = PackedNode::kPacking;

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
             mine_.model, upper, both.lower, mine_.columns, tails}) {
      to = copy_bytes(part, to);
    }
    std::fill_n(to, PackedNode::kPaddingBytes, 0);
    return bytes;
  }

  const int rows_;
  Buffers& mine_ = buffers();
  PackedNode::Layout layout_{};
};

class NodePacker : PackedParts {
 public:
  explicit NodePacker(const char* page) : PackedParts(page) {}

  std::size_t pack(std::span<char> out) {
    mine_.tails.clear();
    if (rows_ > 0) {
      layout_.key_head = add_part(Part::kKey, layout_.keys);
      layout_.payload_head = add_part(Part::kPayload, layout_.payloads);
      add_tails();
    }
    return assemble(fences(), mine_.tails, out);
  }

 private:
  // Returns the length of its head.
  std::size_t add_part(Part part, PackedNode::Lengths& lengths) {
    mine_.sources.resize(rows_);
    for (int row = 0; row < rows_; ++row) {
      const std::string_view bytes = part == Part::kKey ? key(row) : payload(row);
      mine_.sources[row] = bytes.data();
      mine_.numbers[row] = bytes.size();
      if (part == Part::kPayload && is_leaf() && bytes.size() >= sizeof(TxnId)) {
        layout_.newest_writer = std::max(layout_.newest_writer, load<TxnId>(bytes.data()));
      }
    }
    const auto [shortest, longest] = std::ranges::minmax(mine_.numbers);
    std::ranges::for_each(mine_.numbers, [least = shortest](Number& each) { each -= least; });
    lengths = {static_cast<std::uint16_t>(shortest),
               BitColumn::write(mine_.numbers, mine_.columns)};
    if (part == Part::kKey) {
      const bool is_fixed = shortest == longest && shortest <= kLongestKeyInFields;
      return add_head(part, is_fixed ? shortest : 0, std::min(shortest, kLongestKeyHead));
    }
    return add_head(part, std::min(shortest, Stamp::kLongBytes), std::min(shortest, kLongestHead));
  }

  template <typename Word>
  Differences find_differences(std::size_t bytes) const {
    Differences differences;
    for (std::size_t next = 0; next < bytes; next += sizeof(Word)) {
      const std::size_t at = std::min(next, bytes - sizeof(Word));
      const auto first = load<Word>(mine_.sources[0] + at);
      Word differs{};
      for (const char* source : mine_.sources) {
        differs |= load<Word>(source + at) ^ first;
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
    using Pair = Number __attribute__((vector_size(16)));
    const auto differences =
        most < sizeof(Pair) ? find_differences<Number>(most) : find_differences<Pair>(most);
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
        end = end_of_field(part, differences, at, most);
        with_wide_vectors([&] {
          load_numbers(at, most);
          add_field(part, at, end - at, &mine_.model[model_start]);
        });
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
  void load_numbers(std::size_t first, std::size_t readable) {
    const std::size_t at = std::min(first, readable - sizeof(Number));
    std::ranges::transform(mine_.sources, mine_.numbers.begin(), [=](const char* source) {
      return load<Number>(source + at) >> 8 * (first - at);
    });
  }

  void add_tails() {
    std::string& plain = mine_.plain_tails;
    plain.resize(pages::kPageBytes + kLongestSymbol);
    char* end = plain.data();
    for (int row = 0; row < rows_; ++row) {
      end = copy_few(key(row).substr(layout_.key_head), end);
      end = copy_few(payload(row).substr(layout_.payload_head), end);
      mine_.numbers[row] = end - plain.data();
    }
    PackedTails packed{TailForm::kPlain};
    if (is_leaf()) {
      packed = pack_tails(tree(), {plain.data(), end}, mine_.numbers, mine_.tails);
    } else {  // Inner nodes are few, and are searched far more often than they are read.
      mine_.tails.assign(plain.data(), end);
    }
    layout_.tail_form = packed.form;
    layout_.tails_at = packed.table_bytes;
    layout_.tail_ends = BitColumn::write(mine_.numbers, mine_.columns);
  }
};

// Makes again only the columns in which a byte has changed. It counts on their order: all that is
// about keys, the payloads' lengths, their fields, and the tails' ends.
class HeadReplacer : PackedParts {
 public:
  HeadReplacer(const char* overlay, const PackedNode& earlier, std::span<const NewHead> heads)
      : PackedParts(overlay), earlier_(earlier), old_(earlier.layout()), heads_(heads) {}

  std::size_t pack(std::span<char> out) {
    layout_ = old_;
    layout_.tails_at -= old_.symbols_at;
    mine_.model = earlier_.model();
    const std::size_t start = old_.keys.above.offset;
    for (; next_ < old_.fields && earlier_.field(next_).in_key != 0; ++next_) {
      mine_.fields.emplace_back(earlier_.field(next_)).column.offset -= start;
    }
    layout_.keys.above = keep(old_.keys.above, column_offset(next_));
    layout_.payloads.above.offset -= start;
    add_payload_fields();
    layout_.tail_ends = keep(old_.tail_ends, old_.symbols_at);
    return assemble(earlier_.fences(), earlier_.bytes(old_.symbols_at, old_.tails_end), out);
  }

 private:
  std::size_t column_offset(int field) const {
    return field < old_.fields ? earlier_.field(field).column.offset : old_.tail_ends.offset;
  }
  BitColumn keep(BitColumn column, std::size_t end) {
    mine_.columns += earlier_.bytes(std::exchange(column.offset, mine_.columns.size()), end);
    return column;
  }

  void add_payload_fields() {
    const std::size_t head = old_.payload_head;
    Differences changes{};
    for (const NewHead& each : heads_) {
      layout_.newest_writer = std::max(layout_.newest_writer, load<TxnId>(each.after.data()));
      for (std::size_t at = 0; at < head; ++at) {
        changes[at] = static_cast<char>(changes[at] | (each.before[at] ^ each.after[at]));
      }
    }
    Differences differences = changes;
    for (int index = next_; index < old_.fields; ++index) {
      std::fill_n(&differences[earlier_.field(index).first], earlier_.field(index).bytes, 1);
    }
    for (std::size_t at = 0, end = 1; at < head; at = end++) {
      if (differences[at] != 0) {
        end = end_of_field(Part::kPayload, differences, at, head);
        const bool is_same = std::all_of(changes.begin() + at, changes.begin() + end,
                                         [](char byte) { return byte == 0; });
        if (!is_same || !try_keep_field(at, end - at)) {
          remake_field(at, end - at);
        }
      }
    }
  }

  bool try_keep_field(std::size_t first, std::size_t bytes) {
    for (; next_ < old_.fields && earlier_.field(next_).first <= first; ++next_) {
      if (Field field = earlier_.field(next_); field.first == first && field.bytes == bytes) {
        field.column = keep(field.column, column_offset(next_ + 1));
        mine_.fields.push_back(field);
        return true;
      }
    }
    return false;
  }

  void remake_field(std::size_t first, std::size_t bytes) {
    earlier_.read_column({false, first, bytes}, 0, mine_.numbers);
    for (const NewHead& each : heads_) {
      mine_.numbers[each.slot] = load<Number>(&each.after[first]);
    }
    add_field(Part::kPayload, first, bytes, &mine_.model[old_.key_head]);
  }

  const PackedNode& earlier_;
  const PackedNode::Layout& old_;
  const std::span<const NewHead> heads_;
  int next_ = 0;  // Of the earlier fields.
};

}  // namespace

std::size_t pack_node(const char* page, std::span<char> out) { return NodePacker(page).pack(out); }

std::size_t replace_heads(const char* overlay, const PackedNode& earlier,
                          std::span<const NewHead> heads, std::span<char> out) {
  return HeadReplacer(overlay, earlier, heads).pack(out);
}

}  // namespace baton::tree
