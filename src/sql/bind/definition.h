// The SQL text that the catalog stores: defaults, checks, index expressions and views.
//
// Invariant: stored text means the same in every session, whatever its search path or time zone.
// Relations in regclass literals are stored as OIDs, and dates and times as their fixed values.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "sql/bind/bind.h"

namespace baton::sql {

enum class ExpressionUse { kDefault, kCheck, kIndexKey, kIndexPredicate, kGeneration, kConversion };

struct ExpressionDefinition {
  std::string sql;                               // To store.
  types::Type type;                              // After any cast.
  std::vector<catalog::ColumnPosition> columns;  // That it reads, in order of position.
  std::vector<catalog::Oid> relations;           // That it names, as in nextval('s').
  types::Volatility volatility = types::Volatility::kImmutable;
};

// Checks everything that `use` requires, such as that an index expression is immutable. `table`
// need not be in the catalog yet. `target` is the column that a default is for, or that a
// conversion (ALTER TYPE ... USING) fills, with its new type.
ExpressionDefinition define_expression(const ast::Expr& expr, ExpressionUse use,
                                       const catalog::Table& table, const BindContext& context,
                                       const catalog::Column* target = nullptr);

// Binds ExpressionDefinition::sql over a row of the table, with an assignment cast to `type`.
bound::RowExpr bind_stored_expression(std::string_view sql, const catalog::Table& table,
                                      types::Type type, const catalog::Catalog& catalog);

// Stored text with the types of its literals and the casts of its operands written out, so that it
// keeps them when a column changes its type. `type` is what a lone literal is read as.
std::string show_casts(std::string_view sql, const catalog::Table& table, types::Type type,
                       const BindContext& context);

// Stored text as a user should see it, with relations by name.
std::string display_expression(std::string_view sql, const catalog::Catalog& catalog,
                               catalog::SearchPath search_path);
std::string display_view(std::string_view sql, const catalog::Catalog& catalog,
                         catalog::SearchPath search_path);

struct ViewDefinition {
  // Has no stars, and names every table with its schema, so it needs no search path.
  std::string sql;
  std::vector<bound::OutputColumn> columns;
  std::vector<catalog::Dependency> uses;  // Only what the text itself names.
};

ViewDefinition define_view(const ast::Query& query, const BindContext& context);

// The query that fills a materialized view. It reads with the rights of the view's owner.
bound::Statement bind_materialized_view(const catalog::Table& view, const BindContext& context);
// The columns of its query, whose names need not be the view's.
std::vector<bound::OutputColumn> describe_view(const catalog::Table& view,
                                               const catalog::Catalog& catalog);

// The tables whose primary key the view needs, because it groups by that and shows other columns.
std::set<catalog::Oid> keys_grouped_by(const catalog::Table& view, const catalog::Catalog& catalog);

// The tables and views that its own text reads. One that it names only as a regclass is not read.
std::set<catalog::Oid> relations_read_by(const catalog::Table& view,
                                         const catalog::Catalog& catalog);

// A new name for a relation, or for one of its columns.
struct Renaming {
  catalog::Oid relation = catalog::kNoOid;
  std::optional<catalog::ColumnPosition> column;
  std::string name;
  std::optional<catalog::Oid> schema;  // Instead of a relation: every one in this schema.
};

// The text that a view must have after the renaming. `catalog` still has the old name.
std::string rename_in_view(const catalog::Table& view, const Renaming& renaming,
                           const catalog::Catalog& catalog);

}  // namespace baton::sql
