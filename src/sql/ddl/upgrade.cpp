#include "sql/ddl/upgrade.h"

#include <algorithm>
#include <tuple>

#include "catalog/column_set.h"
#include "catalog/generated_columns.h"
#include "catalog/unfinished_index.h"
#include "sql/ddl/constraints.h"
#include "sql/ddl/corrections.h"
#include "sql/ddl/row_cursor.h"
#include "sql/ddl/table_data.h"
#include "sql/exec/row_expression.h"

namespace baton::sql::ddl {
namespace {

bool is_outdated(const Table& table, const Column& column, const catalog::Catalog& catalog) {
  return !column.dropped && ddl::is_outdated(table, column.generated_sql, column.type, catalog);
}

bool is_outdated(const Table& table, const catalog::Check& check, const catalog::Catalog& catalog) {
  return check.validated && ddl::is_outdated(table, check.sql, types::TypeId::kBool, catalog);
}

using ddl::is_outdated;

class TableUpgrade {
 public:
  TableUpgrade(Edit& edit, Table table)
      : edit_(edit), catalog_(edit.catalog()), old_(std::move(table)), table_(old_) {}

  void run() {
    const bool regenerated = regenerate();
    const bool rewritten = regenerated || reorder_rows();
    for (std::size_t i = 0; i < table_.indexes.size(); ++i) {
      Index& index = table_.indexes[i];
      if (!index.is_primary() &&
          (rewritten ? is_computed(index) : is_outdated(old_, old_.indexes[i], *catalog_))) {
        rebuild(index);
      }
    }
    for (catalog::Check& check : table_.checks) {
      if (check.validated && (regenerated || is_outdated(old_, check, *catalog_))) {
        check.validated =
            attempt(fmt::format("check constraint \"{}\" is now NOT VALID", check.name),
                    [&] { validate_check(edit_, table_, check); });
      }
    }
    edit_.save(table_);
  }

 private:
  static bool is_computed(const Index& index) {
    return index.is_partial() ||
           std::ranges::any_of(index.parts, [](const auto& part) { return !part.column; });
  }

  // If the rows do not allow the step, undoes it and warns of the consequence.
  bool attempt(std::string_view consequence, absl::FunctionRef<void()> step) {
    const txn::Savepoint before = edit_.transaction().savepoint();
    try {
      step();
      return true;
    } catch (const SqlError& error) {
      if (!is_about_data(error)) {
        throw;
      }
      edit_.transaction().rollback_to(before);
      edit_.context().session.rolled_back_to_savepoint();
      edit_.context().warning(SqlError(sqlstate::kWarning, "in table \"{}\".\"{}\", {}: {}",
                                       catalog_->schema_name(old_.schema), old_.name, consequence,
                                       error.message));
      return false;
    }
  }

  // Leaves the computed indexes to rebuild(), so that one of those cannot hold up the rest.
  Table rewritten(const Table& shape, const RowSource& source) {
    Table before = old_;
    Table after = shape;
    std::erase_if(before.indexes, is_computed);
    std::erase_if(after.indexes, is_computed);
    rewrite_table(edit_, before, after, source);
    for (std::size_t i = 0; i < shape.indexes.size(); ++i) {
      if (is_computed(shape.indexes[i])) {
        after.indexes.insert(after.indexes.begin() + i, shape.indexes[i]);
      }
    }
    return after;
  }

  bool changes_a_value(const RowSource& source) {
    const txn::View view = edit_.transaction().newest_view();
    const std::vector<ColumnPosition> live = old_.live_columns();
    for (RowCursor rows(view, old_, live); rows.next();) {
      const std::span<const types::Value> row = rows.decode();
      if (std::ranges::any_of(source.changes, [&](const ColumnChange& change) {
            return !change.value->evaluate(row, rows.arena()).identical(row[change.column]);
          })) {
        return true;
      }
    }
    return false;
  }

