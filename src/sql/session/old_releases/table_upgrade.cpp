#include "sql/session/old_releases/table_upgrade.h"

#include <algorithm>
#include <array>

#include "catalog/column_set.h"
#include "catalog/generated_columns.h"
#include "catalog/misfit_index.h"
#include "catalog/named_objects.h"
#include "catalog/parent_check.h"
#include "catalog/postponed.h"
#include "sql/bind/corrections.h"
#include "sql/ddl/constraints.h"
#include "sql/ddl/key_settings.h"
#include "sql/ddl/partitions.h"
#include "sql/ddl/row_cursor.h"
#include "sql/ddl/table_data.h"
#include "sql/exec/row_expression.h"
#include "sql/session/old_releases/lost_domains.h"
#include "sql/session/old_releases/lost_uses.h"

namespace baton::sql::ddl {
namespace {

using catalog::IndexFault;

bool is_outdated(const Table& table, const Column& column, const catalog::Catalog& catalog,
                 std::uint32_t up_to = catalog::kShapeFormat) {
  return !column.dropped &&
         ((column.postponed && column.is_generated()) ||
          sql::is_outdated(table, column.generated_sql, column.type, catalog, up_to));
}

bool is_outdated(const Table& table, const catalog::Check& check, const catalog::Catalog& catalog,
                 std::uint32_t up_to = catalog::kShapeFormat) {
  return check.postponed ||
         (check.validated &&
          sql::is_outdated(table, check.sql, types::TypeId::kBool, catalog, up_to));
}

using sql::is_outdated;

// Too little room, a parent whose own upgrade waits, or a page that is damaged or out of reach.
bool may_pass(const SqlError& error) {
  const std::string_view state = error.state.code;
  return !error.ends_session && !error.is_raised &&
         std::ranges::any_of(std::array{"53", "55000", "58", "XX"},
                             [&](const char* kind) { return state.starts_with(kind); });
}

class TableUpgrade {
 public:
  TableUpgrade(Edit& edit, Table table)
      : edit_(edit), catalog_(edit.catalog()), old_(std::move(table)), table_(old_) {}

  void run() {
    const bool regenerated = regenerate();
    const bool rewritten = regenerated || reorder_rows();
    for (std::size_t i = 0; i < table_.columns.size(); ++i) {
      table_.columns[i].postponed = !regenerated && catalog::contains(postponed_, i);
    }
    for (std::size_t i = 0; i < table_.indexes.size(); ++i) {
      Index& index = table_.indexes[i];
      if (index.is_primary()) {
        continue;
      }
      const bool follows_copy = rewritten && !(regenerated && outlasts_regeneration(index));
      if (index.fault == IndexFault::kPostponed ||
          (follows_copy ? is_computed(index) : is_outdated(old_, old_.indexes[i], *catalog_))) {
        rebuild(index);
      } else if (index.readable && may_have_keys_of_a_session(old_, index)) {
        mend_keys_of_a_session(index);
      }
      index.has_corrected_keys = differs_in_previous_release(table_, index, *catalog_);
    }
    for (catalog::Check& check : table_.checks) {
      if ((check.validated && regenerated) || is_outdated(old_, check, *catalog_)) {
        const Outcome outcome =
            attempt(fmt::format("check constraint \"{}\"", check.name), "is now NOT VALID",
                    [&] { validate_check(edit_, table_, check); });
        check.validated = outcome == Outcome::kDone;
        check.postponed = outcome == Outcome::kPostponed;
      }
    }
    table_.format = catalog::kShapeFormat;
    edit_.save(table_);
  }

  // Returns the shape to go on from.
  Table rebuild_postponed_indexes() && {
    for (Index& index : table_.indexes) {
      if (index.fault == IndexFault::kPostponed) {
        rebuild(index);
      }
    }
    edit_.save(table_);
    return std::move(table_);
  }

 private:
  enum class Outcome { kDone, kRefused, kPostponed };

  static bool is_computed(const Index& index) {
    return index.is_partial() ||
           std::ranges::any_of(index.parts, [](const auto& part) { return !part.column; });
  }

