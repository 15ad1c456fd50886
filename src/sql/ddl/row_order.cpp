#include "sql/ddl/row_order.h"

#include <algorithm>

#include "catalog/shape_rows.h"
#include "sql/ddl/indexes.h"
#include "sql/ddl/table_data.h"

namespace baton::sql::ddl {
namespace {

std::optional<std::string_view> row_order_of(const Table& table) {
  const std::string prefix = std::string(kRowOrderOption) + "=";
  const auto found = std::ranges::find_if(
      table.options, [&](const std::string& option) { return option.starts_with(prefix); });
  return found != table.options.end()
             ? std::optional(std::string_view(*found).substr(prefix.size()))
             : std::nullopt;
}

}  // namespace

bool keeps_order_of_insertion(const Table& table) {
  return !table.partitioning && row_order_of(table) == "insertion";
}

void check_row_order(const Edit& edit, const ast::Option& option) {
  if (option.value != "key" && option.value != "insertion") {
    throw SqlError(sqlstate::kInvalidParameterValue, R"(invalid value for enum option "{}": {})",
                   option.name, option.value.value_or("true"))
        .with_detail(R"(Valid values are "key" and "insertion".)");
  }
  // Release 0.5.0 would give a new key the rows, and could not restore its own dump.
  if (catalog::newest_shape_format(edit.transaction().store()) != catalog::kShapeFormat) {
    throw SqlError(sqlstate::kObjectNotInPrerequisiteState, "row_order needs cluster version 6")
        .with_hint("Run `baton raise-version`.");
  }
}

void inherit_row_order(const Table& parent, Table& partition) {
  if (const auto order = row_order_of(parent); order && !row_order_of(partition)) {
    partition.options.push_back(fmt::format("{}={}", kRowOrderOption, *order));
  }
}

void follow_row_order(Edit& edit, Table& table) {
  const auto key = std::ranges::find_if(table.indexes, &Index::is_declared_primary);
  const bool holds_rows = !keeps_order_of_insertion(table);
  if (key == table.indexes.end() || table.partitioning || key->is_deferrable() ||
      key->is_primary() == holds_rows) {
    return;
  }
  if (table.has_doubtful_key()) {
    throw SqlError(sqlstate::kObjectNotInPrerequisiteState,
                   R"(the primary key of relation "{}" may have NULLs or duplicates)", table.name)
        .with_hint("Drop the key first, and add it again once its rows are mended.");
  }
  const Table old = table;
  key->constraint =
      holds_rows ? catalog::IndexConstraint::kPrimaryKey : catalog::IndexConstraint::kUnique;
  key->named_primary = !holds_rows;
  std::rotate(table.indexes.begin(), key, key + 1);
  refresh_index_parts(edit, table);
  rewrite_table(edit, old, table);
}

}  // namespace baton::sql::ddl
