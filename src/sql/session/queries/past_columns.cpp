#include "sql/session/queries/past_columns.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/error.h"
#include "types/io.h"

namespace baton::sql {
namespace {

using types::TypeId;

const catalog::Table& table_then(const catalog::Table& table, const catalog::Catalog& now,
                                 const catalog::Catalog& then) {
  if (const catalog::Table* same = then.find_table(table.oid)) {
    return *same;
  }
  const catalog::Table* namesake =
      then.find_relation(now.schema_name(table.schema), table.name, {}).table;
  if (namesake == nullptr || namesake->kind != table.kind ||
      now.find_table(namesake->oid) != nullptr) {
    throw SqlError(sqlstate::kUndefinedTable, "relation \"{}\" did not exist in that snapshot",
                   table.name);
  }
  return *namesake;
}

bool is_live_at(const catalog::Table& table, catalog::ColumnPosition position) {
  return position < table.columns.size() && !table.columns[position].dropped;
}

const catalog::Column& column_then(const catalog::Table& table, catalog::ColumnPosition position,
                                   const catalog::Table& old) {
  const bool is_same_table = old.oid == table.oid;
  if (is_same_table && is_live_at(old, position)) {
    return old.columns[position];
  }
  const std::string& name = table.columns[position].name;
  const std::optional<catalog::ColumnPosition> namesake = old.find_column(name);
  if (!namesake || (is_same_table && is_live_at(table, *namesake))) {
    throw SqlError(sqlstate::kUndefinedColumn,
                   R"(column "{}" of relation "{}" did not exist in that snapshot)", name,
                   table.name)
        .with_hint("Name the columns that you need.");
  }
  return old.columns[*namesake];
}

// Whether a value of the type reads the same under both catalogs.
bool has_kept_its_parts(TypeId type, const catalog::Catalog& now, const catalog::Catalog& then) {
  if (const TypeId labels = types::enum_of(type); labels != TypeId::kInvalid) {
    const types::EnumType* is = now.find_enum(raw(labels));
    const types::EnumType* was = then.find_enum(raw(labels));
    return is != nullptr && was != nullptr && is->labels.size() >= was->labels.size();
  }
  if (!types::holds_rows(type)) {
    return true;
  }
  const catalog::Table* is = now.find_table(types::object_of(type));
  const catalog::Table* was = then.find_table(types::object_of(type));
  return is != nullptr && was != nullptr &&
         std::ranges::equal(is->columns, was->columns, [&](const auto& one, const auto& other) {
           return one.dropped == other.dropped &&
                  (one.dropped || (one.name == other.name && one.type == other.type &&
                                   has_kept_its_parts(one.type.id, now, then)));
         });
}

// Such a change of type can have altered no value by itself.
bool only_widens(TypeId from, TypeId to) {
  const auto is_text = [](TypeId id) { return id == TypeId::kText || id == TypeId::kVarchar; };
  return (is_text(from) && is_text(to)) ||
         (types::is_integer(from) &&
          (to == TypeId::kNumeric ||
           (types::is_integer(to) && types::type_info(from).length < types::type_info(to).length)));
}

}  // namespace

std::string query_of_past(const catalog::Table& table,
                          std::span<const catalog::ColumnPosition> positions,
                          const catalog::Catalog& now, const catalog::Catalog& then) {
  const catalog::Table& old = table_then(table, now, then);
  std::vector<std::string> values;
  for (const catalog::ColumnPosition position : positions) {
    const catalog::Column& column = column_then(table, position, old);
    const TypeId wanted = table.columns[position].type.id;
    std::string& value = values.emplace_back(types::quote_identifier(column.name));
    if (column.type.id != wanted && only_widens(column.type.id, wanted)) {
      value += fmt::format("::pg_catalog.{}", types::type_info(wanted).name);
    } else if (column.type.id != wanted || !has_kept_its_parts(wanted, now, then)) {
      throw SqlError(sqlstate::kDatatypeMismatch,
                     R"(column "{}" of relation "{}" had another type in that snapshot)",
                     table.columns[position].name, table.name)
          .with_hint("Import the snapshot to read it as it was.");
    }
  }
  return fmt::format("SELECT {} FROM {}.{}", fmt::join(values, ", "),
                     types::quote_identifier(then.schema_name(old.schema)),
                     types::quote_identifier(old.name));
}

}  // namespace baton::sql
