// Turns rows into a Sorter's records and back.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "sql/exec/sort_keys.h"
#include "sql/exec/sorter.h"

namespace baton::sql::exec {

class RowSorter {
 public:
  // Rows come in with `layout` and go out with the `kept` columns. With no keys, rows keep their
  // order.
  RowSorter(const State& state, Layout layout, std::span<const bound::SortKey> keys,
            std::span<const ColumnId> kept);

  // With `keep`, only that many of the first rows are sure to come out.
  void start(std::optional<std::size_t> keep = std::nullopt);

  // With `groups`, rows are sorted first by those numbers, and come out with them.
  void add(const Batch& batch, const std::uint32_t* groups = nullptr);
  void finish() { sorter_->finish(); }

  // With `distinct`, it skips a row whose key equals the last one's. It frees the sorter at the
  // end.
  Batch next(std::size_t limit, Arena& arena, bool distinct = false);
  const std::uint32_t* groups() const { return groups_.data(); }

 private:
  void add_row(const Batch& batch, std::size_t row, const std::uint32_t* groups);
  std::optional<Value> cutoff() const;
  bool comes_after(Value first_key, Value other) const;

  Workspace& workspace_;
  SortKeys keys_;
  std::vector<std::size_t> kept_;
  std::optional<Sorter> sorter_;
  bool is_bounded_ = false;  // Then a record's value starts with its first key.
  bool has_groups_ = false;
  std::int64_t rows_added_ = 0;
  PackBuffer key_;
  PackBuffer value_;
  std::string last_key_;
  bool has_given_row_ = false;
  Columns output_;
  Buffer<std::uint32_t> groups_;
};

}  // namespace baton::sql::exec
