// What one look at a whole statement has shown of its writes, before it changes a row.
//
// Invariant: a writer takes a shortcut only where this allows it. It may hold entries back, check a
// key early, or act for many parents at once, but only if nobody could tell. The answers cover all
// partitions, whether or not a row has reached them yet.
#pragma once

#include <span>
#include <vector>

#include "catalog/key_reach.h"

namespace baton::catalog {

class StatementWrites {
 public:
  // Nothing has been shown, so nothing is allowed.
  StatementWrites() = default;
  static const StatementWrites& unknown();
  // Takes the changes of each writer, and whether the statement's own expressions can call a user's
  // function. Any volatility counts, since a stable function may call a volatile one.
  StatementWrites(const Catalog& catalog, std::span<const RowChanges> writers, bool calls_routines);

  // Between two rows. It may look in any index, and change any row.
  bool runs_user_code() const { return runs_user_code_; }
  // Or queue triggers, which then show the order of the actions.
  bool actions_run_user_code() const { return actions_run_user_code_; }
  // Whether it can matter how the rows of its writers are interleaved.
  bool writers_interact() const { return writers_interact_; }
  // Whether a second writer may change the table's rows, or look in its indexes.
  bool is_shared(const Catalog& catalog, const Table& table) const;
  // Whether the key's parents may go, and its children be changed for that.
  bool is_contested(const ForeignKey& key) const;

 private:
  bool is_known_ = false;
  bool runs_user_code_ = true;
  bool actions_run_user_code_ = true;
  bool writers_interact_ = true;
  std::vector<Oid> shared_roots_;
  std::vector<Oid> acting_keys_;  // In order.
};

// Whether one of them is a user's function, or a type whose values such a function checks.
bool leads_to_routine(const Catalog& catalog, std::vector<Oid> objects);

}  // namespace baton::catalog
