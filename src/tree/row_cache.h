// Entries that batches of lookups have found in packed leaves, kept apart from those leaves. A row
// takes a thirtieth of its leaf's memory, so a join to scattered rows reads far less. Thread-safe.
//
// It lives in the pool's scratch pages, up to an eighth of it. They are never written, and leave
// the pool as any others do when they are not used.
//
// Invariant: a row that is found here is its entry's newest version.
// - A versioned change forgets its row, while the leaf is latched or after the change was queued.
// - Any other change names only slots, so it advances a count for its page at that same moment.
//   A row is good only while that count is what it was.
// - A row is added with its scratch page latched, and only if its leaf is then still unchanged.
//   Otherwise a change could forget the row first, and the old one be added after it.
#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "pages/buffer_pool.h"
#include "tree/stamp.h"

namespace baton::tree {

class RowCache {
 public:
  explicit RowCache(pages::BufferPool& pool);

  // False until a row has been offered.
  bool is_in_use() const { return is_in_use_.load(); }

  // The scratch page that would have the row.
  PageId page_of(TreeId tree, std::string_view key) const { return place_of(tree, key).page; }
  // Starts to load the head of the row's bin into the CPU's cache.
  void prefetch(TreeId tree, std::string_view key) const;
  // Gives a bit for each key that find() may well have, and starts to load what it will read.
  static constexpr std::size_t kMostSifted = 64;
  std::uint64_t sift(TreeId tree, std::span<const std::string_view> keys) const;
  // As copy_entry(), but absence says nothing.
  bool find(TreeId tree, std::string_view key, Stamp& stamp, std::string& value) const;
  // For what was just copied out of that leaf. Never waits, and may do nothing.
  void offer(PageId leaf, absl::FunctionRef<bool()> is_unchanged, TreeId tree, std::string_view key,
             const Stamp& stamp, std::string_view value);
  void offer(const pages::ReadGuard& leaf, TreeId tree, std::string_view key, const Stamp& stamp,
             std::string_view value) {
    offer(leaf.id(), [&] { return leaf.valid(); }, tree, key, stamp, value);
  }

  void forget(TreeId tree, std::string_view key) {
    if (is_in_use()) [[unlikely]] {
      remove(tree, key);
    }
  }
  void forget(PageId page) { ++changes_to(raw(page)); }
  void forget(TreeId tree) { ++changes_to(~raw(tree)); }

  std::atomic<std::uint64_t> hits = 0;  // For its users to count.

 private:
  struct Place {
    PageId page;
    std::size_t offset;
    std::uint8_t tag;
  };

  Place place_of(TreeId tree, std::string_view key) const;
  std::atomic<std::uint32_t>& changes_to(std::uint64_t what) const {
    return changes_[what & (changes_.size() - 1)];
  }
  std::uint32_t changes_around(TreeId tree, PageId leaf) const {
    return changes_to(~raw(tree)).load() + changes_to(raw(leaf)).load();
  }
  void remove(TreeId tree, std::string_view key);

  pages::BufferPool& pool_;
  const std::size_t bins_;
  const io::Mapping change_memory_;
  const std::span<std::atomic<std::uint32_t>> changes_;  // Pages and trees share them.
  alignas(kCacheLineBytes) std::atomic<bool> is_in_use_ = false;
};

}  // namespace baton::tree
