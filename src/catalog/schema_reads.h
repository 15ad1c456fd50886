// What a serializable writer has read of the catalog. Catalogs are cached, so that passes no
// TreeView. Not thread-safe, but for the calls without arguments.
//
// Invariant: a change counts as harmless only if the transaction has looked at the catalog by no
// other way than its plans, and those could not have used what was changed.
//
// What a schema change has locked is not noted here. Nor are privileges, which are checked against
// the newest catalog at every isolation level.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <atomic>
#include <tuple>

#include "catalog/catalog.h"

namespace baton::catalog {

class SchemaReads {
 public:
  bool empty() const { return kinds_ == 0; }
  // Whether a plan may have read rows, the catalog's included.
  bool may_have_read_rows() const { return (kinds_ & ~kPlan) != 0 || !relations_.empty(); }
  // It has run a plan, which may use any type or schema.
  void note_plan() { note(kPlan); }
  void note_relation(Oid relation) {
    note(kPlan);
    relations_.insert(relation);
  }
  // A schema change has read that revision of a relation, and holds no lock on it.
  void note_unlocked(Oid relation, std::uint64_t revision) {
    note(kUnlocked);
    unlocked_.try_emplace(relation, revision);
  }
  // It has chosen among the routines of that name, which in `committed` are these.
  void note_overloads(const std::string& name, const Catalog& committed);
  // It has run a user's routine, whose declarations may take their types from any table.
  void note_routine() { note(kPlan | kRoutine); }
  // It may have learnt of any object in its snapshot, or that there is none with some name.
  void note_all() { note(kAll); }
  // The same, of whichever catalog was the newest at some time since it began.
  void note_all_of_newest() { note(kAllOfNewest); }
  void clear();

  // Call if the catalog has changed since the transaction began. Throws 40001 unless all that it
  // has read is the same in `newest`. `seen` is its snapshot's, or null if it has none.
  void require_same(const Catalog* seen, const Catalog& newest, Lsn newest_version);

 private:
  enum Kind : unsigned { kPlan = 1, kRoutine = 2, kAll = 4, kAllOfNewest = 8, kUnlocked = 16 };

  void note(unsigned kinds) {
    if ((kinds_.load(std::memory_order_relaxed) & kinds) != kinds) {
      kinds_ |= kinds;
    }
  }
  bool has(Kind kind) const { return (kinds_ & kind) != 0; }
  bool has_used(const Catalog& seen, const Table& changed) const;
  bool may_have_used_as_type(const Catalog& seen, Oid relation) const;
  bool may_have_used(const Catalog& seen, const Catalog& newest, const Shape& changed) const;

  std::atomic<unsigned> kinds_ = 0;
  absl::flat_hash_set<Oid> relations_;
  absl::flat_hash_map<Oid, std::uint64_t> unlocked_;  // With the revision that was read.
  absl::flat_hash_map<std::string, std::vector<Oid>> overloads_;
  // What require_same() last passed. The reads only grow, so their numbers stand for them.
  std::tuple<Lsn, unsigned, std::size_t, std::size_t> passed_;
};

}  // namespace baton::catalog
