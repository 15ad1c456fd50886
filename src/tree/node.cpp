#include "tree/node.h"

#include <cstring>
#include <memory>

#include "base/short_bytes.h"
#include "tree/misfit.h"

namespace baton::tree {
namespace {

using pages::kPageBytes;

std::size_t common_prefix(std::string_view a, std::string_view b) {
  return std::ranges::mismatch(a, b).in1 - a.begin();
}

using Word = std::uint64_t;

// A key's first eight bytes, padded with zeros. Most keys begin with a 64-bit integer, so this
// settles a comparison without a call.
Word first_word(std::string_view key) {
  if (key.size() >= sizeof(Word)) [[likely]] {
    return __builtin_bswap64(load<Word>(key.data()));
  }
  Word word = 0;
  for (std::size_t i = 0; i < key.size(); ++i) {
    word |= Word{static_cast<std::uint8_t>(key[i])} << (56 - 8 * i);
  }
  return word;
}

// The same for a key in a page, where the bytes before it may be read. Separators are short.
Word first_word_in_page(std::string_view key) {
  const std::size_t missing = sizeof(Word) - std::min(key.size(), sizeof(Word));
  return key.empty() ? 0 : __builtin_bswap64(load<Word>(key.data() - missing)) << 8 * missing;
}

bool is_before(std::string_view a, std::string_view b, Word first_b) {
  const Word first_a = first_word_in_page(a);
  if (first_a != first_b) [[likely]] {
    return first_a < first_b;
  }
  return a.size() <= sizeof(Word) || b.size() <= sizeof(Word) ? a.size() < b.size() : a < b;
}

// The first index from `low` up to `high` that fails the test. The branches are hard to predict,
// but on a page that is not in the cache, guessing starts the next miss early.
template <typename Test>
int first_failing(int low, int high, const Test& test) {
  while (low < high) {
    const int middle = (low + high) / 2;
    if (test(middle)) {
      low = middle + 1;
    } else {
      high = middle;
    }
  }
  return low;
}

// The same from zero up to `end`. It steps away from the guess, twice as far each time, so a poor
// one at most doubles the search.
template <typename Test>
int first_failing_near(int guess, int end, const Test& test) {
  int step = 1;
  if (guess < end && test(guess)) {
    for (; guess + step < end && test(guess + step); step *= 2) {
      guess += step;
    }
    return first_failing(guess + 1, std::min(guess + step, end), test);
  }
  for (; guess - step >= 0 && !test(guess - step); step *= 2) {
    guess -= step;
  }
  return first_failing(std::max(guess - step + 1, 0), guess, test);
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

int NodeView::lower_bound(std::string_view wanted) const {
  const int end = count();
  const auto precedes = [this, wanted, word = first_word(wanted)](int slot) {
    return is_before(key(slot), wanted, word);
  };
  // Rising keys all go to the end of the last node, where the fences share no prefix.
  if (header().has_upper == 0 && end > 0 && precedes(end - 1)) {
    return end;
  }
  // There, as in every root, the heads of 64-bit numbers are all alike.
  if (end > 2 && slots()[1].head == slots()[end - 1].head) {
    const Word least = first_word_in_page(key(1));
    const auto spread = static_cast<std::uint32_t>(first_word_in_page(key(end - 1)) - least);
    const Word above = first_word(wanted) - least;
    return above < spread ? first_failing_near(1 + above * (end - 2) / spread, end, precedes)
                          : first_failing(0, end, precedes);
  }
  const std::uint32_t head = head_of(wanted);
  const int first = guess_slot(wanted);
  if (first >= end || slots()[first].head != head) {
    return first;
  }
  const auto shares_head = [&](int slot) { return slots()[slot].head == head; };
  const bool is_alone = first + 1 == end || !shares_head(first + 1);
  return first_failing(first, is_alone ? first + 1 : first_failing(first, end, shares_head),
                       precedes);
}

int NodeView::estimate_slot(std::string_view wanted) const {
  const int last = std::max(count() - 1, 0);
  const std::uint32_t head = head_of(wanted);
  const std::uint32_t least = slots()[0].head;
  const std::uint32_t greatest = slots()[last].head;
  if (head <= least || head >= greatest) {
    return head <= least ? 0 : last;
  }
  return static_cast<int>(std::uint64_t{head - least} * last / (greatest - least));
}

int NodeView::guess_slot(std::string_view wanted) const {
  return first_failing_near(
      estimate_slot(wanted), count(),
      [this, head = head_of(wanted)](int slot) { return slots()[slot].head < head; });
}

bool NodeView::copy_entry_to(int slot, char* page) const {
  const std::size_t start = key(slot).data() - kLengthBytes - page_;
  const std::size_t end = payload(slot).end() - page_;
  const std::size_t place = kSlotsOffset + slot * sizeof(Slot);
  if (start > end || end > kPageBytes || place + sizeof(Slot) > kPageBytes) {
    return false;
  }
  std::copy_n(page_ + place, sizeof(Slot), page + place);
  std::copy(page_ + start, page_ + end, page + start);
  return true;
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
  copy_bytes(fences.lower, copy_bytes(upper, bytes_ + header().heap));
}

void Node::refence(const Fences& fences) {
  const auto buffer = std::make_unique_for_overwrite<PageBuffer>();
  Node rebuilt(buffer->bytes);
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
  rebuilt.raise_settled(settled_below());
  // Pages are compressed on disk, so stale bytes in the middle would take space.
  std::fill(copy_bytes(rebuilt.front(), bytes_ + kTreeOffset), bytes_ + kPageBytes, '\0');
  copy_bytes(rebuilt.back(), bytes_ + kPageBytes - rebuilt.back().size());
}

void Node::place(int slot, std::string_view key, std::string_view payload) {
  const std::size_t bytes = entry_bytes(key.size(), payload.size());
  CHECK_FITS(slot <= count() && bytes <= free_bytes(), "an entry does not fit its page");
  if (kSlotsOffset + count() * sizeof(Slot) + bytes > header().heap) {
    refence(fences());  // Closes the gaps that removed cells left.
  }
  header().heap -= bytes - sizeof(Slot);
  header().live += bytes - sizeof(Slot);
  char* cell = bytes_ + header().heap;
  store(cell, static_cast<std::uint16_t>(payload.size()));
  copy_bytes(payload, copy_few(key, cell + kLengthBytes));
  std::copy_backward(slots() + slot, slots() + count(), slots() + count() + 1);
  slots()[slot] = {head_of(key), header().heap, static_cast<std::uint16_t>(key.size())};
  ++header().count;
}

void Node::insert(int slot, std::string_view key, std::string_view payload) {
  place(slot, key, payload);
  extend_run(header(), slot);
}

void Node::replace(int slot, std::string_view replacement) {
  CHECK_FITS(slot < count(), "slot {} is past the page's end", slot);
  if (replacement.size() == payload(slot).size()) {
    copy_bytes(replacement, payload_data(slot));
    return;
  }
  const std::string kept_key(key(slot));
  remove(slot, 1);
  place(slot, kept_key, replacement);
}

void Node::remove(int first, int removed) {
  const int end = first + removed;
  CHECK_FITS(end <= count(), "slot {} is past the page's end", end);
  for (int slot = first; slot < end; ++slot) {
    header().live -= entry_bytes(slot) - sizeof(Slot);
  }
  std::memmove(slots() + first, slots() + end, (count() - end) * sizeof(Slot));
  header().count -= removed;
}

std::string_view separator_between(std::string_view left, std::string_view right) {
  return right.substr(0, std::max(common_prefix(left, right) + 1, sizeof(std::uint64_t)));
}

}  // namespace baton::tree
