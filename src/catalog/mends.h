// What this node has mended since it came to lead, of the keys and values that the previous release
// may have worked out differently (sql/bind/corrections.h). Thread-safe.
//
// Invariant: while that release may lead, only the node that has mended a table trusts it, and only
// for as long as it leads. So nothing of this is stored, and a table takes no writes before its
// mend.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <atomic>
#include <string>

#include "base/spin_lock.h"
#include "catalog/catalog.h"
#include "txn/transaction.h"

namespace baton::catalog {

class Mends {
 public:
  // Whether a table has such keys or values. Set it before any session starts.
  bool (*is_needed)(const Table& table, const Catalog& catalog) = nullptr;

  void note_sound(Oid table);
  void note_all_sound() { are_done_ = true; }
  bool are_done() const { return are_done_; }
  // Waits a while for those of these tables and their partitions. Throws 55000 or 55P03.
  // The mend needs their locks, so call it before taking those.
  void await(const Catalog& catalog, std::span<const Oid> tables, txn::Transaction& writer) const;

  // The true states of the indexes that a stored shape calls postponed, by its fingerprint.
  void keep_index_states(std::uint64_t shape, std::string states);
  std::string index_states(std::uint64_t shape) const;

 private:
  bool is_sound(Oid table) const;

  std::atomic<bool> are_done_ = false;
  mutable SpinLock lock_;
  absl::flat_hash_set<Oid> sound_ GUARDED_BY_LOCK(lock_);
  absl::flat_hash_map<std::uint64_t, std::string> index_states_ GUARDED_BY_LOCK(lock_);
};

}  // namespace baton::catalog
