// Writes one published relation's changes to the local table of its name, matching columns by name.
// It is for one catalog.
#pragma once

#include <map>

#include "catalog/table_writer.h"
#include "sql/exec/row_expression.h"
#include "sql/session/subscriptions/row_finder.h"
#include "sql/session/subscriptions/subscriber_session.h"
#include "stream/pginput.h"

namespace baton::sql::subscriptions {

class TargetTable {
 public:
  using RowChange = stream::input::RowChange;

  // Throws 55000 if the table lacks one of the relation's columns.
  TargetTable(SubscriberSession& session, const catalog::CatalogPtr& catalog, Oid table,
              const stream::input::Relation& relation);

  // The caller holds the table's lock. False if another writer came between, and it needs a new
  // view. Throws P0002 if the row to update or delete is missing, and 21000 if several have its
  // key.
  bool apply(const txn::View& view, const RowChange& change);
  // The values that were sent, in the table's positions. Of a deleted row, only its identity.
  std::span<const types::Value> last_row() const { return row_; }
  // Adds keys whose leaves it will need for the change.
  void foresee(const RowChange& change, std::vector<txn::KeyInTree>& keys);

 private:
  using Positions = std::vector<catalog::ColumnPosition>;
  struct Source {
    catalog::ColumnPosition position;
    const types::Codec* codec;
    bool identifies;
    bool is_foreseen;  // It is indexed, and reading it runs no user's function.
    bool has_same_type;
    types::TypeId their_type;
    bool may_narrow;
  };

  void parse(const stream::input::Cells& cells, bool Source::* only = nullptr);
  types::Value parse(const stream::input::Cell& cell, const Source& source);
  void require_not_narrowed(const stream::input::Cell& cell, const Source& source);
  void check_domain(catalog::ColumnPosition position);
  void fill_defaults();
  bool change_row(const catalog::WriteContext& context, const RowChange& change);
  void choose_assigned(const catalog::WriteContext& context, const catalog::Table& holder,
                       const RowChange& change);
  catalog::TableWriter& writer_for(const Positions& assigned);
  void require_generated_as_sent(const catalog::TableWriter& writer, const RowChange& change);
  SqlError no_single_row(const RowChange& change, bool has_several);

  Environment& env_;
  const catalog::CatalogPtr catalog_;  // From for_replica_writes().
  const catalog::Table& table_;
  const exec::Usage::UsesPtr uses_;
  exec::ShapeCompiler compiler_;
  Arena arena_;
  types::Context parsing_;
  bool has_triggers_ = false;
  std::vector<Oid> deferrable_keys_;

  std::vector<Source> sources_;  // For each cell.
  Positions identity_;
  Positions sent_;  // Without those that are generated here.
  std::vector<std::size_t> generated_cells_;
  std::vector<std::pair<catalog::ColumnPosition, std::unique_ptr<catalog::RowExpression>>>
      defaults_;  // For the others. An identity column has no expression.
  std::optional<RowFinder> finder_;
  std::map<Positions, catalog::TableWriter> writers_;  // By the columns that they update.

  std::vector<types::Value> row_;
  std::vector<types::Value> stored_;  // For sent_, and then for generated_cells_.
  Positions assigned_;
  std::vector<types::Value> values_;
};

// The position of a publisher's column. Throws 55000.
catalog::ColumnPosition find_replicated_column(const catalog::Catalog& catalog,
                                               const catalog::Table& table, std::string_view name);
// 55000.
SqlError is_generated_here(const catalog::Catalog& catalog, const catalog::Table& table,
                           std::string_view column);

}  // namespace baton::sql::subscriptions
