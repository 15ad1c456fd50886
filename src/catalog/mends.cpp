#include "catalog/mends.h"

#include <mutex>

#include "catalog/partitions.h"
#include "runtime/task.h"
#include "runtime/wait_event.h"
#include "txn/store.h"

namespace baton::catalog {

void Mends::note_sound(Oid table) {
  const std::scoped_lock lock(lock_);
  if (!are_done_) {
    sound_.insert(table);
  }
}

bool Mends::is_sound(Oid table) const {
  const std::scoped_lock lock(lock_);
  return are_done_ || sound_.contains(table);
}

// The wait is bounded, since the waiter may hold a lock that the mend is waiting for.
void Mends::await(const Catalog& catalog, std::span<const Oid> tables,
                  txn::Transaction& writer) const {
  if (!writer.store().is_primary()) {
    return;
  }
  const Deadline lock_deadline = writer.lock_deadline();
  const Deadline last = after(std::chrono::seconds(10));
  const auto await_one = [&](const Table& table) {
    static constexpr runtime::WaitEvent kWait{"Lock", "relation"};
    const runtime::Waiting waiting(kWait);
    while (!is_sound(table.oid)) {
      if (Clock::now() >= lock_deadline) {
        throw txn::lock_timed_out();
      }
      if (Clock::now() >= last) {
        throw SqlError(sqlstate::kObjectNotInPrerequisiteState, "table \"{}\" awaits its upgrade",
                       table.name)
            .with_hint("The new primary is mending such tables one by one. Try again.");
      }
      runtime::sleep_for(std::chrono::milliseconds(10), runtime::Interruptible::kYes);
    }
  };
  for (const Oid oid : tables) {
    for (const Table* table : family_of(catalog, catalog.table(oid))) {
      if (is_needed != nullptr && !is_sound(table->oid) && is_needed(*table, catalog)) {
        await_one(*table);
      }
    }
  }
}

void Mends::keep_index_states(std::uint64_t shape, std::string states) {
  const std::scoped_lock lock(lock_);
  if (states.empty()) {
    index_states_.erase(shape);  // Those of a change that was undone.
  } else {
    index_states_[shape] = std::move(states);
  }
}

std::string Mends::index_states(std::uint64_t shape) const {
  const std::scoped_lock lock(lock_);
  const auto found = index_states_.find(shape);
  return found != index_states_.end() ? found->second : "";
}

}  // namespace baton::catalog
