// Computes a table's generated columns for its writer. None of them reads another.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "catalog/column_set.h"
#include "catalog/row_expression.h"

namespace baton::catalog {

// Adds the generated columns that an update of these has to compute again.
std::vector<ColumnPosition> with_generated(const Table& table, Columns assigned);

// A subscriber computes generated columns itself, so they are left out unless they name the row.
std::vector<ColumnPosition> published_columns(const Table& table);

class GeneratedColumns {
 public:
  GeneratedColumns(const Table& table, ExpressionCompiler& compiler);

  bool empty() const { return columns_.empty(); }

  // Sets those of the row's `wanted` columns that are generated.
  void compute(Columns wanted, std::span<types::Value> row, Arena& arena,
               bool null_on_failure = false);
  // What the last compute() gave the column, or null if it left it alone.
  const types::Value* last_value(ColumnPosition column) const;
  // Puts all of those in the row, as copies that last until the next call.
  void copy_last_values(std::span<types::Value> row);

  Columns positions() const { return positions_; }

 private:
  struct Generated {
    std::unique_ptr<RowExpression> expression;
    types::Value value;
    bool computed = false;
  };

  std::vector<ColumnPosition> positions_;
  std::vector<Generated> columns_;
  std::unique_ptr<Arena> copies_;
};

}  // namespace baton::catalog
