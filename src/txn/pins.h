// Tracks the snapshots in use on this node, and the floor that cleanup works below. Thread-safe.
//
// Invariant: the floor never passes the xmin of a pin that has not been revoked.
//
// Raising the floor holds every shard's lock at once, and a pin below the floor is refused. A scan
// that went shard by shard could pass an importer's shard before its pin was there, reach the
// exporter's after it had gone, and so miss both.
#pragma once

#include <array>
#include <atomic>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/spin_lock.h"
#include "runtime/sync.h"
#include "txn/commit_order.h"
#include "txn/snapshot.h"

namespace baton::txn {

enum class Revocation { kNone, kRetentionLimit, kLeaseLapsed };

class Pin;

class PinRegistry {
 public:
  struct Holder {
    std::string owner;
    TxnId xmin;
    Deadline since;
  };

  // How often the races that the locking closes were entered.
  struct Counters {
    std::atomic<std::uint64_t> imports_during_raise = 0;
    std::atomic<std::uint64_t> imports_below_floor = 0;
    std::atomic<std::uint64_t> revocations = 0;
  };

  PinRegistry(CommitOrder& order, TxnId floor) : order_(order), floor_(floor) {}

  // `owner` must outlive the pin.
  Pin pin_published(const std::string& owner);
  // None if the floor has passed the snapshot.
  std::optional<Pin> pin(std::shared_ptr<const Snapshot> snapshot, const std::string& owner);

  // Keeps the floor at or below `xmin`, in place of that holder's last call, as for a replica's
  // oldest snapshot. If the floor has passed that, holds it where it is and returns false.
  bool hold(const std::string& holder, TxnId xmin);
  // Ends that hold, if there is one.
  void release(const std::string& holder);

  TxnId floor() const { return floor_; }
  // The least xmin of the pins, the holds and the published snapshot.
  TxnId horizon();
  // Raises the floor to the horizon, and returns it.
  TxnId raise_floor();
  // Raises the floor whatever is in the way, and revokes the pins that it passes. `floor` must not
  // be above the published xmin.
  void force_floor(TxnId floor, Revocation cause);

  std::vector<Holder> holders();
  const Counters& counters() const { return counters_; }

 private:
  friend class Pin;

  struct Slot {
    std::shared_ptr<const Snapshot> snapshot;
    const std::string* owner = nullptr;
    Deadline since;
    std::atomic<Revocation> revocation = Revocation::kNone;
  };
  struct alignas(kCacheLineBytes) Shard {
    SpinLock lock;
    std::list<Slot> pinned;
    std::list<Slot> spare;
    // A copy for this shard's threads, so that they count references to it among themselves.
    std::shared_ptr<const Snapshot> published;
  };
  struct Hold {
    TxnId xmin;
    Deadline since;
  };
  class Everything;

  Shard& own_shard();
  std::optional<Pin> add(Shard& shard, std::shared_ptr<const Snapshot> snapshot,
                         const std::string& owner);
  TxnId least_xmin(TxnId published_xmin) const;

  CommitOrder& order_;
  std::atomic<TxnId> floor_;  // Written with every lock held.
  std::atomic<bool> raising_ = false;
  Counters counters_;
  std::array<Shard, 32> shards_;
  runtime::Mutex holds_mutex_;
  std::map<std::string, Hold> holds_;  // Guarded by holds_mutex_.
};

// Keeps cleanup from what one snapshot sees. Only the registry makes one.
class [[nodiscard]] Pin {
 public:
  Pin(Pin&& other) noexcept : shard_(std::exchange(other.shard_, nullptr)), slot_(other.slot_) {}
  ~Pin();

  const Snapshot& snapshot() const { return *slot_->snapshot; }
  const std::shared_ptr<const Snapshot>& shared_snapshot() const { return slot_->snapshot; }

  // Call after copying from a page and before interpreting the copy. Throws 40001 if the pin has
  // been revoked, since the copy may then lack versions that the snapshot sees.
  void check() const {
    if (slot_->revocation.load() != Revocation::kNone) [[unlikely]] {
      throw_revoked();
    }
  }

 private:
  friend class PinRegistry;
  using Slots = std::list<PinRegistry::Slot>;

  Pin(PinRegistry::Shard& shard, Slots::iterator slot) : shard_(&shard), slot_(slot) {}
  [[noreturn]] void throw_revoked() const;

  PinRegistry::Shard* shard_;
  Slots::iterator slot_;
};

}  // namespace baton::txn
