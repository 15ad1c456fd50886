// Keys that a serializable transaction has read, present or absent. Not thread-safe.
//
// Invariant: it covers every key that was added and not forgotten. When memory is short,
// neighbouring ranges are joined, which can only add conflicts.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <bitset>
#include <optional>
#include <string>

#include "txn/key_span.h"
#include "txn/write_set.h"

namespace baton::txn {

class ReadSet {
 public:
  explicit ReadSet(LockBudget& budget);

  bool empty() const { return ranges_ == 0; }
  enum class Erases : bool { kConflict, kAreHarmless };
  void add(const KeySpan& span, Erases erases = Erases::kConflict);
  // Takes the key out of what was added with kAreHarmless.
  void cut_out(TreeId tree, std::string_view key);
  // Adds all of another, and clears that.
  void take(ReadSet& other);
  // Whether the key stands by itself, and has surely been added only once.
  bool has_only_once(TreeId tree, std::string_view key) const;
  // Takes the key out, if it stands by itself.
  void forget(TreeId tree, std::string_view key);
  void clear();

  // Whether it has any key of the span that `written` is at.
  bool overlaps(const PackedSpans& written) const {
    const PackedSpans::Head& head = written.head();
    const bool may = head.end == KeySpan::End::kOneKey
                         ? keys_[head.hash % keys_.size()] || with_ranges_[bit_of(head.tree)]
                         : with_any_[bit_of(head.tree)];
    return may && (overlaps(head.tree, written.span()) ||
                   (!head.is_erased && overlaps(lenient(head.tree), written.span())));
  }

 private:
  using Upper = std::optional<std::string>;  // Excluded. None is beyond every key.
  // By their lower bounds. No two overlap or touch.
  using Ranges = absl::btree_map<std::string, Upper, std::less<>>;
  struct Tree {
    Ranges ranges;
    bool has_repeats = false;
  };

  // The name under which a tree's ranges are kept if erases are harmless. Both have one bit.
  static TreeId lenient(TreeId tree) { return TreeId{raw(tree) | std::uint64_t{1} << 63}; }
  static std::size_t bit_of(TreeId tree) { return (raw(tree) << 1) * 0x9E3779B97F4A7C15 >> 58; }
  bool overlaps(TreeId name, const KeySpan& span) const;
  void insert(Tree& tree, const KeySpan& span);
  Ranges::iterator erase(Ranges& ranges, Ranges::iterator range);
  void keep_within_allowance();

  KeyAllowance allowance_;
  absl::flat_hash_map<TreeId, Tree> trees_;
  std::size_t ranges_ = 0;
  std::size_t bytes_ = 0;
  // Filters, by which nearly every written key is passed over.
  std::bitset<1024> keys_;
  std::bitset<64> with_ranges_;
  std::bitset<64> with_any_;
};

}  // namespace baton::txn
