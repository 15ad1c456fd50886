// One client's SQL session, in the steps of PostgreSQL's protocol but knowing nothing of the wire.
// It belongs to the task that made it.
//
// When any step throws, the caller must call fail() before anything else, or destroy the session
// if the error ends it.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string_view>

#include "base/recent_memory.h"
#include "sql/session/client.h"
#include "sql/session/commands/commands.h"
#include "sql/session/environment.h"
#include "sql/session/queries/foresight.h"
#include "sql/session/queries/portal.h"
#include "sql/session/transactions/statement_retry.h"

namespace baton::sql {

struct Parameter {
  std::optional<std::string_view> bytes;  // Nothing for NULL.
  Format format = Format::kText;
};

struct Description {
  std::span<const types::Type> parameters;
  ColumnsPtr columns;
};

class Session {
 public:
  // Throws if the login asks for a setting that cannot be had.
  Session(Engine& engine, Client& client, const Login& login);
  ~Session();

  // Runs any number of statements in one implicit transaction, describing each one's rows.
  void run(std::string_view text);

  // An empty name is the unnamed statement or portal, which the next one replaces.
  void prepare(std::string_view name, std::string_view text, std::span<const types::TypeId> types);
  void bind(std::string_view portal, std::string_view statement,
            std::span<const Parameter> parameters, std::span<const Format> result_formats);
  // Returns false if it stopped at `max_rows`, where zero is no limit. `is_last` says that the
  // client has asked for the replies next.
  bool execute(std::string_view portal, std::uint64_t max_rows, bool is_last);
  Description describe_statement(std::string_view name);
  const Portal& describe_portal(std::string_view name);
  void close_statement(std::string_view name);
  void close_portal(std::string_view name);

  // For statements that have arrived but not yet run (foresight.h). These need no fail().
  bool wants_foresight() { return foresight_.is_wanted(env_.engine.store); }
  // The plan that a name or a text has had, or null.
  PlannedQueryPtr likely_plan(std::string_view statement) const;
  PlannedQueryPtr likely_plan(std::string_view text, std::span<const types::TypeId> types) const {
    return env_.plans.find(text, types);
  }
  void foresee(const PlannedQueryPtr& planned, std::span<const Parameter> parameters);
  void foresee(std::string_view script);
  // Its time counts towards the first statement's timeout.
  void fetch_foreseen();

  // Commits an implicit transaction.
  void sync();
  // Call just before ReadyForQuery. It may wait, but throws nothing.
  void pay_cleanup() { env_.block.pay_cleanup_if_idle(); }
  // Rolls back, or leaves an explicit transaction failed.
  void fail(const SqlError& error);
  // Before that: the error that the client is to get for a step's. It may be 40001.
  SqlError judge(const SqlError& error) const;
  // Call after waiting for the client between two steps, so that no statement is charged for that.
  void note_idle(Duration waited);

  // As in Environment.
  void require_superuser(std::string_view action) { env_.require_superuser(action); }
  void require_replication(std::string_view action) { env_.require_replication(action); }

  // Whether another session waits for this one's locks.
  bool is_in_the_way() const { return env_.transaction.is_in_the_way(); }

  TransactionStatus status() const { return env_.block.status(); }
  // The text that an error's offset refers to.
  std::string_view query_text() const { return text_ ? *text_ : std::string_view(); }

  // Whether a cancel must be ignored while replies are sent between two steps.
  bool ignores_cancels() const { return env_.replies.gate().ignores_cancels(); }
  // Whether something cannot be taken back, and the answer that tells of it is not complete.
  bool has_untold_effect() const { return env_.replies.gate().has_untold_effect(); }
  void end_answer() { env_.replies.end_answer(); }

  // As in HeldReplies. The second is for a wait between steps.
  void await_saved() { env_.replies.await(); }
  void await_held();
  std::optional<SqlError> await_error(const SqlError& error) {
    return env_.replies.await_error(error);
  }
  bool replies_are_saved() const { return env_.replies.may_leave(); }

  // Lists the settings that the client must be told of, which at first is all that are reported.
  void report_settings(absl::FunctionRef<void(std::string_view, std::string_view)> report);

  // Null inside a transaction, and unless it listens.
  Notifications* notifications() {
    return env_.notifications.listener() != nullptr && status() == TransactionStatus::kIdle &&
                   !env_.block.is_active()
               ? &env_.notifications
               : nullptr;
  }

  // Call around the wait that follows run() or sync().
  void begin_idle();
  void end_idle();
  // Then, before the request's first step: waits while the node is overloaded. If that is cut
  // short, it returns false and the first statement fails.
  bool await_turn();
  // Call around any other wait for a message. The session is still idle if no step has begun.
  void resume_idle_timeout();
  void end_wait_for_client();

 private:
  void start_idle_timeout();
  // A following step shares its start time with the one before, if their text is the same.
  enum class Step : bool { kNew, kFollowing };
  // For baton.fresh_reads: waits unless the statement will take no snapshot.
  void await_fresh_start(const ast::Statement* statement);

  void begin_step(const SqlText& text, Step step = Step::kNew);
  PreparedPtr read_statement(std::string_view text, std::span<const types::TypeId> types);
  void prepare_to_use_data();
  void admit(const Prepared& statement);
  void confirm_ahead(const Prepared& statement);
  bool run_if_replication_command(std::string_view text);
  void start(Portal& portal);
  // `attempt` starts the portal if that is ready, and sends its result.
  void run_with_retries(Portal& portal, absl::FunctionRef<void()> attempt);
  void check_reads(const Portal& portal) const {
    if (env_.transaction.validates_reads()) [[unlikely]] {
      retry_.check(portal);
    }
  }
  void run_statement(const PreparedPtr& statement, std::unique_ptr<PatternUse> use, bool is_last);
  // Returns the command tag, or nothing if rows are left.
  std::optional<std::string> send_result(Portal& portal, std::uint64_t max_rows);
  void complete(std::string_view tag);
  void count(Portal& portal, const Prepared& statement, StatementLog::EntryPtr& entry);

  Environment env_;
  StatementRetry retry_{env_};
  SqlText text_;
  Foresight foresight_;
  RecentMemory recent_;
  StatementTimer timer_{env_.engine.statement_log};
  std::chrono::microseconds idle_{};  // Since the statement's start.
  runtime::Timeout idle_timeout_;
  runtime::Timeout idle_in_transaction_timeout_;

  // What the client was last told.
  SettingsPtr reported_settings_;
  bool reported_standby_ = false;
  Lsn reported_commit_{};
};

}  // namespace baton::sql
