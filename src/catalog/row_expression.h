// How this layer runs the SQL text in shapes: checks, index expressions and predicates, and the
// defaults that a foreign key's action sets. The executor implements it.
#pragma once

#include <memory>
#include <span>
#include <string_view>

#include "base/arena.h"
#include "catalog/shape.h"
#include "types/value.h"

namespace baton::catalog {

class RowExpression {
 public:
  virtual ~RowExpression() = default;
  // `row` has a value for each column position, but only those that the expression reads are set.
  virtual types::Value evaluate(std::span<const types::Value> row, Arena& arena) = 0;
};

class ExpressionCompiler {
 public:
  virtual ~ExpressionCompiler() = default;
  // Binds `sql` over the table's columns, with an assignment cast to `type`.
  virtual std::unique_ptr<RowExpression> compile(const Table& table, std::string_view sql,
                                                 types::Type type) = 0;
  // The same, but no setting of the session changes the result.
  virtual std::unique_ptr<RowExpression> compile_for_index(const Table& table, std::string_view sql,
                                                           types::Type type) {
    return compile(table, sql, type);
  }
  // Whether a partial index has every row that has no NULL in these columns. It may miss that it
  // has.
  virtual bool holds_rows_with_values(const Table& /*table*/, const Index& /*index*/,
                                      std::span<const ColumnPosition> /*columns*/) {
    return false;
  }
};

}  // namespace baton::catalog
