// Runs trigger functions, and keeps the events that wait for a statement's end or for the commit.
//
// Invariant: a deferred event is run with the shape that it was queued under, since the
// transaction's own schema changes are refused while a table has any. A rollback to a savepoint
// forgets later events, and queues again the earlier ones that have run since.
#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <memory>
#include <vector>

#include "catalog/key_queue.h"
#include "catalog/triggers.h"
#include "catalog/virtual_table.h"
#include "sql/session/settings/settings.h"

namespace baton::sql {
class Environment;
}

namespace baton::sql::routines {

class Triggers final : public catalog::TriggerHost {
 public:
  using Event = catalog::TriggerEvent;

  explicit Triggers(Environment& env) : env_(env) {}

  std::unique_ptr<catalog::RowExpression> compile_condition(const catalog::Table& table,
                                                            const catalog::Trigger& trigger,
                                                            const types::Context& context) override;
  bool run_before(const catalog::Trigger& trigger, const Event& event,
                  std::span<types::Value> new_row, Arena& arena) override;
  void queue_after(const catalog::Trigger& trigger, const Event& event,
                   std::uint64_t turn) override;
  std::uint64_t next_turn() override;
  void fire_through(std::uint64_t last_turn) override;
  void note_statement(const catalog::Trigger& trigger, const Event& event) override;
  void add_to_transition_tables(const Event& event) override;
  void end_statement() override;
  bool awaits(catalog::Oid table) const override;

  bool has_deferred() const { return !deferred_.empty(); }
  // Before each, `check_keys` is given the last turn that comes before it.
  void run_deferred(catalog::DeferredChecks::Which which,
                    absl::FunctionRef<void(std::uint64_t)> check_keys);

  // Those of the trigger that is running, or that opened the cursor which is.
  using TransitionRows = std::shared_ptr<catalog::KeyQueue>;
  TransitionRows transition_rows;
  void read_transition_table(bool is_new, catalog::RowSink& sink) const;

  // As a TransactionPart.
  catalog::KeyQueue::Place mark() const { return deferred_.place(); }
  void rollback_to(catalog::KeyQueue::Place mark);
  void end_transaction(bool committed);

 private:
  // What a statement does to one table in one way.
  struct Change {
    catalog::Oid table;
    catalog::ChangeKind kind;
    std::size_t actor;
    std::vector<catalog::Oid> statement_triggers;
    TransitionRows rows = std::make_shared<catalog::KeyQueue>();
  };
  struct Statement {
    catalog::KeyQueue events;
    std::deque<Change> changes;
  };

  // Who made a change. Its AFTER triggers run as that role, whoever the session is by then.
  struct Actor {
    catalog::Oid role;
    SettingsPtr settings;
  };

  std::size_t present_actor();
  Statement& running_statement();
  Change& change_of(const Event& event);
  std::string_view pack(const Event& event, catalog::Oid trigger);
  // Returns whether the function gave a row, which is then in `new_row` if that is not empty.
  bool fire(const catalog::Trigger& trigger, const Event& event,
            std::span<types::Value> new_row = {}, Arena* arena = nullptr);
  void fire_after(const catalog::Trigger& trigger, const Event& event, std::size_t actor);
  // `should_fire` may queue it again instead.
  template <typename ShouldFire>
  void fire_queued(const std::string& packed, ShouldFire should_fire);

  Environment& env_;
  std::deque<Statement> statements_;  // By the depth of their frames.
  std::vector<Actor> actors_;         // Of the transaction's events.
  catalog::KeyQueue deferred_;
  std::vector<catalog::Oid> deferred_tables_;
  std::string packed_;
};

// The tables that the trigger's function can read its statement's rows from.
std::vector<catalog::Table> transition_tables_of(const catalog::Table& table,
                                                 const catalog::Trigger& trigger);

}  // namespace baton::sql::routines
