#include "sql/ddl/table_data.h"

#include <deque>
#include <vector>

#include "base/check.h"
#include "base/forms.h"
#include "base/schedule_point.h"
#include "base/short_bytes.h"
#include "catalog/column_set.h"
#include "catalog/exclusion.h"
#include "catalog/index_entries.h"
#include "catalog/misfit_index.h"
#include "catalog/named_objects.h"
#include "catalog/partitions.h"
#include "catalog/postponed.h"
#include "catalog/row_encoder.h"
#include "catalog/row_reader.h"
#include "catalog/shape_rows.h"
#include "catalog/violations.h"
#include "runtime/task.h"
#include "sql/ddl/orphan_search.h"
#include "sql/ddl/reindex.h"
#include "sql/ddl/row_cursor.h"
#include "sql/ddl/shared_scan.h"
#include "sql/exec/row_expression.h"
#include "sql/exec/sorter.h"
#include "txn/store.h"
#include "txn/tree_build.h"

namespace baton::sql::ddl {
namespace {

using catalog::Violations;
using types::Value;

constexpr std::size_t kEntriesInReport = 1024;

txn::TreeKind tree_kind_of(const Table& table) {
  return table.is_temporary() ? txn::TreeKind::kPrivate : txn::TreeKind::kLogged;
}

// `check` is called for each range of the table, perhaps on another fiber.
void check_rows(Edit& edit, const txn::View& view, const Table& table, catalog::Columns columns,
                bool shared, absl::FunctionRef<void(RowCursor&, const txn::View&)> check) {
  if (!has_storage(table)) {
    return;
  }
  runtime::Progress progress(pass_over(view, table, "validating a constraint"));
  SharedScan(edit, view, table, shared).run([&](std::size_t /*lane*/, const txn::KeyRange& range) {
    RowCursor rows(view, table, columns, range);
    rows.count_rows_in(progress);
    check(rows, view);
  });
}

// Plans rely on these rules, so the transaction's own snapshot must obey them too.
void check_rule(Edit& edit, const Table& table, catalog::Columns columns, bool shared,
                absl::FunctionRef<void(RowCursor&, const txn::View&)> check) {
  check_rows(edit, edit.transaction().newest_view(), table, columns, shared, check);
  if (!edit.has_fixed_snapshot()) {
    return;
  }
  try {
    check_rows(edit, edit.snapshot_view().for_checks(), table, columns, shared, check);
  } catch (const SqlError& error) {
    if (error.state != sqlstate::kNotNullViolation && error.state != sqlstate::kCheckViolation) {
      throw;
    }
    throw rows_changed(table);
  }
}

using Sorters = std::deque<exec::Sorter>;

// Gives the entries of a few finished sorters in one order.
class Merged {
 public:
  explicit Merged(Sorters& sorters) {
    for (exec::Sorter& sorter : sorters) {
      if (const std::optional<txn::Entry> entry = sorter.next()) {
        heads_.push_back({&sorter, *entry});
      }
    }
  }

  const txn::Entry* next() {
    if (given_ != nullptr) {
      if (const std::optional<txn::Entry> entry = given_->sorter->next()) {
        given_->entry = {by_words(entry->key), by_words(entry->value)};
      } else {
        *given_ = heads_.back();
        heads_.pop_back();
      }
    }
    const auto least = std::ranges::min_element(heads_, [](const Head& one, const Head& other) {
      return comes_before(one.entry.key, other.entry.key);
    });
    given_ = least != heads_.end() ? &*least : nullptr;
    return given_ != nullptr ? &given_->entry : nullptr;
  }

 private:
  struct Head {
    exec::Sorter* sorter;
    txn::Entry entry;
  };

