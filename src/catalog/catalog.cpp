#include "catalog/catalog.h"

#include <algorithm>

#include "base/check.h"
#include "base/error.h"

namespace baton::catalog {
namespace {

constexpr std::string_view kSystemSchemaName = "pg_catalog";

}  // namespace

Catalog::Catalog(std::vector<Schema> schemas, std::vector<TablePtr> tables,
                 std::vector<Publication> publications, std::vector<types::EnumType> enums,
                 std::unique_ptr<const Rights> rights, const types::Registry* functions)
    : schemas_(std::move(schemas)),
      tables_(std::move(tables)),
      publications_(std::move(publications)),
      enums_(std::move(enums)),
      rights_(std::move(rights)),
      functions_(functions) {
  std::ranges::sort(schemas_, {}, &Schema::oid);
  index_relations();
}

CatalogPtr Catalog::with(const TablePtr& shape) const {
  auto copy = std::make_shared<Catalog>(*this);
  std::ranges::replace_if(
      copy->tables_, [&](const TablePtr& table) { return table->oid == shape->oid; }, shape);
  copy->index_relations();
  return copy;
}

void Catalog::index_relations() {
  by_oid_.clear();
  by_name_.clear();
  by_oid_.reserve(2 * tables_.size());
  by_name_.reserve(2 * tables_.size());
  const auto add = [this](Relation relation) {
    by_oid_[relation.oid()] = relation;
    by_name_[{relation.table->schema, relation.name()}] = relation;
  };
  for (const TablePtr& table : tables_) {
    add({table.get(), nullptr});
    for (const Index& index : table->indexes) {
      add({table.get(), &index});
    }
  }
}

const types::Registry& Catalog::functions() const {
  CHECK(functions_ != nullptr, "this catalog was made without functions");
  return *functions_;
}

const Schema* Catalog::find_schema(Oid oid) const {
  const auto found = std::ranges::find(schemas_, oid, &Schema::oid);
  return found != schemas_.end() ? &*found : nullptr;
}

const Schema* Catalog::find_schema(std::string_view name) const {
  const auto found = std::ranges::find(schemas_, name, &Schema::name);
  return found != schemas_.end() ? &*found : nullptr;
}

const Publication* Catalog::find_publication(std::string_view name) const {
  const auto found = std::ranges::find(publications_, name, &Publication::name);
  return found != publications_.end() ? &*found : nullptr;
}

const Publication& Catalog::resolve_publication(std::string_view name) const {
  const Publication* publication = find_publication(name);
  if (publication == nullptr) {
    throw SqlError(sqlstate::kUndefinedObject, "publication \"{}\" does not exist", name);
  }
  return *publication;
}

const types::EnumType* Catalog::find_enum(Oid oid) const {
  const auto found = std::ranges::lower_bound(enums_, oid, {}, &types::EnumType::oid);
  return found != enums_.end() && found->oid == oid ? &*found : nullptr;
}

const types::EnumType* Catalog::find_enum(Oid schema, std::string_view name) const {
  const auto found = std::ranges::find_if(enums_, [&](const types::EnumType& type) {
    return type.schema == schema && type.name == name;
  });
  return found != enums_.end() ? &*found : nullptr;
}

const types::EnumType* Catalog::find_enum(std::string_view schema, std::string_view name,
                                          SearchPath path) const {
  for (const Schema* searched :
       schema.empty() ? searched_schemas(path, true) : std::vector{find_schema(schema)}) {
    if (const types::EnumType* type = searched ? find_enum(searched->oid, name) : nullptr) {
      return type;
    }
  }
  return nullptr;
}

const Table* Catalog::find_table(Oid oid) const {
  const Relation relation = find_relation(oid);
  return relation.index == nullptr ? relation.table : nullptr;
}

Relation Catalog::find_relation(Oid oid) const {
  const auto found = by_oid_.find(oid);
  return found != by_oid_.end() ? found->second : Relation{};
}

Relation Catalog::find_relation(Oid schema, std::string_view name) const {
  const auto found = by_name_.find(std::pair(schema, name));
  return found != by_name_.end() ? found->second : Relation{};
}

Relation Catalog::find_relation(std::string_view schema, std::string_view name,
                                SearchPath path) const {
  if (!schema.empty()) {
    const Schema* named = find_schema(schema);
    return named != nullptr ? find_relation(named->oid, name) : Relation{};
  }
  for (const Schema* searched : searched_schemas(path, true)) {
    if (const Relation relation = find_relation(searched->oid, name)) {
      return relation;
    }
  }
  return {};
}

const Table& Catalog::resolve_table(std::string_view schema, std::string_view name,
                                    SearchPath path) const {
  const Relation relation = find_relation(schema, name, path);
  if (!relation) {
    throw SqlError(sqlstate::kUndefinedTable, "relation \"{}{}{}\" does not exist", schema,
                   schema.empty() ? "" : ".", name);
  }
  if (relation.index != nullptr) {
    throw SqlError(sqlstate::kWrongObjectType, "\"{}\" is an index", name);
  }
  return *relation.table;
}

const Table& Catalog::table(Oid oid) const {
  const Table* found = find_table(oid);
  CHECK(found != nullptr, "the catalog names table {} but does not hold it", oid);
  return *found;
}

const std::string& Catalog::schema_name(Oid oid) const {
  const Schema* found = find_schema(oid);
  CHECK(found != nullptr, "the catalog names schema {} but does not hold it", oid);
  return found->name;
}

std::vector<const Schema*> Catalog::searched_schemas(SearchPath path, bool include_implicit) const {
  std::vector<const Schema*> searched;
  searched.reserve(path.size() + 1);
  const auto add = [&](std::string_view name) {
    const Schema* schema = find_schema(name);
    if (schema != nullptr && std::ranges::find(searched, schema) == searched.end()) {
      searched.push_back(schema);
    }
  };
  if (include_implicit && std::ranges::find(path, kSystemSchemaName) == path.end()) {
    add(kSystemSchemaName);
  }
  std::ranges::for_each(path, add);
  return searched;
}

}  // namespace baton::catalog
