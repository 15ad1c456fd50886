#include "sql/session/old_releases/table_upgrade.h"

#include <algorithm>

#include "base/forms.h"
#include "catalog/column_set.h"
#include "catalog/generated_columns.h"
#include "catalog/misfit_index.h"
#include "catalog/named_objects.h"
#include "catalog/parent_check.h"
#include "catalog/partitions.h"
#include "catalog/postponed.h"
#include "catalog/shape_rows.h"
#include "sql/bind/corrections.h"
#include "sql/ddl/constraints.h"
#include "sql/ddl/key_settings.h"
#include "sql/ddl/partitions.h"
#include "sql/ddl/row_cursor.h"
#include "sql/ddl/table_data.h"
#include "sql/exec/row_expression.h"
#include "sql/session/old_releases/lost_domains.h"
#include "sql/session/old_releases/lost_uses.h"
#include "sql/session/old_releases/value_trials.h"
#include "txn/store.h"

namespace baton::sql::ddl {
namespace {

using catalog::IndexFault;

enum class Outcome { kDone, kRefused, kPostponed };
constexpr std::string_view kMustWait = "must wait for a later try";

// The node stops or no longer leads, or a session was in the way. Any other error could come at
// every try, and so must not keep the table from being saved.
bool ends_this_try(const SqlError& error) {
  const std::string_view state = error.state.code;
  return error.ends_session ||
         (!error.is_raised && (state.starts_with("40") || state.starts_with("57")));
}

// Whatever reads rows or calls a function runs under this. It undoes a step that fails, and warns
// of it. `if_refused` is what follows if the rows do not allow it.
Outcome attempt_in(Edit& edit, const Table& table, std::string_view subject,
                   std::string_view if_refused, absl::FunctionRef<void()> step) {
  const txn::Savepoint before = edit.transaction().savepoint();
  std::optional<SqlError> failure;  // A fiber must not wait inside a catch block.
  try {
    step();
    return Outcome::kDone;
  } catch (const SqlError& error) {
    if (ends_this_try(error)) {
      throw;
    }
    failure = error;
  }
  edit.transaction().rollback_to(before, txn::Rollback::kInternal);
  edit.context().session.rolled_back_to_savepoint();
  const bool is_refused = catalog::is_about_data(*failure);
  edit.context().warning(SqlError(sqlstate::kWarning, R"(in table "{}"."{}", {} {}: {})",
                                  edit.catalog()->schema_name(table.schema), table.name, subject,
                                  is_refused ? if_refused : kMustWait, failure->message));
  return is_refused ? Outcome::kRefused : Outcome::kPostponed;
}

// Before that, release 0.5.0 may lead again. It takes whatever is postponed for something to
// compute again, and does not know of stray rows.
bool can_mark_doubts(Edit& edit) {
  return admits(edit.transaction().store().log().version(), NewForm::kUpgradeMarks);
}

class TableUpgrade {
 public:
  TableUpgrade(Edit& edit, Table table)
      : edit_(edit), catalog_(edit.catalog()), old_(std::move(table)), table_(old_) {}

