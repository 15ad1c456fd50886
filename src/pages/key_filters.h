// For a leaf that has left the pool, a Bloom filter of its keys, so that a key can be proved absent
// with no read. It also keeps the last few inserts that went to such leaves unread, since their
// writers soon come back for them. Thread-safe. Nothing here waits, and nothing is stored.
//
// Invariant: a *current* filter has every key that has an entry in its leaf, be that deleted,
// uncommitted or only queued. A leaf changes in the pool or by a change that waits beside it, so:
// - a filter becomes current only as its leaf leaves the pool, under the leaf's latch;
// - it is doubted as the leaf comes back, before anyone can change that;
// - a change that waits beside the leaf is noted here, or else the filter is doubted.
// One that is doubted or missing says "perhaps" (models/key_filter.pml).
//
// Filters lie in blocks that are borrowed from the pool, up to a sixth of it, and half of that out
// of the queues' share. Then the oldest give way, and new ones are smaller. A tree gets filters
// only while it earns them, by wanting keys that it lacks.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <deque>
#include <span>
#include <string>
#include <string_view>

#include "base/spin_lock.h"
#include "io/memory.h"
#include "pages/chunk_pool.h"
#include "pages/frames.h"

namespace baton::pages {

class KeyFilters {
 public:
  enum class Use { kNever, kWhenEarned, kAlways };
  KeyFilters(Frames& frames, ChunkPool& chunks, Use use);
  KeyFilters(const KeyFilters&) = delete;
  KeyFilters& operator=(const KeyFilters&) = delete;
  ~KeyFilters();

  // ---- Which trees get them ----

  // Whether this node makes any.
  bool is_in_use() const { return use_ != Use::kNever; }
  // Whether the tree's leaves may have them. A wrong answer only costs time.
  bool serves(TreeId tree) const {
    return use_ == Use::kAlways || credit_of(tree).load(std::memory_order_relaxed) > 0;
  }
  // A key that the tree lacks was wanted from a leaf that was not in the pool.
  void credit(TreeId tree);

  // ---- What happens to a leaf ----

  // Call with the frame latched, just before it leaves the table. It may hold any page.
  void note_leaving(const Frame& frame);
  // Call before the page can change in any way that note_change() is not told of.
  void doubt(PageId page);
  // Call while the page is kept out of the pool, for a change that will wait beside it.
  void note_change(PageId page, Lsn position, std::string_view change);
  // The same for a primary's own insert, which ask() can then give back for a while.
  void note_own_insert(PageId page, Lsn position, std::string_view change);

  // ---- Questions. Each answer was true of the page at some moment during the call ----

  // Whether the page is proved to have no entry with the key.
  bool lacks(PageId page, std::string_view key) const;
  enum class Answer { kAbsent, kPerhaps, kJustInserted };
  // With kJustInserted, `change` is the insert, and the page has had no change since.
  Answer ask(PageId page, std::string_view key, std::string& change) const;

  // How much of the pool they have.
  std::size_t bytes() const { return borrowed_blocks_.load() * kPageBytes; }

 private:
  struct Filter;
  // Where a filter lies: its block's number from one, and its offset, in words.
  using Place = std::uint32_t;
  // Most pages have no filter, so the filters of so many neighbours form one chain.
  static constexpr std::size_t kPagesInChain = 8;
  struct Insert {
    PageId page;
    Lsn position;
    std::string change;
  };
  // Its lock guards the filters and the chains of its pages.
  struct alignas(kCacheLineBytes) Stripe {
    SpinLock lock;
    std::deque<Insert> inserts GUARDED_BY_LOCK(lock);  // Oldest first.
    std::size_t insert_bytes GUARDED_BY_LOCK(lock) = 0;
  };
  struct Slab {
    std::uint32_t number;
    std::uint32_t used_words;
  };

  std::atomic<std::int32_t>& credit_of(TreeId tree) const {
    constexpr std::uint64_t kSpread = 0x9E3779B97F4A7C15;
    return credits_[raw(tree) * kSpread >> (64 - kCreditBits)];
  }
  Stripe& stripe_of(PageId page) const {
    return stripes_[raw(page) / kPagesInChain % stripes_.size()];
  }
  // The start of the page's chain. Null if no page near it has had a filter.
  std::atomic<Place>* chain_of(PageId page) const;
  // Takes no lock, so a no may be stale unless the caller keeps the page from leaving.
  bool may_have_filter(PageId page) const;
  Filter& filter_at(Place place) const;
  // These five need the page's stripe. The first gives zero if it has no filter.
  Place place_of(PageId page) const;
  void relink(PageId page, Place from, Place to);
  Filter* find(PageId page) const;
  Filter* find_current(PageId page) const;
  void drop(PageId page);

  bool try_revive(PageId page, Lsn position);
  bool try_spend_credit(TreeId tree);
  bool try_refill(const Filter& head, std::span<const std::uint64_t> hashes);
  void add(const Filter& made);
  char* borrow_block() REQUIRES_LOCK(space_lock_);
  void sweep(Slab& slab, bool keeps_live) REQUIRES_LOCK(space_lock_);
  void turn_to_next_slab() REQUIRES_LOCK(space_lock_);

  static constexpr int kCreditBits = 10;

  Frames& frames_;
  const Use use_;
  const std::size_t most_blocks_;
  const std::size_t most_insert_bytes_;  // In a stripe.
  const io::Mapping directory_;  // For each run of pages, the block with their chains' starts.
  const io::Mapping slab_addresses_;
  mutable std::array<std::atomic<std::int32_t>, 1 << kCreditBits> credits_{};  // Trees share them.
  mutable std::array<Stripe, 32> stripes_;

  SpinLock space_lock_;  // Taken before a stripe's.
  std::deque<Frame*> borrowed_ GUARDED_BY_LOCK(space_lock_);
  std::deque<Slab> slabs_ GUARDED_BY_LOCK(space_lock_);  // Oldest first.
  std::atomic<double> bits_for_a_key_;                   // In new filters.
  std::atomic<std::size_t> borrowed_blocks_ = 0;
  std::atomic<std::size_t> live_words_ = 0;
};

}  // namespace baton::pages
