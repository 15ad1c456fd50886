// One view's way to a tree's stripes (tree/stripe_cache.h).
//
// A stripe is *steady* once a scan has read all of it and found that every entry's newest version
// was by a writer that had finished in its saved snapshot. Until the stripe changes, that snapshot
// and all later ones see the same entries there, and so can share whatever is made of them.
//
// A stripe that has changed since a snapshot is still steady for that snapshot alone, under another
// name that no change affects. It gets one if many of its rows had to be rebuilt from old versions.
//
// Invariant: only a view for which a stripe is steady finds or keeps anything else of it. The view
// was taken before the Stripe was, so each change that it may see has been counted.
#pragma once

#include <optional>
#include <string_view>

#include "tree/stripe_cache.h"
#include "txn/view.h"

namespace baton::txn {

class Scan;
using tree::Stripe;

class SteadyStripe {
 public:
  using Note = tree::StripeCache::Note;

  std::size_t entries() const { return entries_; }
  // Whether it is read often enough to be worth chunks.
  bool is_popular() const { return is_popular_; }

  // As in StripeCache. The tag is not zero.
  std::optional<Note> find(std::uint64_t tag) const { return cache_.find(stripe_, tag); }
  void keep(std::uint64_t tag, const Note& note, std::string_view bytes) const {
    ++cache_.columns_made;
    cache_.keep(stripe_, tag, note, bytes);
  }
  bool copy_bytes(std::uint64_t tag, const Note& note, char* to) const {
    return cache_.copy_bytes(stripe_, tag, note, to);
  }
  KeyRange range() const { return {stripe_.lower, stripe_.upper}; }

  void count_as_read() const { ++cache_.stripes_read; }
  void count_as_skipped() const { ++cache_.stripes_skipped; }

 private:
  friend class Stripes;
  SteadyStripe(tree::StripeCache& cache, Stripe stripe, std::size_t entries, bool is_popular)
      : cache_(cache), stripe_(std::move(stripe)), entries_(entries), is_popular_(is_popular) {}

  tree::StripeCache& cache_;
  Stripe stripe_;
  std::size_t entries_;
  bool is_popular_;
};

class Stripes {
 public:
  explicit Stripes(const TreeView& tree) : view_(tree.view()), tree_(tree) {}

  // None if the tree has only one leaf, or is not the store's.
  std::optional<Stripe> at(std::string_view key) const;
  // If it gives one, all of the stripe counts as read, even if its bounds then rule it out.
  std::optional<SteadyStripe> if_steady(const Stripe& stripe) const;
  // For a scan that has read exactly its keys since pause_at(), which came after at().
  void note_read(const Stripe& stripe, const Scan& scan) const;

  // For planning: about what share of them were steady for the last scan. Zero for a tree that is
  // too large for much of it to be kept.
  double steady_share(double entries) const;

 private:
  std::optional<SteadyStripe> find(const Stripe& stripe) const;
  std::optional<SteadyStripe> find_for_view(const Stripe& stripe) const;
  void note(const Stripe& stripe, std::size_t entries) const;

  const View& view_;
  TreeView tree_;
};

}  // namespace baton::txn
