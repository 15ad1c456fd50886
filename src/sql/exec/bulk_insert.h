// Inserts many rows. It holds their entries back, and writes each tree's in key order, so that a
// leaf is found, latched and logged once for all the entries that it gets.
//
// A statement never sees its own rows, so the delay shows only in when a duplicate is reported.
#pragma once

#include <cstdint>
#include <deque>
#include <string>
#include <vector>

#include "catalog/table_writer.h"
#include "sql/exec/radix_sort.h"
#include "sql/exec/workspace.h"

namespace baton::sql::exec {

// A row is written before this many more have been added.
inline constexpr std::uint64_t kMostRowsHeldBack = 2 << 20;

class BulkInsert final : private catalog::EntrySink {
 public:
  // `row_number` is of the row being added. After an error it is that of the row at fault.
  BulkInsert(catalog::TableWriter& writer, Workspace& workspace, std::uint64_t& row_number)
      : writer_(writer), memory_(workspace), row_number_(row_number) {}

  void add(const catalog::WriteContext& context, std::span<const types::Value> row) {
    writer_.insert_later(context, row, *this);
  }
  // Call after each batch, and finish() after the last.
  void write_if_due(const catalog::WriteContext& context);
  void finish(const catalog::WriteContext& context);

 private:
  struct Pending {
    Arena records;  // A value there ends with its row's number.
    std::vector<SortEntry> entries;
    bool rising = true;
    std::string last_key;  // Written.
  };

  void add(std::size_t tree, const txn::Entry& entry) override;
  void write(const catalog::WriteContext& context, std::size_t tree);
  static std::uint64_t latest_row_with_key(const Pending& pending, std::size_t index);

  catalog::TableWriter& writer_;
  Reservation memory_;
  std::uint64_t& row_number_;
  std::uint64_t first_held_ = row_number_;
  std::deque<Pending> trees_{1};
  std::string value_;
};

}  // namespace baton::sql::exec
