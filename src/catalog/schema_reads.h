// What a serializable writer has read of the catalog. Catalogs are cached, so that passes no
// TreeView. Not thread-safe, but for the calls without arguments.
//
// Invariant: a change counts as harmless only if the transaction has looked at the catalog by no
// other way than its plans, and those could not have used what was changed.
//
// A schema change that succeeds holds locks, and privileges are checked against the newest catalog
// at every isolation level. So neither is noted here.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <atomic>

#include "catalog/catalog.h"

namespace baton::catalog {

class SchemaReads {
 public:
  bool empty() const { return kinds_ == 0; }
  // It has run a plan, which may use any type or schema.
  void note_plan() { note(kPlan); }
  void note_relation(Oid relation) {
    note(kPlan);
    relations_.insert(relation);
  }
  // It has run a user's routine, whose declarations may take their types from any table.
  void note_routine() { note(kPlan | kRoutine); }
  // It may have learnt of any object in its snapshot, or that there is none with some name.
  void note_all() { note(kAll); }
  // The same, of whichever catalog was the newest at some time since it began.
  void note_all_of_newest() { note(kAllOfNewest); }
  void clear();

  // Call if the catalog has changed since the transaction began. Throws 40001 unless all that it
  // has read is the same in `newest`. `seen` is its snapshot's, or null if it has none.
  void require_same(const Catalog* seen, const Catalog& newest) const;

 private:
  enum Kind : unsigned { kPlan = 1, kRoutine = 2, kAll = 4, kAllOfNewest = 8 };

  void note(unsigned kinds) {
    if ((kinds_.load(std::memory_order_relaxed) & kinds) != kinds) {
      kinds_ |= kinds;
    }
  }
  bool has(Kind kind) const { return (kinds_ & kind) != 0; }
  bool has_used(const Catalog& seen, const Table& changed) const;
  bool may_have_used(const Catalog& seen, const Shape& changed) const;

  std::atomic<unsigned> kinds_ = 0;
  absl::flat_hash_set<Oid> relations_;
};

}  // namespace baton::catalog
