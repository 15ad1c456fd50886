// Every shape at one schema version. Immutable, so any thread may read it, and pointers into it
// are valid for as long as it lives.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <span>
#include <string_view>
#include <utility>
#include <vector>

#include "catalog/rights.h"
#include "catalog/shape.h"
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

class Catalog {
 public:
  // The tables and enums are in OID order.
  Catalog(std::vector<Schema> schemas, std::vector<TablePtr> tables,
          std::vector<Publication> publications, std::vector<types::EnumType> enums,
          std::unique_ptr<const Rights> rights, const types::Registry* functions = nullptr);

  // A copy with another shape for one of its tables.
  std::shared_ptr<const Catalog> with(const TablePtr& shape) const;

  const Rights& rights() const { return *rights_; }
  // Every function, operator and aggregate that SQL can name.
  const types::Registry& functions() const;

  // In OID order, system objects included.
  std::span<const Schema> schemas() const { return schemas_; }
  std::span<const TablePtr> tables() const { return tables_; }
  std::span<const Publication> publications() const { return publications_; }
  std::span<const types::EnumType> enums() const { return enums_; }

  // These give null, or an empty Relation, if there is none.
  const Schema* find_schema(Oid oid) const;
  const Schema* find_schema(std::string_view name) const;
  const Publication* find_publication(std::string_view name) const;
  const types::EnumType* find_enum(Oid oid) const;
  const types::EnumType* find_enum(Oid schema, std::string_view name) const;
  const types::EnumType* find_enum(std::string_view schema, std::string_view name,
                                   SearchPath path) const;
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
  void index_relations();

  std::vector<Schema> schemas_;
  std::vector<TablePtr> tables_;
  std::vector<Publication> publications_;
  std::vector<types::EnumType> enums_;
  std::shared_ptr<const Rights> rights_;
  const types::Registry* functions_;
  absl::flat_hash_map<Oid, Relation> by_oid_;
  absl::flat_hash_map<std::pair<Oid, std::string_view>, Relation> by_name_;
};

using CatalogPtr = std::shared_ptr<const Catalog>;

}  // namespace baton::catalog
