#include "sql/ddl/table_data.h"

#include <vector>

#include "base/check.h"
#include "base/schedule_point.h"
#include "catalog/column_set.h"
#include "catalog/index_entries.h"
#include "catalog/parent_check.h"
#include "catalog/row_encoder.h"
#include "catalog/row_reader.h"
#include "catalog/violations.h"
#include "sql/exec/row_expression.h"
#include "sql/exec/sorter.h"
#include "txn/scan.h"

namespace baton::sql::ddl {
namespace {

using catalog::Violations;
using types::Value;

constexpr std::size_t kScanBatch = 256;

// Calls visit(entry, row, arena) with these columns of each row. The row has `width` positions.
template <typename Visit>
void for_each_row(const txn::View& view, const Table& table, catalog::Columns columns,
                  std::size_t width, Visit visit) {
  catalog::RowReader reader(table, columns);
  std::vector<Value> row(width);
  Arena arena;
  txn::Scan scan(view, table.tree, {}, txn::Direction::kForward);
  for (auto entries = scan.next(kScanBatch); !entries.empty(); entries = scan.next(kScanBatch)) {
    for (const txn::Entry& entry : entries) {
      reader.read_row(entry, view, arena, row);
      visit(entry, std::span(row), arena);
      if (arena.reserved_bytes() > std::size_t{1} << 20) {
        arena.reset();
      }
    }
  }
}

template <typename Check>
void check_each_row(Edit& edit, const Table& table, catalog::Columns columns, Check check) {
  if (has_storage(table)) {
    for_each_row(edit.transaction().newest_view(), table, columns, table.columns.size(),
                 [&](const txn::Entry& /*entry*/, std::span<const Value> row, Arena& arena) {
                   check(row, arena);
                 });
  }
}

// A built tree shows the same entries to every view, this transaction's own included. So with a
// fixed snapshot the rows are read from that, and must turn out to be the newest as well.
txn::View view_for_build(Edit& edit) {
  return edit.has_fixed_snapshot()
             ? edit.transaction().begin_statement(txn::Transaction::Intent::kWrite)
             : edit.transaction().newest_view();
}

void require_newest_rows(Edit& edit, const txn::View& view, const Table& table) {
  if (edit.has_fixed_snapshot() && view.met_newer_version()) {
    throw SqlError(sqlstate::kSerializationFailure,
                   "could not serialize access due to concurrent update")
        .with_detail(fmt::format("Rows of \"{}\" changed after this transaction took its snapshot.",
                                 table.name));
  }
}

// `duplicate` makes the error for an entry whose key has been seen already.
TreeId build_sorted(Edit& edit, exec::Sorter& sorter, bool unique,
                    absl::FunctionRef<SqlError(const txn::Entry&)> duplicate) {
  sorter.finish();
  std::string previous;
  return edit.transaction().build_tree([&] {
    const std::optional<txn::Entry> entry = sorter.next();
    if (entry && unique) {
      if (entry->key == previous) {
        throw duplicate(*entry);
      }
      previous = entry->key;
    }
    return entry;
  });
}

SqlError duplicate_error(Edit& edit, const Table& table, const Index& index,
                         const txn::Entry& stored_row) {
  const CatalogPtr newest = edit.catalog();
  exec::ShapeCompiler compiler(*newest, edit.context().functions);
  Arena arena;
  std::vector<Value> row(table.columns.size());
  catalog::RowReader(table, index.uses).read_row(stored_row, edit.transaction(), arena, row);
  catalog::IndexEntries entries(table, index, compiler);
  return Violations(*newest, table, edit.context().functions)
      .existing_duplicate(index, entries.parts_of(row, arena));
}

// Every row will be written anew, in one layout.
void forget_old_layouts(Table& table) {
  table.layout_version = 0;
  for (Column& column : table.columns) {
    column.added_in = 0;
    column.dropped_in = 0;
    column.missing_value.reset();
  }
}

}  // namespace

void renew_storage(Edit& edit, Table& table) {
  drop_storage(edit, table);
  forget_old_layouts(table);
  table.tree = edit.transaction().create_tree();
  table.large_value_tree = edit.transaction().create_tree();
  for (Index& index : table.indexes) {
    index.tree = index.is_primary() ? table.tree : edit.transaction().create_tree();
  }
}

void drop_storage(Edit& edit, const Table& table) {
  if (!has_storage(table)) {
    return;
  }
  edit.transaction().drop_tree(table.tree);
  edit.transaction().drop_tree(table.large_value_tree);
  for (const Index& index : table.indexes) {
    if (!index.is_primary()) {
      edit.transaction().drop_tree(index.tree);
    }
  }
}

void build_index(Edit& edit, const Table& table, Index& index) {
  if (!has_storage(table)) {
    return;
  }
  const CatalogPtr newest = edit.catalog();
  exec::ShapeCompiler compiler(*newest, edit.context().functions);
  catalog::IndexEntries entries(table, index, compiler);
  exec::Sorter sorter(edit.context().workspace);
  const txn::View view = view_for_build(edit);
  std::string buffer;
  for_each_row(view, table, index.uses, table.columns.size(),
               [&](const txn::Entry& stored, std::span<const Value> row, Arena& arena) {
                 if (const auto entry = entries.entry_of(row, stored.key, arena, buffer)) {
                   sorter.add(entry->key, entry->value);
                 }
               });
  require_newest_rows(edit, view, table);
  schedule_point("ddl.index.scanned");
  index.tree = build_sorted(edit, sorter, index.unique, [&](const txn::Entry& entry) {
    const bool found = view.read(table.tree, entry.value, buffer);
    CHECK(found, "a row of table {} vanished from a view", table.oid);
    return duplicate_error(edit, table, index, {entry.value, buffer});
  });
}

void rewrite_table(Edit& edit, const Table& old, Table& table, RowChange change) {
  if (!has_storage(old)) {
    return;
  }
  forget_old_layouts(table);
  table.large_value_tree = edit.transaction().create_tree();
  {
    const CatalogPtr newest = edit.catalog();
    const Violations violations(*newest, table, edit.context().functions);
    const std::vector<ColumnPosition> live = table.live_columns();
    catalog::RowEncoder encoder(table);
    exec::Sorter sorter(edit.context().workspace);
    const txn::View view = view_for_build(edit);
    for_each_row(view, old, old.live_columns(), table.columns.size(),
                 [&](const txn::Entry& /*stored*/, std::span<Value> row, Arena& arena) {
                   change(row, arena);
                   for (const ColumnPosition position : live) {
                     if (row[position].is_null() && table.columns[position].not_null) {
                       throw violations.existing_null(position);
                     }
                   }
                   const catalog::WriteContext context{edit.context().session, view, arena,
                                                       edit.context().functions};
                   sorter.add(encoder.key(context, row), encoder.encode(context, row));
                   encoder.write_large_values(context);
                 });
    require_newest_rows(edit, view, table);
    table.tree = build_sorted(edit, sorter, true, [&](const txn::Entry& entry) {
      return duplicate_error(edit, table, *table.primary_key(), entry);
    });
  }
  for (Index& index : table.indexes) {
    if (index.is_primary()) {
      index.tree = table.tree;
    } else {
      build_index(edit, table, index);
    }
  }
  drop_storage(edit, old);
}

void rewrite_table(Edit& edit, const Table& old, Table& table) {
  rewrite_table(edit, old, table, [](std::span<Value> /*row*/, Arena& /*arena*/) {});
}

void validate_not_null(Edit& edit, const Table& table, ColumnPosition column) {
  check_each_row(edit, table, {&column, 1}, [&](std::span<const Value> row, Arena& /*arena*/) {
    if (row[column].is_null()) {
      throw Violations(*edit.catalog(), table, edit.context().functions).existing_null(column);
    }
  });
}

void validate_check(Edit& edit, const Table& table, const catalog::Check& check) {
  const CatalogPtr newest = edit.catalog();
  const auto expression = exec::ShapeCompiler(*newest, edit.context().functions)
                              .compile(table, check.sql, types::TypeId::kBool);
  check_each_row(edit, table, check.uses, [&](std::span<const Value> row, Arena& arena) {
    const Value result = expression->evaluate(row, arena);
    if (!result.is_null() && !result.as_bool()) {
      throw Violations(*newest, table, edit.context().functions).existing_failed_check(check);
    }
  });
}

void validate_foreign_key(Edit& edit, const Table& table, const catalog::ForeignKey& key) {
  const CatalogPtr newest = edit.catalog();
  const Violations violations(*newest, table, edit.context().functions);
  const txn::View view = edit.transaction().newest_view();
  catalog::ParentFinder parents(*newest, key);
  std::vector<Value> values;
  check_each_row(edit, table, key.columns, [&](std::span<const Value> row, Arena& /*arena*/) {
    const std::size_t nulls = catalog::gather_key(key.columns, row, values);
    if (key.match_full && nulls != 0 && nulls != values.size()) {
      throw violations.partly_null(key);
    }
    if (nulls == 0 && !parents.exists(view, values)) {
      throw violations.no_parent(key, values);
    }
  });
}

}  // namespace baton::sql::ddl
