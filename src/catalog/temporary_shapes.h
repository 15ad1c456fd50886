// The shapes of one session's temporary relations, which are laid over each catalog that it uses.
// They are kept with its private trees, and so follow its transactions and savepoints.
//
// Invariant: no stored shape names a temporary one. A temporary one may name stored ones, but other
// sessions and nodes do not know that, and may drop or change those.
#pragma once

#include <array>
#include <memory>

#include "catalog/catalog.h"
#include "catalog/counters.h"

namespace baton::catalog {

class TemporaryShapes {
 public:
  explicit TemporaryShapes(txn::Transaction& transaction) : transaction_(transaction) {}

  bool empty() const { return !transaction_.has_private_trees() || !rows(); }
  CatalogPtr laid_over(const CatalogPtr& stored);

  // Makes the session's schema, unless it has one. Its private trees must be open.
  void open();
  // No shape erases the row.
  void set(std::uint64_t key, Shape shape);
  // Call before a commit. A session with nothing left in its schema shares plans with others again.
  void close_if_unused();
  // Call after a rollback or a transaction's end. Returns whether catalogs from before are
  // outdated.
  bool has_been_undone() const;
  void forget_unused_counters();
  bool has(Oid object) const { return !empty() && rows()->find(object) != nullptr; }

  // The hash of what a part of a relation meant when this was first asked.
  std::size_t first_meaning(Oid relation, std::size_t part, std::size_t now) {
    return meanings_[relation].try_emplace(part, now).first->second;
  }

  Oid new_oid();
  Counter& counter(CounterId id) { return counters_.try_emplace(id, id).first->second; }

 private:
  using Rows = SharedMap<std::uint64_t, ShapeRow>;
  using RowsPtr = std::shared_ptr<const Rows>;
  struct Overlay {
    CatalogPtr stored;
    RowsPtr rows;
    CatalogPtr both;
  };

  RowsPtr rows() const;

  txn::Transaction& transaction_;
  std::array<Overlay, 2> overlays_;  // For a snapshot and for the newest. The last used is first.
  Oid last_oid_ = kTemporarySchema;
  absl::node_hash_map<CounterId, Counter> counters_;
  absl::node_hash_map<Oid, absl::node_hash_map<std::size_t, std::size_t>> meanings_;
};

}  // namespace baton::catalog