  void run() {
    const bool regenerated = regenerate();
    const bool rewritten = regenerated || reorder_rows();
    for (std::size_t i = 0; i < table_.columns.size(); ++i) {
      table_.columns[i].postponed = catalog::contains(postponed_, i);
    }
    for (std::size_t i = 0; i < table_.indexes.size(); ++i) {
      Index& index = table_.indexes[i];
      if (index.is_primary()) {
        continue;
      }
      const bool follows_copy = rewritten && !(regenerated && outlasts_regeneration(index));
      if (index.fault == IndexFault::kPostponed ||
          (follows_copy ? is_computed(index) : is_due(old_.indexes[i]))) {
        rebuild(index, follows_copy);
      }
    }
    for (catalog::Check& check : table_.checks) {
      if (check.postponed || (check.validated && catalog::overlap(check.uses, regenerated_)) ||
          (is_due(check) && may_fail_by_a_correction(old_, check, *catalog_))) {
        const Outcome outcome = attempt(fmt::format("check constraint \"{}\"", check.name),
                                        "is now NOT VALID", [&] { validate(check); });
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
  // Before cluster version 6, only what 0.5.0 would upgrade too.
  bool is_due(const auto& part) const {
    return is_outdated(old_, part, *catalog_) &&
           (can_mark_doubts(edit_) || has_a_correction(old_, part, *catalog_));
  }

  static bool is_computed(const Index& index) {
    return index.is_partial() ||
           std::ranges::any_of(index.parts, [](const auto& part) { return !part.column; });
  }

  Outcome attempt(std::string_view subject, std::string_view if_refused,
                  absl::FunctionRef<void()> step) {
    return attempt_in(edit_, old_, subject, if_refused, step);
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

  // Under the first of its writers' likely settings that the rows pass with.
  void validate(const catalog::Check& check) {
    const Index as_key{.predicate_sql = check.sql};
    const auto work = [&] { validate_check(edit_, table_, check); };
    const std::vector<KeySettings> all = KeyTrials(edit_, table_, as_key).candidates();
    if (std::ranges::none_of(all,
                             [&](const auto& each) { return works_under(edit_, each, work); })) {
      run_under(edit_, all.front(), work);  // For its error.
    }
  }

  // Whether the table was copied, which takes room and so is done only if a value changes. A stale
  // column that is not computed again is postponed, whatever the reason.
  bool regenerate() {
    std::vector<ColumnPosition> stale;
    for (const ColumnPosition at : old_.live_columns()) {
      const Column& column = old_.columns[at];
      if (!(column.postponed && column.is_generated()) && !is_due(column)) {
        continue;
      }
      bool is_stale = false;
      const Outcome outcome =
          attempt(fmt::format("generated column \"{}\"", column.name), kMustWait,
                  [&] { is_stale = must_regenerate(edit_, old_, at); });
      if (is_stale) {
        stale.push_back(at);
      } else if (outcome != Outcome::kDone && (column.postponed || can_mark_doubts(edit_) ||
                                               !catalog::names_routine(column.generated_sql))) {
        postponed_.push_back(at);
      }
    }
    if (stale.empty()) {
      return false;
    }
    const KeySettings settings = KeyTrials(edit_, old_, Index{}).candidates().front();
    if (attempt("generated columns", kMustWait, [&] {
          run_under(edit_, settings, [&] { compute_again(stale); });
        }) == Outcome::kDone) {
      return true;
    }
    catalog::merge_columns(postponed_, stale);
    return false;
  }

  void compute_again(const std::vector<ColumnPosition>& columns) {
    if (!old_.listings.empty() && catalog::overlap(catalog::published_columns(old_), columns)) {
      throw unsupported("changing the keys by which subscribers know the rows");
    }
    exec::ShapeCompiler compiler(*catalog_, edit_.context().functions);
    RowSource source{old_};
    for (const ColumnPosition at : columns) {
      source.changes.push_back(
          {at, compiler.compile(old_, old_.columns[at].generated_sql, old_.columns[at].type)});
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
    regenerated_ = columns;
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

  // A function that names something unknown may work under its writers' search path.
  void build_under(const KeySettings& settings, Index& index) try {
    run_under(edit_, settings, [&] { build_index(edit_, table_, index); });
  } catch (const SqlError& error) {
    if (const std::string_view state = error.state.code;
        catalog::calls_routines(index) && !error.is_raised && state.starts_with("42")) {
      throw SqlError(sqlstate::kObjectNotInPrerequisiteState,
                     "it needs REINDEX under the search_path of its writers: {}", error.message);
    }
    throw;
  }

  // A correction seldom changes what an index holds, and finding that out takes no room.
  void rebuild(Index& index, bool follows_copy = false) {
    const TreeId old_tree = index.tree;
    const std::string subject = fmt::format("index \"{}\"", index.name);
    Index built = index;
    KeyTrials trials(edit_, table_, index);
    KeySettings settings = trials.candidates().front();
    Outcome outcome = attempt(subject, "is no longer valid", [&] {
      const bool is_whole = index.fault == IndexFault::kNone;
      const bool calls_routines = catalog::calls_routines(index);
      const auto best = is_whole || calls_routines ? trials.best() : std::vector<KeyTrial>();
      const bool is_exact = !best.empty() && best.front().is_exact;
      if (is_exact && is_whole) {
        return;
      }
      if (!is_exact && !best.empty() && trials.depends_on_dates(best.front())) {
        if (is_whole && is_right_in_some_zone(edit_, table_, index, best.front())) {
          return;
        }
        throw SqlError(sqlstate::kObjectNotInPrerequisiteState,
                       "it needs REINDEX under the TimeZone and DateStyle of its writers");
      }
      // A copy of the rows explains any difference.
      if (!is_exact && calls_routines &&
          !(follows_copy ? depends_only_on_its_rows : may_differ_by_a_correction)(table_, index,
                                                                                  *catalog_)) {
        throw SqlError(sqlstate::kObjectNotInPrerequisiteState,
                       "it needs REINDEX with the role and settings of its writers");
      }
      settings = best.empty() ? settings : best.front().settings;
      build_under(settings, built);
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
  std::vector<ColumnPosition> regenerated_;
};

// Moving a row would fire its triggers and change what subscribers have, so that is left to users.
bool confirm_partitions(Edit& edit, const Table& table) {
  const auto fits_under = [&](const KeySettings& settings) {
    return works_under(edit, settings, [&] { validate_partitions(edit, table); });
  };
  const auto confirm = [&] {
    if (std::ranges::none_of(KeyTrials(edit, table, table.partitioning->key).candidates(),
                             fits_under)) {
      throw SqlError(sqlstate::kCheckViolation, "some rows no longer fit their partitions");
    }
  };
  return attempt_in(edit, table, "queries read all partitions, since their check", "has failed",
                    confirm) == Outcome::kDone;
}

}  // namespace

std::vector<Oid> awaited_tables(const catalog::Catalog& catalog, txn::Store& store) {
  const bool is_raised = admits(store.log().version(), NewForm::kShapeFormat6);
  return relations_where(catalog, [&](const Table& table) {
    return is_raised ? is_outdated(table, catalog)
                     : is_outdated_for_previous_release(table, catalog);
  });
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
      const bool fits =
          (has_rows_in_place(*locked, *edit.catalog()) && !catalog::has_stray_rows(*locked)) ||
          confirm_partitions(edit, *locked);
      const bool can_mark = can_mark_doubts(edit);
      if (locked->partitioning && can_mark) {
        locked->partitioning->key.readable = fits;
      }
      if (fits || can_mark) {  // Without the mark, only the format keeps queries from pruning.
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
