#include "sql/session/transactions/transaction_block.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "sql/ddl/temporary.h"
#include "sql/session/commands/commands.h"
#include "txn/kept_snapshots.h"
#include "txn/token.h"

namespace baton::sql {
namespace {

using Kind = ast::Transaction::Kind;

constexpr std::size_t kMaxSavepoints = 100'000;

SqlError transaction_timed_out() {
  return SqlError(SqlState{"25P04"}, "terminating connection due to transaction timeout").fatal();
}

SqlError outside_block(std::string_view command) {
  return {sqlstate::kNoActiveSqlTransaction, "{} can only be used in transaction blocks", command};
}

SqlError too_late(std::string_view message) {
  return {sqlstate::kActiveSqlTransaction, "{}", message};
}

void warn_of_state(Environment& env, const SqlError& warning) {
  if (env.settings.values().show_warnings) {
    env.replies.client_without_data().notify(Severity::kWarning, warning);
  }
}

// READ UNCOMMITTED is READ COMMITTED, as in PostgreSQL. SERIALIZABLE is REPEATABLE READ, and a
// writer also has its reads validated.
txn::Isolation engine_isolation(Isolation isolation) {
  return isolation >= Isolation::kRepeatableRead ? txn::Isolation::kRepeatableRead
                                                 : txn::Isolation::kReadCommitted;
}

}  // namespace

TransactionBlock::TransactionBlock(Environment& env)
    : env_(env),
      parts_(env.portals, {env.transaction}, {env.catalogs}, env.triggers, env.notifications,
             env.settings, env.slots),
      timeout_(transaction_timed_out) {}

TransactionBlock::Modes TransactionBlock::default_modes() const {
  const SettingValues& settings = env_.settings.values();
  const bool on_replica = !env_.engine.store.is_primary();
  return {settings.isolation, settings.read_only || on_replica, settings.deferrable, on_replica};
}

void TransactionBlock::start(Modes modes) {
  env_.transaction.begin(engine_isolation(modes.isolation));
  env_.functions.transaction_start = env_.functions.statement_start;
  time_limit_ = env_.settings.values().transaction_timeout;
  timeout_.start(time_limit_);
  modes_ = modes;
  readers_tell_others_ = env_.engine.telling_readers.has(env_.session_role());
  follow_modes();
  active_ = true;
  in_script_ = queried_ = false;
  statements_ = 0;
}

void TransactionBlock::follow_settings() {
  if (const auto limit = env_.settings.values().transaction_timeout;
      active_ && limit != time_limit_) {
    time_limit_ = limit;
    timeout_.stop();
    timeout_.start(limit);
  }
}

bool TransactionBlock::has_deferred_work() const {
  return !env_.catalogs.deferred().empty() || env_.triggers.has_deferred();
}

void TransactionBlock::commit() {
  // If this fails, the whole transaction is rolled back and the block is over.
  status_ = TransactionStatus::kIdle;
  if (has_deferred_work()) {
    run_deferred_checks(env_, catalog::DeferredChecks::Which::kAll);
  }
  env_.portals.prepare_to_commit();
  if (has_deferred_work()) {  // A held cursor's functions may have added some.
    run_deferred_checks(env_, catalog::DeferredChecks::Which::kAll);
  }
  if (!env_.catalogs.temporary().empty()) [[unlikely]] {
    if (ddl::has_commit_actions(*env_.catalogs.newest_catalog())) {
      ddl::run_commit_actions(ddl_context(env_));
    }
    env_.catalogs.temporary().close_if_unused();
  }
  env_.replies.require_not_withdrawn();
  env_.notifications.prepare_to_commit();
  if (modes_.read_only && env_.catalogs.schema_reads() != nullptr &&
      !env_.transaction.validates_reads()) [[unlikely]] {
    validate_if_it_tells_others();
  }
  runtime::Task& task = runtime::Task::current();
  absl::Cleanup resume = [&] { task.resume_interrupts(); };
  if (env_.transaction.id() == TxnId{}) {
    // A cancel has nothing left to stop or undo, and its error would wait for the same log.
    task.resume_interrupts();
    task.defer_interrupts(std::chrono::years(1));
  }
  task.check_interrupt();
  // Interrupting the wait for a commit costs the connection, which no timeout is meant to do.
  env_.statement_timeout.stop();
  timeout_.stop();
  const Lsn position = env_.transaction.commit();
  const Lsn number = env_.engine.store.log().numbering().number_of(position);
  env_.replies.note_commit(number > last_commit_);
  last_commit_ = std::max(last_commit_, number);
  std::move(resume).Invoke();
  ended(true);
  // Others would wait for a long text's memory, so its session pays once that is free.
  if (env_.transaction.owes_cleanup() && !env_.engine.texts.is_held_by_caller()) [[unlikely]] {
    env_.transaction.pay_cleanup(env_.settings.values().statement_timeout);
  }
}

void TransactionBlock::pay_cleanup_if_idle() {
  if (env_.transaction.owes_cleanup() && !active_) [[unlikely]] {
    env_.portals.trim();
    env_.statements.trim();
    env_.transaction.pay_cleanup(env_.settings.values().statement_timeout);
    runtime::Task::current().discard_interrupt();  // A cancel has nothing else left to stop.
  }
}

// READ ONLY allows notifications and messages, which count as writes. Such a transaction has
// recorded no reads, so any commit fails it. The role's later ones do, or no retry could help.
void TransactionBlock::validate_if_it_tells_others() {
  if (env_.transaction.tells_others() && env_.transaction.has_snapshot() &&
      env_.catalogs.schema_reads()->may_have_read_rows()) {
    env_.engine.telling_readers.add(env_.session_role());
    env_.transaction.validate_unrecorded_reads();
  }
}

void TransactionBlock::rollback(std::optional<Duration> limit) {
  if (active_) {
    env_.portals.close_uncommitted();
    runtime::Timeout impatience(
        [] { return SqlError(sqlstate::kQueryCanceled, "a rollback waited too long for a page"); });
    impatience.start(limit);
    env_.transaction.rollback();
    impatience.stop();
    ended(false);
  }
}

void TransactionBlock::ended(bool committed) {
  env_.engine.usage.count(committed ? exec::Usage::kCommit : exec::Usage::kRollback);
  active_ = false;
  savepoints_.clear();
  statement_mark_.reset();
  work_.clear();
  imported_.reset();
  env_.identity.set_goes_back(false);
  exports_.clear();
  timeout_.stop();
  parts_.end_transaction(committed);
  if (env_.running_body == nullptr) {
    own_changes.clear();
    carried_rows = {};
  }
}

void TransactionBlock::commit_if_implicit() {
  if (active_ && status_ == TransactionStatus::kIdle) {
    commit();
  }
}

// The statement's timeout goes on from where the commit stopped it.
void TransactionBlock::end_inside_procedure(bool commits, bool chain) {
  const Deadline deadline = env_.statement_timeout.deadline();
  if (commits) {
    const Lsn earlier = last_commit_;
    env_.replies.before_inner_commit();
    commit();
    env_.replies.after_inner_commit(env_.slots.take_news() || last_commit_ != earlier);
  } else {
    rollback();
  }
  env_.replies.finalize();
  env_.forget_freshness();
  start(chain ? modes_ : default_modes());
  env_.functions.transaction_start = types::current_timestamp();
  env_.use_newest_catalog();
  if (deadline != kNever) {
    env_.statement_timeout.start(deadline - Clock::now());
  }
  runtime::yield_point();
}

TransactionBlock::Subtransaction::~Subtransaction() {
  if (block_ != nullptr) {
    block_->savepoints_.pop_back();
  }
}

bool TransactionBlock::Subtransaction::roll_back() {
  block_->undo_to_last_savepoint();
  block_->savepoints_.pop_back();
  Environment& env = std::exchange(block_, nullptr)->env_;
  return !env.transaction.is_doomed();
}

// Locks are given up at once, not when the client gets round to ROLLBACK.
void TransactionBlock::fail(std::optional<Duration> limit) {
  if (status_ != TransactionStatus::kIdle && !savepoints_.empty()) {
    undo_to_last_savepoint();
  } else {
    rollback(limit);
  }
  if (status_ == TransactionStatus::kInBlock) {
    status_ = TransactionStatus::kFailed;
  }
}

std::string_view TransactionBlock::run(const ast::Transaction& statement) {
  switch (statement.kind) {
    case Kind::kBegin:
    case Kind::kStart:
      if (status_ == TransactionStatus::kInBlock) {
        warn_of_state(env_, too_late("there is already a transaction in progress"));
      }
      set_modes(statement.modes);
      status_ = TransactionStatus::kInBlock;
      return statement.kind == Kind::kBegin ? "BEGIN" : "START TRANSACTION";
    case Kind::kSavepoint:
      add_savepoint(statement.savepoint);
      return "SAVEPOINT";
    case Kind::kRelease: {
      const auto released = find_savepoint(statement.savepoint, "RELEASE SAVEPOINT");
      modes_.read_only = released->read_only;
      savepoints_.erase(released, savepoints_.end());
      return "RELEASE";
    }
    case Kind::kRollbackTo:
      savepoints_.erase(find_savepoint(statement.savepoint, "ROLLBACK TO SAVEPOINT") + 1,
                        savepoints_.end());
      undo_to_last_savepoint();
      status_ = TransactionStatus::kInBlock;
      return "ROLLBACK";
    case Kind::kCommit:
    case Kind::kRollback:
      break;
  }
  return end_block(statement);
}

std::string_view TransactionBlock::end_block(const ast::Transaction& statement) {
  const bool commits = statement.kind == Kind::kCommit && status_ != TransactionStatus::kFailed;
  const std::string_view tag = commits ? "COMMIT" : "ROLLBACK";
  if (status_ == TransactionStatus::kIdle) {
    if (statement.chain) {
      throw outside_block(fmt::format("{} AND CHAIN", tag));
    }
    warn_of_state(
        env_, SqlError(sqlstate::kNoActiveSqlTransaction, "there is no transaction in progress"));
  }
  commits ? commit() : rollback();
  status_ = statement.chain ? TransactionStatus::kInBlock : TransactionStatus::kIdle;
  if (statement.chain) {
    start(modes_);
  }
  return tag;
}

// Writers take effect in the log's order, so any snapshot gives a reader all that it is promised.
// But a transaction can write again once a savepoint that it set READ ONLY in has ended.
void TransactionBlock::follow_modes() {
  if (savepoints_.empty()) {
    const bool is_serializable = modes_.isolation == Isolation::kSerializable &&
                                 !(modes_.began_on_replica && modes_.read_only);
    env_.transaction.validate_reads(is_serializable && (!modes_.read_only || readers_tell_others_));
    env_.catalogs.set_serializable(is_serializable || env_.transaction.validates_reads());
  }
}

void TransactionBlock::set_modes(const ast::TransactionModes& modes) {
  if (modes.isolation) {
    set_isolation(*modes.isolation);
  }
  if (modes.read_only) {
    set_read_only(*modes.read_only);
  }
  modes_.deferrable = modes.deferrable.value_or(modes_.deferrable);
  follow_modes();
}

void TransactionBlock::set_isolation(Isolation isolation) {
  if (isolation == modes_.isolation) {
    return;
  }
  if (queried_) {
    throw too_late("SET TRANSACTION ISOLATION LEVEL must be called before any query");
  }
  if (!savepoints_.empty()) {
    throw too_late("SET TRANSACTION ISOLATION LEVEL must not be called in a subtransaction");
  }
  env_.transaction.set_isolation(engine_isolation(isolation));
  modes_.isolation = isolation;
}

void TransactionBlock::set_read_only(bool read_only) {
  if (modes_.read_only && !read_only) {
    if (!savepoints_.empty()) {
      throw too_late("cannot set transaction read-write mode inside a read-only transaction");
    }
    if (queried_) {
      throw too_late("transaction read-write mode must be set before any query");
    }
    if (!env_.engine.store.is_primary()) {
      throw SqlError(sqlstate::kFeatureNotSupported,
                     "cannot set transaction read-write mode during recovery");
    }
  }
  modes_.read_only = read_only;
}

void TransactionBlock::add_savepoint(const std::string& name) {
  if (status_ == TransactionStatus::kIdle) {
    throw outside_block("SAVEPOINT");
  }
  push_savepoint(name);
}

void TransactionBlock::push_savepoint(const std::string& name) {
  if (savepoints_.size() == kMaxSavepoints) {
    throw SqlError(sqlstate::kProgramLimitExceeded, "cannot have more than {} savepoints",
                   kMaxSavepoints);
  }
  constexpr std::size_t kUsualDepth = 3;  // Others' hoards do not fail ordinary transactions.
  runtime::heap::Kept kept;
  if (savepoints_.size() >= kUsualDepth) {
    kept = runtime::heap::Kept(sizeof(Savepoint) + name.size());
  }
  savepoints_.push_back({name, parts_.mark(), modes_.read_only, std::move(kept), work_.size()});
}

std::weak_ptr<const void> TransactionBlock::present_work() {
  if (work_.size() == (savepoints_.empty() ? 0 : savepoints_.back().earlier_work)) {
    work_.push_back(std::make_shared<char>());
  }
  return work_.back();
}

std::vector<TransactionBlock::Savepoint>::iterator TransactionBlock::find_savepoint(
    const std::string& name, std::string_view command) {
  if (status_ == TransactionStatus::kIdle) {
    throw outside_block(command);
  }
  const auto newest =
      std::ranges::find(savepoints_.rbegin(), savepoints_.rend(), name, &Savepoint::name);
  if (newest == savepoints_.rend()) {
    throw SqlError(sqlstate::kInvalidSavepointSpecification, "savepoint \"{}\" does not exist",
                   name);
  }
  return newest.base() - 1;
}

void TransactionBlock::mark_statement() {
  statement_mark_ = {{}, parts_.mark(), modes_.read_only, {}, work_.size()};
  std::get<RowsAndLocks::Mark>(statement_mark_->parts).whose = txn::Rollback::kRetry;
}

std::function<void()> TransactionBlock::mark_attempt() {
  TransactionParts::Mark mark = parts_.mark();
  std::get<RowsAndLocks::Mark>(mark).whose.reset();
  return [this, mark = std::move(mark)] { parts_.rollback_to(mark); };
}

void TransactionBlock::undo_statement() { undo_to(*statement_mark_); }

void TransactionBlock::undo_to(const Savepoint& savepoint) {
  if (catalog::SchemaReads* reads = env_.catalogs.schema_reads();
      reads != nullptr &&
      std::get<RowsAndLocks::Mark>(savepoint.parts).whose == txn::Rollback::kUser) {
    reads->note_all_of_newest();  // An error may have told of anything, and DDL loses its locks.
  }
  parts_.rollback_to(savepoint.parts);
  modes_.read_only = savepoint.read_only;
  work_.resize(savepoint.earlier_work);
}

void TransactionBlock::import_snapshot(std::string_view token) {
  if (queried_ || !savepoints_.empty()) {
    throw too_late("SET TRANSACTION SNAPSHOT must be called before any query");
  }
  if (modes_.isolation < Isolation::kRepeatableRead) {
    throw SqlError(sqlstate::kFeatureNotSupported,
                   "a snapshot-importing transaction must have isolation level SERIALIZABLE or "
                   "REPEATABLE READ");
  }
  PastAccess access(env_.engine.store, token, env_.authority());
  if (access.goes_back()) {
    modes_.read_only = true;
    follow_modes();
  }
  env_.transaction.import_snapshot(access.token());
  env_.identity.set_goes_back(access.goes_back());
  imported_ = std::move(access);
  queried_ = true;
}

std::string TransactionBlock::export_snapshot(const txn::View& view) {
  if (env_.identity.is_elsewhen()) {
    throw unsupported("exporting or keeping a snapshot from inside baton_rows_at()");
  }
  if (!savepoints_.empty()) {
    throw too_late("cannot export a snapshot from a subtransaction");
  }
  if (env_.catalogs.has_newer_shapes()) {
    throw txn::concurrent_change("schema change")
        .with_detail("The transaction uses a table's newer shape, which importers could not see.")
        .with_hint("Export the snapshot before the first change or row lock.");
  }
  txn::Store& store = env_.engine.store;
  std::string token = env_.transaction.export_snapshot(view);
  if (imported_) {
    token = txn::with_origin(store.forest(), token, imported_->origin());
  }
  if (!imported_ || !imported_->goes_back()) {
    exports_.push_back(store.kept().note_exporter(token));
  }
  return token;
}

void TransactionBlock::require_writable(std::string_view command) const {
  if (modes_.read_only) {
    SqlError error(sqlstate::kReadOnlySqlTransaction,
                   "cannot execute {} in a read-only transaction", command);
    if (imported_ && imported_->goes_back()) {
      error.detail = "It has imported a snapshot of the past.";
      error.hint = "To write what that has, read it with baton_rows_at().";
    }
    throw std::move(error);
  }
}

void TransactionBlock::require_block(std::string_view command) const {
  if (is_one_statement() && env_.frame().depth() == 0) {
    throw outside_block(command);
  }
}

void TransactionBlock::warn_unless_block(std::string_view command) const {
  if (is_one_statement() && env_.frame().depth() == 0) {
    env_.warn(outside_block(command));
  }
}

void TransactionBlock::require_alone(std::string_view command) const {
  if (env_.frame().depth() > 0) {
    throw too_late(fmt::format("{} cannot be executed from a function", command));
  }
  if (status_ != TransactionStatus::kIdle || in_script_) {
    throw too_late(fmt::format("{} cannot run inside a transaction block", command));
  }
  if (statements_ > 1) {
    throw too_late(fmt::format("{} cannot be executed within a pipeline", command));
  }
}

}  // namespace baton::sql
