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
#include "tree/outliers.h"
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
    std::vector<Number> numbers, usual, outliers;
    std::vector<Number> kept_masks;  // Zero for a row whose stamp is being settled.
    std::vector<Field> fields;
    std::string model, columns, plain_tails, tails;
  };
  static Buffers& buffers() {
    thread_local const auto mine = std::make_unique<Buffers>();
    return *mine;
  }

  explicit PackedParts(const char* page)
      : NodeView(page), rows_(count()), tight_(BitColumn::Tight{settled_below() != TxnId{}}) {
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
    Field field{part == Part::kKey, static_cast<std::uint8_t>(first),
                static_cast<std::uint8_t>(bytes), static_cast<std::uint8_t>(std::countr_zero(any))};
    for (Number& number : numbers.first(field.shift > 0 ? rows_ : 0)) {
      number >>= field.shift;
    }
    const std::size_t start = mine_.columns.size();
    field.column = add_column(numbers);
    if (!is_tight() || part == Part::kKey || field.column.offset != start || !try_split(field)) {
      mine_.fields.push_back(field);
    }
  }

  bool is_tight() const { return tight_ == BitColumn::Tight::kYes; }

  BitColumn add_column(std::span<const Number> numbers) {
    return unless_repeated(BitColumn::write(numbers, mine_.columns, tight_));
  }
  // Takes the last column back if an earlier one has its bytes, as a text's end has its row's
  // length's.
  BitColumn unless_repeated(BitColumn last) {
    const std::string_view all(mine_.columns);
    const auto is_same = [&](BitColumn other) {
      return other.bits == last.bits && other.form == last.form &&
             all.substr(0, last.offset).substr(other.offset).starts_with(all.substr(last.offset));
    };
    if (!is_tight() || last.is_zero()) {
      return last;
    }
    const auto same = std::ranges::find_if(mine_.fields, is_same, &Field::column);
    const BitColumn found = same != mine_.fields.end()        ? same->column
                            : is_same(layout_.payloads.above) ? layout_.payloads.above
                                                              : last;
    mine_.columns.resize(found.offset != last.offset ? last.offset : all.size());
    return found;
  }

  // Replaces the last column, which is the field's, by one for its usual numbers and one for its
  // outliers, if those take fewer bytes.
  bool try_split(Field field) {
    constexpr std::size_t kMostFieldsBeforeSplit = 64;
    const std::size_t start = field.column.offset;
    const std::size_t bytes = mine_.columns.size() - start;
    if (field.column.form != BitColumn::Form::kDense ||
        mine_.fields.size() >= kMostFieldsBeforeSplit) {
      return false;
    }
    const auto split = split_numbers(mine_.numbers, field.column.bits, field.shift,
                                     bytes - std::min(bytes, sizeof field + bytes / 8), mine_.usual,
                                     mine_.outliers);
    if (!split) {
      return false;
    }
    mine_.columns.resize(start);
    const auto add = [&](BitColumn column) {
      if (field.column = column; !column.is_zero()) {
        mine_.fields.push_back(field);
      }
    };
    add(*split > 1 ? BitColumn::write_scaled(mine_.usual, *split, mine_.columns)
                   : BitColumn::write(mine_.usual, mine_.columns, tight_));
    add(BitColumn::write(mine_.outliers, mine_.columns, tight_));
    return true;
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
    packed_header.packing = is_tight() ? PackedNode::kTightPacking : PackedNode::kPacking;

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
  const BitColumn::Tight tight_;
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
    lengths = {static_cast<std::uint16_t>(shortest), add_column(mine_.numbers)};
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
        if (is_tight() && part == Part::kPayload) {
          end = shared_end_within(differences, at, end);
        }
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

  // A row says in two bytes where each of its texts ends (wanted.h). If all agree on a place within
  // the field, a short code probably ends there, and is better off without what follows it.
  std::size_t shared_end_within(const Differences& differences, std::size_t first,
                                std::size_t end) const {
    std::size_t found = end;
    for (std::size_t at = Stamp::kLongBytes; at + sizeof(std::uint16_t) <= first; ++at) {
      if (const std::size_t named = Stamp::kLongBytes + load<std::uint16_t>(mine_.sources[0] + at);
          named > first && named < found && load<std::uint16_t>(&differences[at]) == 0) {
        found = named;
      }
    }
    return found;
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
    layout_.tail_ends = add_column(mine_.numbers);
  }
};

// Makes again only the columns in which a byte has changed. They stay in their order, on which a
// release that knows no tight nodes counts.
class HeadReplacer : PackedParts {
 public:
  HeadReplacer(const char* overlay, const PackedNode& earlier, std::span<const NewHead> heads)
      : PackedParts(overlay), earlier_(earlier), old_(earlier.layout()), heads_(heads) {}

