#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <bit>
#include <cstdint>
#include <span>
#include <vector>

#include "base/ids.h"
#include "sql/bound/expr.h"

namespace baton::sql::bound {

class ColumnSet {
 public:
  ColumnSet() = default;
  explicit ColumnSet(std::span<const ColumnId> ids) { add(ids); }

  void add(ColumnId id) {
    const std::size_t word = raw(id) / 64;
    if (word >= words_.size()) {
      words_.resize(word + 1);
    }
    words_[word] |= bit(id);
  }
  void add(std::span<const ColumnId> ids) {
    for (const ColumnId id : ids) {
      add(id);
    }
  }
  void add(const ColumnSet& other) {
    words_.resize(std::max(words_.size(), other.words_.size()));
    for (std::size_t i = 0; i < other.words_.size(); ++i) {
      words_[i] |= other.words_[i];
    }
  }

  bool contains(ColumnId id) const { return (word(raw(id) / 64) & bit(id)) != 0; }
  bool contains(const ColumnSet& other) const { return (other - *this).empty(); }
  bool overlaps(const ColumnSet& other) const { return !(*this & other).empty(); }
  bool empty() const {
    return std::ranges::all_of(words_, [](std::uint64_t bits) { return bits == 0; });
  }

  friend ColumnSet operator|(ColumnSet left, const ColumnSet& right) {
    left.add(right);
    return left;
  }
  friend ColumnSet operator&(ColumnSet left, const ColumnSet& right) {
    for (std::size_t i = 0; i < left.words_.size(); ++i) {
      left.words_[i] &= right.word(i);
    }
    return left;
  }
  friend ColumnSet operator-(ColumnSet left, const ColumnSet& right) {
    for (std::size_t i = 0; i < left.words_.size(); ++i) {
      left.words_[i] &= ~right.word(i);
    }
    return left;
  }

  // In rising order.
  std::vector<ColumnId> list() const {
    std::vector<ColumnId> ids;
    for (std::size_t i = 0; i < words_.size(); ++i) {
      for (std::uint64_t bits = words_[i]; bits != 0; bits &= bits - 1) {
        ids.push_back(static_cast<ColumnId>(i * 64 + std::countr_zero(bits)));
      }
    }
    return ids;
  }

 private:
  static std::uint64_t bit(ColumnId id) { return std::uint64_t{1} << (raw(id) % 64); }
  std::uint64_t word(std::size_t index) const { return index < words_.size() ? words_[index] : 0; }

  absl::InlinedVector<std::uint64_t, 2> words_;
};

}  // namespace baton::sql::bound
