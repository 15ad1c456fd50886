// Drops objects, with whatever belongs to them. Other objects that depend on them are dropped too
// under CASCADE, and otherwise raise 2BP01.
//
// Every function works from the saved catalog and saves what it changes, so a caller's copy of a
// table is out of date afterwards.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <string>

#include "sql/ddl/field_users.h"
#include "sql/plan/stack_limit.h"

namespace baton::sql::ddl {

class Dropper {
 public:
  Dropper(Edit& edit, bool cascade) : edit_(edit), cascade_(cascade) {}

  // The statement drops this relation anyway, so it needs no CASCADE.
  void doom(Oid relation) { doomed_.insert(relation); }

  void drop_schema(const catalog::Schema& schema);
  // A table, view or sequence. Does nothing if it is gone already.
  void drop_relation(Oid oid);
  void drop_enum(Oid oid);
  void drop_routine(Oid oid);
  void drop_index(Oid table, Oid index);
  // Those with an operator class that PostgreSQL has only in this extension.
  void drop_indexes_needing(const std::string& extension);
  void drop_column(Oid table, ColumnPosition position);
  void drop_foreign_key(Oid table, Oid key);
  void drop_check(Oid table, const std::string& name);

 private:
  // Refuses, or gives notice, unless `owner` is doomed.
  void cascade_to(Oid owner, const std::string& dependent, const std::string& subject);
  std::string describe(const Table& table) const;

  // The views and routines that depend on it, however long their chain.
  void drop_chains_from(Oid object, const std::string& subject);
  void leave_partition_tree(const Table& table, const std::string& subject);
  // Of an enum, a routine or a relation's row type.
  void drop_users(Oid object, const std::string& subject);
  // Also the parts that have one of the texts. False if the whole relation has to go.
  bool drop_uses_in(Oid table, Oid object, const std::string& subject, const TextSet& texts = {});
  void drop_field_users(Oid relation, ColumnPosition position, const std::string& subject);
  std::string describe(const catalog::Routine& routine) const;
  void drop_views(Edit::Listing views, const std::string& subject);
  // `depends` is asked of each of their tests_as_views().
  void drop_policies_reading(Oid table, absl::FunctionRef<bool(const Table&)> depends,
                             const std::string& subject);
  void drop_owned_sequences(Oid table, std::optional<ColumnPosition> column);
  void drop_defaults_using(Oid relation, const std::string& subject);
  // With an index, only those that rely on it.
  void drop_keys_to(const Table& parent, Oid index, const std::string& subject);
  void remove_index(Oid table, Oid index, const std::string& subject);

  Edit& edit_;
  bool cascade_;
  plan::StackLimit stack_;  // For a chain that goes through tables and types.
  absl::flat_hash_set<Oid> doomed_;
  absl::flat_hash_set<Oid> dropping_;  // Tables and routines can use each other in a circle.
};

}  // namespace baton::sql::ddl
