#include "tree/packed_node.h"

#include <lz4.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <memory>
#include <utility>
#include <vector>

#include "base/wide_vectors.h"
#include "tree/format_3_node.h"
#include "tree/stamp.h"

namespace baton::tree {
namespace {

using pages::kPageBytes;
using Field = PackedNode::Field;
using Number = std::uint64_t;

constexpr std::size_t kMostRows = 2048;

// Quicker than memcpy for a few dozen bytes. It reads up to the padding's length too far, and
// writes as far if that stays before `limit`.
void copy_short(char* to, const char* from, std::size_t bytes, const char* limit) {
  constexpr std::size_t kStep = PackedNode::kPaddingBytes;
  if (to + bytes + kStep > limit) [[unlikely]] {
    std::memcpy(to, from, bytes);
    return;
  }
  for (std::size_t done = 0; done < bytes; done += kStep) {
    std::memcpy(to + done, from + done, kStep);
    asm volatile("");  // Or g++ 12 makes one call of the loop.
  }
}

// The compiler's own loop stores one at a time.
void fill_numbers(std::span<Number> numbers, Number value) {
  using Two = Number __attribute__((vector_size(16)));
  const Two two{value, value};
  for (; numbers.size() >= 8; numbers = numbers.subspan(8)) {
#pragma GCC unroll 4
    for (std::size_t at = 0; at < 8; at += 2) {
      std::memcpy(&numbers[at], &two, sizeof two);
    }
  }
  std::ranges::fill(numbers, value);
}

// The eight bytes of a head that hold a field. Adding to them carries nothing out of the field.
struct Window {
  Window(const Field& field, std::size_t head)
      : at(std::min<std::size_t>(field.first, head - sizeof(Number))),
        shift(
            (field.shift + 8 * (field.in_key != 0 ? at + sizeof(Number) - field.first - field.bytes
                                                  : field.first - at)) %
            64) {}

  void add_to_key(char* key, Number above) const {
    store(key + at,
          __builtin_bswap64(__builtin_bswap64(load<Number>(key + at)) + (above << shift)));
  }
  void add_to_payload(char* payload, Number above) const {
    store(payload + at, load<Number>(payload + at) + (above << shift));
  }

  std::size_t at;
  std::size_t shift;
};

bool is_wanted(const Field& field, const Wanted& wanted) {
  if (field.in_key != 0 || field.first < Stamp::kLongBytes) {
    return field.in_key != 0 || field.first == PackedNode::kFlagsOffset || wanted.has_stamps;
  }
  const std::size_t first = field.first - Stamp::kLongBytes;
  const std::size_t end = std::min(first + field.bytes, Wanted::kNamedBytes);
  bool is_named = end > wanted.variable_start;
  for (std::size_t at = first; at < end; ++at) {
    is_named = is_named || wanted.bytes[at];
  }
  return is_named;
}

// Keys are alike up to their first field, so for a key that is too, that field settles most
// comparisons.
class FirstField {
 public:
  FirstField(const Field& field, const char* model, std::string_view key)
      : field_(field),
        is_usable_(field.in_key != 0 && key.size() >= std::size_t{field.first} + field.bytes &&
                   key.starts_with({model, field.first})) {
    for (int at = field.first; is_usable_ && at < field.first + field.bytes; ++at) {
      least_ = least_ << 8 | static_cast<std::uint8_t>(model[at]);
      wanted_ = wanted_ << 8 | static_cast<std::uint8_t>(key[at]);
    }
  }

  // Zero if it does not tell.
  int compare(const char* node, int rows, int slot) const {
    const Number its =
        is_usable_ ? least_ + (field_.column.at(node, rows, slot) << field_.shift % 64) : wanted_;
    return static_cast<int>(its > wanted_) - static_cast<int>(its < wanted_);
  }