  // Undoes a step that fails, and warns of it. `if_refused` is what follows if the rows do not
  // allow it.
  Outcome attempt(std::string_view subject, std::string_view if_refused,
                  absl::FunctionRef<void()> step) {
    const txn::Savepoint before = edit_.transaction().savepoint();
    std::optional<SqlError> failure;  // A fiber must not wait inside a catch block.
    try {
      step();
      return Outcome::kDone;
    } catch (const SqlError& error) {
      if (!catalog::is_about_data(error) && !may_pass(error)) {
        throw;
      }
      failure = error;
    }
    edit_.transaction().rollback_to(before);
    edit_.context().session.rolled_back_to_savepoint();
    edit_.context().warning(SqlError(sqlstate::kWarning, "in table \"{}\".\"{}\", {} {}: {}",
                                     catalog_->schema_name(old_.schema), old_.name, subject,
                                     may_pass(*failure) ? "must wait for a later try" : if_refused,
                                     failure->message));
    return may_pass(*failure) ? Outcome::kPostponed : Outcome::kRefused;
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
    const Outcome outcome = attempt("generated columns", "keep their stored values", [&] {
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
      for (Column& column : table.columns) {
        column.postponed = false;
      }
      edit_.save(table);
      Table without_checks = table;  // Those are seen to one by one.
      without_checks.checks.clear();
      revalidate_constraints(edit_, without_checks, columns, /*all_keys=*/true);
      table_ = std::move(table);
      copied = true;
    });
    if (outcome == Outcome::kPostponed) {
      postponed_ = columns;
    }
    return copied;
  }

  bool changes_a_key(const Index& key) {
    const txn::View view = edit_.transaction().newest_view();
    std::vector<types::Value> parts;
    std::string right;
    for (RowCursor rows(view, old_, key.uses); rows.next(); right.clear()) {
      catalog::gather_key(key.uses, rows.decode(), parts);
      catalog::append_key(key, parts, right);
      if (right != rows.entry().key) {
        return true;
      }
    }
    return false;
  }

  // Whether the table was copied.
  bool reorder_rows() {
    const Index* key = old_.primary_key();
    if (key == nullptr ||
        (!is_outdated(old_, *key, *catalog_) && !catalog::is_postponed(old_, *key))) {
      return false;
    }
    // Not every value that once had a place in a table's own key still has, but an index holds any.
    Table numbered = old_;
    Index& index = index_of(numbered, key->oid);
    index.constraint = catalog::IndexConstraint::kUnique;
    index.named_primary = true;
    Outcome outcome = attempt("the primary key", "becomes an index of its own", [&] {
      table_ = changes_a_key(*key) ? rewritten(old_, {old_}) : old_;
    });
    if (outcome == Outcome::kRefused) {
      outcome = attempt("the rows", "keep their old order",
                        [&] { table_ = rewritten(numbered, {old_}); });
    }
    if (outcome != Outcome::kDone) {
      catalog::merge_columns(postponed_, key->uses);
    }
    return table_.tree != old_.tree;
  }

  // Whether new values of generated columns change neither its keys nor those of the rows.
  bool outlasts_regeneration(const Index& index) const {
    const auto is_generated = [&](ColumnPosition at) { return old_.columns[at].is_generated(); };
    const Index* key = old_.primary_key();
    return is_computed(index) && key != nullptr && !is_outdated(old_, *key, *catalog_) &&
           !catalog::is_postponed(old_, *key) && std::ranges::none_of(key->uses, is_generated) &&
           std::ranges::none_of(index.uses, is_generated);
  }

  // Keys that differ for any other reason may be right under settings that are not known here.
  void mend_keys_of_a_session(Index& index) {
    bool is_stale = false;
    attempt(fmt::format("index \"{}\"", index.name), "may need REINDEX", [&] {
      KeyTrials trials(edit_, table_, index);
      const std::vector<KeyTrial> best = trials.best();
      if (!best.empty() && best.front().is_exact) {
        return;
      }
      is_stale = !best.empty() &&
                 (may_call_a_corrected_body(old_, index, *catalog_) ||
                  trials.writes_floats_or_dates(best.front())) &&
                 !trials.depends_on_dates(best.front());
      if (!is_stale) {
        throw SqlError(sqlstate::kDataException,
                       "its functions give other keys under all the settings that are known");
      }
    });
    if (is_stale) {
      rebuild(index);
    }
  }

