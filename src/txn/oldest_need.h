// The first version page that the floor keeps, as the primary last found it by going page by page.
// Thread-safe.
//
// A search can miss that page, since a long transaction's pages lie among those of later ones.
#pragma once

#include <cstdint>
#include <mutex>
#include <optional>

#include "base/ids.h"
#include "base/spin_lock.h"

namespace baton::txn {

class OldestNeed {
 public:
  void note(TxnId floor, std::uint64_t page) {
    const std::scoped_lock lock(lock_);
    floor_ = floor;
    page_ = page;
  }
  // None unless that was the floor.
  std::optional<std::uint64_t> first_page_for(TxnId xmin) const {
    const std::scoped_lock lock(lock_);
    return floor_ == xmin ? page_ : std::nullopt;
  }

 private:
  mutable SpinLock lock_;
  TxnId floor_ GUARDED_BY_LOCK(lock_){};
  std::optional<std::uint64_t> page_ GUARDED_BY_LOCK(lock_);
};

}  // namespace baton::txn
