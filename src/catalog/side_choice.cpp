#include "catalog/side_choice.h"

#include <algorithm>
#include <cstdlib>

#include "base/forms.h"
#include "catalog/column_set.h"
#include "catalog/manager.h"
#include "catalog/side_entry.h"
#include "types/ordering.h"

namespace baton::catalog {
namespace {

constexpr std::uint32_t kWideBytes = 64;

// Foreign keys and rechecks read these on hot paths.
std::vector<ColumnPosition> columns_of_keys(const Table& table) {
  std::vector<ColumnPosition> columns = key_columns(table);
  for (const ForeignKey& key : table.foreign_keys) {
    merge_columns(columns, key.columns);
  }
  return columns;
}

}  // namespace

SideDebugging side_debugging() {
  static const SideDebugging chosen = [] {
    const char* setting = ::secure_getenv("BATON_DEBUG_SIDE");
    return setting == nullptr                     ? SideDebugging::kOff
           : setting == std::string_view("half")  ? SideDebugging::kHalf
           : setting == std::string_view("later") ? SideDebugging::kLater
                                                  : SideDebugging::kAll;
  }();
  return chosen;
}

bool may_get_side_entry(const Table& table, std::span<const types::Value> row) {
  constexpr std::size_t kBytesOfNumber = 8;
  std::size_t wide_bytes = 0;
  std::size_t other_bytes = 0;
  for (std::size_t position = 0; position < row.size(); ++position) {
    const ColumnStorage storage = table.columns[position].storage;
    const std::size_t bytes =
        row[position].has_bytes() ? row[position].as_bytes().size() : kBytesOfNumber;
    if (bytes >= kWideBytes && storage == ColumnStorage::kExternal) {
      return true;
    }
    (bytes >= kWideBytes && storage == ColumnStorage::kDefault ? wide_bytes : other_bytes) += bytes;
  }
  return wide_bytes >= other_bytes;
}

bool SideChoice::is_worth_a_look(txn::Store& store, const Table& table) {
  return side_debugging() != SideDebugging::kOff ||
         std::ranges::count(table.columns, ColumnStorage::kExternal, &Column::storage) != 0 ||
         is_large_now(store, table);
}

// A materialized view has only the columns that its readers want.
SideChoice::SideChoice(const Table& table, const Table& measured, Of rows)
    : table_(table), measured_(measured), least_bytes_(table.columns.size(), UINT32_MAX) {
  const bool is_debugging = side_debugging() != SideDebugging::kOff;
  if (side_debugging() == SideDebugging::kLater && rows == Of::kNewRows) {
    return;
  }
  const Columns primary =
      table.declared_primary_key() != nullptr ? table.declared_primary_key()->uses : Columns();
  const std::vector<ColumnPosition> keys = columns_of_keys(table);
  for (const ColumnPosition position : table.live_columns()) {
    const Column& column = table.columns[position];
    columns_outside_key_ += contains(primary, position) ? 0 : 1;
    if (!table.is_materialized() && types::Storage(column.type).width() == 0 &&
        column.storage != ColumnStorage::kMain && column.storage != ColumnStorage::kPlain &&
        !contains(is_debugging ? primary : keys, position)) {
      least_of_any_ = least_bytes_[position] = is_debugging ? 1 : kWideBytes;
    }
  }
}

bool SideChoice::is_large(Manager& manager, txn::Store& store, std::size_t row_bytes) {
  constexpr std::int64_t kBytesBetweenQuestions = 16 << 10;
  if (!is_large_ && !measured_.is_temporary() && bytes_until_asking_ <= 0) {
    is_large_ = manager.large_tables().includes(store, measured_, kBytesBetweenQuestions);
    bytes_until_asking_ = kBytesBetweenQuestions;
  }
  bytes_until_asking_ -= static_cast<std::int64_t>(row_bytes);
  return is_large_;
}

std::span<const ColumnPosition> SideChoice::choose(Manager& manager, txn::Store& store,
                                                   const RowLayout& layout, std::string_view key,
                                                   std::span<const Cell> cells,
                                                   std::size_t row_bytes) {
  chosen_.clear();
  std::size_t entry_bytes = 0;
  std::size_t wide_bytes = 0;
  for (const ColumnPosition position : layout.variable) {
    const std::size_t bytes = cells[position].value.as_bytes().size();
    if (is_wide(position, cells[position]) &&
        entry_bytes + kSideValueOverhead + bytes <= txn::kMaxValueBytes) {
      chosen_.push_back(position);
      entry_bytes += kSideValueOverhead + bytes;
      wide_bytes += bytes;
    }
  }
  if (chosen_.empty() || !fits_side_key(key) ||
      !admits(store.log().version(), NewForm::kSideEntries)) {
    return {};
  }
  if (const SideDebugging debugging = side_debugging(); debugging != SideDebugging::kOff) {
    const std::uint64_t coin =
        types::hash_bytes(key) ^ types::hash_bytes(cells[chosen_.back()].value.as_bytes());
    return std::span(chosen_).first(
        debugging != SideDebugging::kHalf || coin % 2 != 0 ? chosen_.size() : 0);
  }
  if (2 * wide_bytes < row_bytes || chosen_.size() == columns_outside_key_ ||
      !is_large(manager, store, row_bytes)) {
    std::erase_if(chosen_, [&](ColumnPosition position) {
      return table_.columns[position].storage != ColumnStorage::kExternal;
    });
  }
  return chosen_;
}

}  // namespace baton::catalog
