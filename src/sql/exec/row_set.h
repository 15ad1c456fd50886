#pragma once

#include <algorithm>
#include <vector>

#include "runtime/task.h"
#include "sql/exec/key_table.h"

namespace baton::sql::exec {

// Answers `(a, b) IN (...)`, for one column or several, with SQL's rules for NULL.
class RowSet {
 public:
  explicit RowSet(std::span<const types::Type> types) : table_(types, 0) {
    for (const types::Type type : types) {
      orderings_.push_back(&types::ordering_of(type.id));
    }
  }

  void add(const Batch& rows) {
    char* const* groups = table_.find_or_add(rows);
    for (const RowIndex row : table_.added()) {
      if (has_null(rows, row)) {
        with_nulls_.push_back(groups[row]);
      }
    }
  }

  // With `two_valued`, it gives false where it would give NULL.
  void test(const Batch& rows, Value* out, bool two_valued = false) {
    char* const* found = table_.find(rows);
    for (std::size_t row = 0; row < rows.rows; ++row) {
      const bool is_partial = has_null(rows, row);
      const bool is_in = !is_partial && found[row] != nullptr;
      out[row] = !is_in && !two_valued && may_be_in(rows, row, is_partial) ? Value()
                                                                           : Value::of_bool(is_in);
    }
  }

  std::size_t bytes() const { return table_.bytes() + with_nulls_.capacity() * sizeof(char*); }

  void clear() {
    table_.clear();
    with_nulls_.clear();
  }

 private:
  bool has_null(const Batch& rows, std::size_t row) const {
    return std::any_of(rows.columns, rows.columns + orderings_.size(),
                       [row](const Value* column) { return column[row].is_null(); });
  }

  // Whether some member differs from the row only where one of them is NULL.
  bool may_be_in(const Batch& rows, std::size_t row, bool is_partial) const {
    for (std::size_t i = 0; i < (is_partial ? table_.size() : with_nulls_.size()); ++i) {
      const Value* member = table_.key_of(is_partial ? table_.group(i) : with_nulls_[i]);
      bool differs = false;
      for (std::size_t part = 0; part < orderings_.size() && !differs; ++part) {
        const Value value = rows.columns[part][row];
        differs = !value.is_null() && !member[part].is_null() &&
                  orderings_[part]->compare(value, member[part]) != 0;
      }
      if (!differs) {
        return true;
      }
      if (i % kBatchRows == kBatchRows - 1) {
        runtime::yield_point();
      }
    }
    return false;
  }

  KeyTable table_;
  std::vector<const types::Ordering*> orderings_;
  std::vector<const char*> with_nulls_;
};

}  // namespace baton::sql::exec