  // Whether the table was copied, which takes room and so is done only if a value changes.
  bool regenerate() {
    std::vector<ColumnPosition> columns = old_.live_columns();
    std::erase_if(columns, [&](ColumnPosition at) {
      return !is_outdated(old_, old_.columns[at], *catalog_);
    });
    if (columns.empty()) {
      return false;
    }
    bool copied = false;
    attempt("generated columns keep their stored values", [&] {
      exec::ShapeCompiler compiler(*catalog_, edit_.context().functions);
      RowSource source{old_};
      for (const ColumnPosition at : columns) {
        source.changes.push_back(
            {at, compiler.compile(old_, old_.columns[at].generated_sql, old_.columns[at].type)});
      }
      if (!changes_a_value(source)) {
        return;
      }
      if (!old_.listings.empty() && catalog::overlap(catalog::published_columns(old_), columns)) {
        throw unsupported("changing the keys by which subscribers know the rows");
      }
      Table table = rewritten(old_, source);
      edit_.save(table);
      Table without_checks = table;  // Those are seen to one by one.
      without_checks.checks.clear();
      revalidate_constraints(edit_, without_checks, columns);
      table_ = std::move(table);
      copied = true;
    });
    return copied;
  }

  bool reorder_rows() {
    const Index* key = old_.primary_key();
    if (key == nullptr || !is_outdated(old_, *key, *catalog_)) {
      return false;
    }
    // Not every value that once had a place in a table's own key still has, but an index holds any.
    Table numbered = old_;
    Index& index = index_of(numbered, key->oid);
    index.constraint = catalog::IndexConstraint::kUnique;
    index.named_primary = true;
    return attempt("the primary key becomes an index of its own",
                   [&] { table_ = rewritten(old_, {old_}); }) ||
           attempt("the rows keep their old order", [&] { table_ = rewritten(numbered, {old_}); });
  }

  // One that is not valid answers no query. Its keys still keep new duplicates out.
  void rebuild(Index& index) {
    edit_.transaction().drop_tree(index.tree);
    if (attempt(fmt::format("index \"{}\" is no longer valid", index.name),
                [&] { build_index(edit_, table_, index); })) {
      return;
    }
    index.readable = false;
    index.tree = edit_.transaction().create_tree();
    attempt(fmt::format("index \"{}\" is left empty", index.name), [&] { fill(index); });
  }

  // Where rows share a unique key, the first gets the entry.
  void fill(const Index& index) {
    const txn::View view = edit_.transaction().newest_view();
    exec::ShapeCompiler compiler(*catalog_, edit_.context().functions);
    catalog::IndexEntries entries(table_, index, compiler);
    std::string buffer;
    for (RowCursor rows(view, table_, index.uses); rows.next();) {
      if (const auto entry =
              entries.entry_of(rows.decode(), rows.entry().key, rows.arena(), buffer)) {
        std::ignore = catalog::UnfinishedIndex(edit_.transaction(), table_, entries).put(*entry);
      }
    }
  }

  Edit& edit_;
  const CatalogPtr catalog_;
  const Table old_;
  Table table_;
};

}  // namespace

std::vector<Oid> outdated_tables(const catalog::Catalog& catalog) {
  std::vector<Oid> tables;
  for (const catalog::TablePtr& table : catalog.tables()) {
    const auto outdated = [&](const auto& part) { return is_outdated(*table, part, catalog); };
    if (table->kind == TableKind::kTable && table->format != catalog::kShapeFormat &&
        (std::ranges::any_of(table->indexes, outdated) ||
         std::ranges::any_of(table->columns, outdated) ||
         std::ranges::any_of(table->checks, outdated))) {
      tables.push_back(table->oid);
    }
  }
  return tables;
}

void upgrade_table(Oid table, const Context& context) {
  Edit edit(context);
  if (std::optional<Table> locked = edit.lock(table)) {
    TableUpgrade(edit, *std::move(locked)).run();
  }
}

}  // namespace baton::sql::ddl
