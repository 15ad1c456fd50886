#include "sql/session/session.h"

#include <absl/cleanup/cleanup.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <limits>

#include "base/cpu.h"
#include "catalog/logged_names.h"
#include "runtime/admission.h"
#include "runtime/heap_growth.h"
#include "sql/ddl/ddl.h"
#include "sql/parse/replication_command.h"
#include "sql/session/commands/replication.h"
#include "sql/session/monitoring/slow_log.h"
#include "sql/session/replies/result_writer.h"
#include "types/record.h"

namespace baton::sql {
namespace {

constexpr std::size_t kLongestIdleText = 4 << 10;  // More than pg_stat_activity shows.

SqlError idle_timed_out() {
  return SqlError(sqlstate::kIdleSessionTimeout,
                  "terminating connection due to idle-session timeout")
      .fatal();
}

SqlError idle_in_transaction_timed_out() {
  return SqlError(sqlstate::kIdleInTransactionSessionTimeout,
                  "terminating connection due to idle-in-transaction timeout")
      .fatal();
}

SqlError in_failed_transaction() {
  return {sqlstate::kInFailedSqlTransaction,
          "current transaction is aborted, commands ignored until end of transaction block"};
}

bool is_allowed_after_failure(const ast::Statement* statement) {
  using Kind = ast::Transaction::Kind;
  const auto* control = statement != nullptr ? statement->as<ast::Transaction>() : nullptr;
  return statement == nullptr || (control != nullptr && (control->kind == Kind::kCommit ||
                                                         control->kind == Kind::kRollback ||
                                                         control->kind == Kind::kRollbackTo));
}

// BEGIN, ROLLBACK, the statements on savepoints, and a COMMIT of no changes.
bool only_steers(const ast::Statement* statement, const txn::Transaction& transaction) {
  const auto* control = statement != nullptr ? statement->as<ast::Transaction>() : nullptr;
  return control != nullptr &&
         (control->kind != ast::Transaction::Kind::kCommit || transaction.id() == TxnId{});
}

bool takes_no_snapshot(const ast::Statement& statement) {
  return std::visit(
      []<typename Node>(const Node& /*node*/) {
        return std::disjunction_v<
            std::is_same<Node, ast::Set>, std::is_same<Node, ast::Reset>,
            std::is_same<Node, ast::Show>, std::is_same<Node, ast::SetTransaction>,
            std::is_same<Node, ast::SetSnapshot>, std::is_same<Node, ast::WaitForLsn>,
            std::is_same<Node, ast::Deallocate>, std::is_same<Node, ast::CloseCursor>,
            std::is_same<Node, ast::Discard>>;
      },
      statement.node);
}

bool outlasts_failure(const ast::Statement& statement) {
  const auto* change = statement.as<ast::Ddl>();
  return statement.as<ast::Transaction>() != nullptr || statement.as<ast::Prepare>() != nullptr ||
         statement.as<ast::Deallocate>() != nullptr || statement.as<ast::Discard>() != nullptr ||
         statement.as<ast::CloseCursor>() != nullptr ||
         (change != nullptr && ddl::runs_own_transactions(*change));
}

// Anything else must be whole before another statement runs, however few rows are asked for.
bool can_pause(const Prepared& statement) {
  return statement.is_query() && !changes_rows(**statement.statement()->as<ast::QueryPtr>());
}

// Reading some other types needs a running statement's catalog or settings.
bool is_usual_key(types::TypeId type) {
  using enum types::TypeId;
  return type == kInt2 || type == kInt4 || type == kInt8 || type == kText || type == kVarchar ||
         type == kUuid;
}

bool names_objects(types::Type type) {
  return !is_usual_key(type.id) && (types::enum_of(type.id) != types::TypeId::kInvalid ||
                                    catalog::holds_object_names(type.id));
}

SqlText keep_text(std::string_view text) {
  const runtime::heap::Refusable refusable;
  return std::make_shared<const std::string>(text);
}

types::Value read_parameter(const Parameter& parameter, types::Type type, types::Context& context) {
  if (!parameter.bytes) {
    return types::Value::null();
  }
  const types::Codec& codec = types::codec_of(type.id);
  if (parameter.format == Format::kText) {
    types::check_utf8(*parameter.bytes);
  }
  const types::Reader read =
      parameter.format == Format::kText ? codec.read_text : codec.read_binary;
  const runtime::heap::Refusable refusable;
  return read(*parameter.bytes, type, context).copy_to(*context.arena);
}

// Its middle is room for larger kinds of statement. A shared object's counts lie just before it.
void note_memory_of(const PreparedPtr& statement, RecentMemory& recent) {
  const char* start = reinterpret_cast<const char*>(statement.get()) - sizeof(void*);
  const char* end = start + sizeof(Prepared);
  recent.note({start, start + kCacheLineBytes, start + 2 * kCacheLineBytes,
               end - 2 * kCacheLineBytes, end - kCacheLineBytes, end, statement->text().get()});
}

}  // namespace

Session::Session(Engine& engine, Client& client, const Login& login)
    : env_(engine, client, login),
      idle_timeout_(idle_timed_out),
      idle_in_transaction_timeout_(idle_in_transaction_timed_out) {
  env_.transaction.set_before_turn([this] { foresight_.fetch(env_.engine.store); });
}

// A portal that reads a slot hands its claim to the session as it ends.
Session::~Session() { env_.portals.close_opened_after(0); }

void Session::begin_step(const SqlText& text, Step step) {
  const bool is_new = step == Step::kNew || text != text_ || !env_.activity.report().is_active();
  if (is_new) {
    env_.functions.statement_start = types::current_timestamp();
    text_ = text;
    idle_ = {};
    timer_.mark(env_.functions.statement_start);
  } else if (timer_.is_pending()) {
    timer_.mark(types::current_timestamp());
  }
  env_.note_step();
  env_.replies.begin_step();
  env_.use_newest_catalog();
  env_.block.ensure_started();
  env_.replies.set_time_limit(env_.settings.values().statement_timeout);
  env_.statement_timeout.start(env_.settings.values().statement_timeout);
  if (is_new) {
    env_.activity.update([&](ActivityReport& report) {
      report.state = "active";
      report.query = text;
      report.transaction_start = env_.functions.transaction_start;
      report.query_start = report.state_change = env_.functions.statement_start;
    });
  }
}

void Session::prepare_to_use_data() {
  env_.replies.use_data();
  runtime::Task::current().check_interrupt();
  env_.refresh_identity();
}

// A session can always change its settings, and choose a snapshot or a position of its own.
void Session::await_fresh_start(const ast::Statement* statement) {
  if (statement != nullptr && !takes_no_snapshot(*statement) &&
      status() != TransactionStatus::kFailed) {
    env_.await_fresh_start();
  }
}

// Drivers send what follows BEGIN or SAVEPOINT without waiting for the answer, and take any error
// for that of what follows. So these wait for nothing of their own, and look for no cancel.
void Session::admit(const Prepared& statement) {
  if (!only_steers(statement.statement(), env_.transaction)) {
    if (env_.settings.values().reads_fresh) [[unlikely]] {
      await_fresh_start(statement.statement());
    }
    prepare_to_use_data();
  }
  if (status() == TransactionStatus::kFailed && !is_allowed_after_failure(statement.statement())) {
    throw in_failed_transaction();
  }
}

// For a request's last statement. In a block no commit will stand in for its confirmation. If that
// has come by the time the statement gets its lock, the lock is held no longer for it.
void Session::confirm_ahead(const Prepared& statement) {
  if (status() == TransactionStatus::kInBlock &&
      statement.statement()->as<ast::Transaction>() == nullptr) {
    env_.replies.ask_for_confirmation();
  }
}

void Session::run(std::string_view text) {
  types::check_utf8(text);
  const auto shared_text = keep_text(text);
  begin_step(shared_text);
  env_.statements.remove("");
  if (env_.takes_replication_commands && run_if_replication_command(text)) {
    return;
  }
  auto [known, uses] = runtime::heap::build([&] {
    Patterns::Uses found = env_.plans.patterns.find(*shared_text);
    std::vector<ast::Statement> statements = Patterns::statements_of(*shared_text, found);
    return std::pair(std::move(statements), std::move(found));
  });
  ParsedText parsed{std::move(known)};
  if (parsed.statements.empty()) {
    parsed = parse_within(env_.engine.texts, *shared_text, env_.database_name());
  }
  auto& [statements, memory, refusal] = parsed;
  if (statements.empty() && !refusal) {
    sync();
    env_.replies.client_without_data().complete_empty();
  }
  for (ast::Statement& statement : statements) {
    begin_step(shared_text, Step::kFollowing);
    env_.replies.client_without_data().make_room();
    if (statements.size() > 1 || refusal) {
      env_.block.mark_as_script();
    }
    const bool is_last = &statement == &statements.back() && !refusal;
    std::unique_ptr<PatternUse> use = Patterns::take(*shared_text, statement, uses);
    run_statement(
        std::make_shared<Prepared>(shared_text, std::move(statement), std::nullopt, memory),
        std::move(use), is_last);
  }
  if (refusal) {
    throw *std::move(refusal);
  }
  log_if_slow(env_, idle_);
}

bool Session::run_if_replication_command(std::string_view text) {
  env_.slot_snapshot.reset();
  const std::optional<ast::ReplicationCommand> command = parse_replication_command(text);
  if (!command) {
    return false;
  }
  prepare_to_use_data();
  if (status() == TransactionStatus::kFailed) {
    throw in_failed_transaction();
  }
  if (command->kind == ast::ReplicationCommand::Kind::kStart) {
    env_.statement_timeout.stop();  // A stream has no end.
  }
  env_.replies.finalize_new_replies();
  const std::string_view tag = run_replication_command(env_, *command);
  sync();
  env_.replies.complete(tag);
  return true;
}

// Before a statement that cannot be taken back, replies wait while they still can be. A commit of
// changes does not, as in sync().
void Session::start(Portal& portal) {
  const ast::Statement& statement = *portal.statement()->statement();
  if (outlasts_failure(statement)) {
    if (statement.as<ast::Transaction>() == nullptr) {
      env_.replies.reveal_contents();
      env_.replies.await_while_withdrawable();
    } else if (only_steers(&statement, env_.transaction)) {
      env_.replies.await_while_withdrawable();
    }
    env_.replies.finalize();
  } else if (const auto* fetch = statement.as<ast::Fetch>()) {
    env_.replies.note_moved_cursor(fetch->cursor);
  }
  env_.portals.note_start(portal);
  if (env_.transaction.validates_reads()) [[unlikely]] {
    retry_.begin(portal);
  }
  start_statement(env_, portal);
}

void Session::run_with_retries(Portal& portal, absl::FunctionRef<void()> attempt) {
  const absl::Cleanup next_statement_asks_again = [this] { env_.forget_freshness(); };
  if (!env_.transaction.validates_reads()) [[likely]] {
    return attempt();
  }
  const absl::Cleanup end = [this] { retry_.end(); };
  for (;; runtime::yield_point()) {
    try {
      return attempt();
    } catch (const SqlError& error) {
      if (!retry_.prepare(portal, error)) {
        throw;
      }
    }
  }
}

// The last statement's tag waits for the commit, so that it never reports work that is then lost.
void Session::run_statement(const PreparedPtr& statement, std::unique_ptr<PatternUse> use,
                            bool is_last) {
  admit(*statement);
  if (is_last) {
    confirm_ahead(*statement);
  }
  const PortalPtr portal = env_.portals.open("", statement);
  const PatternPtr pattern = use ? use->pattern : nullptr;
  if (use && statement->is_query()) {
    statement->follow_pattern(env_, std::move(use), portal->arena, portal->parameters);
  }
  std::string tag;
  bool is_described = false;
  run_with_retries(*portal, [&] {
    start(*portal);
    portal->columns = result_columns(env_, *statement);
    if (portal->columns && !std::exchange(is_described, true)) {
      env_.replies.client().describe_rows(*portal->columns, portal->formats);
      retry_.note_description();
    }
    tag = *send_result(*portal, 0);
  });
  count(*portal, *statement, pattern ? pattern->log_entry : statement->log_entry);
  portal->close();
  if (is_last) {
    sync();
  }
  complete(tag);
  runtime::yield_if_due();
}

void Session::count(Portal& portal, const Prepared& statement, StatementLog::EntryPtr& entry) {
  const ast::Statement& parsed = *statement.statement();
  const std::string_view text = *statement.text();
  timer_.finished(entry, env_.current_role(),
                  parsed.length == 0 ? text : text.substr(parsed.offset, parsed.length),
                  portal.rows_handled(), std::exchange(portal.earlier_microseconds, 0));
}

void Session::fetch_foreseen() {
  if (!foresight_.is_empty()) {
    env_.statement_timeout.start(env_.settings.values().statement_timeout);
    foresight_.fetch(env_.engine.store);
  }
}

void Session::start_idle_timeout() {
  env_.statement_timeout.stop();  // It runs if a message that began no step waited for its turn.
  const SettingValues& settings = env_.settings.values();
  if (status() == TransactionStatus::kIdle) {
    idle_timeout_.start(settings.idle_session_timeout);
  } else {
    idle_in_transaction_timeout_.start(settings.idle_in_transaction_timeout);
  }
}

void Session::resume_idle_timeout() {
  if (!env_.activity.report().is_active()) {
    start_idle_timeout();
  }
}

void Session::end_wait_for_client() {
  idle_timeout_.stop();
  idle_in_transaction_timeout_.stop();
  env_.forget_freshness();
}

void Session::note_idle(Duration waited) {
  const auto microseconds = std::chrono::duration_cast<std::chrono::microseconds>(waited);
  timer_.leave_out(microseconds.count());
  idle_ += microseconds;
}

void Session::complete(std::string_view tag) {
  if (status() == TransactionStatus::kInBlock || !env_.block.is_active()) {
    env_.slots.keep_progress();
  }
  if (env_.slots.take_news()) {
    env_.replies.finalize();
  }
  env_.replies.complete(tag);
}

// A text that another session on this thread has prepared need not even be parsed.
PreparedPtr Session::read_statement(std::string_view text, std::span<const types::TypeId> types) {
  DeclaredTypes declared(std::in_place, types.begin(), types.end());
  if (const PlannedQueryPtr known = env_.plans.find(text, types)) {
    begin_step(known->text);
    return Prepared::of_query(text_, known->query, std::move(declared));
  }
  types::check_utf8(text);
  begin_step(keep_text(text));
  auto [statements, memory, refusal] =
      parse_within(env_.engine.texts, *text_, env_.database_name());
  if (refusal) {
    throw *std::move(refusal);
  }
  if (statements.size() > 1) {
    throw SqlError(sqlstate::kSyntaxError,
                   "cannot insert multiple commands into a prepared statement");
  }
  return std::make_shared<Prepared>(
      text_, statements.empty() ? std::nullopt : std::optional(std::move(statements.front())),
      std::move(declared), std::move(memory));
}

void Session::prepare(std::string_view name, std::string_view text,
                      std::span<const types::TypeId> types) {
  if (name.empty()) {
    env_.statements.remove(name);
  }
  PreparedPtr prepared = read_statement(text, types);
  admit(*prepared);
  prepared->share_plans();
  prepared->analyze(env_);
  if (!name.empty()) {
    prepared->fix_columns();
    env_.replies.await_while_withdrawable();
    env_.replies.finalize();
  }
  env_.statements.add(name, std::move(prepared));
}

void Session::bind(std::string_view portal_name, std::string_view statement_name,
                   std::span<const Parameter> parameters, std::span<const Format> result_formats) {
  const PreparedPtr statement = env_.statements.use(env_, statement_name);
  begin_step(statement->text());
  const std::span<const types::Type> types = statement->parameter_types();
  if (parameters.size() != types.size()) {
    throw SqlError(sqlstate::kProtocolViolation,
                   "bind message supplies {} parameters, but prepared statement \"{}\" requires {}",
                   parameters.size(), statement_name, types.size());
  }
  admit(*statement);
  Portal& portal = *env_.portals.open(portal_name, statement);
  portal.formats.assign(result_formats.begin(), result_formats.end());
  if (std::ranges::any_of(types, names_objects)) {
    env_.use_transactions_catalog();
  }
  types::Context context = env_.functions;
  context.arena = &portal.arena;
  for (std::size_t position = 0; position < types.size(); ++position) {
    portal.parameters.push_back(types::fit_domain(
        read_parameter(parameters[position], types[position], context), types[position], context));
  }
  if (!portal_name.empty()) {
    portal.count_parameters();
  }
  // A named portal may be run much later, and must not see what is done meanwhile. And a reader
  // takes no lock, so only its view keeps the columns that its client is about to be told.
  if ((!portal_name.empty() || !statement->has_fixed_columns()) && can_pause(*statement)) {
    start(portal);
  }
  note_memory_of(statement, recent_);
  if (!types.empty()) {
    recent_.note({portal.parameters.data(), portal.formats.data(), parameters.data(),
                  result_formats.data()});
  }
  statement->fix_columns();
  portal.columns = result_columns(env_, *statement);
  if (portal.columns && result_formats.size() > 1 &&
      result_formats.size() != portal.columns->size()) {
    throw SqlError(sqlstate::kProtocolViolation,
                   "bind message has {} result formats but query has {} columns",
                   result_formats.size(), portal.columns->size());
  }
}

PlannedQueryPtr Session::likely_plan(std::string_view statement_name) const {
  const auto statement = env_.statements.find(statement_name);
  return statement ? statement->likely_plan(env_.plans) : nullptr;
}

// A lone statement has no lock to wait under.
void Session::foresee(std::string_view script) {
  if (script.find(';') >= script.find_last_not_of("; \t\r\n")) {
    return;
  }
  Arena arena;
  for (const auto& use : env_.plans.patterns.find(script)) {
    absl::InlinedVector<Parameter, 8> parameters;
    for (const WrittenLiteral& literal : use->values) {
      parameters.push_back({literal.value(arena)});
    }
    foresee(use->pattern->planned.lock(), parameters);
  }
}

void Session::foresee(const PlannedQueryPtr& planned, std::span<const Parameter> parameters) {
  if (!planned || planned->plan->written_tables.empty() ||
      parameters.size() != planned->plan->statement.parameters.size()) {
    return;
  }
  Arena arena;
  types::Context context = env_.functions;
  context.arena = &arena;
  foresight_.add(*planned, [&](std::size_t position) {
    const types::Type type = planned->plan->statement.parameters[position];
    return is_usual_key(type.id) ? read_parameter(parameters[position], type, context)
                                 : types::Value::null();
  });
}

bool Session::execute(std::string_view portal_name, std::uint64_t max_rows, bool is_last) {
  const PortalPtr portal = env_.portals.get(portal_name, "portal");
  const Prepared& statement = *portal->statement();
  if (statement.statement() == nullptr) {
    env_.replies.client_without_data().complete_empty();
    return true;
  }
  begin_step(statement.text(), Step::kFollowing);
  admit(statement);
  if (is_last) {
    confirm_ahead(statement);
  }
  if (!portal_name.empty()) {
    env_.replies.note_moved_cursor(portal_name);
  }
  std::optional<std::string> tag;
  run_with_retries(*portal, [&] {
    if (portal->state() == Portal::State::kReady) {
      require_same_columns(portal->columns, result_columns(env_, statement));
      start(*portal);
      if (max_rows != 0 && !can_pause(statement)) {
        portal->store_rest(env_);
      }
    } else if (!portal->columns) {
      throw SqlError(sqlstate::kObjectNotInPrerequisiteState, "portal \"{}\" cannot be run",
                     portal_name);
    } else {
      portal->reauthorize(env_);
    }
    const auto send = [&] { tag = send_result(*portal, max_rows); };
    max_rows != 0 && portal->columns ? portal->note_used_rights(env_, send) : send();
  });
  if (tag) {
    count(*portal, *portal->statement(), portal->statement()->log_entry);
    complete(*tag);
    log_if_slow(env_, idle_);
  } else {
    portal->earlier_microseconds += timer_.suspend(types::current_timestamp());
  }
  runtime::yield_if_due();
  return tag.has_value();
}

std::optional<std::string> Session::send_result(Portal& portal, std::uint64_t max_rows) {
  env_.replies.reveal(portal.reveals());
  std::uint64_t sent = 0;
  if (portal.columns) {
    const std::uint64_t limit =
        max_rows != 0 ? max_rows : std::numeric_limits<std::uint64_t>::max();
    ResultWriter writer;
    for (std::size_t i = 0; const bound::OutputColumn& column : *portal.columns) {
      writer.add_column(column.type, format_at(portal.formats, i++) == Format::kText);
    }
    while (sent < limit) {
      const exec::Batch batch = portal.next_for_client(std::min(limit - sent, exec::kBatchRows));
      if (!batch) {
        break;
      }
      check_reads(portal);
      writer.send(env_.replies.client(), batch, env_.functions);
      sent += batch.rows;
      if (sent >= exec::kBatchRows) {
        runtime::yield_point();
      }
    }
  } else {
    while (portal.next(exec::kBatchRows)) {
    }
  }
  check_reads(portal);
  env_.statement_timeout.stop();
  return max_rows != 0 && sent == max_rows ? std::nullopt : std::optional(portal.tag(sent));
}

Description Session::describe_statement(std::string_view name) {
  if (name.empty()) {  // A named one's are fixed from the start.
    env_.statements.use(env_, name)->fix_columns();
  }
  const Prepared& statement = env_.statements.get(name);
  if (!env_.replies.gate().has_just_committed()) {
    env_.replies.reopen();
  }
  if (!only_steers(statement.statement(), env_.transaction)) {
    env_.replies.note_request();
    env_.replies.reveal_contents();
  }
  return {statement.parameter_types(), result_columns(env_, statement)};
}

const Portal& Session::describe_portal(std::string_view name) {
  const Portal& portal = *env_.portals.get(name, "portal");
  if (portal.columns) {
    env_.replies.reveal_contents();
  }
  return portal;
}

void Session::await_held() {
  env_.replies.await_while_withdrawable();
  env_.statement_timeout.stop();
}

void Session::close_statement(std::string_view name) {
  await_held();
  env_.replies.finalize();
  env_.statements.remove(name);
}

void Session::close_portal(std::string_view name) { env_.portals.close(name); }

// Held replies wait here, where the statement can still fail. Changes that are about to commit do
// not, since they hold locks and their commit waits anyway.
void Session::sync() {
  if (status() != TransactionStatus::kIdle || env_.transaction.id() == TxnId{}) {
    env_.replies.await_while_withdrawable();
  } else {
    env_.replies.note_request();  // The commit's own checks may tell of data.
  }
  env_.block.commit_if_implicit();
  env_.replies.finalize();
  env_.statement_timeout.stop();
  env_.slots.keep_progress();
}

SqlError Session::judge(const SqlError& error) const try {
  retry_.check(error);
  return error;
} catch (const SqlError& instead) {
  if (instead.ends_session) {
    throw;
  }
  return instead;
}

void Session::fail(const SqlError& error) {
  env_.replies.note_error(error);
  env_.forget_freshness();
  if (error.state == sqlstate::kDeadlockDetected) {
    env_.engine.usage.count(exec::Usage::kDeadlock);
  } else if (error.state == sqlstate::kSerializationFailure && !env_.engine.store.is_primary()) {
    env_.engine.usage.count(exec::Usage::kLostSnapshot);
  }
  runtime::Task::current().resume_interrupts();
  log_if_slow(env_, idle_);
  env_.statement_timeout.stop();
  // The disk that held the statement up must not hold its error back too.
  constexpr Duration kRollbackAfterCancel = std::chrono::seconds(1);
  env_.block.fail(error.state == sqlstate::kQueryCanceled ? std::optional(kRollbackAfterCancel)
                                                          : std::nullopt);
  env_.slots.discard_progress();
}

void Session::report_settings(absl::FunctionRef<void(std::string_view, std::string_view)> report) {
  const SettingsPtr& current = env_.settings.current();
  const bool is_first = !reported_settings_;
  const bool standby = !env_.engine.store.is_primary();
  if (current != reported_settings_ || standby != reported_standby_) [[unlikely]] {
    for (const SettingDefinition& setting : setting_definitions()) {
      const bool follows_role =
          setting.name == "is_superuser" || setting.name == "session_authorization";
      if (setting.reported &&
          (is_first || current->find(setting.name) != reported_settings_->find(setting.name) ||
           (follows_role && current->values().assumed != reported_settings_->values().assumed) ||
           (setting.name == "in_hot_standby" && standby != reported_standby_))) {
        report(setting.name, *env_.show(setting.name));
      }
    }
    reported_settings_ = current;
    reported_standby_ = standby;
  }
  if (current->values().report_commit_position && env_.block.last_commit() != reported_commit_) {
    reported_commit_ = env_.block.last_commit();
    report("baton.commit_lsn", to_text(reported_commit_));
  }
}

void Session::begin_idle() {
  runtime::Task::current().resume_interrupts();
  start_idle_timeout();
  const TransactionStatus now = status();
  env_.portals.trim();
  env_.statements.trim();
  foresight_.forget();
  if (text_ && text_->size() > kLongestIdleText) [[unlikely]] {
    text_ = keep_text(std::string_view(*text_).substr(0, kLongestIdleText));
    env_.activity.update([&](ActivityReport& report) { report.query = text_; });
  }
  const bool keeps_nothing = now == TransactionStatus::kIdle && env_.portals.named().empty();
  runtime::heap::settle(keeps_nothing ? runtime::heap::Keeps::kNothing
                                      : runtime::heap::Keeps::kItsMemory);
  env_.activity.update([&](ActivityReport& report) {
    report.state = now == TransactionStatus::kIdle      ? "idle"
                   : now == TransactionStatus::kInBlock ? "idle in transaction"
                                                        : "idle in transaction (aborted)";
    report.transaction_start = env_.block.is_active() ? env_.functions.transaction_start : 0;
    report.state_change = types::current_timestamp();
  });
  timer_.mark(env_.activity.report().state_change);
  runtime::begin_short_work();
}

void Session::end_idle() {
  recent_.prefetch_and_forget();
  env_.portals.prefetch();
  end_wait_for_client();
  env_.replies.begin_exchange();
  env_.replies.set_time_limit(env_.settings.values().statement_timeout);
  runtime::Task::current().discard_interrupt();
}

bool Session::await_turn() {
  if (env_.transaction.holds_locks() || runtime::try_admission()) [[likely]] {
    return true;
  }
  env_.statement_timeout.start(env_.settings.values().statement_timeout);
  try {
    runtime::await_admission();
    return true;
  } catch (const SqlError& error) {
    if (error.ends_session) {
      throw;
    }
    runtime::Task::current().interrupt(error);
    return false;
  }
}

}  // namespace baton::sql
