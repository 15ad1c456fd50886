#include "sql/system/wanted_tables.h"

#include <algorithm>
#include <optional>

namespace baton::sql::system {

std::vector<const catalog::Table*> wanted_tables(const catalog::VirtualContext& context,
                                                 const Subject& subject) {
  const auto value_of = [&](std::string_view column) -> std::optional<types::Value> {
    for (const auto& [position, value] : context.equalities) {
      if (context.table.columns[position].name == column && !value.is_null()) {
        return value;
      }
    }
    return std::nullopt;
  };
  const catalog::Catalog& catalog = context.catalog;
  std::vector<const catalog::Table*> tables;
  const auto add = [&](catalog::Relation relation) {
    if (relation) {
      tables.push_back(relation.table);
    }
  };
  const std::optional<types::Value> name = value_of(subject.name);
  const auto add_from = [&](const catalog::Schema& schema) {
    name ? add(catalog.find_relation(schema.oid, name->as_bytes()))
         : void(std::ranges::for_each(catalog.relations_in(schema.oid), add));
  };
  if (const std::optional<types::Value> oid = value_of(subject.oid)) {
    add(catalog.find_relation(static_cast<catalog::Oid>(oid->as_int())));
  } else if (const std::optional<types::Value> schema = value_of(subject.schema_name)) {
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
