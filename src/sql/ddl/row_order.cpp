#include "sql/ddl/row_order.h"

#include <algorithm>

#include "base/forms.h"
#include "catalog/shape_rows.h"
#include "sql/ddl/indexes.h"
#include "sql/ddl/row_cursor.h"
#include "sql/ddl/table_data.h"
#include "txn/store.h"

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

// Release 0.5.0 would give a new key the rows, and could not restore its own dump.
bool has_row_orders(const Edit& edit) {
  return admits(edit.transaction().store().log().version(), NewForm::kRowOrders);
}

bool is_time(types::Type type) {
  using enum types::TypeId;
  return type.id == kTimestampTz || type.id == kTimestamp || type.id == kDate;
}

// A key of several columns keeps related rows together, and one that rises keeps a day's. A restore
// is told the order by its dump.
bool may_choose_order(const Edit& edit, const Table& table, const Index& key) {
  return key.parts.size() == 1 && key.parts[0].type.id == types::TypeId::kUuid &&
         table.columns[*key.parts[0].column].default_sql.find("uuidv7") == std::string::npos &&
         !row_order_of(table) && has_storage(table) && !table.is_temporary() &&
         !table.has_doubtful_key() && !edit.context().as_stored && has_row_orders(edit);
}

void set_row_order(Edit& edit, Table& table, bool holds_rows) {
  const auto key = std::ranges::find_if(table.indexes, &Index::is_declared_primary);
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
  if (!has_row_orders(edit)) {
    throw SqlError(sqlstate::kObjectNotInPrerequisiteState, "row_order needs cluster version 6")
        .with_hint("Run `baton raise-version`.");
  }
}

void inherit_row_order(const Table& parent, Table& partition) {
  if (const auto order = row_order_of(parent); order && !row_order_of(partition)) {
    partition.options.push_back(fmt::format("{}={}", kRowOrderOption, *order));
  }
}

bool should_keep_loaded_order(Edit& edit, const Table& table, const Index& key) {
  constexpr int kSampledRows = 1000;
  if (!may_choose_order(edit, table, key) || table.primary_key() != nullptr) {
    return false;
  }
  // How often each column rises from one row to the next, and falls.
  struct Trend {
    int rises = 0;
    int falls = 0;
    std::optional<std::int64_t> last;
  };
  std::vector<ColumnPosition> times;
  for (std::size_t column = 0; column < table.columns.size(); ++column) {
    if (const Column& each = table.columns[column];
        !each.dropped && !each.postponed && is_time(each.type)) {
      times.push_back(column);
    }
  }
  std::vector<Trend> trends(times.size());
  const txn::View view = edit.transaction().newest_view();
  int count = 0;
  for (RowCursor rows(view, table, times); count < kSampledRows && rows.next(); ++count) {
    const std::span<const types::Value> row = rows.decode();
    for (std::size_t i = 0; i < times.size(); ++i) {
      if (Trend& trend = trends[i]; !row[times[i]].is_null()) {
        const std::int64_t time = row[times[i]].as_int();
        trend.rises += time > trend.last.value_or(time) ? 1 : 0;
        trend.falls += time < trend.last.value_or(time) ? 1 : 0;
        trend.last = time;
      }
    }
  }
  return count == kSampledRows && std::ranges::any_of(trends, [](const Trend& trend) {
           return trend.rises > 2 * trend.falls;
         });
}

void choose_row_order_for(Edit& edit, Table& table, const Index& added) {
  const Index* key = table.primary_key();
  if (key == nullptr || !may_choose_order(edit, table, *key) || added.is_partial() ||
      !is_time(added.parts.front().type)) {
    return;
  }
  if (const txn::View view = edit.transaction().newest_view(); !RowCursor(view, table, {}).next()) {
    set_row_order(edit, table, false);
  }
}

void follow_row_order(Edit& edit, Table& table) {
  set_row_order(edit, table, !keeps_order_of_insertion(table));
}

}  // namespace baton::sql::ddl
