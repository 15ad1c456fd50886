#include "sql/system/wanted_tables.h"

#include <algorithm>
#include <optional>

#include "catalog/partitions.h"
#include "types/type_oids.h"

namespace baton::sql::system {
namespace {

// The OIDs of all relations whose rows in pg_depend can name this one, and of some other objects.
std::vector<catalog::Oid> may_depend_on(const catalog::Catalog& catalog, catalog::Relation used) {
  std::vector<catalog::Oid> all = used.table->referenced_by;
  all.push_back(used.table->oid);
  if (used.table->partitioning) {
    std::ranges::copy(catalog::partitions_of(*used.table), std::back_inserter(all));
  }
  for (const catalog::Table& dependent : catalog.dependents_of(used.oid())) {
    all.push_back(dependent.oid);
  }
  for (const catalog::Oid user : catalog.users_of(used.oid())) {
    all.push_back(user);
  }
  return all;
}

}  // namespace

std::optional<types::Value> wanted_value(const catalog::VirtualContext& context,
                                         catalog::VirtualKey key) {
  const auto found =
      std::ranges::find_if(context.keys, [&](const auto& each) { return each.first == key; });
  return found != context.keys.end() ? std::optional(found->second) : std::nullopt;
}

std::vector<const catalog::Table*> wanted_tables(const catalog::VirtualContext& context) {
  using enum catalog::VirtualKey;
  const auto value_of = [&](catalog::VirtualKey key) { return wanted_value(context, key); };
  const catalog::Catalog& catalog = context.catalog;
  std::vector<const catalog::Table*> tables;
  const auto add = [&](catalog::Relation relation) {
    if (relation) {
      tables.push_back(relation.table);
    }
  };
  const auto add_oid = [&](catalog::Oid oid) { add(catalog.find_relation(oid)); };
  const auto relation_at = [&](std::optional<types::Value> oid) {
    return oid ? catalog.find_relation(static_cast<catalog::Oid>(oid->as_int()))
               : catalog::Relation{};
  };
  const std::optional<types::Value> name = value_of(kName);
  const auto add_from = [&](const catalog::Schema& schema) {
    name ? add(catalog.find_relation(schema.oid, name->as_bytes()))
         : void(std::ranges::for_each(catalog.relations_in(schema.oid), add));
  };
  // A domain's constraints say that they are of relation zero.
  if (const std::optional<types::Value> oid = value_of(kOid); oid && oid->as_int() != 0) {
    add(relation_at(oid));
  } else if (const auto parent = value_of(kParentOid); parent && parent->as_int() != 0) {
    if (const catalog::Relation found = relation_at(parent)) {
      std::ranges::for_each(found.table->referenced_by, add_oid);
    }
  } else if (const catalog::Relation used = relation_at(value_of(kUsedOid))) {
    std::ranges::for_each(may_depend_on(catalog, used), add_oid);
  } else if (const std::optional<types::Value> type = value_of(kTypeOid)) {
    add(catalog.find_relation(
        types::object_of(types::type_with_oid(static_cast<catalog::Oid>(type->as_int())))));
  } else if (const std::optional<types::Value> type_name = value_of(kTypeName)) {
    const std::string_view text = type_name->as_bytes();
    for (const catalog::Schema& schema : catalog.schemas()) {
      add(catalog.find_relation(schema.oid, text));
      add(catalog.find_relation(schema.oid, text.substr(text.starts_with('_') ? 1 : 0)));
    }
  } else if (const std::optional<types::Value> schema = value_of(kSchemaName)) {
    if (const catalog::Schema* found = catalog.find_schema(schema->as_bytes())) {
      add_from(*found);
    }
  } else if (name) {
    std::ranges::for_each(catalog.schemas(), add_from);
  } else {
    for (const catalog::TablePtr& table : catalog.tables()) {
      tables.push_back(table.get());
    }
  }
  std::ranges::sort(tables, {}, &catalog::Table::oid);
  tables.erase(std::unique(tables.begin(), tables.end()), tables.end());
  return tables;
}

}  // namespace baton::sql::system
