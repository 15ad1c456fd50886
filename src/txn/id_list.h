// Transaction IDs in rising order, as a value.
//
// Invariant: a copy takes a bounded amount of new memory, since copies share all but the newest few
// hundred. Otherwise open writers, which each hold a list of all the others, would need memory by
// the square of their number.
#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cstddef>
#include <memory>
#include <vector>

#include "base/ids.h"

namespace baton::txn {

class IdList {
 public:
  bool empty() const { return !older_ && newest_.empty(); }
  TxnId front() const { return older_ ? older_->front().ids->front() : newest_.front(); }
  bool contains(TxnId id) const {
    return is_older(id) ? older_contains(id) : std::ranges::binary_search(newest_, id);
  }
  std::vector<TxnId> list() const;

  // It must be greater than all the others.
  void push_back(TxnId id) {
    newest_.push_back(id);
    if (newest_.size() > 2 * kIdsInPart) [[unlikely]] {
      share_a_part();
    }
  }
  // Returns whether it was there.
  bool erase(TxnId id);

 private:
  static constexpr std::size_t kIdsInPart = 128;

  struct Part {
    TxnId last;
    std::shared_ptr<const std::vector<TxnId>> ids;  // Never empty.
  };
  using Parts = std::vector<Part>;

  static Part part_of(std::vector<TxnId> ids);
  bool is_older(TxnId id) const { return older_ && id <= older_->back().last; }
  bool older_contains(TxnId id) const;
  bool erase_older(TxnId id);
  void share_a_part();

  std::shared_ptr<const Parts> older_;  // Null if there are none.
  absl::InlinedVector<TxnId, 16> newest_;
};

}  // namespace baton::txn
