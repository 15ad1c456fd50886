// What all parts of one statement share while it is bound. Private to this folder.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/error.h"
#include "sql/bind/bind.h"
#include "sql/bind/definition.h"
#include "sql/bind/text_uses.h"
#include "sql/bind/variables.h"
#include "sql/parse/print.h"
#include "types/cast.h"

namespace baton::sql::binding {

using bound::ColumnId;
using bound::ExprPtr;
using bound::make_expr;
using bound::make_rel;
using bound::RelPtr;
using types::CastContext;
using types::Type;
using types::TypeId;
using types::Value;
using ExprList = std::vector<ExprPtr>;

// Collects, for text that the catalog will store, what it depends on and how to print it so that
// it keeps its meaning.
struct Recording {
  Substitutions substitutions;
  std::map<catalog::Oid, std::set<catalog::ColumnPosition>> uses;
  TextUses fields;
  std::vector<const ast::Expr*> by_name;  // The literals that have the name of a role or schema.
  // The literals that were read as constants, by the expression that stood for each.
  std::map<ExprPtr, const ast::Expr*> literals;
  bool for_view = false;
  std::set<catalog::Oid> in_from;         // Those of `uses` that are read, and not only named.
  std::set<catalog::Oid> grouped_by_key;  // Tables whose other columns need no GROUP BY.
  // Whether to write out the casts that the text only implies, and what each value was written as.
  bool shows_casts = false;
  std::map<ExprPtr, const ast::Expr*> sources;
  // Whether to note what each part is bound to, and the first cast that is implied for it.
  bool notes_types = false;
  std::map<const ast::Expr*, ExprPtr> values;
  std::map<const ast::Expr*, Type> implied_casts;
  Renaming renaming;
  bool follows_columns = false;  // A whole row has whichever columns its table comes to have.
};

struct RecordField {
  std::string_view name;
  Type type;
};

// For inlining.h.
struct Inlining {
  catalog::SearchPath search_path;                // The session's, in stored text too.
  std::size_t depth = 0;                          // How many bodies the binder is inside.
  std::vector<const catalog::Routine*> routines;  // One for each call so far.
};

// Names are string_views into the syntax tree, the catalog or the statement's arena.
class Binder {
 public:
  explicit Binder(const BindContext& bind_context);
  Binder(const Binder&) = delete;
  Binder& operator=(const Binder&) = delete;

  void allow_parameters(std::span<const TypeId> declared);
  ExprPtr parameter(int number);
  // Gives the parameter this type if it has none yet, and returns it in the type that it has.
  ExprPtr settle_parameter(bound::Parameter parameter, TypeId type);
  void check_parameters_settled() const;

  ColumnId new_column(Type type, std::string_view name = {});
  ExprPtr reference(ColumnId id) const { return statement.reference(id); }
  ExprPtr text_constant(std::string_view text, TypeId type = TypeId::kText);
  void note_label(std::string_view name) {
    labels = labels * 31 + std::hash<std::string_view>()(name);
  }
  bound::CteId new_cte() { return bound::CteId{cte_count_++}; }

  // Lists a privilege that the statement takes, and returns its place in the list.
  std::size_t need(const catalog::Table& table, catalog::Privileges privilege);
  void need_column(std::size_t need, catalog::ColumnPosition column);
  // For one that is written before a function or a type. The search path has only usable ones.
  void need_schema(std::string_view name);

  // For a type that the statement names, or that its client gives a parameter.
  void note_type(TypeId id);

  // A record's fields are known by its type modifier, which means nothing outside this binder.
  Type record_type(std::vector<RecordField> fields);
  const std::vector<RecordField>* fields_of(Type type);  // Also of a row type.

  // Views and defaults bring in more text than the parser saw, so depth is counted again here.
  class [[nodiscard]] Nesting {
   public:
    Nesting(Binder& binder, int levels);
    Nesting(const Nesting&) = delete;
    Nesting& operator=(const Nesting&) = delete;
    ~Nesting() { binder_.depth_ -= levels_; }

   private:
    Binder& binder_;
    int levels_;
  };
  Nesting enter_expression() { return {*this, 1}; }
  Nesting enter_query();

  // Runs `bind` on text from the catalog, which is not recorded and has no offsets to report.
  template <typename Bind>
  auto in_stored_text(const Bind& bind) {
    Recording* const outer_recording = std::exchange(recording, nullptr);
    const catalog::SearchPath outer_path = std::exchange(search_path, {});
    Variables* const outer_variables = std::exchange(variables, nullptr);
    const bool read_session = statement.reads_session;  // Stored literals mean one thing to all.
    const bool was_stored = std::exchange(is_in_stored_text_, true);
    try {
      auto result = bind();
      is_in_stored_text_ = was_stored;
      statement.reads_session = read_session;
      recording = outer_recording;
      search_path = outer_path;
      variables = outer_variables;
      return result;
    } catch (SqlError& error) {
      error.offset = -1;
      throw;
    }
  }

  bool is_in_stored_text() const { return is_in_stored_text_; }
  // Then it takes a few harmless forms that PostgreSQL refuses, since earlier releases stored them.
  bool binds_a_definition() const {
    return is_in_stored_text_ || recording != nullptr || !will_run;
  }

  const catalog::Catalog& catalog;
  catalog::SearchPath search_path;
  bound::Statement statement;
  types::Context session;  // Allocates in the statement's arena.
  Variables* variables;
  const bool keeps_unknown_names;
  const bool is_of_restore;
  const std::optional<ClusterVersion> stored_at;
  catalog::Lookups* const lookups;
  Inlining inlining;
  Recording* recording = nullptr;
  catalog::Oid inside_view = catalog::kNoOid;  // The innermost one.
  std::uint64_t labels = 0;                    // Subquery::labels of the innermost one, so far.
  bool will_run = true;                        // False while a view is only defined or described.
  std::vector<ast::QueryPtr> view_queries;     // Kept for the names in them.
  std::set<ColumnId> validated_columns;        // Those of permanent tables that may hold a domain.
  // The text that stands in a ROW(...) for each untyped literal or parameter, until a cast of the
  // row gives that a type.
  std::map<ExprPtr, ExprPtr> untyped_fields;
  // The policies that are being expanded: each one's test, and the view that it is read through.
  std::vector<std::pair<const catalog::RowTest*, catalog::Oid>> open_policies;
  const catalog::Table* unpopulated = nullptr;  // A materialized view that the innermost one reads.

 private:
  const catalog::Authority* author_;
  bool has_parameters_ = false;
  bool is_in_stored_text_ = false;
  std::uint32_t cte_count_ = 0;
  int depth_ = 0;
  int query_count_ = 0;
  int work_ = 0;
  std::vector<std::unique_ptr<std::vector<RecordField>>> record_shapes_;
};

SqlError indeterminate_parameter(std::size_t index);

// Runs `bind`, and points at `offset` any error that has no place of its own.
template <typename Bind>
decltype(auto) located(int offset, const Bind& bind) {
  try {
    return bind();
  } catch (SqlError& error) {
    if (error.offset < 0) {
      error.offset = offset;
    }
    throw;
  }
}

}  // namespace baton::sql::binding
