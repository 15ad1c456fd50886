// A REPEATABLE READ transaction casts a value by its snapshot's rules for the domain. If there are
// newer ones, it may not write a permanent table at all. A temporary table may be a report's, so
// that takes every row that the newer rules allow too. Not thread-safe.
#pragma once

#include <map>

#include "catalog/catalog.h"
#include "catalog/row_expression.h"
#include "catalog/write_context.h"

namespace baton::catalog {

class NewerRules {
 public:
  // The arguments must outlive it.
  NewerRules(const Catalog& catalog, const Table& table, ExpressionCompiler& compiler)
      : catalog_(catalog), table_(table), compiler_(compiler) {}

  // Whether rows that are written now must be given to require_kept().
  bool apply(const WriteContext& context) const {
    return table_.is_temporary() && context.session.may_have_newer_rules();
  }
  // Throws 40001 if the value of a column breaks one.
  void require_kept(const WriteContext& context, ColumnPosition column, types::Value value);
  // The same for each value of a row.
  void require_kept(const WriteContext& context, std::span<const types::Value> row);

 private:
  bool allows(const Table& was, const Table& now, types::Value value, Arena& arena);

  const Catalog& catalog_;
  const Table& table_;
  ExpressionCompiler& compiler_;
  std::map<Oid, std::unique_ptr<RowExpression>> checks_;
};

}  // namespace baton::catalog
