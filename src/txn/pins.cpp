#include "txn/pins.h"

#include <algorithm>
#include <mutex>

#include "base/check.h"
#include "base/error.h"
#include "base/schedule_point.h"
#include "runtime/task.h"

namespace baton::txn {

// Excludes every change to the pins and the holds.
class PinRegistry::Everything {
 public:
  explicit Everything(PinRegistry& registry) : registry_(registry), holds_(registry.holds_mutex_) {
    for (Shard& shard : registry_.shards_) {
      shard.lock.lock();
    }
  }
  Everything(const Everything&) = delete;
  Everything& operator=(const Everything&) = delete;
  ~Everything() {
    for (Shard& shard : registry_.shards_) {
      shard.lock.unlock();
    }
  }

 private:
  PinRegistry& registry_;
  std::scoped_lock<runtime::Mutex> holds_;
};

PinRegistry::Shard& PinRegistry::own_shard() {
  return shards_[runtime::thread_index() % shards_.size()];
}

std::optional<Pin> PinRegistry::add(Shard& shard, std::shared_ptr<const Snapshot> snapshot,
                                    const std::string& owner) {
  if (snapshot->horizon() < floor_) {
    return std::nullopt;
  }
  if (shard.spare.empty()) {
    shard.spare.emplace_back();
  }
  shard.pinned.splice(shard.pinned.begin(), shard.spare, shard.spare.begin());
  Slot& slot = shard.pinned.front();
  slot.snapshot = std::move(snapshot);
  slot.owner = &owner;
  slot.since = Clock::now();
  slot.revocation.store(Revocation::kNone, std::memory_order_relaxed);
  return Pin(shard, shard.pinned.begin());
}

Pin PinRegistry::pin_published(const std::string& owner) {
  order_.publish_saved();
  Shard& shard = own_shard();
  const std::scoped_lock lock(shard.lock);
  order_.refresh(shard.published);
  std::optional<Pin> pin = add(shard, shard.published, owner);
  CHECK(pin, "the floor passed the published snapshot");
  return std::move(*pin);
}

std::optional<Pin> PinRegistry::pin(std::shared_ptr<const Snapshot> snapshot,
                                    const std::string& owner) {
  schedule_point("pins.before_import");
  counters_.imports_during_raise += raising_ ? 1 : 0;
  Shard& shard = own_shard();
  const std::scoped_lock lock(shard.lock);
  counters_.imports_below_floor += snapshot->horizon() < floor_ ? 1 : 0;
  return add(shard, std::move(snapshot), owner);
}

bool PinRegistry::hold(const std::string& holder, TxnId xmin) {
  const std::scoped_lock lock(holds_mutex_);
  const TxnId held = std::max(xmin, floor_.load());
  const auto [hold, added] = holds_.try_emplace(holder);
  if (added || hold->second.xmin != held) {
    hold->second = {held, Clock::now()};
  }
  return held == xmin;
}

void PinRegistry::release(const std::string& holder) {
  const std::scoped_lock lock(holds_mutex_);
  holds_.erase(holder);
}

TxnId PinRegistry::least_xmin(TxnId published_xmin) const {
  TxnId least = published_xmin;
  for (const auto& [holder, hold] : holds_) {
    least = std::min(least, hold.xmin);
  }
  for (const Shard& shard : shards_) {
    for (const Slot& slot : shard.pinned) {
      if (slot.revocation == Revocation::kNone) {
        least = std::min(least, slot.snapshot->horizon());
      }
    }
    schedule_point("pins.horizon_passed_shard");
  }
  return std::max(least, floor_.load());
}

TxnId PinRegistry::horizon() {
  const TxnId published_xmin = order_.published()->horizon();
  const Everything locked(*this);
  return least_xmin(published_xmin);
}

TxnId PinRegistry::raise_floor() {
  const TxnId published_xmin = order_.published()->horizon();
  raising_ = true;
  const Everything locked(*this);
  floor_ = least_xmin(published_xmin);
  raising_ = false;
  return floor_;
}

void PinRegistry::force_floor(TxnId floor, Revocation cause) {
  const Everything locked(*this);
  floor_ = std::max(floor, floor_.load());
  for (Shard& shard : shards_) {
    for (Slot& slot : shard.pinned) {
      if (slot.snapshot->horizon() < floor && slot.revocation == Revocation::kNone) {
        slot.revocation = cause;
        ++counters_.revocations;
      }
    }
  }
}

std::vector<PinRegistry::Holder> PinRegistry::holders() {
  std::vector<Holder> holders;
  for (Shard& shard : shards_) {
    const std::scoped_lock lock(shard.lock);
    for (const Slot& slot : shard.pinned) {
      if (slot.revocation == Revocation::kNone) {
        holders.push_back({*slot.owner, slot.snapshot->horizon(), slot.since});
      }
    }
  }
  const std::scoped_lock lock(holds_mutex_);
  for (const auto& [holder, hold] : holds_) {
    holders.push_back({holder, hold.xmin, hold.since});
  }
  return holders;
}

Pin::~Pin() {
  if (shard_ != nullptr) {
    const std::scoped_lock lock(shard_->lock);
    slot_->snapshot.reset();
    shard_->spare.splice(shard_->spare.begin(), shard_->pinned, slot_);
  }
}

void Pin::throw_revoked() const {
  if (slot_->revocation == Revocation::kRetentionLimit) {
    throw SqlError(sqlstate::kSerializationFailure, "snapshot too old")
        .with_detail("The old row versions that it kept reached the retention limit.")
        .with_hint("Retry the transaction. End snapshots sooner, or raise the limit.");
  }
  throw SqlError(sqlstate::kSerializationFailure,
                 "canceling statement due to conflict with recovery")
      .with_detail(
          "This replica's lease lapsed while it was cut off from the primary, which then removed "
          "row versions that the snapshot needs.")
      .with_hint("Retry the transaction.");
}

}  // namespace baton::txn
