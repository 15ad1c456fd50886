#include "catalog/child_action.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "catalog/column_set.h"
#include "catalog/domains.h"
#include "catalog/partitions.h"
#include "catalog/triggers.h"
#include "catalog/violations.h"
#include "runtime/task.h"
#include "types/cast.h"
#include "types/record.h"

namespace baton::catalog {
namespace {

// The table whose key a partition's is a copy of.
const Table* declarer_of(const Catalog& catalog, const Table& child, const ForeignKey& key) {
  if (key.inherits == kNoOid) {
    return &child;
  }
  const Table& above = catalog.table(child.partition_of);
  const auto original = std::ranges::find(above.foreign_keys, key.inherits, &ForeignKey::oid);
  return original != above.foreign_keys.end() ? declarer_of(catalog, above, *original) : &above;
}

using types::Value;

// Whether two children could clash if they were given their new keys in another order.
bool order_matters(const Table& child, const ForeignKey& key) {
  return key.on_update == KeyAction::kCascade &&
         std::ranges::any_of(child.indexes, [&](const Index& index) {
           return index.unique && overlap(index.uses, key.columns);
         });
}

// Under REPEATABLE READ, throws 40001 if another transaction has changed or deleted a child that
// the search found, since the snapshot.
void require_as_in_snapshot(const WriteContext& context, const Table& child, std::string_view key,
                            txn::LockMode mode) {
  if (txn::Transaction& transaction = context.transaction();
      transaction.isolation() == txn::Isolation::kRepeatableRead) {
    std::string unused;
    transaction.lock(context.view, child.tree, key, mode, txn::WaitPolicy::kWait, txn::Basis::kView,
                     unused);
  }
}

}  // namespace

ChildAction::ChildAction(const Catalog& catalog, const Table& child, const ForeignKey& key,
                         ExpressionCompiler& compiler, const Table* changed)
    : catalog_(catalog),
      child_(child),
      key_(key),
      declarer_(*declarer_of(catalog, child, key)),
      declared_columns_(positions_in(declarer_, child, key.columns)),
      compiler_(ActionOwners::behind(compiler)),
      owners_(std::make_unique<ActionOwners>(catalog, child, compiler_)),
      referenced_(changed != nullptr
                      ? positions_in(*changed, catalog.table(key.parent), key.parent_columns)
                      : key.parent_columns),
      finder_(catalog, key),
      defaults_(key.columns.size()) {}

bool ChildAction::takes_key(std::span<const Value> before, std::span<const Value> after) const {
  return std::ranges::any_of(referenced_, [&](ColumnPosition column) {
    return !before[column].is_null() && !before[column].identical(after[column]);
  });
}

bool ChildAction::interferes_with(const ChildAction& other) const {
  const auto only_refuses = [](const ForeignKey& key) {
    return refuses(key.on_delete) && refuses(key.on_update);
  };
  return this != &other && &child_ == &other.child_ &&
         !(only_refuses(key_) && only_refuses(other.key_));
}

void ChildAction::note(const WriteContext& context, std::uint64_t turn,
                       std::span<const Value> before, std::span<const Value> after) {
  if (gather_key(referenced_, before, values_) != 0) {
    return;
  }
  DeferredChecks& deferred = context.session.deferred();
  const bool defers = (after.empty() ? key_.on_delete : key_.on_update) == KeyAction::kNoAction &&
                      deferred.defers(key_.oid, key_.timing);
  packed_.assign(1, after.empty() ? 1 : 0);
  for (const std::span<const Value> row : {before, after}) {
    for (const ColumnPosition column : row.empty() ? Columns() : referenced()) {
      types::pack_value(row[column], packed_);
    }
  }
  if (defers) {
    deferred.queue({DeferredChecks::Kind::kHasNoChild, child_.oid, key_.oid, key_.parent})
        .add(turn, packed_, deferred.make_overflow);
  } else {
    noted_.add(turn, packed_, deferred.make_overflow);
  }
}

TableWriter* ChildAction::act_through(const WriteContext& context, std::uint64_t last_turn) {
  act(context, noted_, last_turn, forecast_);
  noted_.clear_if_empty();
  if (noted_.empty()) {
    forecast_ = nullptr;
  }
  return std::exchange(changed_child_, false) ? writer_.get() : nullptr;
}

void ChildAction::verify(const WriteContext& context, KeyQueue& queued, std::uint64_t last_turn,
                         std::shared_ptr<ChildForecast>& forecast) {
  act(context, queued, last_turn, forecast);
}

// All rounds search one view, so a child that has been given another noted key stays there.
void ChildAction::act(const WriteContext& context, KeyQueue& noted, std::uint64_t last_turn,
                      std::shared_ptr<ChildForecast>& forecast) {
  if (!noted.has_due(last_turn)) {
    return;
  }
  Arena scratch;
  const txn::View searched = context.transaction().newest_view();
  const txn::View view = context.transaction().begin_statement(txn::Transaction::Intent::kWrite);
  WriteContext changing{context.session, view, scratch, context.printing};
  changing.action = owners_.get();
  owners_->start(context.session);
  while (noted.has_due(last_turn)) {
    Round round{searched, changing, {child_, key_, context.session.deferred().make_overflow}};
    unpack(round, noted, last_turn);
    if (round.changes.empty()) {
      continue;
    }
    require_privileges(round);
    if (const std::vector<std::string>* rows = foreseen_children(round, noted, forecast)) {
      std::ranges::for_each(*rows, [&](const std::string& row) { act_on(round, 0, row); });
      continue;
    }
    const bool in_order =
        order_matters(child_, key_) && !std::ranges::all_of(round.changes, &Change::deleted);
    round.children.for_each(
        searched, in_order,
        [&](std::size_t number, const std::string& row) { act_on(round, number, row); },
        &compiler_);
  }
}

void ChildAction::unpack(Round& round, KeyQueue& noted, std::uint64_t last_turn) {
  const std::size_t width = key_.columns.size();
  for (; noted.has_due(last_turn) && !round.children.is_full(); runtime::yield_point()) {
    ByteReader in(noted.take());
    Change change{.deleted = in.fixed<char>() != 0};
    change.action = change.deleted ? key_.on_delete : key_.on_update;
    change.before = unpack_key(in, width, round.children.arena());
    if (!change.deleted) {
      change.after = unpack_key(in, width, round.children.arena());
    }
    // NO ACTION is content if another row has taken over the key.
    const bool is_content =
        change.action == KeyAction::kNoAction && finder_.exists(round.searched, change.before);
    if (!is_content && round.children.add(change.before)) {
      round.changes.push_back(change);
    }
  }
}

// Those of the statement that the action stands for, even if that would find no row.
void ChildAction::require_privileges(const Round& round) const {
  Privileges needed = 0;
  for (const Change& change : round.changes) {
    if (!refuses(change.action)) {
      needed |= kSelect | (change.erases_child() ? kDelete : kUpdate);
    }
  }
  if (needed == 0) {
    return;
  }
  const CatalogPtr& newest = round.context.session.newest_catalog();
  const Authority& owner = newest->rights().acting(newest->rights().access(declarer_.oid).owner);
  owner.require(*catalog_.find_schema(declarer_.schema), kUsage);
  for (const Privileges privilege : {kSelect, kUpdate, kDelete}) {
    if ((needed & privilege) != 0) {
      owner.require({&declarer_, privilege, {declared_columns_.begin(), declared_columns_.end()}});
    }
  }
}

const std::vector<std::string>* ChildAction::foreseen_children(
    const Round& round, KeyQueue& noted, std::shared_ptr<ChildForecast>& forecast) {
  if (round.changes.size() != 1) {
    return nullptr;
  }
  const ChildFinder::Key key = round.changes.front().before;
  if (!forecast || !forecast->covers(key)) {
    if (noted.empty() || round.children.has_index(compiler_)) {
      return nullptr;
    }
    // It is for the keys after this one.
    const KeyQueue::Place place = noted.place();
    forecast = std::make_shared<ChildForecast>(round.context.session.deferred(), child_, key_,
                                               round.searched, [&](Arena& arena) {
                                                 if (noted.empty()) {
                                                   return ChildFinder::Key();
                                                 }
                                                 ByteReader in(noted.take().substr(1));
                                                 return unpack_key(in, key.size(), arena);
                                               });
    noted.go_back(place);
    return nullptr;
  }
  return forecast->children_of(key, round.searched);
}

void ChildAction::act_on(Round& round, std::size_t found_for, const std::string& found_key) {
  const bool only_refuses = refuses(round.changes[found_for].action);
  std::string row_key = found_key;
  txn::Transaction& transaction = round.context.transaction();
  std::string newest;
  const txn::LockMode mode = only_refuses ? txn::LockMode::kKeyShare : txn::LockMode::kNoKeyUpdate;
  if (transaction.follow(round.searched, child_.tree, row_key, mode, txn::WaitPolicy::kWait,
                         newest) != txn::Outcome::kDone) {
    require_as_in_snapshot(round.context, child_, row_key, mode);
    // A child that a trigger has changed since the search may still have the key.
    return refuse_later_change(round.context.view, child_, row_key);
  }
  std::optional<std::size_t> number;
  if (only_refuses) {
    const txn::View now = read_key_shared(transaction, child_, row_key, newest);
    number = round.children.number_of({row_key, newest}, now);
  } else {
    number = round.children.number_of({row_key, newest}, transaction);
  }
  if (number && only_refuses && !refuses(round.changes[*number].action)) {
    act_on(round, *number, found_key);  // It has moved to a key whose action needs more of a lock.
  } else if (number) {
    apply(round, {row_key, newest}, round.changes[*number]);
  } else {
    require_as_in_snapshot(round.context, child_, row_key, mode);
  }
  round.context.arena.reset();
}

TableWriter& ChildAction::writer() {
  if (!writer_) {
    const RowChanges changes{.table = &child_,
                             .erases = key_.on_delete == KeyAction::kCascade,
                             .assigned = key_.columns};
    writes_ = std::make_unique<StatementWrites>(catalog_, std::span(&changes, 1), false);
    writer_ = std::make_unique<TableWriter>(catalog_, child_, *owners_, key_.columns, *writes_,
                                            &declarer_);
  }
  return *writer_;
}

void ChildAction::apply(const Round& round, const txn::Entry& child, const Change& change) {
  const WriteContext& context = round.context;
  const auto still_referenced = [&] {
    return Violations(catalog_, child_, context.printing).still_referenced(key_, change.before);
  };
  const bool erases = change.erases_child();
  // A rule keeps the child as it is.
  if (refuses(change.action) ||
      std::ranges::count(declarer_.rules, erases ? kDeleteChange : kUpdateChange, &Rule::ignored) !=
          0) {
    throw still_referenced();
  }
  const Session::AsOwner as_owner(context.session, child_);  // Who wrote its defaults and checks.
  const TriggerHost::Level level(context.session.has_triggers() ? &context.session.triggers()
                                                                : nullptr);
  std::string unused;
  require_as_in_snapshot(context, child_, child.key, txn::LockMode::kNoKeyUpdate);
  txn::Outcome outcome{};
  if (erases) {
    outcome = writer().erase(context, child, txn::Basis::kNewest, unused);
  } else {
    values_.resize(key_.columns.size());
    for (std::size_t i = 0; i < values_.size(); ++i) {
      values_[i] = new_value(context, change, i);
      if (const types::Type type = declarer_.columns[declared_columns_[i]].type;
          type.has_domain()) {
        const Session::AsOwner as_owner(context.session, declarer_);
        types::Context checking = context.printing;
        checking.arena = &context.arena;
        values_[i] = types::fit_domain(values_[i], type, checking);
      }
    }
    if (change.action == KeyAction::kSetDefault && round.children.is_same(values_, change.before) &&
        !finder_.exists(round.searched, change.before)) {
      throw still_referenced();
    }
    outcome = writer().update(context, child, values_, txn::Basis::kNewest, unused);
  }
  CHECK(outcome == txn::Outcome::kDone, "a locked row of table {} changed", child_.oid);
  changed_child_ = true;
}

Value ChildAction::new_value(const WriteContext& context, const Change& change, std::size_t i) {
  const Column& column = declarer_.columns[declared_columns_[i]];
  types::Context casting = context.printing;
  casting.arena = &context.arena;
  if (column.identity != Identity::kNone && change.action == KeyAction::kSetDefault) {
    const Value next =
        Value::of_int(context.session.next_value(catalog_.table(column.identity_sequence)));
    return types::cast_value(next, types::TypeId::kInt8, column.type,
                             types::CastContext::kAssignment, casting);
  }
  if (column.identity == Identity::kAlways) {
    throw SqlError(sqlstate::kGeneratedAlways, "column \"{}\" can only be updated to DEFAULT",
                   column.name);
  }
  if (change.action == KeyAction::kCascade) {
    const types::Type from = catalog_.table(key_.parent).columns[key_.parent_columns[i]].type;
    return types::cast_value(change.after[i], from, column.type, types::CastContext::kAssignment,
                             casting);
  }
  if (change.action == KeyAction::kSetNull || default_of(column, catalog_).empty()) {
    return Value::null();
  }
  const Session::AsOwner as_owner(context.session, declarer_);
  if (!defaults_[i]) {
    defaults_[i] = compiler_.compile(declarer_, default_of(column, catalog_), column.type);
  }
  return defaults_[i]->evaluate({}, context.arena);
}

}  // namespace baton::catalog
