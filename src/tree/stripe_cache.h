// What scans have worked out about stripes, which are runs of neighbouring leaves under one parent.
// It keeps a small note under each tag that they choose, and with it any bytes. Thread-safe.
//
// Notes have a fixed table. Bytes live in the pool's scratch pages, and leave the pool as any other
// pages do when they are not used.
//
// Invariant: what is found for a Stripe was kept for one with the same leaves and entries.
// - Every change advances a count for its page, while the page is latched or after the change was
//   queued. Pages may share a count, which only makes more stripes look changed.
// - A Stripe has its parent's count, and the sum of its leaves'. The first fixes which leaves those
//   are, and then the second can only grow.
// - A scan takes its Stripe before it reads the leaves, or else checks the marks of those that it
// has
//   copied ahead. So it has seen each change that was counted.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "base/spin_lock.h"
#include "pages/buffer_pool.h"

namespace baton::tree {

struct Forest;

struct Stripe {
  TreeId tree{};
  PageId parent{};
  int number = 0;  // Under that parent.
  std::uint64_t changes = 0;
  std::string lower;
  std::optional<std::string> upper;
};

// The one that covers the key, or that lies about that far through the tree, from 0 to 1. None if
// the root is a leaf.
std::optional<Stripe> stripe_at(Forest& forest, TreeId tree, std::string_view key);
std::optional<Stripe> stripe_near(Forest& forest, TreeId tree, double fraction);

class StripeCache {
 public:
  struct Note {
    std::array<std::int64_t, 2> numbers{};  // These two mean whatever the caller likes.
    std::uint16_t kind = 0;
    std::uint16_t misses = 0;  // How often its bytes were looked for, and were gone.
    std::uint32_t bytes = 0;
    PageId first_page{};
  };

  explicit StripeCache(pages::BufferPool& pool);

  // False until a stripe has been asked for. A change that finds it so is already in its page.
  bool is_in_use() const { return is_in_use_.load(); }
  void note_change(PageId page) {
    if (is_in_use()) {
      ++changes_to(page);
    }
  }
  void prefetch_change(PageId page) const {
    if (is_in_use()) {
      __builtin_prefetch(&changes_to(page), 1);
    }
  }
  // It differs from an earlier one if the page may have changed meanwhile.
  std::uint64_t mark_of(PageId page) const {
    return is_in_use() ? std::uint64_t{changes_to(page).load()} + 1 : 0;
  }
  // Of that child. None if the parent has changed.
  std::optional<Stripe> stripe_of(const pages::ReadGuard& parent, int slot);

  std::optional<Note> find(const Stripe& stripe, std::uint64_t tag);
  // Never waits. If the pool has no room, the note is kept and the bytes are gone at once.
  void keep(const Stripe& stripe, std::uint64_t tag, Note note, std::string_view bytes = {});
  // Returns false if they are gone.
  bool copy_bytes(const Stripe& stripe, std::uint64_t tag, const Note& note, char* to);

  // For its users to count.
  std::atomic<std::uint64_t> columns_made = 0;
  std::atomic<std::uint64_t> stripes_read = 0;
  std::atomic<std::uint64_t> stripes_skipped = 0;

 private:
  struct Name {
    TreeId tree;
    std::uint64_t place;
    std::uint64_t tag;

    bool operator==(const Name&) const = default;
  };
  struct Line {
    Name name;
    std::uint64_t changes;
    Note note;
  };
  static constexpr std::size_t kLinesInSet = 8;
  using Set = std::array<Line, kLinesInSet>;  // The last to be used comes first.

  std::atomic<std::uint32_t>& changes_to(PageId page) const {
    return changes_[raw(page) & (changes_.size() - 1)];
  }
  // Passes `use` the line with that name, or else the one to give up, and the name.
  template <typename Use>
  void with_line(const Stripe& stripe, std::uint64_t tag, const Use& use);

  pages::BufferPool& pool_;
  const int leaves_in_stripe_;
  const io::Mapping set_memory_;
  const std::span<Set> sets_;
  std::array<SpinLock, 64> locks_;
  std::atomic<std::uint64_t> next_page_;
  const io::Mapping change_memory_;
  alignas(kCacheLineBytes) const std::span<std::atomic<std::uint32_t>> changes_;
  std::atomic<bool> is_in_use_ = false;
};

}  // namespace baton::tree
