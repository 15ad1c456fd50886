// Inserts many rows. A leaf is latched and logged once for all the entries that it gets.
//
// A statement never sees its own rows, so the delay shows only in when a duplicate is reported.
#pragma once

#include <cstdint>
#include <string>

#include "sql/exec/held_entries.h"

namespace baton::sql::exec {

// A row is written before this many more have been added.
inline constexpr std::uint64_t kMostRowsHeldBack = 2 << 20;

class BulkInsert final : public HeldEntries {
 public:
  // `row_number` is of the row being added. After an error it is that of the row at fault.
  BulkInsert(catalog::TableWriter& writer, Workspace& workspace, std::uint64_t& row_number)
      : HeldEntries(writer, workspace), row_number_(row_number) {}

  void add(const catalog::WriteContext& context, std::span<const types::Value> row) {
    writer_.insert_later(context, row, *this);
  }
  void finish(const catalog::WriteContext& context) override;

 private:
  void add(std::size_t tree, const txn::Entry& entry) override;
  bool has_waited_long() const override;
  void write_some(const catalog::WriteContext& context, std::size_t tree,
                  std::span<const SortEntry> rising, std::size_t& done) override;

  std::uint64_t& row_number_;
  std::uint64_t first_held_ = row_number_;
  std::string value_;  // A held value ends with its row's number.
};

}  // namespace baton::sql::exec
