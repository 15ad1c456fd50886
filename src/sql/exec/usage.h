// How often a node's tables and indexes were used, and how its transactions ended. Thread-safe.
//
// Each worker counts in cache lines of its own, and a reader adds them up.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <atomic>
#include <cstdint>
#include <memory>
#include <utility>

#include "base/cpu.h"
#include "base/spin_lock.h"
#include "catalog/catalog.h"

namespace baton::sql::exec {

class Usage {
 public:
  // A table's scans are those that no index serves.
  enum Use : std::uint8_t { kScans, kRowsRead, kInserted, kUpdated, kDeleted, kUses };
  enum Event : std::uint8_t { kCommit, kRollback, kDeadlock, kLostSnapshot, kEvents };

  template <std::size_t kSize>
  struct alignas(kCacheLineBytes) Counters {
    void add(std::size_t which, std::uint64_t count = 1) {
      values[which].fetch_add(count, std::memory_order_relaxed);
    }
    std::array<std::atomic<std::uint64_t>, kSize> values{};
  };
  using UsesPtr = std::shared_ptr<Counters<kUses>>;

  using Relation = std::pair<catalog::Oid, catalog::Oid>;  // A table, and one of its indexes or 0.
  using Uses = std::array<std::uint64_t, kUses>;
  struct Totals {
    absl::flat_hash_map<Relation, Uses> relations;
    Uses by_tables{};  // These two include what has been dropped.
    Uses by_indexes{};
    std::array<std::uint64_t, kEvents> events{};
  };

  // The calling worker's. Keep it for as long as a plan's operators. `usage` may be null.
  static UsesPtr uses_of(Usage* usage, Relation relation, const catalog::Catalog& catalog);
  void count(Event event) { own_shard().events.add(event); }

  Totals totals();
  void reset();

 private:
  struct Shard {
    Counters<kEvents> events;
    SpinLock lock;
    absl::flat_hash_map<Relation, UsesPtr> relations GUARDED_BY_LOCK(lock);
    std::size_t forget_at GUARDED_BY_LOCK(lock) = 0;
    std::array<Uses, 2> of_dropped GUARDED_BY_LOCK(lock){};  // Tables, then indexes.
  };

  Shard& own_shard();
  static void forget_dropped(Shard& shard, Relation newest, const catalog::Catalog& catalog)
      REQUIRES_LOCK(shard.lock);

  std::array<Shard, 64> shards_;
};

}  // namespace baton::sql::exec