  std::vector<Head> heads_;
  Head* given_ = nullptr;
};

// A built tree shows the same entries to every view, this transaction's own included. So with a
// fixed snapshot the rows are read from that, and must turn out to be the newest as well.
txn::View view_for_build(Edit& edit) {
  return edit.has_fixed_snapshot() ? edit.snapshot_view() : edit.transaction().newest_view();
}

void require_newest_rows(Edit& edit, const txn::View& view, const Table& table) {
  if (edit.has_fixed_snapshot() && edit.transaction().misses_a_commit(view, table.tree)) {
    throw rows_changed(table);
  }
}

// A row that fails the build may have been mended since the snapshot, and then a retry succeeds.
void build_from_newest_rows(Edit& edit, const Table& table,
                            absl::FunctionRef<void(const txn::View&)> build) {
  const txn::View view = view_for_build(edit);
  try {
    build(view);
  } catch (const SqlError& error) {
    if (const std::string_view code = error.state.code;
        code.starts_with("22") || code.starts_with("23") ||
        error.state == sqlstate::kProgramLimitExceeded) {
      require_newest_rows(edit, view, table);
    }
    throw;
  }
  require_newest_rows(edit, view, table);
}

// Commits queue behind whatever log is on its way to the disk and the replicas, so a build beside
// writers waits for each lot to be saved. Lots grow for as long as that makes them at most half
// again as slow to save as the least one.
class Pacer {
 public:
  explicit Pacer(log::Log& log) : log_(log) {}

  void count(const txn::Entry& entry) {
    unsaved_bytes_ += entry.key.size() + entry.value.size();
    if (unsaved_bytes_ < lot_bytes_) {
      return;
    }
    const Deadline start = Clock::now();
    log_.wait_saved(log_.appended(), kNever, runtime::Interruptible::kYes);
    const Duration waited = Clock::now() - start;
    if (lot_bytes_ == kLeastLotBytes) {
      usual_wait_ = usual_wait_ == Duration{} ? waited : (3 * usual_wait_ + waited) / 4;
    }
    lot_bytes_ = std::clamp(2 * waited <= 3 * usual_wait_ ? lot_bytes_ * 5 / 4 : lot_bytes_ * 3 / 4,
                            kLeastLotBytes, kMostLotBytes);
    unsaved_bytes_ = 0;
  }

 private:
  static constexpr std::size_t kLeastLotBytes = 48 << 10;
  static constexpr std::size_t kMostLotBytes = 1 << 20;

  log::Log& log_;
  std::size_t lot_bytes_ = kLeastLotBytes;
  std::size_t unsaved_bytes_ = 0;
  Duration usual_wait_{};  // For the least lot.
};

void watch_room(const Edit& edit) {
  if (edit.context().watch_room) {
    edit.context().watch_room();
  }
}

void clear_fault(Index& index) {
  index.readable |= std::exchange(index.fault, {}) != catalog::IndexFault::kNone;
}

// Call before each build. A unique index's value is its row's key, and has no room for more.
void choose_to_store_included(const Edit& edit, const Table& table, Index& index) {
  const auto is_postponed = [&](ColumnPosition column) { return table.columns[column].postponed; };
  if (!index.included.empty() && !index.is_declared_unique() &&
      std::ranges::none_of(index.included, is_postponed) &&
      admits(edit.transaction().store().log().version(), NewForm::kIncludedColumns)) {
    index.stores_included = true;
    catalog::merge_columns(index.uses, index.included);
  }
}

// Keys that cut the index into ranges of about equal size, going by rows from all over the table.
std::vector<std::string> cut_index(const Edit& edit, const txn::View& view, const Table& table,
                                   catalog::IndexEntries& entries, std::size_t lanes) {
  constexpr std::size_t kWorkspaceForSorter = 2 << 20;  // It gets half.
  constexpr std::size_t kPlacesForRange = 16;
  constexpr int kRowsAtPlace = 8;
  constexpr int kKeysOfRow = 64;
  const std::size_t ranges =
      std::min(lanes, edit.context().workspace.memory_bytes() / (lanes * kWorkspaceForSorter));
  if (ranges <= 1 || edit.context().watch_room) {
    return {};
  }
  std::vector<std::string> keys;
  std::string buffer;
  for (const std::string& place : view.of(table.tree).cut_range({}, ranges * kPlacesForRange)) {
    RowCursor rows(view, table, entries.index().uses, {place});
    for (int row = 0; row < kRowsAtPlace && rows.next(); ++row) {
      entries.for_each_entry(
          rows.decode(), rows.entry().key, rows.arena(), buffer,
          [&, left = kKeysOfRow](const txn::Entry& entry) mutable {
            if (!entry.key.empty() && entry.key.size() <= tree::kMaxKeyBytes && left-- > 0) {
              keys.emplace_back(entry.key);
            }
          });
    }
  }
  std::ranges::sort(keys);
  keys.erase(std::ranges::unique(keys).begin(), keys.end());
  std::vector<std::string> cuts;
  for (std::size_t range = 1; range < ranges && keys.size() >= ranges; ++range) {
    cuts.push_back(keys[range * keys.size() / ranges]);
  }
  return cuts;
}

// Writes the side entries of a table's joined rows, as those go into its new tree in order.
class SideBuild {
 public:
  SideBuild(Edit& edit, const txn::View& view, const Table& table)
      : transaction_(edit.transaction()), view_(view), inserts_(table) {}

