// One DDL statement's access to the catalog: it locks, reads the newest shapes, and writes new
// ones.
//
// Invariant: a shape is changed only under its exclusive lock and from its newest version, and a
// name is taken only under the lock of that name. So concurrent statements queue, and each sees
// what the one before it did. Under REPEATABLE READ whatever is locked must also look the same in
// the transaction's snapshot, or the statement fails with 40001: the transaction would otherwise go
// on to see a mixture of two catalogs. So must all that a definition uses. Temporary objects are
// no other session's concern, and are defined by the snapshot's catalog.
#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "catalog/catalog.h"
#include "catalog/lookups.h"
#include "sql/bind/definition.h"
#include "sql/ddl/courteous_locker.h"
#include "sql/ddl/ddl.h"

namespace baton::sql::ddl {

using catalog::CatalogPtr;
using catalog::Column;
using catalog::ColumnPosition;
using catalog::Index;
using catalog::Oid;
using catalog::Table;
using catalog::TableKind;

// A copy of a locked table's shape, and which of its indexes was named, if one was.
struct Locked {
  Table table;
  Oid index = catalog::kNoOid;
};

// What the current role must have on a relation that a statement names.
enum class Demand { kOwnership, kOwnershipOfItOrSchema, kTruncate, kReferences, kTrigger };

// Another transaction has changed what the statement read before it had its locks. The statement
// starts again if it can, and otherwise this is its 40001.
struct Outdated : SqlError {
  explicit Outdated(std::string_view name) : SqlError(catalog::outdated_shape(name)) {}
};

class ChangedMeanings;

class Edit {
 public:
  // A statement that changes only temporary relations takes no lock and writes no log.
  enum class Of : bool { kAnything, kTemporary };
  explicit Edit(const Context& context, Of of = Of::kAnything);
  ~Edit();

  bool is_temporary() const { return of_ == Of::kTemporary; }
  const Context& context() const { return context_; }
  txn::Transaction& transaction() const { return context_.session.transaction(); }
  BindContext binding(const catalog::Catalog& catalog) const;

  // The newest catalog, or for temporary objects a fixed snapshot's, with everything saved so far.
  CatalogPtr catalog() const {
    return is_by_snapshot() ? context_.session.snapshot_catalog()
                            : context_.session.newest_catalog();
  }

  // The current role's. Rights never go by a snapshot.
  const catalog::Authority& authority(const catalog::Catalog& catalog) const;
  // As Catalog::resolve_table, if the current role may look into the schema. Takes no lock.
  const Table& resolve_table(const catalog::Catalog& catalog, const ast::QualifiedName& name);
  // Throws Outdated if a name that it resolved has passed to another relation, as during a wait.
  void confirm_names();
  // Call if the outcome rests on which objects there are, and no lock keeps that so.
  void depend_on_all() const;
  // The same for which routines have that name. What binding() is used for needs no call.
  void depend_on_routines(const std::string& name) const { lookups_.routine_names.insert(name); }
  // Throws 42501.
  void require(Demand demand, catalog::Relation relation, const catalog::Catalog& catalog) const;
  void require_create_in(Oid schema) const;

  // Runs the step, perhaps several times, as courteous_locker.h says. Inside another step, it keeps
  // what that one has done and locked so far.
  using IfNoOrderWorks = CourteousLocker::IfNoOrderWorks;
  void run_step(absl::FunctionRef<void()> step, IfNoOrderWorks last_resort = IfNoOrderWorks::kFail);
  // Call before doing what a rollback of the transaction alone would not undo.
  void keep_work();

  // Locks what the name means once the lock is granted. Throws 42501 for a system table.
  std::optional<Locked> try_lock(const ast::QualifiedName& name,
                                 Demand demand = Demand::kOwnership);
  // The same, but throws 42P01 if there is none, or gives a notice if `if_exists`.
  std::optional<Locked> lock(const ast::QualifiedName& name, bool if_exists,
                             Demand demand = Demand::kOwnership);
  // Throws 42809 unless it is an ordinary table.
  Table lock_table(const ast::QualifiedName& name, Demand demand = Demand::kOwnership);
  // Nothing if it has been dropped. Each of these locks a partition's ancestors first.
  std::optional<Table> lock(Oid table);
  // With all of its partitions.
  void lock_family(Oid table);

  // Locks the relations that `list` finds, and gives those that it still finds once they are
  // locked. Whoever held one may have taken it off the list, which needs no lock on what it
  // depended on.
  using Listing = absl::FunctionRef<std::vector<Oid>(const catalog::Catalog&)>;
  std::vector<Oid> lock_listed(Listing list);

  // Sorts and locks the tables, in a step that writers cannot make fail.
  void lock_together(std::vector<Oid>& tables);

  // Throws 55006 if this transaction has deferred checks of its changes to the table.
  void require_no_deferred_checks(const Table& table, std::string_view command) const;

