// Turns rows into a Sorter's records and back.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "sql/bound/rel.h"
#include "sql/exec/sorter.h"
#include "sql/exec/state.h"
#include "types/ordering.h"

namespace baton::sql::exec {

class RowSorter {
 public:
  // Rows come in with `layout` and go out with the `kept` columns.
  RowSorter(const State& state, Layout layout, std::span<const bound::SortKey> keys,
            std::span<const ColumnId> kept);

  // With `keep`, only that many of the first rows are sure to come out.
  void start(std::optional<std::size_t> keep = std::nullopt);

  // With `groups`, rows are sorted first by those addresses, and come out with them.
  void add(const Batch& batch, char* const* groups = nullptr);
  void finish() { sorter_->finish(); }

  // With `distinct`, it skips a row whose key equals the last one's. It frees the sorter at the
  // end.
  Batch next(std::size_t limit, Arena& arena, bool distinct = false);
  char* const* groups() const { return groups_.data(); }

 private:
  struct Key {
    std::size_t position;
    types::KeyColumn codec;
  };

  bool comes_after(Value first_key, Value other) const;

  Workspace& workspace_;
  std::vector<Key> keys_;
  bound::SortKey first_key_{};
  const types::Ordering* first_ordering_ = nullptr;
  std::vector<std::size_t> kept_;
  std::optional<Sorter> sorter_;
  bool is_bounded_ = false;  // Then a record's value starts with its first key.
  bool has_groups_ = false;
  std::string key_;
  std::string value_;
  bool has_given_row_ = false;
  Columns output_;
  Buffer<char*> groups_;
};

}  // namespace baton::sql::exec
