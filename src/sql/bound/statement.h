// A bound query or change: what the binder gives the planner. It points into one catalog.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/arena.h"
#include "base/ids.h"
#include "catalog/rights.h"
#include "sql/bound/rel.h"

namespace baton::sql::bound {

enum class Command : std::uint8_t { kSelect, kInsert, kUpdate, kDelete, kMerge };

struct ColumnInfo {
  types::Type type;
  std::string name;  // For EXPLAIN. May be empty.
};

struct OutputColumn {
  ColumnId id;
  std::string name;
  types::Type type;
  // Where it comes from, if it is a table's column. Otherwise zero.
  catalog::Oid table = catalog::kNoOid;
  std::int16_t number = 0;
};

// A table's policies for one command. A role needs EXECUTE only in those that decide its rows.
struct PolicyCalls {
  struct Test {
    const catalog::Policy* policy = nullptr;
    bool is_decisive = false;  // A permissive one that is just true, or a restrictive false one.
    std::vector<const catalog::Routine*> routines;
    std::vector<PolicyCalls> policies;  // Of the tables that it reads.
  };

  const catalog::Table* table = nullptr;
  catalog::Oid through_view = catalog::kNoOid;
  std::vector<Test> tests;
};

// Values that a function's statement gives to a table's columns by their order.
struct Filling {
  struct Value {
    std::string name;        // Of the column or field that it is. May be empty.
    bool is_listed = false;  // The statement has it by itself, and not as a part of a row or `*`.
  };

  const catalog::Table* table = nullptr;
  std::vector<Value> values;
  std::vector<catalog::ColumnPosition> columns;  // Empty unless the statement names them.
};

// All of it that can be copied. A copy still points into the arena of the original.
struct StatementParts {
  Command command = Command::kSelect;
  RelPtr root;
  std::vector<OutputColumn> output;
  bool returns_rows = true;    // False for a change with no RETURNING.
  bool reads_session = false;  // A literal was read by the clock or the time zone.
  bool hashes_rows = false;    // For ctid or TABLESAMPLE (packed_row.h).
  bool calls_volatile_routine = false;
  bool calls_for_rows = false;                      // The result of such a one may hold rows.
  bool calls_stable_routine = false;                // Or an immutable one.
  catalog::Oid called_procedure = catalog::kNoOid;  // Whose arguments the query of CALL gives.
  catalog::Oid bound_for = catalog::kNoOid;  // The role whose rights decided what was merged.
  std::optional<double> wanted_rows;         // If its reader will likely stop after so many.
  std::vector<types::Type> parameters;
  std::vector<ColumnInfo> columns;          // By ColumnId.
  std::vector<catalog::Need> needs;         // The privileges that running it takes.
  std::vector<catalog::Oid> named_types;    // The users' types, and tables' row types, in it.
  std::vector<catalog::Oid> named_schemas;  // It takes USAGE on these, for functions and types.
  std::vector<const catalog::Routine*> routines;  // And EXECUTE on these, even if an index answers.
  std::vector<const catalog::Routine*> skippable_routines;  // On these only if one does.
  std::vector<PolicyCalls> policies;
  std::vector<Filling> fillings;
};

struct Statement : StatementParts {
  Arena arena;

  ColumnId add_column(types::Type type, std::string name = {}) {
    columns.push_back({type, std::move(name)});
    return static_cast<ColumnId>(columns.size() - 1);
  }
  types::Type type_of(ColumnId id) const { return columns[raw(id)].type; }
  ExprPtr reference(ColumnId id) const { return make_expr(ColumnRef{id}, type_of(id)); }
};

// An expression with no subquery, over one row: a default, a check, an index's expression or
// predicate, or ALTER TYPE's USING. ColumnId n is the row's position n. Ids past the row are Let's.
struct RowExpr {
  ExprPtr expr;
  Arena arena;
};

}  // namespace baton::sql::bound