  // Keeps others from locking an object to change it, unless only temporary relations will use it.
  void hold(std::uint64_t object);
  // Keeps a relation from changing or being dropped, as it was in `seen`, or throws Outdated.
  void rely_on(Oid relation, const catalog::Catalog& seen);
  // Throws 0A000 if a definition may not name it, or its row type, since the cluster can still go
  // back to a release that lacks it. Null passes.
  void require_in_every_release(const Table* table);

  // Locks the schema that a new relation goes in against being dropped.
  Oid schema_for(const ast::QualifiedName& name);
  // Throws 42501 unless the current role owns it.
  std::optional<catalog::Schema> lock_schema(std::string_view name);

  void lock_name(Oid schema, std::string_view name);
  // False if the name is in use.
  bool try_claim(Oid schema, const std::string& name);
  // Throws 42P07 if so, or gives a notice and false if `if_not_exists`.
  bool claim(Oid schema, const std::string& name, bool if_not_exists = false);
  // Claims "first_second_label", shortened and numbered as needed.
  std::string claim_new_name(Oid schema, std::string_view first, std::string_view second,
                             std::string_view label);
  bool try_claim_schema_name(std::string_view name);

  Oid new_oid();
  catalog::CounterId new_counter(const Table& user);
  void save(Table& table);
  void save(const catalog::Schema& schema);
  void erase(Oid oid);
  // Call before a routine or view comes, goes, or changes what it gives, with each of its names.
  void will_change_meaning(const catalog::Routine& routine);
  void will_change_meaning(const Table& relation);
  void will_rename_field(const Table& relation);  // A body may take that from a row by name.
  // Call as the statement ends. It rebuilds what was computed with the old meanings. A serializable
  // transaction comes to depend on all that was looked up and not locked.
  void finish();
  void note_saved(Oid oid) const {
    if (context_.saved != nullptr) {
      context_.saved->push_back(oid);
    }
  }

  // Checks and normalizes an expression for storing, and relies on the relations that it names.
  ExpressionDefinition define(const ast::Expr& expr, ExpressionUse use, const Table& table,
                              const Column* target = nullptr);

  template <typename... Args>
  void notice(fmt::format_string<Args...> format, Args&&... args) const {
    context_.notice(SqlError(sqlstate::kSuccessfulCompletion, format, std::forward<Args>(args)...));
  }

  // Throws the error, or if the statement allowed for it with IF [NOT] EXISTS, gives it as a
  // notice.
  void skip_or_throw(bool allowed, SqlError error) const;

  // A new view of the transaction's snapshot. A serializable one first moves to the newest commit,
  // if it can, so call this once the tables are locked.
  txn::View snapshot_view() const;
  // Whether the transaction reads from a snapshot that was taken before this statement.
  bool has_fixed_snapshot() const;
  // Throws 40001 unless that snapshot has the schema, under its newest name.
  void require_schema_in_snapshot(Oid schema);
  void require_same_in_snapshot(const Table& table);

 private:
  bool is_by_snapshot() const { return is_temporary() && context_.defines_by_snapshot; }
  ChangedMeanings& meanings();
  void lock_to_alter(Oid table);
  Oid open_temporary_schema();
  void lock_lineage(Oid table);
  CatalogPtr snapshot_catalog() const { return context_.session.snapshot_catalog(); }

  const Context& context_;
  const Of of_;
  CourteousLocker* locker_ = nullptr;  // Of the innermost step.
  std::unique_ptr<ChangedMeanings> meanings_;
  absl::flat_hash_set<std::pair<Oid, std::string>> claimed_;
  std::vector<std::pair<ast::QualifiedName, Oid>> resolved_;
  mutable catalog::Lookups lookups_;
  mutable absl::flat_hash_set<CatalogPtr> rights_used_;  // What authority() has pointed into.
};

// PostgreSQL's way of naming what the user did not: the first name that `accept` takes.
std::string make_name(std::string_view first, std::string_view second, std::string_view label,
                      absl::FunctionRef<bool(const std::string&)> accept);

// In OID order.
std::vector<Oid> relations_where(const catalog::Catalog& catalog,
                                 absl::FunctionRef<bool(const Table&)> condition);

// The same, with views and sequences.
std::vector<Oid> tables_in(const catalog::Catalog& catalog, Oid schema);

std::string display_name(const ast::QualifiedName& name);

// Throws 42809 unless the relation is of this kind.
void require_kind(const Locked& locked, ast::ObjectKind kind);
std::string_view kind_name(ast::ObjectKind kind);

SqlError no_such_column(const Table& table, std::string_view name);
SqlError duplicate_column(const Table& table, std::string_view name);
SqlError no_such_schema(std::string_view name);
SqlError duplicate_schema(std::string_view name);

// Throws 42703.
ColumnPosition require_column(const Table& table, std::string_view name);

Index& index_of(Table& table, Oid index);

}  // namespace baton::sql::ddl