  txn::Entry take(const txn::Entry& joined) {
    constexpr std::size_t kMostHeldBytes = 512 << 10;
    if (inserts_.held_bytes() > kMostHeldBytes) {
      finish();
    }
    return inserts_.take(joined);
  }
  void finish() { inserts_.write(transaction_, view_); }

 private:
  txn::Transaction& transaction_;
  const txn::View& view_;
  catalog::SideInserts inserts_;
};

// There are sorters for each range between the cuts, and with any cuts a `scan` whose fibers fill
// them. `duplicate` makes the error for an entry whose key has been seen already. That can need the
// session, which those fibers must not use.
TreeId build_sorted(Edit& edit, const Table& table, SharedScan* scan,
                    const std::vector<std::string>& cuts, std::span<Sorters> sorters,
                    const Index& index, std::uint64_t entries,
                    absl::FunctionRef<SqlError(const txn::Entry&)> duplicate,
                    SideBuild* sides = nullptr) {
  struct Duplicate : std::exception {
    explicit Duplicate(const txn::Entry& entry) : key(entry.key), value(entry.value) {}
    std::string key, value;
  };
  txn::TreeBuild build(edit.transaction(), cuts, tree_kind_of(table));
  if (table.is_materialized()) {
    build.keep_packed();
  }
  runtime::Progress progress(
      {"building index: loading tuples in tree", "rows", entries, table.oid});
  const auto fill = [&](std::size_t range) {
    Merged merged(sorters[range]);
    std::string previous;
    Pacer pacer(edit.transaction().store().log());
    std::size_t given = 0;
    build.fill(range, [&]() -> std::optional<txn::Entry> {
      watch_room(edit);
      const txn::Entry* entry = merged.next();
      if (entry == nullptr) {
        return std::nullopt;
      }
      if (++given % kEntriesInReport == 0) {
        progress.add(kEntriesInReport);
      }
      if (!index.readable) {
        pacer.count(*entry);
      }
      if (index.is_declared_unique()) {
        if (!comes_before(previous, entry->key)) {
          throw Duplicate(*entry);
        }
        previous.resize(entry->key.size());
        copy_few(entry->key, previous.data());
      }
      return sides != nullptr ? sides->take(*entry)
                              : txn::Entry{by_words(entry->key), by_words(entry->value)};
    });
  };
  try {
    scan != nullptr ? scan->share(sorters.size(), fill) : fill(0);
  } catch (const Duplicate& found) {
    throw duplicate({found.key, found.value});
  }
  return build.finish();
}

SqlError duplicate_error(Edit& edit, const Table& table, const Index& index,
                         const txn::Entry& stored_row, catalog::LargeValueSource source) {
  const CatalogPtr newest = edit.catalog();
  exec::ShapeCompiler compiler(*newest, edit.context().functions);
  Arena arena;
  std::vector<Value> row(table.columns.size());
  catalog::RowReader(table, index.uses).read_row(stored_row, source, arena, row);
  catalog::IndexEntries entries(table, index, compiler);
  return Violations(*newest, table, edit.context().functions)
      .existing_duplicate(index, entries.parts_of(row, arena));
}

void validate_exclusion(Edit& edit, const Table& table, const Index& index) {
  const CatalogPtr newest = edit.catalog();
  exec::ShapeCompiler compiler(*newest, edit.context().functions);
  catalog::IndexEntries entries(table, index, compiler);
  catalog::Exclusion(edit.transaction(), table, entries, {*newest, table, edit.context().functions})
      .validate();
}

// Whether the old rows come with strictly rising new keys, as those of a fresh load often do.
bool keeps_order(const txn::View& view, const RowSource& source, const Table& table) {
  const Index* key = table.primary_key();
  if (key == nullptr) {
    return true;
  }
  if (std::ranges::any_of(source.changes, [&](const ColumnChange& change) {
        return catalog::contains(key->uses, change.column);
      })) {
    return false;
  }
  std::vector<Value> parts;
  std::string previous;
  std::string current;
  for (RowCursor rows(view, source.table, key->uses); rows.next(); previous.swap(current)) {
    if (catalog::gather_key(key->uses, rows.decode(), parts) != 0) {
      return false;
    }
    current.clear();
    catalog::append_key(*key, parts, current);
    if (current <= previous) {
      return false;
    }
  }
  return true;
}

// The old table's rows as joined rows of the new one. Their large values are written on the way.
class NewRows {
 public:
  NewRows(Edit& edit, const txn::View& view, const RowSource& source, const Table& table)
      : edit_(edit),
        table_(table),
        changes_(source.changes),
        rows_(view, source.table, source.table.live_columns(), {}, table.columns.size()),
        row_(table.columns.size()),
        encoder_(table, source.table),
        context_{edit.context().session, view, rows_.arena(), edit.context().functions} {}

