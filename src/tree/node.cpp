#include "tree/node.h"

#include <cstring>

#include "base/check.h"

namespace baton::tree {
namespace {

using pages::kPageBytes;

std::size_t common_prefix(std::string_view a, std::string_view b) {
  return std::ranges::mismatch(a, b).in1 - a.begin();
}

// Most keys begin with a 64-bit integer, which settles the comparison without a call.
bool is_before(std::string_view a, std::string_view b) {
  using Word = std::uint64_t;
  if (a.size() >= sizeof(Word) && b.size() >= sizeof(Word)) {
    const Word first_a = __builtin_bswap64(load<Word>(a.data()));
    const Word first_b = __builtin_bswap64(load<Word>(b.data()));
    if (first_a != first_b) {
      return first_a < first_b;
    }
  }
  return a < b;
}

}  // namespace

Fences NodeView::fences() const {
  const std::size_t lower_bytes = header().lower_bytes;
  const std::size_t upper_bytes = header().upper_bytes;
  const char* lower = page_ + kPageBytes - lower_bytes;
  Fences fences{.lower = {lower, lower_bytes}};
  if (header().has_upper != 0) {
    fences.upper.emplace(lower - upper_bytes, upper_bytes);
  }
  return fences;
}

std::uint32_t NodeView::head_of(std::string_view key) const {
  const std::size_t prefix = header().prefix;
  if (key.size() >= prefix + sizeof(std::uint32_t)) {
    return __builtin_bswap32(load<std::uint32_t>(key.data() + prefix));
  }
  std::uint32_t head = 0;
  for (std::size_t i = prefix; i < prefix + sizeof head; ++i) {
    head = head << 8 | (i < key.size() ? static_cast<std::uint8_t>(key[i]) : 0);
  }
  return head;
}

int NodeView::lower_bound(std::string_view wanted) const {
  // Rising keys all go to the end of the last node, where the fences share no prefix.
  if (header().has_upper == 0 && count() > 0 && is_before(key(count() - 1), wanted)) {
    return count();
  }
  const std::uint32_t head = head_of(wanted);
  int low = 0;
  for (int high = count(); low < high;) {
    const int middle = (low + high) / 2;
    const std::uint32_t other = slots()[middle].head;
    const bool before = other != head ? other < head : is_before(key(middle), wanted);
    low = before ? middle + 1 : low;
    high = before ? high : middle;
  }
  return low;
}

int NodeView::guess_slot(std::string_view wanted) const {
  return std::ranges::lower_bound(slots(), slots() + count(), head_of(wanted), {}, &Slot::head) -
         slots();
}

std::string_view NodeView::front() const {
  return {page_ + kTreeOffset, sizeof(Header) + count() * sizeof(Slot)};
}

std::string_view NodeView::back() const {
  return {page_ + header().heap, kPageBytes - header().heap};
}

void Node::reset(TreeId tree, int level, const Fences& fences) {
  const std::string_view upper = fences.upper.value_or("");
  const auto fence_bytes = static_cast<std::uint16_t>(fences.lower.size() + upper.size());
  header() = {.tree = tree,
              .heap = static_cast<std::uint16_t>(kPageBytes - fence_bytes),
              .live = fence_bytes,
              .prefix = static_cast<std::uint16_t>(common_prefix(fences.lower, upper)),
              .lower_bytes = static_cast<std::uint16_t>(fences.lower.size()),
              .upper_bytes = static_cast<std::uint16_t>(upper.size()),
              .level = static_cast<std::uint8_t>(level),
              .has_upper = fences.upper.has_value()};
  std::ranges::copy(fences.lower, std::ranges::copy(upper, bytes_ + header().heap).out);
}

void Node::refence(const Fences& fences) {
  PageBuffer buffer;
  Node rebuilt(buffer.bytes);
  rebuilt.reset(tree(), level(), fences);
  int first = 0;
  int end = count();
  while (first < end && key(first) < fences.lower) {
    ++first;
  }
  while (first < end && fences.upper && key(end - 1) >= *fences.upper) {
    --end;
  }
  for (int slot = first; slot < end; ++slot) {
    rebuilt.place(slot - first, key(slot), payload(slot));
  }
  rebuilt.header().run_next = header().run_next - first;
  rebuilt.header().run_length = header().run_length;
  // Pages are compressed on disk, so stale bytes in the middle would take space.
  std::fill(std::ranges::copy(rebuilt.front(), bytes_ + kTreeOffset).out, bytes_ + kPageBytes, 0);
  std::ranges::copy(rebuilt.back(), bytes_ + kPageBytes - rebuilt.back().size());
}

void Node::place(int slot, std::string_view key, std::string_view payload) {
  const std::size_t bytes = entry_bytes(key.size(), payload.size());
  CHECK(slot <= count() && bytes <= free_bytes(), "an entry does not fit its page");
  if (kSlotsOffset + count() * sizeof(Slot) + bytes > header().heap) {
    refence(fences());  // Closes the gaps that removed cells left.
  }
  header().heap -= bytes - sizeof(Slot);
  header().live += bytes - sizeof(Slot);
  char* cell = bytes_ + header().heap;
  store(cell, static_cast<std::uint16_t>(payload.size()));
  std::ranges::copy(payload, std::ranges::copy(key, cell + kLengthBytes).out);
  std::memmove(slots() + slot + 1, slots() + slot, (count() - slot) * sizeof(Slot));
  slots()[slot] = {head_of(key), header().heap, static_cast<std::uint16_t>(key.size())};
  ++header().count;
}

void Node::insert(int slot, std::string_view key, std::string_view payload) {
  place(slot, key, payload);
  header().run_length = slot == header().run_next ? std::min(header().run_length + 1, kLongRun) : 0;
  header().run_next = slot + 1;
}

void Node::replace(int slot, std::string_view replacement) {
  CHECK(slot < count(), "slot {} is past the page's end", slot);
  if (replacement.size() == payload(slot).size()) {
    std::ranges::copy(replacement, payload_data(slot));
    return;
  }
  const std::string kept_key(key(slot));
  remove(slot, 1);
  place(slot, kept_key, replacement);
}

void Node::remove(int first, int removed) {
  const int end = first + removed;
  CHECK(end <= count(), "slot {} is past the page's end", end);
  for (int slot = first; slot < end; ++slot) {
    header().live -= entry_bytes(slot) - sizeof(Slot);
  }
  std::memmove(slots() + first, slots() + end, (count() - end) * sizeof(Slot));
  header().count -= removed;
}

std::string_view separator_between(std::string_view left, std::string_view right) {
  return right.substr(0, common_prefix(left, right) + 1);
}

}  // namespace baton::tree
