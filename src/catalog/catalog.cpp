#include "catalog/catalog.h"

#include <algorithm>

#include "base/check.h"
#include "base/error.h"
#include "catalog/footprint.h"
#include "catalog/named_objects.h"

namespace baton::catalog {
namespace {

constexpr std::string_view kSystemSchemaName = "pg_catalog";

template <typename Visit>
void for_each_relation(const Table& table, Visit visit) {
  visit(Relation{&table, nullptr});
  for (const Index& index : table.indexes) {
    visit(Relation{&table, &index});
  }
}

template <typename Pointer>
auto pointee_or_null(const Pointer* found) {
  return found != nullptr ? std::to_address(*found) : nullptr;
}

std::shared_ptr<const Schema> first_public_schema() {
  return std::make_shared<const Schema>(Schema{kPublicSchema, "public", "standard public schema"});
}

}  // namespace

Catalog::Catalog(std::vector<Table> system_tables, std::string superuser,
                 const types::Registry* functions)
    : rights_(std::make_shared<const Rights>(std::move(superuser))), functions_(functions) {
  add(std::make_shared<const Schema>(Schema{kSystemSchema, std::string(kSystemSchemaName)}));
  add(std::make_shared<const Schema>(Schema{kInformationSchema, "information_schema"}));
  add(first_public_schema());
  for (Table& table : system_tables) {
    const TablePtr shape = std::make_shared<const Table>(std::move(table));
    bytes_ += footprint_of(shape);
    add(shape);
  }
}

// Names may have passed between the shapes, so all the old ones go before any new one comes.
CatalogPtr Catalog::with(std::span<const ShapeRow> changed) const {
  auto copy = std::make_shared<Catalog>(*this);
  Rights::Changes rights;
  for (const ShapeRow& row : changed) {
    if (row.key == kPublicSchema && schemas_.find(kPublicSchema) != nullptr) {
      copy->remove(*schemas_.find(kPublicSchema));
    }
    if (const ShapeRow* old = rows_.find(row.key)) {
      std::visit(
          [&](const auto& shape) {
            if constexpr (requires { rights.remove(*shape); }) {
              rights.remove(*shape);
            } else if constexpr (requires { *shape; }) {
              copy->remove(shape);
            }
          },
          old->shape);
      copy->bytes_ -= footprint_of(old->shape);
    }
  }
  for (const ShapeRow& row : changed) {
    std::visit(
        [&](const auto& shape) {
          if constexpr (requires { rights.add(shape); }) {
            rights.add(shape);
          } else if constexpr (requires { *shape; }) {
            copy->add(shape);
          } else if (row.key == kPublicSchema) {
            copy->add(first_public_schema());
          }
        },
        row.shape);
    copy->bytes_ += footprint_of(row.shape);
    row.shape.index() != 0 ? copy->rows_.set(row.key, row) : copy->rows_.erase(row.key);
  }
  if (!rights.empty()) {
    copy->rights_ = std::make_shared<const Rights>(*rights_, rights);
  }
  return copy;
}

CatalogPtr Catalog::with(const TablePtr& shape) const {
  const ShapeRow row{shape->oid, shape};
  return with({&row, 1});
}

CatalogPtr Catalog::without_hidden_tables() const {
  if (hidden_tables_.size() == 0) {
    return nullptr;
  }
  const auto copy = std::make_shared<Catalog>(*this);
  for (const TablePtr& table : values_of(hidden_tables_)) {
    copy->remove(table);
  }
  return copy;
}

void Catalog::add(const std::shared_ptr<const Schema>& schema) {
  if (!schema->name.empty()) {  // The public schema has been dropped.
    schemas_.set(schema->oid, schema);
    schema_names_.set(schema->name, schema.get());
  }
}

void Catalog::remove(const std::shared_ptr<const Schema>& schema) {
  schemas_.erase(schema->oid);
  schema_names_.erase(schema->name);
}

void Catalog::add(const TablePtr& table) {
  tables_.set(table->oid, table);
  if (table->name.starts_with(kHiddenNamePrefix)) {
    hidden_tables_.set(table->oid, table);
  }
  for_each_relation(*table, [&](Relation relation) {
    by_oid_.set(relation.oid(), relation);
    by_name_.set({table->schema, relation.name()}, relation);
  });
  for (const Oid relation : dependencies_of(*table)) {
    dependents_.set({relation, table->oid}, table.get());
  }
  for (const Oid object : needs_of(*table)) {
    users_.set({object, table->oid}, table->oid);
  }
  for (const Trigger& trigger : table->triggers) {
    trigger_tables_.set(trigger.oid, table.get());
  }
}

// A shape that a transaction has adopted may have taken a name that its snapshot gives another.
void Catalog::remove(const TablePtr& table) {
  tables_.erase(table->oid);
  if (table->name.starts_with(kHiddenNamePrefix)) {
    hidden_tables_.erase(table->oid);
  }
  for_each_relation(*table, [&](Relation relation) {
    by_oid_.erase(relation.oid());
    if (find_relation(table->schema, relation.name()).table == table.get()) {
      by_name_.erase({table->schema, relation.name()});
    }
  });
  for (const Oid relation : dependencies_of(*table)) {
    dependents_.erase({relation, table->oid});
  }
  for (const Oid object : needs_of(*table)) {
    users_.erase({object, table->oid});
  }
  for (const Trigger& trigger : table->triggers) {
    trigger_tables_.erase(trigger.oid);
  }
}

void Catalog::add(const std::shared_ptr<const Subscription>& subscription) {
  subscriptions_.set(subscription->oid, subscription);
}

void Catalog::remove(const std::shared_ptr<const Subscription>& subscription) {
  subscriptions_.erase(subscription->oid);
}

const Subscription* Catalog::find_subscription(Oid oid) const {
  return pointee_or_null(subscriptions_.find(oid));
}

void Catalog::add(const RoutinePtr& routine) {
  if (routine->is_for_events()) {
    event_routines_.set(routine->oid, routine);
  }
  routines_.set(routine->oid, routine);
  routine_names_.set({routine->name, routine->oid}, routine.get());
  for (const Oid object : needs_of(*routine)) {
    users_.set({object, routine->oid}, routine->oid);
  }
}

void Catalog::remove(const RoutinePtr& routine) {
  if (routine->is_for_events()) {
    event_routines_.erase(routine->oid);
  }
  routines_.erase(routine->oid);
  routine_names_.erase({routine->name, routine->oid});
  for (const Oid object : needs_of(*routine)) {
    users_.erase({object, routine->oid});
  }
}

void Catalog::add(const std::shared_ptr<const Publication>& publication) {
  publications_.set(publication->oid, publication);
}

void Catalog::remove(const std::shared_ptr<const Publication>& publication) {
  publications_.erase(publication->oid);
}

void Catalog::add(const std::shared_ptr<const types::EnumType>& type) {
  enums_.set(type->oid, type);
  enum_names_.set({type->schema, type->name}, type.get());
}

void Catalog::remove(const std::shared_ptr<const types::EnumType>& type) {
  enums_.erase(type->oid);
  if (find_enum(type->schema, type->name) == type.get()) {
    enum_names_.erase({type->schema, type->name});
  }
}

const types::Registry& Catalog::functions() const {
  CHECK(functions_ != nullptr, "this catalog was made without functions");
  return *functions_;
}

const Schema* Catalog::find_schema(Oid oid) const { return pointee_or_null(schemas_.find(oid)); }

const Schema* Catalog::find_schema(std::string_view name) const {
  return pointee_or_null(
      schema_names_.find(std::string(names_temporary_schema(name) ? kTemporarySchemaName : name)));
}

const Publication* Catalog::find_publication(std::string_view name) const {
  for (const Publication& publication : publications()) {
    if (publication.name == name) {
      return &publication;
    }
  }
  return nullptr;
}

const Publication& Catalog::resolve_publication(std::string_view name) const {
  const Publication* publication = find_publication(name);
  if (publication == nullptr) {
    throw SqlError(sqlstate::kUndefinedObject, "publication \"{}\" does not exist", name);
  }
  return *publication;
}

const types::EnumType* Catalog::find_enum(Oid oid) const {
  return pointee_or_null(enums_.find(oid));
}

const types::EnumType* Catalog::find_enum(Oid schema, std::string_view name) const {
  return pointee_or_null(enum_names_.find(Name(schema, name)));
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

const Routine* Catalog::find_routine(Oid oid) const { return pointee_or_null(routines_.find(oid)); }

std::vector<const Routine*> Catalog::routines_named(const std::string& name) const {
  std::vector<const Routine*> named;
  std::ranges::copy(routine_names_.between({name, kNoOid}, {name, ~kNoOid}),
                    std::back_inserter(named));
  return named;
}

const Table* Catalog::table_with_trigger(Oid trigger) const {
  return pointee_or_null(trigger_tables_.find(trigger));
}

const Table* Catalog::find_table(Oid oid) const {
  const Relation relation = find_relation(oid);
  return relation.index == nullptr ? relation.table : nullptr;
}

Relation Catalog::find_relation(Oid oid) const {
  const Relation* found = by_oid_.find(oid);
  return found != nullptr ? *found : Relation{};
}

Relation Catalog::find_relation(Oid schema, std::string_view name) const {
  const Relation* found = by_name_.find(Name(schema, name));
  return found != nullptr ? *found : Relation{};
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
  if (include_implicit && std::ranges::none_of(path, names_temporary_schema)) {
    add(kTemporarySchemaName);
  }
  if (include_implicit && std::ranges::find(path, kSystemSchemaName) == path.end()) {
    add(kSystemSchemaName);
  }
  std::ranges::for_each(path, add);
  return searched;
}

}  // namespace baton::catalog
