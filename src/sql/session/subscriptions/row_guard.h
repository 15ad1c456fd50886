// Stops a change that would get another label or partition here than it has on the publisher,
// because one side has been migrated and the other not yet, or not when the change was made.
// It also finds the counted partition that a row is of, since the stream names only the root.
// It is for one catalog, one fingerprint and one description of the relation.
#pragma once

#include <deque>

#include "catalog/partitions.h"
#include "sql/exec/row_expression.h"
#include "sql/session/subscriptions/counterparts.h"
#include "stream/pginput.h"

namespace baton::sql::subscriptions {

class RowGuard {
 public:
  // Null if every change is safe, as it is between migrations. `may_be_of_departed` says whether
  // one may be of a partition that has left there.
  static std::unique_ptr<RowGuard> make(const Fingerprint& fingerprint,
                                        const catalog::CatalogPtr& catalog, Oid table,
                                        const stream::input::Relation& remote,
                                        bool may_be_of_departed);

  // These throw Doubt, or 55000 where a change here can still mend it.
  void check_cells(const stream::input::RowChange& change, stream::Xid transaction) const;
  // For a new row, in the table's positions. It may run the partition key's functions.
  void check_bounds(std::span<const types::Value> row, const types::Context& functions);
  // The publisher's, or no OID. The row needs only its key. It may run the same functions.
  // Nothing if the bounds cannot be worked out here.
  std::optional<Oid> find_counted(std::span<const types::Value> row,
                                  const types::Context& functions);

 private:
  struct Label {
    std::size_t cell = 0;
    bool is_nested = false;  // In an array or a record.
    std::string text;
    std::optional<Fingerprint::UnsureLabel> unsure;  // Otherwise the two sides disagree on it.
  };
  struct Bound {
    catalog::Table parent;  // With no other partition, unless that is a default one.
    Oid partition = catalog::kNoOid;
    std::string name;
    bool has_left_here = false;
    bool has_left_there = false;
    std::optional<catalog::PartitionFinder> finder;
    std::optional<catalog::PartitionCheck> parent_check;
  };
  struct Counted {
    Oid partition = catalog::kNoOid;
    Fingerprint::CountedPartition known;
    std::unique_ptr<catalog::RowExpression> bounds;
  };

  RowGuard(catalog::CatalogPtr catalog, Oid table, const stream::input::Relation& remote);
  void add_labels(const Fingerprint& fingerprint, const stream::input::Relation& remote);
  void add_bounds(const Fingerprint& fingerprint, bool may_be_of_departed);
  exec::ShapeCompiler& compiler_for(const types::Context& functions);
  void check_label(const Label& label, const stream::input::Cells& cells,
                   stream::Xid transaction) const;

  const catalog::CatalogPtr catalog_;
  const catalog::Table& table_;
  const std::string name_;
  std::vector<Label> labels_;
  std::optional<exec::ShapeCompiler> compiler_;
  std::deque<Bound> bounds_;
  std::vector<Counted> counted_;
  Arena arena_;
};

}  // namespace baton::sql::subscriptions
