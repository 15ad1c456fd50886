#include "pages/key_filters.h"

#include <absl/hash/hash.h>

#include <algorithm>
#include <cmath>
#include <cstring>
#include <memory>
#include <mutex>
#include <ranges>
#include <span>
#include <vector>

namespace baton::pages {
namespace {

using FilterWord = std::uint32_t;
constexpr std::size_t kBitsInFilterWord = 8 * sizeof(FilterWord);

// These say "perhaps" for 2% and 30% of absent keys (journal/key-filters.md).
constexpr double kMostBitsForAKey = 8;
constexpr double kFewestBitsForAKey = 2.5;
// A filter is made again once its leaf has gained this share of keys, and made for half of that.
constexpr std::size_t kFilterGrowthDivisor = 4;

constexpr std::size_t kFilteredPages = 1 << 30;
constexpr std::size_t kChainsInBlock = kPageBytes / sizeof(std::uint32_t);
constexpr std::size_t kWordsInSlab = kPageBytes / sizeof(FilterWord);
constexpr std::size_t kMostFilterSlabs = UINT32_MAX / kWordsInSlab - 1;

std::size_t blocks_for_filters(std::size_t capacity) {
  constexpr std::size_t kLeftToTheSmallestPool = 64;
  constexpr std::size_t kShareDivisor = 6;
  return std::min((capacity - std::min(capacity, kLeftToTheSmallestPool)) / kShareDivisor,
                  kMostFilterSlabs);
}

std::uint64_t hash_for_filter(std::string_view key) { return absl::HashOf(key); }

}  // namespace

// Its bits follow it.
struct [[gnu::packed, gnu::aligned(sizeof(FilterWord))]] KeyFilters::Filter {
  static constexpr std::size_t kHeadWords = 5;
  static constexpr std::size_t kMostWords = UINT8_MAX;

  Lsn position;  // It has the keys that the page had then.
  std::uint32_t page;
  std::uint16_t spare_keys;
  std::uint8_t words;
  std::uint8_t probes : 7;
  bool is_current : 1;
  Place next = 0;  // In its chain.

  std::size_t all_words() const { return kHeadWords + words; }
  void copy_to(Filter& to) const { std::memmove(&to, this, all_words() * sizeof(FilterWord)); }

