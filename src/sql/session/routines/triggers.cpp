#include "sql/session/routines/triggers.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <array>
#include <bit>

#include "sql/bind/trigger_condition.h"
#include "sql/exec/row_expression.h"
#include "sql/session/access/put_off_work.h"
#include "sql/session/routines/activation.h"

namespace baton::sql::routines {
namespace {

using catalog::Trigger;

struct PackedEvent {
  explicit PackedEvent(std::string_view bytes) {
    ByteReader in(bytes);
    table = in.varint<catalog::Oid>();
    trigger = in.varint<catalog::Oid>();
    kind = in.varint<catalog::ChangeKind>();
    actor = in.varint();
    for (std::vector<Value>* row : {&old_row, &new_row}) {
      row->resize(in.varint());
      std::ranges::generate(*row, [&] { return types::unpack_value(in); });
    }
  }

  catalog::Oid table;
  catalog::Oid trigger;
  catalog::ChangeKind kind;
  std::size_t actor;
  std::vector<Value> old_row;
  std::vector<Value> new_row;
};

template <bool kIsNew>
void transition_rows(const catalog::VirtualContext& context, catalog::RowSink& sink) {
  static_cast<Triggers&>(context.session.triggers()).read_transition_table(kIsNew, sink);
}

// Visits each live column's position, and its place among the fields of the table's row type.
void for_each_field(const catalog::Table& table, auto visit) {
  for (std::size_t position = 0, field = 0; position < table.columns.size(); ++position) {
    if (!table.columns[position].dropped) {
      visit(position, field++);
    }
  }
}

void describe_event(Activation& call, const Trigger& trigger, const Triggers::Event& event,
                    Arena& arena) {
  constexpr std::array kOperations{"INSERT", "UPDATE", "DELETE", "TRUNCATE"};
  const auto set = [&](TriggerVariable id, Value value) {
    call.variables[id].borrow(value, call.context());
  };
  set(kTriggerName, Value::of_bytes(trigger.name));
  set(kTriggerWhen, Value::of_bytes(trigger.before ? "BEFORE" : "AFTER"));
  set(kTriggerLevel, Value::of_bytes(trigger.for_each_row ? "ROW" : "STATEMENT"));
  set(kTriggerOperation, Value::of_bytes(kOperations.at(std::countr_zero(raw(event.kind)))));
  set(kTriggerTableOid, Value::of_int(event.table.oid));
  set(kTriggerTableName, Value::of_bytes(event.table.name));
  set(kTriggerSchemaName, Value::of_bytes(call.compiled->catalog->schema_name(event.table.schema)));
  set(kTriggerArgumentCount, Value::of_int(std::ssize(trigger.arguments)));
  if (!trigger.arguments.empty()) {
    std::vector<Value> arguments(trigger.arguments.size());
    std::ranges::transform(trigger.arguments, arguments.begin(), Value::of_bytes);
    set(kTriggerArguments, types::make_array(TypeId::kText, arguments, arena, 0));
  }
}

}  // namespace

std::vector<catalog::Table> transition_tables_of(const catalog::Table& table,
                                                 const Trigger& trigger) {
  std::vector<catalog::Table> tables;
  for (const bool is_new : {false, true}) {
    if (const std::string& name = is_new ? trigger.new_table : trigger.old_table; !name.empty()) {
      tables.push_back({.oid = table.oid,
                        .schema = table.schema,
                        .name = name,
                        .kind = catalog::TableKind::kSystem,
                        .columns = table.columns,
                        .virtual_rows = is_new ? transition_rows<true> : transition_rows<false>});
    }
  }
  return tables;
}

std::size_t Triggers::present_actor() {
  const catalog::Oid role = env_.current_role();
  const SettingsPtr& settings = env_.settings.current();
  const std::size_t number =
      std::ranges::find_if(actors_,
                           [&](const Actor& actor) {
                             return actor.role == role && (actor.settings == settings ||
                                                           actor.settings->values().search_path ==
                                                               settings->values().search_path);
                           }) -
      actors_.begin();
  if (number == actors_.size()) {
    actors_.push_back({role, settings});
  }
  return number;
}

Triggers::Statement& Triggers::running_statement() {
  const auto depth = static_cast<std::size_t>(env_.frame().depth());
  if (statements_.size() <= depth) {
    statements_.resize(depth + 1);
  }
  return statements_[depth];
}

Triggers::Change& Triggers::change_of(const Event& event) {
  std::deque<Change>& changes = running_statement().changes;
  const auto found = std::ranges::find_if(changes, [&](const Change& change) {
    return change.table == event.table.oid && change.kind == event.kind;
  });
  return found != changes.end()
             ? *found
             : changes.emplace_back(Change{event.table.oid, event.kind, present_actor()});
}

std::string_view Triggers::pack(const Event& event, catalog::Oid trigger) {
  packed_.clear();
  ByteWriter(packed_)
      .varint(event.table.oid)
      .varint(trigger)
      .varint(event.kind)
      .varint(present_actor());
  for (const std::span<const Value> row : {event.old_row, event.new_row}) {
    ByteWriter(packed_).varint(row.size());
    for (std::size_t position = 0; position < row.size(); ++position) {
      types::pack_value(event.table.columns[position].dropped ? Value() : row[position], packed_);
    }
  }
  return packed_;
}

bool Triggers::fire(const Trigger& trigger, const Event& event, std::span<Value> new_row,
                    Arena* arena) {
  const catalog::Routine* routine = env_.catalog_of_routines().find_routine(trigger.routine);
  if (routine == nullptr && event.table.is_temporary()) {
    throw SqlError(sqlstate::kUndefinedFunction, "the function of trigger \"{}\" has been dropped",
                   trigger.name);
  }
  if (routine == nullptr) {
    throw catalog::outdated_shape(event.table.name);
  }
  const Level level(this);
  Activation call(env_, *routine, {.table = &event.table, .trigger = &trigger});
  for (const auto& [id, row] : {std::pair(kNewRow, event.new_row), {kOldRow, event.old_row}}) {
    if (trigger.for_each_row && call.variables[id].shape()->empty() &&
        event.kind != (id == kNewRow ? catalog::kDeleteChange : catalog::kInsertChange)) {
      call.variables[id].set_row(call.variables[id].shape(), {}, call.context());  // Not NULL.
    } else if (!row.empty()) {
      for_each_field(event.table, [&, id = id, row = row](std::size_t position, std::size_t field) {
        call.variables[id].borrow_field(field, row[position]);
      });
    }
  }
  Arena described;
  if (call.compiled->reads_trigger_variables) {
    describe_event(call, trigger, event, described);
  }
  call.run();
  env_.step_between_calls();
  if (call.returned_row != nullptr ? call.returned_row->is_null() : call.result().is_null()) {
    return false;
  }
  if (!new_row.empty()) {
    if (call.returned_row != nullptr &&
        call.returned_row->shape() != call.compiled->variables[kNewRow].shape) {
      throw catalog::outdated_shape(event.table.name);
    }
    const auto fields = call.returned_row != nullptr ? std::vector<types::Field>()
                                                     : types::record_fields(call.result());
    for_each_field(event.table, [&](std::size_t position, std::size_t field) {
      const Value value =
          call.returned_row != nullptr ? call.returned_row->field(field) : fields[field].value;
      if (!value.identical(new_row[position])) {
        new_row[position] = value.copy_to(*arena);
      }
    });
  }
  return true;
}

std::unique_ptr<catalog::RowExpression> Triggers::compile_condition(const catalog::Table& table,
                                                                    const Trigger& trigger,
                                                                    const types::Context& context) {
  return exec::compile(bind_trigger_condition(trigger.when_sql, table, env_.statement_catalog()),
                       context);
}

bool Triggers::run_before(const Trigger& trigger, const Event& event, std::span<Value> new_row,
                          Arena& arena) {
  new_row = event.new_row.empty() ? std::span<Value>() : new_row;
  absl::InlinedVector<std::pair<std::size_t, Value>, 4> in_domains;
  for (std::size_t position = 0; position < new_row.size(); ++position) {
    if (event.table.columns[position].type.has_domain()) {
      in_domains.emplace_back(position, new_row[position]);
    }
  }
  if (!fire(trigger, event, new_row, &arena)) {
    return false;
  }
  for (const auto& [position, before] : in_domains) {
    if (!before.identical(new_row[position])) {
      types::Context context = env_.functions;
      context.arena = &arena;
      types::fit_domain(new_row[position], event.table.columns[position].type, context);
    }
  }
  return true;
}

void Triggers::queue_after(const Trigger& trigger, const Event& event, std::uint64_t turn) {
  catalog::DeferredChecks& checks = env_.catalogs.deferred();
  const bool defers = checks.defers(trigger.constraint_oid, trigger.timing);
  if (defers) {
    env_.refuse_in_upkeep("fire deferred trigger");
  }
  if (defers && std::ranges::count(deferred_tables_, event.table.oid) == 0) {
    deferred_tables_.push_back(event.table.oid);
  }
  (defers ? deferred_ : running_statement().events)
      .add(turn, pack(event, trigger.oid), checks.make_overflow);
}

void Triggers::note_statement(const Trigger& trigger, const Event& event) {
  std::vector<catalog::Oid>& noted = change_of(event).statement_triggers;
  if (std::ranges::count(noted, trigger.oid) == 0) {
    noted.push_back(trigger.oid);
    if (trigger.before) {
      fire(trigger, event);
    }
  }
}

void Triggers::add_to_transition_tables(const Event& event) {
  change_of(event).rows->add(0, pack(event, catalog::kNoOid),
                             env_.catalogs.deferred().make_overflow);
}

void Triggers::read_transition_table(bool is_new, catalog::RowSink& sink) const {
  if (!transition_rows) {
    throw unsupported("reading a transition table after its trigger has ended");
  }
  catalog::KeyQueue& rows = *transition_rows;
  for (rows.go_back({0, rows.place().end}); rows.has_due(); runtime::yield_point()) {
    const PackedEvent event(rows.take());
    // A move between partitions comes as two halves.
    if (const std::vector<Value>& row = is_new ? event.new_row : event.old_row; !row.empty()) {
      sink.add(row);
    }
  }
}

void Triggers::fire_after(const Trigger& trigger, const Event& event, std::size_t actor) {
  const absl::Cleanup restore = [this, outer = transition_rows] { transition_rows = outer; };
  if (!trigger.old_table.empty() || !trigger.new_table.empty()) {
    transition_rows = change_of(event).rows;
  }
  run_for(env_, actors_[actor].role, *actors_[actor].settings, [&] { fire(trigger, event); });
}

// Those of a trigger that has been dropped just go.
template <typename ShouldFire>
void Triggers::fire_queued(const std::string& packed, ShouldFire should_fire) {
  const PackedEvent event(packed);
  const catalog::CatalogPtr catalog = env_.frame().catalog(env_.catalogs);
  env_.use_catalog(catalog);
  const catalog::Table* table = catalog->find_table(event.table);
  const Trigger* trigger = table != nullptr ? table->find_trigger(event.trigger) : nullptr;
  if (trigger != nullptr && should_fire(*trigger)) {
    fire_after(*trigger, {*table, event.kind, event.old_row, event.new_row}, event.actor);
  }
}

std::uint64_t Triggers::next_turn() {
  const auto depth = static_cast<std::size_t>(env_.frame().depth());
  return depth < statements_.size() ? statements_[depth].events.next_turn()
                                    : catalog::KeyQueue::kNever;
}

void Triggers::fire_through(std::uint64_t last_turn) {
  catalog::KeyQueue& events = running_statement().events;
  for (std::string packed; events.has_due(last_turn);) {
    fire_queued(packed = events.take(), [](const Trigger& /*trigger*/) { return true; });
  }
}

// Of one table's statement triggers, those for DELETE go first and those for INSERT last.
void Triggers::end_statement() {
  if (statements_.size() <= static_cast<std::size_t>(env_.frame().depth())) {
    return;
  }
  Statement& statement = running_statement();
  fire_through(catalog::KeyQueue::kNever);
  statement.events.go_back({});
  std::vector<const Change*> ordered;
  for (const Change& change : statement.changes) {
    ordered.insert(std::ranges::find_if(ordered,
                                        [&](const Change* other) {
                                          return other->table == change.table &&
                                                 other->kind < change.kind;
                                        }),
                   &change);
  }
  StatementFrame& frame = env_.frame();
  frame.has_finished_rows = true;
  const absl::Cleanup leave = [&] { frame.has_finished_rows = false; };
  for (const Change* change : ordered) {
    const catalog::CatalogPtr catalog = env_.frame().catalog(env_.catalogs);
    env_.use_catalog(catalog);
    const catalog::Table& table = catalog->table(change->table);
    for (const catalog::Oid oid : change->statement_triggers) {
      if (const Trigger* trigger = table.find_trigger(oid);
          trigger != nullptr && !trigger->before) {
        fire_after(*trigger, {table, change->kind}, change->actor);
      }
    }
  }
  statement.changes.clear();
}

bool Triggers::awaits(catalog::Oid table) const {
  return has_deferred() && std::ranges::count(deferred_tables_, table) != 0;
}

// An event that stays deferred goes round to the end of the queue.
void Triggers::run_deferred(catalog::DeferredChecks::Which which,
                            absl::FunctionRef<void(std::uint64_t)> check_keys) {
  catalog::DeferredChecks& checks = env_.catalogs.deferred();
  const bool takes_all = which == catalog::DeferredChecks::Which::kAll;
  const std::uint64_t end = deferred_.place().end;
  for (std::string packed; deferred_.has_due() && (takes_all || deferred_.place().taken < end);) {
    const std::uint64_t turn = deferred_.next_turn();
    check_keys(turn - 1);
    env_.use_newest_catalog();
    fire_queued(packed = deferred_.take(), [&](const Trigger& trigger) {
      const bool stays = !takes_all && checks.defers(trigger.constraint_oid, trigger.timing);
      if (stays) {
        deferred_.add(turn, packed, checks.make_overflow);
      }
      return !stays;
    });
  }
}

// Statements that failed are those of the present frame and below.
void Triggers::rollback_to(catalog::KeyQueue::Place mark) {
  deferred_.go_back(mark);
  statements_.resize(std::min<std::size_t>(statements_.size(), env_.frame().depth()));
}

void Triggers::end_transaction(bool committed) {
  if (!deferred_tables_.empty()) [[unlikely]] {
    deferred_.go_back({});
    deferred_tables_.clear();
  }
  actors_.clear();
  if (!committed) {
    statements_.clear();
  }
}

}  // namespace baton::sql::routines
