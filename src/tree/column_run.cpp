#include "tree/column_run.h"

#include <algorithm>
#include <array>
#include <utility>

#include "base/error.h"
#include "pages/page_format.h"
#include "tree/packed_leaf.h"
#include "tree/stamp.h"

namespace baton::tree {
namespace {

bool all_live(const PackedNode& node, int first, int end) {
  const auto is_live = [](std::uint64_t flags) { return (flags & Stamp::kDeleted) == 0; };
  if (const std::optional<std::uint8_t> shared = node.shared_byte(PackedNode::kFlagsOffset)) {
    return is_live(*shared);
  }
  std::array<std::uint64_t, 256> room;
  for (; first < end; first += room.size()) {
    const std::span flags(room.data(), std::min<std::size_t>(room.size(), end - first));
    node.read_column({false, PackedNode::kFlagsOffset, 1}, first, flags);
    if (!std::ranges::all_of(flags, is_live)) {
      return false;
    }
  }
  return true;
}

// Those of `bytes` that fall within the eight from `offset` on, if they start at `start`.
std::uint64_t overlap_with_word(std::string_view bytes, std::size_t start, std::size_t offset) {
  std::uint64_t word = 0;
  const std::size_t end = std::min(start + bytes.size(), offset + sizeof word);
  for (std::size_t at = std::max(start, offset); at < end; ++at) {
    word |= std::uint64_t{static_cast<std::uint8_t>(bytes[at - start])} << 8 * (at - offset);
  }
  return word;
}

}  // namespace

class ColumnRun::Overlay : public PackedLeafView {
 public:
  using PackedLeafView::PackedLeafView;

