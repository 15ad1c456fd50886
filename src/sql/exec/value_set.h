#pragma once

#include <span>

#include "sql/exec/key_table.h"

namespace baton::sql::exec {

// Answers `value IN (...)` with SQL's rules for NULL.
class ValueSet {
 public:
  explicit ValueSet(types::Type type) : table_({&type, 1}, 0) {}

  void add(std::span<const Value> values) {
    for (std::size_t first = 0; first < values.size(); first += kBatchRows) {
      const Value* column = values.data() + first;
      table_.find_or_add({std::min(kBatchRows, values.size() - first), &column});
    }
    has_null_ |= std::ranges::any_of(values, &Value::is_null);
  }

  void test(const Value* values, std::size_t rows, Value* out) {
    char* const* found = table_.find({rows, &values});
    for (std::size_t row = 0; row < rows; ++row) {
      const bool unknown =
          values[row].is_null() ? table_.size() != 0 : found[row] == nullptr && has_null_;
      out[row] = unknown ? Value() : Value::of_bool(found[row] != nullptr);
    }
  }

  std::size_t bytes() const { return table_.bytes(); }

  void clear() {
    table_.clear();
    has_null_ = false;
  }

 private:
  KeyTable table_;
  bool has_null_ = false;
};

}  // namespace baton::sql::exec