  void count_rows_in(runtime::Progress& progress) { rows_.count_rows_in(progress); }

  std::optional<txn::Entry> next() {
    watch_room(edit_);
    if (!rows_.next()) {
      return std::nullopt;
    }
    const std::span<const Value> old = rows_.decode();
    const std::span<Value> row = row_;
    std::ranges::copy(old, row.begin());
    for (const ColumnChange& change : changes_) {
      row[change.column] = change.value->evaluate(change.reads_new_row ? row : old, rows_.arena());
    }
    for (std::size_t position = 0; position < row.size(); ++position) {
      if (row[position].is_null() && table_.columns[position].not_null) {
        throw Violations(*edit_.catalog(), table_, context_.printing).existing_null(position);
      }
    }
    return encoder_.encode_for_build(context_, row);
  }

 private:
  Edit& edit_;
  const Table& table_;
  std::span<const ColumnChange> changes_;
  RowCursor rows_;
  std::vector<Value> row_;
  catalog::RowEncoder encoder_;
  const catalog::WriteContext context_;
};

TreeId copy_rows(Edit& edit, const txn::View& view, const RowSource& source, const Table& table,
                 SideBuild& sides) {
  runtime::Progress progress(pass_over(view, source.table, "rewriting table"));
  NewRows rows(edit, view, source, table);
  rows.count_rows_in(progress);
  if (keeps_order(view, source, table)) {
    return edit.transaction().build_tree(
        [&] {
          const std::optional<txn::Entry> joined = rows.next();
          return joined ? std::optional(sides.take(*joined)) : std::nullopt;
        },
        tree_kind_of(table));
  }
  std::vector<Sorters> sorters(1);
  exec::Sorter& sorter = sorters.front().emplace_back(edit.context().workspace);
  while (const std::optional<txn::Entry> entry = rows.next()) {
    sorter.add(entry->key, entry->value);
  }
  sorter.finish();
  return build_sorted(
      edit, table, nullptr, {}, sorters, *table.primary_key(), progress.done(),
      [&](const txn::Entry& entry) {
        return duplicate_error(edit, table, *table.primary_key(), entry, edit.transaction());
      },
      &sides);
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

void require_upgraded_columns(const Table& table, catalog::Columns columns) {
  for (const ColumnPosition column : columns) {
    catalog::require_upgraded(table, column);
  }
}

}  // namespace

bool has_rows(Edit& edit, Oid table) {
  const CatalogPtr newest = edit.catalog();
  const txn::View view = edit.transaction().newest_view();
  return std::ranges::any_of(
      catalog::family_of(*newest, newest->table(table)), [&](const Table* member) {
        return !member->partitioning &&
               !txn::Scan(view.of(member->tree), {}, txn::Direction::kForward).next(1).empty();
      });
}

SqlError rows_changed(const Table& table) {
  return SqlError(sqlstate::kSerializationFailure,
                  "could not serialize access due to concurrent update")
      .with_detail(fmt::format("Rows of \"{}\" changed after this transaction took its snapshot.",
                               table.name));
}

void renew_storage(Edit& edit, Table& table) {
  drop_storage(edit, table);
  forget_old_layouts(table);
  table.tree = edit.transaction().create_tree(tree_kind_of(table));
  table.large_value_tree = edit.transaction().create_tree(tree_kind_of(table));
  for (Index& index : table.indexes) {
    index.tree =
        index.is_primary() ? table.tree : edit.transaction().create_tree(tree_kind_of(table));
    clear_fault(index);
  }
  for (Column& column : table.columns) {
    column.postponed = false;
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
  // These two kinds cannot set a row aside, so they are left empty, as an upgrade leaves them.
  if (edit.context().as_stored &&
      (index.is_inverted() || index.is_exclusion() || edit.context().empties_indexes)) {
    index.tree = edit.transaction().create_tree(tree_kind_of(table));
    index.readable = false;
    index.fault = catalog::IndexFault::kPostponed;
    return;
  }
  if (edit.context().as_stored) {
    return build_index_despite_misfits(edit, table, index);
  }
  clear_fault(index);
  build_from_newest_rows(edit, table,
                         [&](const txn::View& view) { build_index(edit, view, table, index); });
}

void build_index_despite_misfits(Edit& edit, const Table& table, Index& index) {
  if (index.is_inverted() || index.is_exclusion()) {  // These cannot set a row aside.
    return build_index(edit, view_for_build(edit), table, index);
  }
  choose_to_store_included(edit, table, index);
  const CatalogPtr newest = edit.catalog();
  exec::ShapeCompiler compiler(*newest, edit.context().functions);
  catalog::IndexEntries entries(table, index, compiler);
  index.tree = edit.transaction().create_tree(tree_kind_of(table));
  catalog::MisfitIndex misfits(edit.transaction(), index.tree);
  const txn::View view = view_for_build(edit);
  bool has_duplicate = false;
  bool has_failure = false;
  std::string buffer;
  for (RowCursor rows(view, table, index.uses); rows.next(); watch_room(edit)) {
    const auto entry = catalog::MisfitIndex::entry_of(entries, rows.decode(), rows.entry().key,
                                                      rows.arena(), buffer, has_failure);
    has_duplicate |= entry && !misfits.add(view, *entry);
  }
  require_newest_rows(edit, view, table);
  clear_fault(index);
  if (index.readable && (has_duplicate || has_failure)) {
    index.readable = false;
    index.fault = catalog::IndexFault::kMisfits;
  }
}

void build_index(Edit& edit, const txn::View& view, const Table& table, Index& index) {
  if (index.is_exclusion()) {
    require_upgraded_columns(table, index.uses);
  }
  hold_routines_of(edit, index);
  choose_to_store_included(edit, table, index);
  const CatalogPtr newest = edit.catalog();
  exec::ShapeCompiler compiler(*newest, edit.context().functions);
  SharedScan scan(
      edit, view, table,
      index.readable && !catalog::calls_routines(index));  // Not while writers need the cores.
  catalog::IndexEntries samples(table, index, compiler);
  const std::vector<std::string> cuts = cut_index(edit, view, table, samples, scan.lanes());
  std::vector<Sorters> sorters(cuts.size() + 1);  // By range of the index, then lane of the scan.
  for (Sorters& of_range : sorters) {
    while (of_range.size() < scan.lanes()) {
      of_range.emplace_back(edit.context().workspace, std::nullopt, sorters.size() * scan.lanes());
    }
  }
  runtime::Progress progress(pass_over(view, table, "building index: scanning table"));
  scan.run([&](std::size_t lane, const txn::KeyRange& range) {
    catalog::IndexEntries entries(table, index, compiler);
    std::string buffer;
    RowCursor rows(view, table, index.uses, range);
    rows.only_decode();
    for (rows.count_rows_in(progress); rows.next();) {
      entries.for_each_entry(
          rows.decode(), rows.entry().key, rows.arena(), buffer, [&](const txn::Entry& entry) {
            const auto above = std::ranges::upper_bound(
                cuts, entry.key,
                [](std::string_view a, std::string_view b) { return comes_before(a, b); });
            sorters[above - cuts.begin()][lane].add(entry.key, entry.value);
          });
    }
  });
  scan.share(scan.lanes(), [&](std::size_t lane) {
    std::ranges::for_each(sorters, [&](Sorters& of_range) { of_range[lane].finish(); });
  });
  schedule_point("ddl.index.scanned");
  index.tree = build_sorted(
      edit, table, &scan, cuts, sorters, index, progress.done(), [&](const txn::Entry& entry) {
        std::string buffer;
        const bool found = view.of(table.tree).read(entry.value, buffer);
        CHECK(found, "a row of table {} vanished from a view", table.oid);
        return duplicate_error(edit, table, index, {entry.value, buffer}, view);
      });
  // Giving back that much memory would hold up the worker's other sessions.
  runtime::run_blocking([&] { sorters.clear(); });
  if (index.is_exclusion()) {
    validate_exclusion(edit, table, index);
  }
}

void rewrite_table(Edit& edit, const Table& old, Table& table, const RowSource& source) {
  // The copy does not show which rows this transaction has written.
  edit.require_no_deferred_checks(old, "rewrite");
  if (!has_storage(old)) {
    return;
  }
  forget_old_layouts(table);
  table.large_value_tree = edit.transaction().create_tree(tree_kind_of(table));
  build_from_newest_rows(edit, old, [&](const txn::View& view) {
    SideBuild sides(edit, view, table);
    table.tree = copy_rows(edit, view, source, table, sides);
    sides.finish();
  });
  for (Index& index : table.indexes) {
    if (index.is_primary()) {
      index.tree = table.tree;
    } else {
      build_index(edit, table, index);
    }
  }
  drop_storage(edit, old);
}

void validate_not_null(Edit& edit, const Table& table, ColumnPosition column) {
  const CatalogPtr newest = edit.catalog();
  check_rule(edit, table, {&column, 1}, true, [&](RowCursor& rows, const txn::View& /*view*/) {
    while (rows.next()) {
      if (rows.decode()[column].is_null()) {
        throw Violations(*newest, table, edit.context().functions).existing_null(column);
      }
    }
  });
}

void validate_check(Edit& edit, const Table& table, const catalog::Check& check) {
  require_upgraded_columns(table, check.uses);
  const CatalogPtr newest = edit.catalog();
  check_rule(
      edit, table, check.uses, check.immutable, [&](RowCursor& rows, const txn::View& /*view*/) {
        const auto expression = exec::ShapeCompiler(*newest, edit.context().functions)
                                    .compile(table, check.sql, types::TypeId::kBool);
        while (rows.next()) {
          const Value result = expression->evaluate(rows.decode(), rows.arena());
          if (!result.is_null() && !result.as_bool()) {
            throw Violations(*newest, table, edit.context().functions).existing_failed_check(check);
          }
        }
      });
}

// Printing a value can need the session, so the pieces only pass on the first key that fails.
void validate_foreign_key(Edit& edit, const Table& table, const catalog::ForeignKey& key) {
  const CatalogPtr newest = edit.catalog();
  try {
    check_rows(edit, edit.transaction().newest_view(), table, key.columns, true,
               [&](RowCursor& rows, const txn::View& view) {
                 OrphanSearch search(*newest, key, view);
                 while (rows.next()) {
                   search.add(rows.decode());
                 }
                 search.finish();
               });
  } catch (const Orphan& orphan) {
    ByteReader in(orphan.packed);
    std::vector<Value> values(key.columns.size());
    catalog::unpack_key(in, values);
    const Violations violations(*newest, table, edit.context().functions);
    throw std::ranges::any_of(values, &Value::is_null) ? violations.partly_null(key)
                                                       : violations.no_parent(key, values);
  }
}

}  // namespace baton::sql::ddl
