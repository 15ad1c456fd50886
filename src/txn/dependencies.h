#pragma once

#include <atomic>

#include "base/ids.h"
#include "txn/types.h"

namespace baton::txn {

// The newest commits that a session has made, read, or been handed a lock by. Until they are saved,
// its replies could give them away, and a snapshot at the saved position would lack them.
struct Dependencies {
  Lsn existence{};
  Lsn contents{};  // Never below `existence`.

  Lsn of(Reveals reveals) const { return reveals == Reveals::kExistence ? existence : contents; }

  // Calls may overlap each other.
  void add(Reveals reveals, Lsn position) {
    raise(contents, position);
    if (reveals == Reveals::kExistence) {
      raise(existence, position);
    }
  }

  static void raise(Lsn& mark, Lsn position) {
    const std::atomic_ref shared(mark);
    for (Lsn seen = shared.load(std::memory_order_relaxed);
         seen < position && !shared.compare_exchange_weak(seen, position);) {
    }
  }
};

// What the holders of a lock depended on when they let it go. Thread-safe.
class LeftDependencies {
 public:
  void leave(const Dependencies& holder) { Dependencies::raise(position_, holder.contents); }
  void pass_to(Dependencies& heir) { heir.add(Reveals::kContents, std::atomic_ref(position_)); }

 private:
  Lsn position_{};
};

}  // namespace baton::txn
