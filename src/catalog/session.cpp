#include "catalog/session.h"

#include <algorithm>

#include "catalog/change_format.h"
#include "catalog/change_notes.h"
#include "catalog/lookups.h"
#include "catalog/named_objects.h"
#include "catalog/newer_shape.h"
#include "catalog/partitions.h"
#include "catalog/routine_reach.h"
#include "catalog/shape_rows.h"
#include "txn/store.h"

namespace baton::catalog {
namespace {

void require_sequence(const Table& table) {
  if (table.kind != TableKind::kSequence) {
    throw SqlError(sqlstate::kWrongObjectType, "\"{}\" is not a sequence", table.name);
  }
}

// Whether it has changed in nothing but its list of partitions.
bool has_same_definition(const Table& table, const Catalog& newest) {
  const auto own_revision = [](const Table& each) {
    return each.revision - (each.partitioning ? each.partitioning->membership_changes : 0);
  };
  const Table* now = newest.find_table(table.oid);
  return now != nullptr && own_revision(*now) == own_revision(table);
}

bool has_same_partitions(const Table& table, const Catalog& newest) {
  const Table* now = newest.find_table(table.oid);
  return now != nullptr && (!table.partitioning || table.partitioning->membership_changes ==
                                                       now->partitioning->membership_changes);
}

}  // namespace

SqlError outdated_shape(std::string_view relation) {
  return SqlError(sqlstate::kSerializationFailure,
                  "could not serialize access due to concurrent schema change")
      .with_detail(
          fmt::format("\"{}\" was changed after this transaction took its snapshot.", relation))
      .with_hint("Retry the transaction.");
}

Session::Session(Manager& manager, txn::Transaction& transaction)
    : manager_(manager), transaction_(transaction) {
  transaction.set_schema_check([this] { return check_schema_reads(); });
}

Lsn Session::check_schema_reads() {
  const txn::View newest = transaction_.newest_committed_view();
  if (!schema_reads_.empty()) {
    const CatalogPtr seen =
        transaction_.has_snapshot() ? manager_.committed(transaction_.committed_view()) : nullptr;
    schema_reads_.require_same(seen.get(), *manager_.committed(newest), newest.schema_version());
  }
  return newest.schema_version();
}

void Session::depend_on(const Lookups& lookups) {
  if (!is_serializable_ || (lookups.relations.empty() && lookups.routine_names.empty())) {
    return;
  }
  auto unlocked = lookups.relations;
  for (const txn::Participant::Table& held : transaction_.table_locks()) {
    if (std::in_range<Oid>(held.table) &&
        (held.mode == txn::TableLock::kWrite || txn::bars_writers(held.mode))) {
      unlocked.erase(static_cast<Oid>(held.table));
    }
  }
  const CatalogPtr committed = manager_.committed(transaction_.newest_committed_view());
  for (const auto& [oid, revision] : unlocked) {
    const bool is_own =
        committed->find_table(oid) == nullptr && newest_catalog()->find_table(oid) != nullptr;
    if (!is_own && !is_temporary(oid)) {
      schema_reads_.note_unlocked(oid, revision);
    }
  }
  for (const std::string& name : lookups.routine_names) {
    schema_reads_.note_overloads(name, *committed);
  }
}

// The written rows are locked, so the newest view differs in them only by having all of our writes.
const CatalogPtr& Session::with_own_changes(const txn::View& view, Own& own) {
  if (!own.catalog || own.version != view.schema_version()) {
    own.catalog = manager_.load(view);
    own.version = view.schema_version();
  }
  if (!own.written_since.empty()) {
    own.catalog = own.catalog->with(
        read_changed_rows(transaction_.newest_view(), *own.catalog, own.written_since));
    own.written_since.clear();
  }
  return own.catalog;
}

void Session::refresh(const txn::View& view) {
  catalog_ = wrote_catalog_ ? with_own_changes(view, own_) : manager_.committed(view);
  for (const auto& [oid, adopted] : adopted_) {
    catalog_ = catalog_->with(adopted.shape);
  }
  catalog_ = temporary_.laid_over(catalog_);
  version_ = view.schema_version();
  transaction_.depend_on(version_);
  if (newest_version_ < version_) {
    newest_ = nullptr;
  }
}

const CatalogPtr& Session::newest_catalog() {
  if (!newest_ || newest_version_ != transaction_.newest_schema_version()) {
    // A doomed transaction needs a catalog too, or its ROLLBACK would be refused.
    const bool sees_own = wrote_catalog_ && !transaction_.is_doomed();
    const txn::View view =
        sees_own ? transaction_.newest_view() : transaction_.newest_committed_view();
    newest_ = temporary_.laid_over(sees_own ? with_own_changes(view, own_newest_)
                                            : manager_.committed(view));
    newest_version_ = view.schema_version();
    transaction_.depend_on(newest_version_);
  }
  return newest_;
}

void Session::note_write() {
  if (logs_writes_) [[unlikely]] {
    transaction_.log_message({&kWriteMark, 1});
  } else {
    has_unlogged_writes_ = true;
  }
}

bool Session::lock_for_write(const Catalog& catalog, std::span<const Oid> tables, SearchPath path) {
  for (const Oid table : tables) {
    transaction_.lock_table(table, txn::TableLock::kWrite);
    if (!is_temporary(table)) {
      note_write();
    }
  }
  if (transaction_.newest_schema_version() == version_) [[likely]] {
    if (catalog.subscription_count() != 0) [[unlikely]] {
      refuse_tables_being_filled(catalog, tables);
    }
    return true;
  }
  for (const Oid table : tables) {
    require_name(catalog, catalog.table(table), path);
  }
  const Catalog& newest = *newest_catalog();
  refuse_tables_being_filled(newest, tables);
  const auto is_up_to_date = [&](Oid oid) {
    return is_newest_in_tree(catalog, catalog.table(oid), newest);
  };
  if (transaction_.isolation() != txn::Isolation::kRepeatableRead) {
    return std::ranges::all_of(tables, is_up_to_date);
  }
  return std::ranges::all_of(tables, [&](Oid oid) {
    const Table& table = catalog.table(oid);
    if (adopt(catalog, table, newest)) {
      return false;
    }
    if (!is_up_to_date(oid)) {
      throw outdated_shape(table.name);
    }
    require_same_routines(catalog, table);
    return true;
  });
}

// Its triggers, checks, defaults and indexes run the snapshot's functions and domains. A temporary
// table is checked each time, since a change to it gives the schema no new version. On a replica it
// is a report's, which no change may cancel, and none of its values can reach another table.
void Session::require_same_routines(const Catalog& catalog, const Table& table) {
  const CatalogPtr newest = newest_catalog();
  if (table.is_temporary() ? !transaction_.store().is_primary()
                           : routines_checked_[table.oid] == newest_version_) {
    return;
  }
  if (!runs_same_routines(table, catalog, *newest,
                          table.is_temporary() ? DomainRules::kMayDiffer : DomainRules::kSame)) {
    throw outdated_shape(table.name);
  }
  routines_checked_[table.oid] = newest_version_;
}

bool Session::may_have_newer_rules() const {
  return transaction_.isolation() == txn::Isolation::kRepeatableRead &&
         transaction_.newest_schema_version() != version_ && transaction_.store().is_primary();
}

void Session::refuse_tables_being_filled(const Catalog& newest, std::span<const Oid> tables) const {
  const auto is_written = [&](const Table* each) {
    return std::ranges::count(tables, each->oid) != 0;
  };
  for (const Subscription& subscription : newest.subscriptions()) {
    for (const Oid oid : subscription.filling) {
      const Table* table = newest.find_table(oid);
      if (subscription.oid != copies_for_ && table != nullptr &&
          std::ranges::any_of(lineage_of(newest, *table), is_written)) {
        throw SqlError(sqlstate::kObjectInUse,
                       R"(cannot change "{}" while subscription "{}" is copying it)", table->name,
                       subscription.name);
      }
    }
  }
}

void Session::require_name(const Catalog& catalog, const Table& table, SearchPath path) {
  if (transaction_.isolation() == txn::Isolation::kRepeatableRead &&
      has_lost_its_name(catalog, *newest_catalog(), table, path)) {
    throw outdated_shape(table.name);
  }
}

bool Session::is_newest(const Table& table, const Catalog& newest) const {
  const auto adopted = adopted_.find(table.oid);
  const Table* now = newest.find_table(table.oid);
  return now != nullptr &&
         now->revision == (adopted != adopted_.end() ? adopted->second.revision : table.revision);
}

bool Session::is_newest_in_tree(const Catalog& catalog, const Table& table,
                                const Catalog& newest) const {
  if (!table.partitioning && table.partition_of == kNoOid) {
    return is_newest(table, newest);
  }
  const std::vector<const Table*> lineage = lineage_of(catalog, table);
  if (transaction_.isolation() == txn::Isolation::kRepeatableRead) {
    return std::ranges::all_of(lineage, [&](const Table* each) {
      // A default partition's adopted revision may also stand for narrower bounds.
      if (each->partition_of != kNoOid && each->bound.is_default() &&
          adopted_.contains(each->oid) &&
          !has_same_partitions(catalog.table(each->partition_of), newest)) {
        return false;
      }
      return is_newest(*each, newest) || has_same_definition(*each, newest);
    });
  }
  const auto is_same = [&](const Table* each) { return is_newest(*each, newest); };
  return std::ranges::all_of(lineage, is_same) &&
         std::ranges::all_of(family_of(catalog, table), is_same);
}

void Session::require_same_partition(const Catalog& catalog, const Table& table) {
  if (transaction_.isolation() != txn::Isolation::kRepeatableRead ||
      transaction_.newest_schema_version() == version_) [[likely]] {
    return;
  }
  const Catalog& newest = *newest_catalog();
  if (!is_newest(table, newest) || !has_same_partitions(table, newest) ||
      !is_newest_in_tree(catalog, table, newest)) {
    throw outdated_shape(table.name);
  }
}

// Takes in the newer shapes of the table's whole tree, or none, since its members must have the
// same columns. Returns whether it took any.
bool Session::adopt(const Catalog& catalog, const Table& table, const Catalog& newest) {
  std::vector<TablePtr> shapes;
  for (const Table* member : family_of(catalog, *lineage_of(catalog, table).back())) {
    if (!is_newest(*member, newest) &&
        !shapes.emplace_back(adapt_newer_shape(catalog, newest, member->oid))) {
      return false;
    }
  }
  for (const TablePtr& shape : shapes) {
    adopted_[shape->oid] = {shape, newest.table(shape->oid).revision};
    catalog_ = nullptr;
  }
  return !shapes.empty();
}

void Session::end_transaction() {
  deferred_.clear();
  temporary_.forget_unused_counters();
  forget_dropped_sequences();
  rolled_back_to_savepoint();
  schema_reads_.clear();
  is_serializable_ = wrote_catalog_ = logs_writes_ = has_unlogged_writes_ = false;
  routines_checked_.clear();
  if (!adopted_.empty()) {
    adopted_.clear();
    catalog_ = nullptr;
  }
}

void Session::rolled_back_to_savepoint() {
  if (wrote_catalog_ || temporary_.has_been_undone()) {
    own_ = own_newest_ = {};
    forget_catalogs();
  }
}

void Session::will_write(std::uint64_t key) {
  wrote_catalog_ = true;
  own_.written_since.push_back(key);
  own_newest_.written_since.push_back(key);
  forget_catalogs();
  if (manager_.is_time_to_erase_notes()) {
    erase_old_change_notes(transaction_);
  }
}

void Session::forget_catalogs() {
  catalog_ = nullptr;
  newest_ = nullptr;
}

// Returns its newest shape. A change to a sequence replaces its counter, and a value that the old
// one gave afterwards would be given again.
const Table& Session::lock_sequence(const Table* sequence) {
  require_sequence(*sequence);
  transaction_.lock_table(sequence->oid, txn::TableLock::kWrite);
  const Oid oid = sequence->oid;  // `sequence` may belong to the catalog that is replaced next.
  const Table* newest = newest_catalog()->find_table(oid);
  if (newest == nullptr) {
    throw SqlError(sqlstate::kUndefinedTable, "sequence with OID {} has been dropped", oid);
  }
  return *newest;
}

Session::SequenceUse& Session::use_of(const Table& sequence) {
  SequenceUse& use = sequences_[sequence.oid];
  if (use.counter == nullptr || use.id != sequence.sequence.counter) {
    use.id = sequence.sequence.counter;
    use.counter = &counter(use.id);
  }
  return use;
}

std::int64_t Session::next_value(const Table& sequence) {
  const Table& shape = lock_sequence(&sequence);
  SequenceUse& use = use_of(shape);
  const std::optional<std::int64_t> value = use.counter->next(transaction_, shape.sequence);
  if (!value) {
    const bool rising = shape.sequence.increment > 0;
    throw SqlError(sqlstate::kSequenceGeneratorLimitExceeded,
                   "nextval: reached {} value of sequence \"{}\" ({})",
                   rising ? "maximum" : "minimum", shape.name,
                   rising ? shape.sequence.max : shape.sequence.min);
  }
  set_current(shape.oid, use, value);
  last_sequence_ = shape.oid;
  return *value;
}

std::int64_t Session::current_value(const Table& sequence) const {
  require_sequence(sequence);
  const auto use = sequences_.find(sequence.oid);
  if (use == sequences_.end() || !use->second.current) {
    throw SqlError(sqlstate::kObjectNotInPrerequisiteState,
                   "currval of sequence \"{}\" is not yet defined in this session", sequence.name);
  }
  return *use->second.current;
}

std::int64_t Session::last_value() const {
  if (last_sequence_ == kNoOid) {
    throw SqlError(sqlstate::kObjectNotInPrerequisiteState,
                   "lastval is not yet defined in this session");
  }
  return *sequences_.at(last_sequence_).current;
}

void Session::set_value(const Table& sequence, std::int64_t value, bool called) {
  const Table& shape = lock_sequence(&sequence);
  if (value < shape.sequence.min || value > shape.sequence.max) {
    throw SqlError(sqlstate::kNumericValueOutOfRange,
                   "setval: value {} is out of bounds for sequence \"{}\" ({}..{})", value,
                   shape.name, shape.sequence.min, shape.sequence.max);
  }
  SequenceUse& use = use_of(shape);
  use.counter->set(transaction_, {value, called});
  if (called) {
    set_current(shape.oid, use, value);
  }
}

CounterState Session::read_sequence(const Table& sequence) {
  return counter(sequence.sequence.counter).read(transaction_, sequence.sequence);
}

void Session::set_current(Oid sequence, SequenceUse& use, std::optional<std::int64_t> value) {
  for (DrawnValues* mark : drawn_marks_) {
    mark->replaced_.try_emplace(sequence, use.current);
  }
  use.current = value;
}

void Session::DrawnValues::restore() const {
  for (const auto& [oid, value] : replaced_) {
    session_.sequences_[oid].current = value;
  }
  session_.last_sequence_ = last_sequence_;
}

// A pooled session may make a temporary table with a serial column for each job.
void Session::forget_dropped_sequences() {
  if (sequences_.size() > 2 * sequences_kept_ + 1 && drawn_marks_.empty()) [[unlikely]] {
    absl::erase_if(sequences_, [&](const auto& each) {
      return is_temporary(each.first) && each.first != last_sequence_ &&
             !temporary_.has(each.first);
    });
    sequences_kept_ = sequences_.size();
  }
}

void Session::discard_sequences() {
  for (auto& [oid, use] : sequences_) {
    set_current(oid, use, std::nullopt);
  }
  sequences_.clear();
  last_sequence_ = kNoOid;
}

}  // namespace baton::catalog