  // A correction seldom changes what an index holds, and finding that out takes no room.
  void rebuild(Index& index) {
    const TreeId old_tree = index.tree;
    const std::string subject = fmt::format("index \"{}\"", index.name);
    Index built = index;
    KeyTrials trials(edit_, table_, index);
    KeySettings settings = trials.candidates().front();
    Outcome outcome = attempt(subject, "is no longer valid", [&] {
      const bool is_whole = index.fault == IndexFault::kNone;
      if (const auto best =
              is_whole || catalog::calls_routines(index) ? trials.best() : std::vector<KeyTrial>();
          !best.empty()) {
        if (best.front().is_exact && is_whole) {
          return;
        }
        if (!best.front().is_exact && trials.depends_on_dates(best.front())) {
          throw SqlError(sqlstate::kObjectNotInPrerequisiteState,
                         "it needs REINDEX under the TimeZone and DateStyle of its writers");
        }
        settings = best.front().settings;
      }
      run_under(edit_, settings, [&] { build_index(edit_, table_, built); });
    });
    if (outcome == Outcome::kRefused) {
      outcome = attempt(subject, "is left empty", [&] {
        run_under(edit_, settings, [&] { build_index_despite_misfits(edit_, table_, built); });
      });
    }
    if (outcome == Outcome::kDone) {
      index = std::move(built);
    } else if (index.fault != IndexFault::kPostponed) {
      // What a concurrent build has left is not meant to become valid.
      index.fault = index.has_every_key() ? IndexFault::kPostponed : IndexFault::kNone;
      index.readable = false;
      index.tree = edit_.transaction().create_tree();
    }
    if (index.tree != old_tree) {
      edit_.transaction().drop_tree(old_tree);
    }
  }

  Edit& edit_;
  const CatalogPtr catalog_;
  const Table old_;
  Table table_;
  std::vector<ColumnPosition> postponed_;
};

// Moving a row would fire its triggers and change what subscribers have, so that is left to users.
bool confirm_partitions(Edit& edit, const Table& table) {
  if (std::ranges::any_of(KeyTrials(edit, table, table.partitioning->key).candidates(),
                          [&](const KeySettings& each) {
                            return works_under(edit, each,
                                               [&] { validate_partitions(edit, table); });
                          })) {
    return true;
  }
  edit.context().warning(SqlError(
      sqlstate::kWarning,
      R"(in table "{}"."{}", some rows no longer fit their partitions, so queries read them all)",
      edit.catalog()->schema_name(table.schema), table.name));
  return false;
}

}  // namespace

std::vector<Oid> outdated_tables(const catalog::Catalog& catalog, std::uint32_t up_to) {
  std::vector<Oid> tables;
  for (const catalog::TablePtr& table : catalog.tables()) {
    const auto outdated = [&](const auto& part) {
      return is_outdated(*table, part, catalog, up_to);
    };
    const auto doubtful = [&](const Index& index) {
      return may_have_keys_of_a_session(*table, index, up_to);
    };
    if (table->kind == TableKind::kTable && !table->partitioning && table->format < up_to &&
        (std::ranges::any_of(table->indexes, doubtful) ||
         std::ranges::any_of(table->indexes, outdated) ||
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
    if (auto mended = with_all_uses(*locked, *edit.catalog())) {
      locked = std::move(mended);
    }
    if (differs_in_domains(*locked, *edit.catalog())) {
      take_domains_of_table(edit, *locked);
    }
    if (locked->kind != TableKind::kTable || locked->partitioning) {  // It has no rows of its own.
      if (has_rows_in_place(*locked, *edit.catalog()) || confirm_partitions(edit, *locked)) {
        locked->format = catalog::kShapeFormat;
      }
      return edit.save(*locked);
    }
    // Or else a copy that cannot succeed would take their room each time.
    if (std::ranges::any_of(locked->columns, &Column::postponed)) {
      locked = TableUpgrade(edit, *std::move(locked)).rebuild_postponed_indexes();
    }
    TableUpgrade(edit, *std::move(locked)).run();
  }
}

}  // namespace baton::sql::ddl
