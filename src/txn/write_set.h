// The keys that a transaction has written, at any isolation level, packed as RecentWrites keeps
// them. Not thread-safe.
//
// Invariant: it covers every key that was added and not cut off. When memory is short, the keys of
// the trees that have most become one range for each.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <cstring>
#include <string>

#include "txn/key_span.h"

namespace baton::txn {

// Reads packed spans, one at a time.
class PackedSpans {
 public:
  struct Head {
    TreeId tree;
    std::uint16_t hash;
    std::uint16_t first_bytes;
    std::uint16_t last_bytes;  // Zero for one key.
    KeySpan::End end;
    bool is_erased;
  };

  explicit PackedSpans(std::string_view bytes) : rest_(bytes) {}

  // Moves to the next. Returns false at the end.
  bool advance() {
    if (rest_.empty()) {
      return false;
    }
    std::memcpy(&head_, rest_.data(), sizeof head_);
    keys_ = rest_.data() + sizeof head_;
    rest_.remove_prefix(sizeof head_ + head_.first_bytes + head_.last_bytes);
    return true;
  }
  const Head& head() const { return head_; }
  KeySpan span() const {
    const std::string_view first(keys_, head_.first_bytes);
    const std::string_view last(first.end(), head_.last_bytes);
    return {head_.tree, first, head_.end == KeySpan::End::kOneKey ? first : last, head_.end,
            head_.is_erased};
  }

 private:
  std::string_view rest_;
  Head head_{};
  const char* keys_ = nullptr;
};

class WriteSet {
 public:
  explicit WriteSet(LockBudget& budget);

  // Its bounds are keys that a tree can hold, and its end is not kExcluded.
  void add(const KeySpan& span);
  // If that key was the last to be added, it counts as erased.
  void count_as_erased(TreeId tree, std::string_view key);

  struct Mark {
    std::size_t bytes = 0;
    std::uint32_t coarsenings = 0;
  };
  Mark mark() const { return {packed_.size(), coarsenings_}; }
  // Takes out what has been added since, unless that has become part of a range.
  void cut_to(const Mark& mark);

  // Gives all that has been added since the last call, and maybe more.
  void take_news(absl::FunctionRef<void(const KeySpan&)> take);
  // All of it, for PackedSpans. Only clear() may follow.
  std::string_view pack();
  void clear();

 private:
  struct Hull {
    KeySpan span(TreeId tree) const;
    void widen(const KeySpan& span);

    std::string first;
    std::string last;
    bool is_open = false;
  };

  void append(const KeySpan& span);
  void coarsen();

  KeyAllowance allowance_;
  std::string packed_;
  std::size_t last_at_ = 0;  // Where the last span starts, unless that has been cut off.
  std::size_t taken_bytes_ = 0;
  std::uint32_t coarsenings_ = 0;
  absl::flat_hash_map<TreeId, Hull> hulls_;  // Those trees have nothing in `packed_`.
};

}  // namespace baton::txn
