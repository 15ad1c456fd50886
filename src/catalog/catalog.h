// Every shape at one schema version. Immutable, so any thread may read it, and pointers into it
// are valid for as long as it lives. It shares all that is unchanged with the one that it was made
// from, so a new version costs as much as its changes.
#pragma once

#include <memory>
#include <span>
#include <string_view>
#include <utility>
#include <variant>
#include <vector>

#include "catalog/rights.h"
#include "catalog/routine.h"
#include "catalog/shape.h"
#include "catalog/shared_map.h"
#include "catalog/subscription.h"
#include "types/enum.h"

namespace baton::types {
class Registry;
}

namespace baton::catalog {

// Tables, views, sequences and indexes share one set of names in a schema.
struct Relation {
  const Table* table = nullptr;  // For an index, the table that it belongs to.
  const Index* index = nullptr;

  explicit operator bool() const { return table != nullptr; }
  Oid oid() const { return index != nullptr ? index->oid : table->oid; }
  const std::string& name() const { return index != nullptr ? index->name : table->name; }
};

// The names of the schemas to search, as the setting lists them with "$user" replaced. Those that
// do not exist are skipped, and pg_catalog comes first unless it is listed.
using SearchPath = std::span<const std::string>;

using TablePtr = std::shared_ptr<const Table>;

// What one of the catalog's rows holds, if anything. Each kind has an add() and a remove() below.
using Shape =
    std::variant<std::monostate, std::shared_ptr<const Schema>, TablePtr,
                 std::shared_ptr<const Publication>, std::shared_ptr<const types::EnumType>,
                 std::shared_ptr<const Role>, std::shared_ptr<const Access>, RoutinePtr,
                 std::shared_ptr<const Subscription>>;

struct ShapeRow {
  std::uint64_t key = 0;  // As in shape_rows.h.
  Shape shape;
  std::uint64_t fingerprint = 0;  // Of the stored form.
};

class Catalog {
 public:
  // Has only what no row holds: the system's objects, the public schema and this superuser.
  Catalog(std::vector<Table> system_tables, std::string superuser,
          const types::Registry* functions);

  // A copy in which these rows have taken the place of any with their keys.
  std::shared_ptr<const Catalog> with(std::span<const ShapeRow> changed) const;
  // A copy with another shape for one of its tables.
  std::shared_ptr<const Catalog> with(const TablePtr& shape) const;

  // A copy without the tables that have hidden names, or null if there are none.
  std::shared_ptr<const Catalog> without_hidden_tables() const;

  const Rights& rights() const { return *rights_; }
  // Every function, operator and aggregate that SQL can name.
  const types::Registry& functions() const;

  // In OID order, system objects included.
  auto schemas() const { return pointees(values_of(schemas_)); }
  auto tables() const { return values_of(tables_); }
  auto publications() const { return pointees(values_of(publications_)); }
  bool has_publications() const { return publications_.size() != 0; }
  auto subscriptions() const { return pointees(values_of(subscriptions_)); }
  std::size_t subscription_count() const { return subscriptions_.size(); }
  auto enums() const { return pointees(values_of(enums_)); }
  auto routines_for_events() const { return pointees(values_of(event_routines_)); }
  auto routines() const { return pointees(values_of(routines_)); }
  // The OIDs of the relations and routines that use an enum, a routine or a relation's row type.
  auto users_of(Oid object) const { return users_.between({object, kNoOid}, {object + 1, kNoOid}); }
  // The views that read the relation, the sequences that it owns, and the tables whose defaults
  // name it.
  auto dependents_of(Oid relation) const {
    return pointees(dependents_.between({relation, kNoOid}, {relation + 1, kNoOid}));
  }
  // In the order of their names, indexes included.
  auto relations_in(Oid schema) const { return by_name_.between({schema, ""}, {schema + 1, ""}); }

  const SharedMap<std::uint64_t, ShapeRow>& rows() const { return rows_; }
  // About how much memory it would take if it shared nothing.
  std::size_t bytes() const { return bytes_; }

  // These give null, or an empty Relation, if there is none.
  const Schema* find_schema(Oid oid) const;
  const Schema* find_schema(std::string_view name) const;
  const Publication* find_publication(std::string_view name) const;
  const Subscription* find_subscription(Oid oid) const;
  const types::EnumType* find_enum(Oid oid) const;
  const types::EnumType* find_enum(Oid schema, std::string_view name) const;
  const types::EnumType* find_enum(std::string_view schema, std::string_view name,
                                   SearchPath path) const;
  const Routine* find_routine(Oid oid) const;
  std::vector<const Routine*> routines_named(const std::string& name) const;  // In any schema.
  const Table* table_with_trigger(Oid trigger) const;
  const Table* find_table(Oid oid) const;
  Relation find_relation(Oid oid) const;
  Relation find_relation(Oid schema, std::string_view name) const;
  // An empty `schema` searches the path.
  Relation find_relation(std::string_view schema, std::string_view name, SearchPath path) const;

  // Throws 42P01 if there is none, and 42809 for an index.
  const Table& resolve_table(std::string_view schema, std::string_view name, SearchPath path) const;

  // Throws 42704 if there is none.
  const Publication& resolve_publication(std::string_view name) const;

  // For OIDs that another shape in this catalog gave.
  const Table& table(Oid oid) const;
  const std::string& schema_name(Oid oid) const;

  // The schemas that `path` searches, in order.
  std::vector<const Schema*> searched_schemas(SearchPath path, bool include_implicit) const;

 private:
  using Name = std::pair<Oid, std::string>;  // In a schema.

  void add(const std::shared_ptr<const Schema>& schema);
  void add(const TablePtr& table);
  void add(const std::shared_ptr<const Publication>& publication);
  void add(const std::shared_ptr<const types::EnumType>& type);
  void add(const std::shared_ptr<const Subscription>& subscription);
  void remove(const std::shared_ptr<const Subscription>& subscription);
  void add(const RoutinePtr& routine);
  void remove(const RoutinePtr& routine);
  void remove(const std::shared_ptr<const Schema>& schema);
  void remove(const TablePtr& table);
  void remove(const std::shared_ptr<const Publication>& publication);
  void remove(const std::shared_ptr<const types::EnumType>& type);

  SharedMap<std::uint64_t, ShapeRow> rows_;
  SharedMap<Oid, std::shared_ptr<const Schema>> schemas_;
  SharedMap<std::string, const Schema*> schema_names_;
  SharedMap<Oid, TablePtr> tables_;
  SharedMap<Oid, TablePtr> hidden_tables_;
  SharedMap<Oid, Relation> by_oid_;
  SharedMap<Name, Relation> by_name_;
  SharedMap<std::pair<Oid, Oid>, const Table*> dependents_;
  SharedMap<Oid, std::shared_ptr<const Publication>> publications_;
  SharedMap<Oid, std::shared_ptr<const Subscription>> subscriptions_;
  SharedMap<Oid, std::shared_ptr<const types::EnumType>> enums_;
  SharedMap<Name, const types::EnumType*> enum_names_;
  SharedMap<Oid, RoutinePtr> routines_;
  SharedMap<Oid, RoutinePtr> event_routines_;
  SharedMap<std::pair<std::string, Oid>, const Routine*> routine_names_;
  SharedMap<Oid, const Table*> trigger_tables_;
  SharedMap<std::pair<Oid, Oid>, Oid> users_;
  std::shared_ptr<const Rights> rights_;
  const types::Registry* functions_;
  std::size_t bytes_ = 0;
};

using CatalogPtr = std::shared_ptr<const Catalog>;

}  // namespace baton::catalog
