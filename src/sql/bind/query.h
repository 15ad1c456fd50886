// Whole queries: WITH, VALUES and set operations here, SELECT in select.cpp, and changes in
// modify.cpp.
#pragma once

#include "sql/bind/scope.h"

namespace baton::sql::binding {

// Each column is a reference to one of the relation's, or a literal or parameter whose type is
// still unknown, so that a UNION or INSERT around the query can decide it.
struct BoundQuery {
  RelPtr rel;
  std::vector<NamedValue> columns;
};

struct RowLock {
  ast::RowLocking::Strength strength;
  ast::RowLocking::Wait wait;
};

struct QueryPlace {
  bool outermost = false;
  std::optional<RowLock> lock;       // From a FOR UPDATE around it.
  CommonTable* recursive = nullptr;  // It defines this table, and may read it.
  bool in_exists = false;            // Then the result may have no columns.
};

BoundQuery bind_query(Binder& binder, Scope* parent, const ast::Query& query,
                      const QueryPlace& place = {});

// The whole of a statement. The binder cannot be used afterwards.
bound::Statement bind_statement(Binder& binder, const ast::Query& query);

// Makes every column one of the relation's. Those of unknown type become text.
BoundQuery settle_columns(Binder& binder, BoundQuery query);
// For FROM, where grouping sets can tell apart two columns that show the same value.
BoundQuery separate_columns(Binder& binder, BoundQuery query);
// Only for settled columns.
bound::Query with_column_ids(const BoundQuery& query);

// Null if no WITH in scope has one of that name.
const CommonTable* find_common_table(Scope& scope, std::string_view name);

// New columns with the same names and types.
std::vector<NamedValue> copy_columns(Binder& binder, const std::vector<NamedValue>& columns);
std::vector<ColumnId> ids_of(const std::vector<NamedValue>& columns);

void check_row_length(const ast::ExprList& row, std::size_t length, std::size_t wanted);

}  // namespace baton::sql::binding