 private:
  const Field field_;
  const bool is_usable_;
  Number least_ = 0;
  Number wanted_ = 0;
};

// What a thread last took out of LZ4.
struct Inflated {
  const PackedNode* node = nullptr;
  std::size_t bytes = 0;
  std::unique_ptr<char[]> tails;
};
thread_local Inflated inflated;

}  // namespace

// For each entry of a range.
struct PackedNode::Cells {
  std::array<std::uint16_t, kMostRows> key_bytes, payload_bytes, key_at, payload_at, unwanted;
  std::array<Number, kMostRows> ends;
  std::array<TailRead, kMostRows> tails;
};

PackedNode::Cells& PackedNode::scratch_cells() {
  thread_local const auto cells = std::make_unique_for_overwrite<Cells>();
  return *cells;
}

PackedNode::PackedNode(const char* packed)
    : NodeView(packed),
      header_(load<Header>(packed + kTreeOffset)),
      layout_(load<Layout>(packed + kHeaderBytes)),
      rows_(header_.count & kSlotMask),
      model_(packed + kHeaderBytes + sizeof(Layout) + layout_.fields * sizeof(Field)),
      shared_(layout_.tail_form == TailForm::kSharedSymbols
                  ? SharedSymbols::find(layout_.shared_symbols)
                  : nullptr),
      symbols_(shared_ != nullptr ? &shared_->reader : nullptr) {
  if (layout_.tail_form == TailForm::kLz4) {
    inflated.node = nullptr;
  }
}

bool PackedNode::is_sound(std::string_view packed) {
  if (packed.size() < kHeaderBytes + sizeof(Layout) + kPaddingBytes || !is_packed(packed.data())) {
    return false;
  }
  const PackedNode node(packed.data());
  const Layout& layout = node.layout_;
  const std::size_t end = packed.size() - kPaddingBytes;
  const auto lies_within = [&](const BitColumn& column) {
    return column.lies_within(packed.data(), node.rows_, end);
  };
  const std::size_t fences_end = node.model_ - packed.data() + layout.key_head +
                                 layout.payload_head + node.header_.upper_bytes +
                                 node.header_.lower_bytes;
  bool is_sound = fences_end <= end && layout.symbols_at <= layout.tails_at &&
                  layout.tails_at <= layout.tails_end && layout.tails_end <= end &&
                  lies_within(layout.keys.above) && lies_within(layout.payloads.above) &&
                  lies_within(layout.tail_ends);
  for (int index = 0; is_sound && index < layout.fields; ++index) {
    is_sound = lies_within(node.field(index).column);
  }
  return is_sound && (layout.tail_form != TailForm::kSharedSymbols || node.shared_ != nullptr) &&
         (layout.tail_form != TailForm::kSymbols ||
          layout.symbols_at + SymbolReader::stored_bytes(&packed[layout.symbols_at]) <= end);
}

Fences PackedNode::fences() const {
  const char* upper = model_ + layout_.key_head + layout_.payload_head;
  const std::size_t upper_bytes = header_.upper_bytes & kOffsetMask;
  Fences fences{.lower = {upper + upper_bytes, header_.lower_bytes & kOffsetMask}};
  if (header_.has_upper != 0) {
    fences.upper.emplace(upper, upper_bytes);
  }
  return fences;
}

void PackedNode::expect_tails(std::size_t count) const {
  constexpr std::size_t kWorthWidening = 8;
  if (count >= kWorthWidening && layout_.tail_form == TailForm::kSymbols) {
    symbols_ = &own_symbols_;
    own_symbols_.open_for_many(page_ + layout_.symbols_at);
  }
}

bool PackedNode::read_tail(int slot, char* to, std::size_t bytes, const char* limit) const {
  const std::size_t start = slot == 0 ? 0 : layout_.tail_ends.at(page_, rows_, slot - 1) & 0xFFFF;
  std::string_view tails(page_ + layout_.tails_at,
                         std::max(layout_.tails_end - layout_.tails_at, 0));
  if (symbols_ == nullptr && layout_.tail_form == TailForm::kSymbols) {
    symbols_ = &own_symbols_;
    own_symbols_.open(page_ + layout_.symbols_at);
  }
  if (symbols_ != nullptr) {
    return start <= tails.size() && symbols_->decode(tails.substr(start), to, bytes, limit);
  }
  if (layout_.tail_form == TailForm::kLz4) {
    Inflated& mine = inflated;
    if (mine.node != this) {
      if (!mine.tails) {
        mine.tails = std::make_unique<char[]>(kPageBytes + kPaddingBytes);
      }
      mine.node = this;
      mine.bytes = std::max(
          LZ4_decompress_safe(tails.data(), mine.tails.get(), tails.size(), kPageBytes), 0);
    }
    tails = {mine.tails.get(), mine.bytes};
  }
  if (start + bytes > tails.size()) {
    return false;
  }
  copy_short(to, &tails[start], bytes, limit);
  return true;
}

bool PackedNode::read_tails(std::span<const TailRead> reads, const char* limit) const {
  expect_tails(reads.size());
  const bool are_plain = layout_.tail_form == TailForm::kPlain;
  if ((symbols_ == nullptr && !are_plain) || 4 * std::ssize(reads) < rows_) {
    return std::ranges::all_of(reads, [&](const TailRead& read) {
      return read.bytes == 0 || read_tail(read.slot, read.to, read.bytes, limit);
    });
  }
  const std::span starts = std::span(scratch_cells().ends).first(std::max(rows_, 1));
  std::ranges::fill(starts, 0);
  layout_.tail_ends.add_to(starts.subspan(1), page_, rows_, 0, 0);
  const std::string_view tails = bytes(layout_.tails_at, layout_.tails_end);
  if (are_plain) {
    return std::ranges::all_of(reads, [=](const TailRead read) {
      const std::string_view rest = tails.substr(std::min(starts[read.slot], tails.size()));
      copy_short(read.to, rest.data(), std::min<std::size_t>(read.bytes, rest.size()), limit);
      return read.bytes <= rest.size();
    });
  }
  return with_wide_vectors([=, &symbols = *symbols_] {
    constexpr std::size_t kBytesAhead = 8 * kCacheLineBytes;
    bool are_whole = true;
    for (const TailRead read : reads) {
      const std::string_view codes = tails.substr(std::min(starts[read.slot], tails.size()));
      __builtin_prefetch(codes.data() + std::min(kBytesAhead, codes.size()));
      are_whole &= symbols.decode(codes, read.to, read.bytes, limit);
    }
    return are_whole;
  });
}

void PackedNode::add_field(const Field& field, int slot, char* part) const {
  if (const std::size_t head = head_of_part(field); head >= sizeof(Number)) {
    const Number above = field.column.at(page_, rows_, slot);
    field.in_key != 0 ? Window(field, head).add_to_key(part, above)
                      : Window(field, head).add_to_payload(part, above);
  }
}

// The keys' fields come first.
void PackedNode::read_key(int slot, std::span<char> key) const {
  const char* limit = key.data() + key.size() + kPaddingBytes;
  copy_short(key.data(), model_, layout_.key_head, limit);
  for (int index = 0; index < layout_.fields; ++index) {
    const Field next = field(index);
    if (next.in_key == 0) {
      break;
    }
    add_field(next, slot, key.data());
  }
  if (key.size() > layout_.key_head) {
    read_tail(slot, &key[layout_.key_head], key.size() - layout_.key_head, limit);
  }
}

PackedNode::Found PackedNode::find(std::string_view wanted) const {
  std::array<char, kMaxKeyBytes + kPaddingBytes> key;
  const FirstField first(layout_.fields > 0 ? field(0) : Field{}, model_, wanted);
  Found found{0, false};
  for (int end = rows_; found.slot < end;) {
    const int middle = (found.slot + end) / 2;
    int order = first.compare(page_, rows_, middle);
    if (order == 0) {
      const std::size_t bytes = std::min(key_bytes(middle), kMaxKeyBytes);
      read_key(middle, {key.data(), bytes});
      order = std::string_view(key.data(), bytes).compare(wanted);
    }
    if (order == 0) {
      return {middle, true};
    }
    order < 0 ? found.slot = middle + 1 : end = middle;
  }
  return found;
}

// All but the fields. The tail is decoded behind both heads, and then the key's part moves up.
inline bool PackedNode::lay_out(int slot, char* key, std::size_t key_bytes,
                                std::size_t payload_bytes, const char* limit) const {
  const std::size_t heads = layout_.key_head + layout_.payload_head;
  copy_short(key, model_, heads, limit);
  if (key_bytes + payload_bytes == heads) {
    return true;
  }
  const bool is_whole = read_tail(slot, key + heads, key_bytes + payload_bytes - heads, limit);
  if (key_bytes > layout_.key_head) {
    std::memmove(key + layout_.key_head, key + heads, key_bytes - layout_.key_head);
    std::memcpy(key + key_bytes, model_ + layout_.key_head, layout_.payload_head);
  }
  return is_whole;
}

void PackedNode::read(int slot, std::size_t key_bytes, std::span<char> entry) const {
  lay_out(slot, entry.data(), key_bytes, entry.size() - key_bytes, entry.data() + entry.size());
  for (int index = 0; index < layout_.fields; ++index) {
    const Field next = field(index);
    add_field(next, slot, entry.data() + (next.in_key != 0 ? 0 : key_bytes));
  }
}

std::optional<std::uint8_t> PackedNode::shared_byte(std::size_t offset) const {
  for (int index = 0; index < layout_.fields; ++index) {
    if (const Field next = field(index);
        next.in_key == 0 && next.first <= offset && offset < next.first + next.bytes) {
      return std::nullopt;
    }
  }
  return model_[layout_.key_head + offset];
}

std::size_t PackedNode::read_column(Stretch stretch, int first, std::span<Number> out) const {
  const bool of_keys = stretch.of_key;
  const std::size_t offset = stretch.offset;
  const std::size_t head = of_keys ? layout_.key_head : layout_.payload_head;
  if (offset >= head) {
    return offset;
  }
  const char* model = model_ + (of_keys ? 0 : layout_.key_head);
  fill_numbers(out, load<Number>(model + offset));
  for (int index = 0; index < layout_.fields && head >= sizeof(Number); ++index) {
    const Field next = field(index);
    if ((next.in_key != 0) != of_keys || next.first >= offset + stretch.bytes ||
        next.first + next.bytes <= offset) {
      continue;
    }
    // Most fields lie within the stretch, or at least start there, and can simply be added.
    if (!of_keys && next.first >= offset) {
      if (const unsigned shift = next.shift % 64 + 8 * (next.first - offset); shift < 64) {
        next.column.add_to(out, page_, rows_, first, shift);
      }
      continue;
    }
    const Window window(next, head);
    const int bytes_up = static_cast<int>(window.at) - static_cast<int>(offset);
    if (std::abs(bytes_up) >= 8) {
      continue;
    }
    const auto least = load<Number>(model + window.at);
    const auto flip_each = [&](const auto& added) {
      next.column.spread(page_, rows_, first, first + out.size(),
                         [=, to = out.data(), shift = window.shift, up = 8 * std::max(bytes_up, 0),
                          down = -8 * std::min(bytes_up, 0)](int row, Number above) {
                           to[row - first] ^= (added(above << shift) ^ least) << up >> down;
                         });
    };
    if (of_keys) {
      flip_each(
          [least](Number more) { return __builtin_bswap64(__builtin_bswap64(least) + more); });
    } else {
      flip_each([least](Number more) { return least + more; });
    }
  }
  return std::min(head, offset + stretch.bytes);
}

bool PackedNode::fits(const Wanted& wanted) const {
  const std::size_t lead_end = Stamp::kLongBytes + wanted.lead.size();
  if (layout_.payload_head < lead_end ||
      (wanted.end_at != 0 &&
       layout_.payload_head < Stamp::kLongBytes + wanted.end_at + sizeof(Wanted::kEndMask))) {
    return false;
  }
  for (int index = 0; index < layout_.fields; ++index) {
    if (const Field next = field(index);
        next.in_key == 0 && next.first >= Stamp::kLongBytes && next.first < lead_end) {
      return false;
    }
  }
  return wanted.lead ==
         std::string_view(model_ + layout_.key_head + Stamp::kLongBytes, wanted.lead.size());
}

std::optional<std::size_t> PackedNode::end_within_heads(const Wanted& wanted) const {
  if (keys_have_tails() || layout_.payload_head < Stamp::kLongBytes + wanted.fixed_end ||
      !fits(wanted)) {
    return std::nullopt;
  }
  if (wanted.end_at == 0) {
    return 0;
  }
  const auto low = shared_byte(Stamp::kLongBytes + wanted.end_at);
  const auto high = shared_byte(Stamp::kLongBytes + wanted.end_at + 1);
  return low && high == 0 && Stamp::kLongBytes + *low <= layout_.payload_head
             ? std::optional<std::size_t>(low)
             : std::nullopt;
}

void PackedNode::measure(int first, int end, const Wanted* wanted, Cells& cells) const {
  const auto read_lengths = [&](const Lengths& lengths, std::size_t head, std::uint16_t* out) {
    const std::size_t least = lengths.least;
    std::fill(out + first, out + end, std::max(least, head));
    if (!lengths.above.is_zero()) {
      lengths.above.spread(page_, rows_, first, end, [=](int row, Number above) {
        out[row] = std::max((least + above) & kOffsetMask, head);
      });
    }
  };
  read_lengths(layout_.keys, layout_.key_head, cells.key_bytes.data());
  read_lengths(layout_.payloads, layout_.payload_head, cells.payload_bytes.data());
  if (wanted == nullptr) {
    return;
  }
  const std::span ends = std::span(cells.ends).subspan(first, end - first);
  if (wanted->end_at != 0) {
    read_column({false, Stamp::kLongBytes + wanted->end_at, sizeof(Wanted::kEndMask)}, first, ends);
  } else {
    std::ranges::fill(ends, 0);
  }
  const std::size_t least =
      std::max<std::size_t>(layout_.payload_head, Stamp::kLongBytes + wanted->fixed_end);
  for (int row = first; row < end; ++row) {
    cells.payload_bytes[row] = std::min<std::size_t>(
        cells.payload_bytes[row],
        std::max(least, Stamp::kLongBytes + (cells.ends[row] & Wanted::kEndMask)));
  }
}

bool PackedNode::unpack(char* page, int first, int end, const Wanted* wanted) const {
  Cells& cells = scratch_cells();
  if (first < end) {
    wanted = wanted != nullptr && fits(*wanted) ? wanted : nullptr;
    measure(first, end, wanted, cells);
  }
  const Fences both = fences();
  const std::string_view upper = both.upper.value_or("");
  std::size_t live = both.lower.size() + upper.size();
  for (int row = first; row < end; ++row) {
    live += kLengthBytes + cells.key_bytes[row] + cells.payload_bytes[row];
  }
  if (kSlotsOffset + (end - first) * sizeof(Slot) + live > kPageBytes) {
    return false;
  }
  std::memcpy(page, page_, kHeaderBytes);
  auto& made = *reinterpret_cast<Header*>(page + kTreeOffset);
  made.packing = 0;
  made.count = end - first;
  made.live = live;
  made.heap = kPageBytes - live;

  expect_tails(wanted == nullptr || wanted->end_at != 0 ? end - first : 0);
  bool is_whole = true;
  char* cell = page + made.heap;
  for (int row = first; row < end; ++row) {
    store(cell, cells.payload_bytes[row]);
    cell += kLengthBytes;
    cells.key_at[row] = cell - page;
    cells.payload_at[row] = cell - page + cells.key_bytes[row];
    is_whole &=
        lay_out(row, cell, cells.key_bytes[row], cells.payload_bytes[row], page + kPageBytes);
    cell += cells.key_bytes[row] + cells.payload_bytes[row];
  }
  copy_bytes(both.lower, copy_bytes(upper, cell));

  for (int index = 0; index < layout_.fields && first < end; ++index) {
    const Field next = field(index);
    if (head_of_part(next) < sizeof(Number) || (wanted != nullptr && !is_wanted(next, *wanted))) {
      continue;
    }
    const Window window(next, head_of_part(next));
    if (const std::uint16_t* at = cells.key_at.data(); next.in_key != 0) {
      next.column.spread(page_, rows_, first, end,
                         [=](int row, Number above) { window.add_to_key(page + at[row], above); });
    } else {
      next.column.spread(page_, rows_, first, end,
                         [=, at = cells.payload_at.data()](int row, Number above) {
                           window.add_to_payload(page + at[row], above);
                         });
    }
  }

  auto* slot = reinterpret_cast<Slot*>(page + kSlotsOffset);
  for (int row = first; row < end; ++row) {
    *slot++ = {head_of({page + cells.key_at[row], cells.key_bytes[row]}, made.prefix),
               static_cast<std::uint16_t>(cells.key_at[row] - kLengthBytes), cells.key_bytes[row]};
  }
  return is_whole;
}

// The tails become plain, and end with what is wanted. Each is put so far back that its unwanted
// front lies over those before it. Gives their length, unless that would be no less than it is.
std::optional<std::size_t> PackedNode::trim_tails(const Wanted& wanted, std::span<Number> ends,
                                                  std::span<char> tails) const {
  Cells& cells = scratch_cells();
  measure(0, rows_, &wanted, cells);
  const std::size_t head = layout_.payload_head;
  const std::span starts = std::span(cells.ends).first(rows_);
  std::ranges::fill(starts, 0);
  if (wanted.start_at != 0 && wanted.start_at < wanted.end_at && !keys_have_tails() &&
      Stamp::kLongBytes + wanted.fixed_end <= head) {
    read_column({false, Stamp::kLongBytes + wanted.start_at, sizeof(Wanted::kEndMask)}, 0, starts);
  }
  thread_local const auto decoded = std::make_unique_for_overwrite<char[]>(2 * kPageBytes);
  const std::span reads = std::span(cells.tails).first(rows_);
  std::size_t decoded_bytes = 0;
  std::size_t used = 0;
  for (int row = 0; row < rows_; ++row) {
    const auto bytes = static_cast<std::uint32_t>(cells.key_bytes[row] - layout_.key_head +
                                                  cells.payload_bytes[row] - head);
    const std::size_t start = std::max(Stamp::kLongBytes + (starts[row] & Wanted::kEndMask), head);
    const std::size_t unwanted = std::min<std::size_t>(start - head, bytes);
    const std::size_t place = std::max(used, unwanted) - unwanted;
    used = place + bytes;
    if (std::cmp_greater(used, layout_.tails_end - layout_.symbols_at)) {
      return std::nullopt;
    }
    reads[row] = {&decoded[std::min(decoded_bytes, kPageBytes)], bytes, row};
    decoded_bytes += bytes;
    cells.unwanted[row] = unwanted;
    ends[(row == 0 ? rows_ : row) - 1] = place;  // Only where a tail starts is ever read.
  }
  if (decoded_bytes > kPageBytes || !read_tails(reads, &decoded[2 * kPageBytes - 1])) {
    return std::nullopt;
  }
  for (const TailRead read : reads) {
    const std::size_t unwanted = cells.unwanted[read.slot];
    copy_short(&tails[(read.slot == 0 ? 0 : ends[read.slot - 1]) + unwanted], read.to + unwanted,
               read.bytes - unwanted, tails.data() + tails.size());
  }
  return used;
}

void PackedNode::append_wanted(const Wanted& wanted, std::span<const Number> tail_ends,
                               std::string_view tails, std::string& out) const {
  std::array<Field, UINT8_MAX> fields;
  std::size_t count = 0;
  for (int index = 0; index < layout_.fields; ++index) {
    if (fields[count] = field(index); is_wanted(fields[count], wanted)) {
      prefetch_bytes(page_ + fields[count++].column.offset, 2 * kCacheLineBytes);
    }
  }
  const std::size_t start = out.size();
  const auto here = [&] { return static_cast<std::uint16_t>(out.size() - start); };
  const auto keep = [&](BitColumn& column) {
    const std::size_t length = column.bytes(page_, rows_);
    out.append(page_ + std::exchange(column.offset, here()), length);
  };
  Layout layout = layout_;
  out.append(page_, kHeaderBytes + sizeof layout + count * sizeof(Field));
  out.append(model_, model().size() + ((header_.upper_bytes + header_.lower_bytes) & kOffsetMask));
  keep(layout.keys.above);
  keep(layout.payloads.above);
  for (std::size_t index = 0; index < count; ++index) {
    keep(fields[index].column);
    store(&out[start + kHeaderBytes + sizeof layout + index * sizeof(Field)], fields[index]);
  }
  const std::uint16_t ends_at = here();
  layout.tail_ends = BitColumn::write(tail_ends, out);
  layout.tail_ends.offset = ends_at;
  layout.symbols_at = layout.tails_at = here();
  out += tails;
  layout.tails_end = here();
  layout.fields = count;
  layout.tail_form = TailForm::kPlain;
  layout.shared_symbols = {};
  out.append(kPaddingBytes, '\0');
  store(&out[start + kHeaderBytes], layout);
}

bool PackedNode::append_trimmed(const Wanted& wanted, std::string& out) const {
  if (append_without_tails(wanted, out)) {
    return true;
  }
  thread_local std::vector<Number> tail_ends;
  thread_local std::vector<char> tails(kPageBytes + kPaddingBytes);
  tail_ends.resize(rows_);
  const auto tail_bytes = fits(wanted) ? trim_tails(wanted, tail_ends, tails) : std::nullopt;
  if (tail_bytes) {
    append_wanted(wanted, tail_ends, {tails.data(), *tail_bytes}, out);
  }
  return tail_bytes.has_value();
}

bool PackedNode::append_without_tails(const Wanted& wanted, std::string& out) const {
  const bool needs_none = end_within_heads(wanted).has_value();
  if (needs_none) {
    append_wanted(wanted, {}, {}, out);
  }
  return needs_none;
}

void PackedNode::append_standalone(std::string& out) const {
  const std::size_t start = out.size();
  out += bytes(0, layout_.symbols_at);
  if (shared_ != nullptr) {
    Layout layout = layout_;
    layout.tail_form = TailForm::kSymbols;
    layout.shared_symbols = {};
    layout.tails_at += shared_bytes();
    layout.tails_end += shared_bytes();
    store(&out[start + kHeaderBytes], layout);
    out += shared_->stored;
  }
  out += bytes(layout_.symbols_at, layout_.tails_end + kPaddingBytes);
}

std::string_view share_symbols(std::string_view packed, char* out) {
  auto layout = load<PackedNode::Layout>(&packed[PackedNode::kHeaderBytes]);
  const std::size_t table_bytes = layout.tails_at - layout.symbols_at;
  const bool has_table = layout.tail_form == TailForm::kSymbols &&
                         table_bytes == SymbolReader::stored_bytes(&packed[layout.symbols_at]);
  const auto name =
      has_table ? SharedSymbols::meet(packed.substr(layout.symbols_at, table_bytes)) : std::nullopt;
  if (!name) {
    return packed;
  }
  const char* end = copy_bytes(packed.substr(layout.tails_at),
                               copy_bytes(packed.substr(0, layout.symbols_at), out));
  layout.tail_form = TailForm::kSharedSymbols;
  layout.shared_symbols = *name;
  layout.tails_at -= table_bytes;
  layout.tails_end -= table_bytes;
  store(out + PackedNode::kHeaderBytes, layout);
  return {out, end};
}

bool unpack_node(std::string_view packed, char* page) {
  if (!PackedNode::is_sound(packed)) {
    return PackedNode::is_of_format_3(packed) && unpack_format_3_node(packed, page);
  }
  const PackedNode node(packed.data());
  return node.unpack(page, 0, node.count()) && PackedNode::live_bytes_of(page) == node.live_bytes();
}

}  // namespace baton::tree