  // Stops, and returns false, once `visit` has for a word's index and a bit in it.
  template <typename Visit>
  bool all_bits(std::uint64_t hash, const Visit& visit) const {
    constexpr std::uint64_t kRemix = 0xD6E8FEB86659FD93;
    for (int probe = 0; probe < probes; ++probe) {
      hash = (hash ^ hash >> 32) * kRemix;
      const std::uint64_t bit = (hash >> 32) * words * kBitsInFilterWord >> 32;
      if (!visit(bit / kBitsInFilterWord, FilterWord{1} << bit % kBitsInFilterWord)) {
        return false;
      }
    }
    return true;
  }
  void add(std::uint64_t hash) {
    auto* bits = reinterpret_cast<FilterWord*>(this + 1);
    all_bits(hash, [bits](std::size_t word, FilterWord bit) { return (bits[word] |= bit) != 0; });
  }
  bool may_have(std::uint64_t hash) const {
    const auto* bits = reinterpret_cast<const FilterWord*>(this + 1);
    return all_bits(hash,
                    [bits](std::size_t word, FilterWord bit) { return (bits[word] & bit) != 0; });
  }
  void fill(std::span<const std::uint64_t> hashes) {
    constexpr double kProbesForABit = 0.6;
    constexpr double kMostProbes = 6;
    probes =
        static_cast<std::uint8_t>(std::clamp(std::round(kProbesForABit * words * kBitsInFilterWord /
                                                        static_cast<double>(hashes.size() + 1)),
                                             1.0, kMostProbes));
    std::memset(static_cast<void*>(this + 1), 0, words * sizeof(FilterWord));
    std::ranges::for_each(hashes, [this](std::uint64_t hash) { add(hash); });
  }
};

KeyFilters::KeyFilters(Frames& frames, ChunkPool& chunks, Use use)
    : frames_(frames),
      use_(frames.format() != nullptr && frames.format()->list_keys != nullptr ? use : Use::kNever),
      most_blocks_(blocks_for_filters(frames.capacity())),
      most_insert_bytes_(std::clamp<std::size_t>(frames.capacity() * 2, 4 << 10, 64 << 10)),
      directory_(kFilteredPages / kPagesInChain / kChainsInBlock * sizeof(void*)),
      slab_addresses_((kMostFilterSlabs + 1) * sizeof(void*)),
      bits_for_a_key_(kMostBitsForAKey) {
  static_assert(sizeof(Filter) == Filter::kHeadWords * sizeof(FilterWord));
  // Queues keep what they have once taken, and on a replica would take it long before a failover.
  chunks.leave_to_filters(is_in_use() ? most_blocks_ / 2 : 0);
}

KeyFilters::~KeyFilters() {
  for (Frame* frame : borrowed_) {
    frames_.give_back(*frame);
  }
}

// One answer pays for a few filters, so that they spread faster than reads alone would make them.
void KeyFilters::credit(TreeId tree) {
  constexpr std::int32_t kFiltersForOne = 8;
  constexpr std::int32_t kMostCredit = 4096;
  if (auto& credit = credit_of(tree);
      is_in_use() && credit.load(std::memory_order_relaxed) < kMostCredit) {
    credit.fetch_add(kFiltersForOne, std::memory_order_relaxed);
  }
}

bool KeyFilters::try_spend_credit(TreeId tree) {
  if (use_ == Use::kAlways) {
    return true;
  }
  auto& credit = credit_of(tree);
  std::int32_t seen = credit.load(std::memory_order_relaxed);
  while (seen > 0 && !credit.compare_exchange_weak(seen, seen - 1, std::memory_order_relaxed)) {
  }
  return seen > 0;
}

std::atomic<KeyFilters::Place>* KeyFilters::chain_of(PageId page) const {
  if (raw(page) >= kFilteredPages) {
    return nullptr;
  }
  const auto* blocks = reinterpret_cast<std::atomic<std::atomic<Place>*>*>(directory_.data());
  const std::size_t chain = raw(page) / kPagesInChain;
  std::atomic<Place>* block = blocks[chain / kChainsInBlock].load(std::memory_order_acquire);
  return block != nullptr ? block + chain % kChainsInBlock : nullptr;
}

bool KeyFilters::may_have_filter(PageId page) const {
  const std::atomic<Place>* chain = chain_of(page);
  return chain != nullptr && chain->load(std::memory_order_acquire) != 0;
}

KeyFilters::Filter& KeyFilters::filter_at(Place place) const {
  FilterWord* slab = reinterpret_cast<FilterWord**>(slab_addresses_.data())[place / kWordsInSlab];
  return *reinterpret_cast<Filter*>(slab + place % kWordsInSlab);
}

KeyFilters::Place KeyFilters::place_of(PageId page) const {
  Place place = may_have_filter(page) ? chain_of(page)->load() : 0;
  while (place != 0 && filter_at(place).page != raw(page)) {
    place = filter_at(place).next;
  }
  return place;
}

// It reads nothing at `from`, which may have been overwritten.
void KeyFilters::relink(PageId page, Place from, Place to) {
  Place before = chain_of(page)->load();
  if (before == from) {
    return chain_of(page)->store(to);
  }
  while (filter_at(before).next != from) {
    before = filter_at(before).next;
  }
  filter_at(before).next = to;
}

KeyFilters::Filter* KeyFilters::find(PageId page) const {
  const Place place = place_of(page);
  return place != 0 ? &filter_at(place) : nullptr;
}

KeyFilters::Filter* KeyFilters::find_current(PageId page) const {
  Filter* filter = find(page);
  return filter != nullptr && filter->is_current ? filter : nullptr;
}

void KeyFilters::drop(PageId page) {
  if (const Place place = place_of(page); place != 0) {
    live_words_ -= filter_at(place).all_words();
    relink(page, place, filter_at(place).next);
  }
}

void KeyFilters::doubt(PageId page) {
  if (may_have_filter(page)) {
    const std::scoped_lock lock(stripe_of(page).lock);
    if (Filter* filter = find(page)) {
      filter->is_current = false;
    }
  }
}

// A page that was only read, or only merged, has the keys that it came with.
bool KeyFilters::try_revive(PageId page, Lsn position) {
  const std::scoped_lock lock(stripe_of(page).lock);
  Filter* filter = find(page);
  if (filter != nullptr) {
    filter->is_current = filter->position == position && filter->spare_keys > 0;
  }
  return filter != nullptr && filter->is_current;
}

void KeyFilters::note_leaving(const Frame& frame) {
  const PageId page = frame.page();
  if (!is_in_use() || raw(page) >= kFilteredPages) {
    return;
  }
  const Lsn position = page_lsn(frame.data());
  if (may_have_filter(page) && try_revive(page, position)) {
    return;
  }
  const PageFormat& format = *frames_.format();
  if (const TreeId tree = frame.is_part() ? TreeId{} : format.tree_of_leaf(page, frame.data());
      tree == TreeId{} || !try_spend_credit(tree)) {
    if (may_have_filter(page)) {
      const std::scoped_lock lock(stripe_of(page).lock);
      drop(page);
    }
    return;
  }
  thread_local std::vector<std::uint64_t> hashes;
  hashes.clear();
  format.list_keys(frame.packed_bytes(), frame.data(),
                   [](std::string_view key) { hashes.push_back(hash_for_filter(key)); });
  const std::size_t spare = hashes.size() / kFilterGrowthDivisor + 1;
  const std::size_t keys = hashes.size() + spare / 2;
  const std::size_t words = std::clamp<std::size_t>(
      std::lround(static_cast<double>(keys) * bits_for_a_key_ / kBitsInFilterWord), 1,
      Filter::kMostWords);
  struct {
    Filter filter;
    std::array<FilterWord, Filter::kMostWords> bits;
  } made;
  made.filter = {position,
                 static_cast<std::uint32_t>(raw(page)),
                 static_cast<std::uint16_t>(spare),
                 static_cast<std::uint8_t>(words),
                 0,
                 true};
  if (!try_refill(made.filter, hashes)) {
    made.filter.fill(hashes);
    add(made.filter);
  }
}

// A page that goes in and out with a change or two should leave no trail of dead filters.
bool KeyFilters::try_refill(const Filter& head, std::span<const std::uint64_t> hashes) {
  const PageId page{head.page};
  const std::scoped_lock lock(stripe_of(page).lock);
  Filter* filter = find(page);
  if (filter == nullptr || filter->words * 8 < head.words * 7 ||
      filter->words * 2 > head.words * 3) {
    drop(page);
    return false;
  }
  filter->fill(hashes);
  filter->position = head.position;
  filter->spare_keys = filter->words < head.words ? head.spare_keys / 2 + 1 : head.spare_keys;
  filter->is_current = true;
  return true;
}

char* KeyFilters::borrow_block() {
  Frame* frame =
      borrowed_.size() < most_blocks_ ? frames_.try_take_free(Frames::Take::kLasting) : nullptr;
  if (frame == nullptr) {
    return nullptr;
  }
  borrowed_.push_back(frame);
  ++borrowed_blocks_;
  return frame->data();
}

// Moves the slab's live filters to its start, or drops them.
void KeyFilters::sweep(Slab& slab, bool keeps_live) {
  const Place first = slab.number * kWordsInSlab;
  const Place end = first + std::exchange(slab.used_words, 0);
  for (Place place = first; place < end;) {
    const Filter& filter = filter_at(place);
    const PageId page{filter.page};
    const std::scoped_lock lock(stripe_of(page).lock);
    const std::size_t words = filter.all_words();
    if (const bool is_live = place_of(page) == place; is_live && keeps_live) {
      filter.copy_to(filter_at(first + slab.used_words));
      relink(page, place, first + slab.used_words);
      slab.used_words += words;
    } else if (is_live) {
      drop(page);
    }
    place += words;
  }
}

// More memory is taken only while little is dead. Once there is no more, a few bits for every leaf
// spare more reads than many for some. So filters get smaller while live ones have to be dropped.
void KeyFilters::turn_to_next_slab() {
  constexpr double kDense = 0.9;
  constexpr double kSparse = 0.7;
  constexpr double kBitsChangedInATurn = 2;
  const double live = static_cast<double>(live_words_.load()) /
                      static_cast<double>(std::max<std::size_t>(slabs_.size(), 1) * kWordsInSlab);
  const bool is_dense = slabs_.empty() || live > kDense;
  if (is_dense && borrowed_.size() < most_blocks_) {
    if (char* block = borrow_block()) {
      const auto number = static_cast<std::uint32_t>(slabs_.size() + 1);
      reinterpret_cast<char**>(slab_addresses_.data())[number] = block;
      slabs_.push_back({number, 0});
    }
  } else if (!slabs_.empty()) {
    const double step = kBitsChangedInATurn / static_cast<double>(slabs_.size());
    bits_for_a_key_ = std::clamp(bits_for_a_key_ + (is_dense         ? -step
                                                    : live < kSparse ? step
                                                                     : 0),
                                 kFewestBitsForAKey, kMostBitsForAKey);
    slabs_.push_back(slabs_.front());
    slabs_.pop_front();
    sweep(slabs_.back(), !is_dense);
  }
}

// Does nothing if there is no memory.
void KeyFilters::add(const Filter& made) {
  const PageId page{made.page};
  const std::scoped_lock lock(space_lock_);
  if (chain_of(page) == nullptr) {
    char* block = borrow_block();
    if (block == nullptr) {
      return;
    }
    std::memset(block, 0, kPageBytes);
    auto* blocks = reinterpret_cast<std::atomic<char*>*>(directory_.data());
    blocks[raw(page) / kPagesInChain / kChainsInBlock] = block;
  }
  constexpr int kMostTurns = 4;
  for (int turns = 0; slabs_.empty() || slabs_.back().used_words + made.all_words() > kWordsInSlab;
       ++turns) {
    if (turns == kMostTurns) {
      return;
    }
    turn_to_next_slab();
  }
  Slab& slab = slabs_.back();
  const Place place = slab.number * kWordsInSlab + slab.used_words;
  slab.used_words += made.all_words();
  live_words_ += made.all_words();
  made.copy_to(filter_at(place));
  const std::scoped_lock page_lock(stripe_of(page).lock);
  filter_at(place).next = chain_of(page)->load();
  chain_of(page)->store(place);
}

// Recovery may give a page a change that it has already.
void KeyFilters::note_change(PageId page, Lsn position, std::string_view change) {
  if (!may_have_filter(page)) {
    return;
  }
  const KeyEffect effect = frames_.format()->effect_on_keys(change);
  const std::scoped_lock lock(stripe_of(page).lock);
  Filter* filter = find_current(page);
  if (filter == nullptr) {
    return;
  }
  if (!effect.is_known) {
    return drop(page);
  }
  if (effect.added) {
    filter->add(hash_for_filter(*effect.added));
    filter->spare_keys -= filter->spare_keys > 0 ? 1 : 0;
  }
  filter->position = std::max(Lsn{filter->position}, position);
}

void KeyFilters::note_own_insert(PageId page, Lsn position, std::string_view change) {
  note_change(page, position, change);
  if (!may_have_filter(page) || change.size() > most_insert_bytes_ / 2) {
    return;
  }
  Insert insert{page, position, std::string(change)};
  Stripe& stripe = stripe_of(page);
  const std::scoped_lock lock(stripe.lock);
  if (find_current(page) == nullptr) {
    return;
  }
  stripe.insert_bytes += sizeof(Insert) + change.size();
  stripe.inserts.push_back(std::move(insert));
  for (; stripe.insert_bytes > most_insert_bytes_; stripe.inserts.pop_front()) {
    stripe.insert_bytes -= sizeof(Insert) + stripe.inserts.front().change.size();
  }
}

bool KeyFilters::lacks(PageId page, std::string_view key) const {
  std::string unused;
  return ask(page, key, unused) == Answer::kAbsent;
}

KeyFilters::Answer KeyFilters::ask(PageId page, std::string_view key, std::string& change) const {
  if (!may_have_filter(page)) {
    return Answer::kPerhaps;
  }
  const std::uint64_t hash = hash_for_filter(key);
  Stripe& stripe = stripe_of(page);
  const std::scoped_lock lock(stripe.lock);
  const Filter* filter = find_current(page);
  if (filter == nullptr) {
    return Answer::kPerhaps;
  }
  if (!filter->may_have(hash)) {
    return Answer::kAbsent;
  }
  for (const Insert& insert : std::views::reverse(stripe.inserts)) {
    if (insert.page == page && insert.position == filter->position &&
        frames_.format()->effect_on_keys(insert.change).added == key) {
      change = insert.change;
      return Answer::kJustInserted;
    }
  }
  return Answer::kPerhaps;
}

}  // namespace baton::pages