  // Returns false if it does more to those slots than a run can follow.
  bool list_updates(int first, int end, const Wanted& wanted, TxnId seen_below,
                    std::vector<Update>& updates) const {
    updates.clear();
    bool fits = true;
    for (std::size_t at = kSlotsOffset; fits && at < overlay_bytes(page_);) {
      const Row row = row_at(page_, at);
      at += row.bytes();
      const std::string_view payload(page_ + at - row.payload_bytes, row.payload_bytes);
      const int slot = row.packed_slot;
      if (row.is_new != 0) {
        return false;
      }
      if (slot < first || slot >= end) {
        continue;
      }
      Stamp stamp;
      if (row.is_pending == 0) {
        stamp = Stamp::of(payload);
        fits = value_of(payload).starts_with(wanted.lead);
        updates.push_back({slot, true, 0, value_of(payload)});
      } else {
        const LeafChange change = LeafChange::decode(payload);
        stamp = change.stamp;
        for_each_run(change.bytes, [&](std::size_t offset, std::string_view run) {
          fits = fits && offset >= wanted.lead.size() &&
                 Stamp::kLongBytes + offset + run.size() <= node_.layout().payload_head;
          updates.push_back({slot, false, offset, run});
        });
      }
      fits = fits && stamp.writer < seen_below && !stamp.deleted();
    }
    return fits;
  }
};

bool ColumnRun::try_take(const char* packed, Lasting lasting, const char* overlay, int first,
                         int end, const Wanted& wanted, TxnId seen_below) {
  const PackedNode node(packed);
  const PackedNode::Layout& layout = node.layout();
  const std::size_t bytes =
      (wanted.end_at != 0 ? layout.tails_end : layout.symbols_at) + PackedNode::kPaddingBytes;
  if (first >= end || bytes > pages::kPageBytes || node.newest_writer() >= seen_below ||
      !node.fits(wanted) || layout.payload_head < Stamp::kLongBytes + wanted.fixed_end ||
      layout.key_head < wanted.key_end || !all_live(node, first, end)) {
    return false;
  }
  if (!memory_) {
    memory_ = std::make_unique_for_overwrite<char[]>(pages::kPageBytes + pages::kMostOverlayBytes);
  }
  const std::size_t copied = lasting == Lasting::kYes ? 0 : bytes;
  char* const own_overlay = memory_.get() + copied;
  std::copy_n(overlay, PackedLeafView::overlay_bytes(overlay), own_overlay);
  if (!Overlay(packed, own_overlay).list_updates(first, end, wanted, seen_below, updates_)) {
    return false;
  }
  std::copy_n(packed, copied, memory_.get());
  node_ = lasting == Lasting::kYes ? packed : memory_.get();
  wanted_ = &wanted;
  first_ = first;
  end_ = end;
  rows_with_texts_ = 0;
  constexpr std::uint8_t kFlag = 0x80;
  for (std::size_t at = wanted.unflagged._Find_first(); at < Wanted::kNamedBytes;
       at = wanted.unflagged._Find_next(at)) {
    if (may_have_bits(at, kFlag)) {
      words_.resize(size());
      read_values(at, 1, words_);
      if (std::ranges::any_of(words_, [](std::uint64_t word) { return (word & kFlag) != 0; })) {
        clear();
        return false;
      }
    }
  }
  return true;
}

void ColumnRun::read_values(std::size_t offset, std::size_t bytes,
                            std::span<std::uint64_t> out) const {
  PackedNode(node_).read_column({false, Stamp::kLongBytes + offset, bytes}, first_, out);
  for (const Update& update : updates_) {
    if (const std::size_t row = update.slot - first_; row < out.size()) {
      out[row] =
          (update.is_whole ? 0 : out[row]) ^ overlap_with_word(update.bytes, update.offset, offset);
    }
  }
}

void ColumnRun::read_keys(std::size_t offset, std::span<std::uint64_t> out) const {
  PackedNode(node_).read_column({true, offset}, first_, out);
}

bool ColumnRun::may_have_bits(std::size_t offset, std::uint8_t bits) const {
  const auto shared = PackedNode(node_).shared_byte(Stamp::kLongBytes + offset);
  return (shared.value_or(bits) & bits) != 0 ||
         std::ranges::any_of(updates_, [&](const Update& update) {
           return offset - update.offset < update.bytes.size() &&
                  (update.bytes[offset - update.offset] & bits) != 0;
         });
}

bool ColumnRun::try_read_codes(std::size_t entries) {
  constexpr std::size_t kWordsInFront = Wanted::kNamedBytes / sizeof(std::uint64_t);
  const std::size_t start = wanted_->variable_start;
  const std::size_t end = PackedNode(node_).end_within_heads(*wanted_).value_or(0);
  const auto moves_end = [at = wanted_->end_at](const Update& update) {
    return !update.is_whole && update.offset < at + sizeof(Wanted::kEndMask) &&
           update.offset + update.bytes.size() > at;
  };
  if (end <= start || end > start + sizeof(std::uint64_t) ||
      std::ranges::any_of(updates_, moves_end)) {
    return false;
  }
  codes_.resize(kWordsInFront + entries);
  values_.resize(entries);
  read_values(start, end - start, std::span(codes_).last(entries));
  for (std::size_t row = 0; row < entries; ++row) {
    values_[row] = reinterpret_cast<const char*>(&codes_[kWordsInFront + row]) - start;
  }
  for (const Update& update : updates_) {
    if (const std::size_t row = update.slot - first_; update.is_whole && row < entries) {
      values_[row] = update.bytes.data();
    }
  }
  rows_with_texts_ = entries;
  return true;
}

// A value's variable bytes may begin in its head. Those go in front of its tail, and so over the
// key's tail, which has to be decoded first.
const char* const* ColumnRun::read_variable(std::size_t entries,
                                            std::span<const std::uint16_t> picked) {
  if (rows_with_texts_ >= entries || try_read_codes(entries)) {
    return values_.data();
  }
  const PackedNode node(node_);
  const PackedNode::Layout& layout = node.layout();
  const std::size_t head = layout.payload_head - Stamp::kLongBytes;
  const std::size_t in_head = head - std::min(head, wanted_->variable_start);
  const bool keys_have_tails = node.keys_have_tails();
  words_.resize(entries);
  values_.resize(entries);
  texts_.resize(Wanted::kNamedBytes + pages::kPageBytes);
  read_values(wanted_->end_at, sizeof(Wanted::kEndMask), words_);
  const auto for_each_replaced = [&](const auto& visit) {
    for (const Update& update : updates_) {
      if (const std::size_t row = update.slot - first_; update.is_whole && row < entries) {
        visit(row, update.bytes);
      }
    }
  };
  for_each_replaced([&](std::size_t row, std::string_view) { words_[row] = 0; });
  const auto for_each_row = [&](const auto& visit) {
    for (std::size_t i = 0, count = picked.empty() ? entries : picked.size(); i < count; ++i) {
      visit(picked.empty() ? i : picked[i]);
    }
  };

  tails_.resize(picked.empty() ? entries : picked.size());
  PackedNode::TailRead* read = tails_.data();
  char* to = texts_.data() + Wanted::kNamedBytes;
  const char* const limit = texts_.data() + texts_.size();
  const auto require = [this](bool is_sound) {
    if (!is_sound) [[unlikely]] {
      throw SqlError(sqlstate::kDataCorrupted, "page {} is malformed",
                     load<std::uint64_t>(node_ + sizeof(Lsn)));
    }
  };
  for_each_row([&](std::size_t row) {
    const int slot = first_ + static_cast<int>(row);
    const std::size_t of_key = keys_have_tails ? node.key_bytes(slot) - layout.key_head : 0;
    const std::size_t end = std::max<std::size_t>(words_[row] & Wanted::kEndMask, head);
    const std::size_t bytes = of_key + end - head;
    require(std::cmp_less_equal(in_head + bytes, limit - to));
    *read++ = {to + in_head, static_cast<std::uint32_t>(bytes), slot};
    values_[row] = to + in_head + of_key - head;
    to += in_head + bytes;
  });
  require(node.read_tails(tails_, limit));
  for (std::size_t offset = head - in_head; offset < head; offset += sizeof(std::uint64_t)) {
    const std::size_t bytes = std::min(head - offset, sizeof(std::uint64_t));
    read_values(offset, bytes, words_);
    for_each_row([&](std::size_t row) {
      std::memcpy(&texts_[values_[row] + offset - texts_.data()], &words_[row], bytes);
    });
  }
  for_each_replaced([&](std::size_t row, std::string_view value) { values_[row] = value.data(); });
  rows_with_texts_ = picked.empty() ? entries : 0;
  return values_.data();
}

}  // namespace baton::tree
