// Keeps indexes and partition keys right while a statement changes what their functions may call.
//
// Invariant: an index gets other keys only under settings that its entries bear out, that make no
// difference, or that the session has chosen (key_settings.h). Otherwise the statement gets 55000.
#pragma once

#include <map>

#include "catalog/routine_reach.h"
#include "sql/ddl/key_settings.h"

namespace baton::sql::ddl {

class ChangedMeanings {
 public:
  explicit ChangedMeanings(Edit& edit);

  // Call before the change, while the entries can still be worked out as they were.
  void expect(const catalog::Meaning& meaning);
  void expect(const catalog::Routine& routine);
  // Call after the last one. It rebuilds the indexes, and checks the rows under partition keys.
  void follow();

 private:
  using KeyVisitor = absl::FunctionRef<void(const Table&, const Index&)>;
  void for_each_key(const catalog::Callers& callers, const std::vector<catalog::Meaning>& changed,
                    KeyVisitor of_index, KeyVisitor of_partitions);
  bool may_compute_a_name(const Table& table) const;
  bool is_surely_reached(const Table& table, const Index& key) const;
  void follow_in_index(const Table& table, const Index& index);
  void follow_in_partitions(const Table& table, const Index& key);

  Edit& edit_;
  const CatalogPtr before_;
  std::optional<catalog::Callers> callers_;  // As the statement began, if any key calls a routine.
  std::vector<catalog::Meaning> meanings_;
  std::set<Oid> schemas_;                             // Of the routines among those.
  std::map<Oid, std::vector<KeyTrial>> trials_;       // By index, from before the change.
  std::map<Oid, KeySettings> partitioning_settings_;  // By table.
};

}  // namespace baton::sql::ddl
