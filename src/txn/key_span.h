// Keys of one tree that a transaction has read or written, and the memory that sets of them take.
#pragma once

#include <absl/hash/hash.h>

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "txn/lock_budget.h"
#include "txn/types.h"

namespace baton::txn {

struct KeySpan {
  // What `last` is.
  enum class End : std::uint8_t { kOneKey, kIncluded, kExcluded, kOpen };

  static KeySpan of_key(TreeId tree, std::string_view key) { return {tree, key, key}; }
  static KeySpan of_range(TreeId tree, const KeyRange& range) {
    return {tree, range.lower, range.upper.value_or(""), range.upper ? End::kExcluded : End::kOpen};
  }

  // Whether `key` does not lie beyond it.
  bool reaches(std::string_view key) const {
    return end == End::kOpen || (end == End::kExcluded ? key < last : key <= last);
  }
  // The least bound that is beyond it, if there is one.
  std::optional<std::string> upper() const {
    if (end == End::kOpen) {
      return std::nullopt;
    }
    std::string bound(last);
    bound.append(end == End::kExcluded ? 0 : 1, '\0');
    return bound;
  }
  // Of the tree and the first key.
  std::uint16_t hash() const { return static_cast<std::uint16_t>(absl::HashOf(raw(tree), first)); }

  TreeId tree;
  std::string_view first;
  std::string_view last;
  End end = End::kOneKey;
  bool is_erased = false;  // Of a key that was written.
};

// How many bytes one set of keys may take before it has to grow coarser.
class KeyAllowance {
 public:
  // A short transaction never touches the shared budget.
  static constexpr std::size_t kFreeBytes = 4 << 10;

  KeyAllowance(LockBudget& budget, std::size_t most_bytes) : budget_(budget), most_(most_bytes) {}
  KeyAllowance(const KeyAllowance&) = delete;
  KeyAllowance& operator=(const KeyAllowance&) = delete;
  ~KeyAllowance() { reset(); }

  std::size_t bytes() const { return bytes_; }
  // Returns whether it covers so many, after growing if it may. Locks keep most of the budget.
  bool covers(std::size_t wanted) {
    for (; wanted > bytes_; bytes_ *= 2) {
      if (bytes_ >= most_ || budget_.used() + bytes_ > budget_.limit() / 4) {
        return false;
      }
      budget_.take(bytes_);
    }
    return true;
  }
  // Gives back all that it has grown by.
  void reset() {
    if (bytes_ != kFreeBytes) [[unlikely]] {
      budget_.give_back(std::exchange(bytes_, kFreeBytes) - kFreeBytes);
    }
  }

 private:
  LockBudget& budget_;
  const std::size_t most_;
  std::size_t bytes_ = kFreeBytes;
};

}  // namespace baton::txn