  std::size_t pack(std::span<char> out) {
    layout_ = old_;
    layout_.payloads.above = {};
    layout_.tails_at -= old_.symbols_at;
    mine_.model = earlier_.model();
    layout_.keys.above = keep(old_.keys.above);
    for (; next_ < old_.fields && earlier_.field(next_).in_key != 0; ++next_) {
      keep(earlier_.field(next_));
    }
    layout_.payloads.above = keep(old_.payloads.above);
    add_payload_fields();
    layout_.tail_ends = keep(old_.tail_ends);
    return assemble(earlier_.fences(), earlier_.bytes(old_.symbols_at, old_.tails_end),
                    out.first(out.size() - std::min(out.size(), earlier_.shared_bytes())));
  }

 private:
  BitColumn keep(BitColumn column) {
    const char* const node = earlier_.bytes(0, 0).data();
    const std::size_t bytes = column.bytes(node, rows_);
    mine_.columns.append(node + std::exchange(column.offset, mine_.columns.size()), bytes);
    return unless_repeated(column);
  }
  void keep(Field field) {
    field.column = keep(field.column);
    mine_.fields.push_back(field);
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
    const bool settles = head >= Stamp::kLongBytes && find_rows_to_settle();
    for (std::size_t at = sizeof(TxnId); settles && at < Stamp::kLongBytes; ++at) {
      changes[at] = differences[at] =
          static_cast<char>(differences[at] | mine_.model[old_.key_head + at]);
    }
    for (std::size_t at = 0, end = 1; at < head; at = end++) {
      if (differences[at] != 0) {
        end = end_of_field(Part::kPayload, differences, at, head);
        const bool is_same = std::all_of(changes.begin() + at, changes.begin() + end,
                                         [](char byte) { return byte == 0; });
        if (!is_same || !try_keep_fields(at, end - at)) {
          remake_field(at, end - at, settles && at >= sizeof(TxnId) && at < Stamp::kLongBytes);
        }
      }
    }
  }

  // Returns whether there are any.
  bool find_rows_to_settle() {
    const TxnId below = settled_below();
    if (below <= TxnId{1}) {
      return false;
    }
    read_newest(0, sizeof(TxnId));
    mine_.kept_masks = mine_.numbers;
    read_newest(Stamp::kFlagsOffset, 1);
    for (int row = 0; row < rows_; ++row) {
      Number& mask = mine_.kept_masks[row];
      mask = Stamp::may_settle(TxnId{mask}, mine_.numbers[row], below) ? 0 : ~Number{0};
    }
    return std::ranges::count(mine_.kept_masks, 0) > 0;
  }

  bool try_keep_fields(std::size_t first, std::size_t bytes) {
    const std::size_t before = mine_.fields.size();
    for (; next_ < old_.fields && earlier_.field(next_).first <= first; ++next_) {
      if (const Field field = earlier_.field(next_); field.first == first && field.bytes == bytes) {
        keep(field);
      }
    }
    return mine_.fields.size() > before;
  }

  void read_newest(std::size_t first, std::size_t bytes) {
    earlier_.read_column({false, first, bytes}, 0, mine_.numbers);
    for (const NewHead& each : heads_) {
      mine_.numbers[each.slot] = load<Number>(&each.after[first]);
    }
  }

  void remake_field(std::size_t first, std::size_t bytes, bool settles) {
    read_newest(first, bytes);
    with_wide_vectors([&] {
      for (int row = 0; settles && row < rows_; ++row) {
        mine_.numbers[row] &= mine_.kept_masks[row];
      }
      add_field(Part::kPayload, first, bytes, &mine_.model[old_.key_head]);
    });
  }

  const PackedNode& earlier_;
  const PackedNode::Layout& old_;
  const std::span<const NewHead> heads_;
  int next_ = 0;  // Of the earlier fields.
};

}  // namespace

std::size_t pack_node(const char* page, std::span<char> out) {
  const NodeView node(page);
  if (!node.is_leaf() || node.settled_below() <= TxnId{1}) {
    return NodePacker(page).pack(out);
  }
  thread_local const auto copy = std::make_unique_for_overwrite<PageBuffer>();
  std::memcpy(copy->bytes, page, pages::kPageBytes);
  Node settled(copy->bytes);
  for (int slot = 0; slot < settled.count(); ++slot) {
    Stamp::settle({settled.payload_data(slot), settled.payload(slot).size()}, node.settled_below());
  }
  return NodePacker(copy->bytes).pack(out);
}

std::size_t replace_heads(const char* overlay, const PackedNode& earlier,
                          std::span<const NewHead> heads, std::span<char> out) {
  return HeadReplacer(overlay, earlier, heads).pack(out);
}

}  // namespace baton::tree
