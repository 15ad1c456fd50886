// Whom a foreign key's action runs code as. That is the owner of the table that it changes, but
// what a partition has inherited must not get those rights (lent_rights.h).
#pragma once

#include "catalog/row_expression.h"
#include "catalog/session.h"

namespace baton::catalog {

// As a compiler, it makes expressions that take their owner as they run.
class ActionOwners final : public ExpressionCompiler {
 public:
  ActionOwners(const Catalog& catalog, const Table& child, ExpressionCompiler& compiler)
      : catalog_(catalog), child_(child), compiler_(compiler) {}

  // The statement's own compiler, for an action that another's writer sets off.
  static ExpressionCompiler& behind(ExpressionCompiler& compiler);

  // Call before each action, since sessions share a writer.
  void start(Session& session) { session_ = &session; }

  // Each gives the table to act for: in the code of a table above the child, or in a row's trigger.
  Oid for_code_of(const Table& author) const;
  Oid for_trigger(const Trigger& trigger) const;

  std::unique_ptr<RowExpression> compile(const Table& table, std::string_view sql,
                                         types::Type type) override;
  std::unique_ptr<RowExpression> compile_for_index(const Table& table, std::string_view sql,
                                                   types::Type type) override;
  bool holds_rows_with_values(const Table& table, const Index& index,
                              std::span<const ColumnPosition> columns) override {
    return compiler_.holds_rows_with_values(table, index, columns);
  }

 private:
  class Inherited;

  std::unique_ptr<RowExpression> with_owner(std::unique_ptr<RowExpression> expression,
                                            std::string_view sql, bool for_index) const;

  const Catalog& catalog_;
  const Table& child_;
  ExpressionCompiler& compiler_;
  Session* session_ = nullptr;
};

}  // namespace baton::catalog
