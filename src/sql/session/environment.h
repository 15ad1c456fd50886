// Everything that a session keeps between statements, and what the layers below ask of it.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "catalog/session.h"
#include "runtime/pace.h"
#include "runtime/task.h"
#include "sql/bind/bind.h"
#include "sql/exec/execution.h"
#include "sql/exec/past_scan.h"
#include "sql/exec/row_expression.h"
#include "sql/session/access/identity.h"
#include "sql/session/client.h"
#include "sql/session/engine.h"
#include "sql/session/queries/domain_checks.h"
#include "sql/session/queries/portal.h"
#include "sql/session/queries/prepared.h"
#include "sql/session/queries/size_watch.h"
#include "sql/session/queries/statement_frame.h"
#include "sql/session/replies/held_replies.h"
#include "sql/session/routines/triggers.h"
#include "sql/session/settings/setting_scopes.h"
#include "sql/session/transactions/transaction_block.h"
#include "sql/system/host.h"
#include "stream/slot_user.h"
#include "txn/transaction.h"

namespace baton::sql {

namespace routines {
class Interpreter;
struct SchemaEvent;
}  // namespace routines

struct Login {
  std::int32_t pid = 0;  // Unique among the engine's sessions.
  runtime::Address client;
  std::vector<std::pair<std::string, std::string>> settings;
  std::string user;          // Already authenticated. Empty for the bootstrap superuser.
  bool replication = false;  // Whether it takes replication commands too.
  runtime::Address server;   // Where the client reached it.
  const exec::OtherReplicas* replicas = nullptr;  // That its queries may use.
};

class Environment final : public system::Host,
                          public catalog::SessionFacts,
                          public exec::UpkeepHost,
                          public exec::PastHost {
 public:
  Environment(Engine& shared, Client& client, const Login& login);

  // For baton.fresh_reads: waits until a new snapshot would be fresh. Does nothing if the
  // transaction has its snapshot. Throws as txn::FreshReads::await() does.
  void await_fresh_start();
  // One such wait serves until the session has heard from its client, run one of its statements,
  // or let others act: by a sleep, an advisory lock or a procedure's commit. Each calls this.
  void forget_freshness() { is_fresh_ = false; }
  // Call as each of the client's steps begins.
  void note_step() {
    fresh_from_ = settings.values().reads_fresh ? std::optional(Lsn{}) : std::nullopt;
  }
  // For a routine's query. Throws 0A000 if the running statement has turned fresh reads on, but
  // only after it took that snapshot.
  void require_fresh(const txn::View& view) const;
  // A statement's view. It can wait as await_fresh_start() does.
  txn::View open_view(txn::Transaction::Intent intent) {
    if (settings.values().reads_fresh) [[unlikely]] {
      await_fresh_start();
    }
    block.mark_as_queried();
    frame_->forget_later_catalog();
    return transaction.begin_statement(intent);
  }
  // The innermost one, and a new one inside that.
  StatementFrame& frame() { return *frame_; }
  StatementFrame open_frame() { return StatementFrame(frame_); }
  const txn::View* running_view() const override { return frame_->view(); }
  // Until a query says otherwise, functions see the newest catalog.
  void use_newest_catalog() { frame_->use_newest_catalog(); }
  // For parameters and declarations, which are read before their statement has a view.
  void use_transactions_catalog() {
    if (transaction.isolation() == txn::Isolation::kRepeatableRead) {
      use_catalog(catalogs.catalog(open_view(txn::Transaction::Intent::kRead)));
    }
  }
  void use_catalog(const catalog::CatalogPtr& catalog) { frame_->use_catalog(catalog); }
  // Catches up with changes to roles and grants.
  void refresh_identity() { identity.refresh(); }
  // Throws 42501 unless the plan may run now.
  void authorize(const plan::Plan& plan, const Actor& actor);
  void authorize(const plan::Plan& plan) {
    refresh_identity();
    authorize(plan, identity.actor());
  }
  // Takes the detail from a constraint's error if it could show values that the role cannot read.
  void hide_unreadable(SqlError& error, const catalog::Catalog& catalog,
                       std::span<const catalog::Oid> targets) const;
  void hide_unreadable(SqlError& error, const plan::Plan& plan) const {
    hide_unreadable(error, *plan.catalog, plan.target_tables);
  }

  void run_as_owner(catalog::Oid relation, absl::FunctionRef<void()> work) override;
  catalog::Oid writer_to_imitate(catalog::Oid relation) override;
  void run_as_owner_like(catalog::Oid relation, catalog::Oid writer,
                         absl::FunctionRef<void()> work) override;
  // Has writer_to_imitate() give that role meanwhile.
  void imitate(catalog::Oid writer, absl::FunctionRef<void()> work);
  void run_for_key(absl::FunctionRef<void()> work) override;
  void run_under(const exec::KeySettings& chosen, absl::FunctionRef<void()> work) override;
  exec::KeySettings session_settings() const override;
  exec::KeySettings server_settings() const override;
  bool has_set(std::string_view name) const override;
  // As the role, or the object's owner, with these settings. It keeps none that the work changes.
  void run_as(catalog::Oid actor, const SettingsPtr& own_settings, absl::FunctionRef<void()> work);
  // For whatever would outlast run_as_owner() and then act with the session's rights. Throws 42501.
  void refuse_in_upkeep(std::string_view action) const;
  bool is_restoring() const;  // A superuser has set baton.restoring.

  // For calls of users' functions. The second throws 54001.
  bool is_on_own_task() const { return &runtime::Task::current() == &task_; }
  void require_stack_for_call() const;
  void step_between_calls() { call_pace_.step(1024); }
  routines::CompiledCache& compiled_routines();

  // Whether baton.as_stored is on, as dumps and restores set it.
  bool takes_data_as_stored() const;

  // A running statement has a copy of `functions`, which needs this after a change of settings.
  void put_settings_in(types::Context& context) const;
  BindContext bind_context(const catalog::CatalogPtr& catalog);
  exec::Context execution_context(const txn::View& view, std::span<const types::Value> parameters);

  // These include the settings that follow the transaction and the node.
  std::optional<std::string> show(std::string_view name) const;
  void set(std::string_view name, std::optional<std::string_view> text, bool local);
  void reset_settings();  // Keeps the assumed roles.
  bool may_set(std::string_view name) const;
  void require_may_set(std::string_view name) const;

  // Each throws 42501, "permission denied to <action>", unless the current role has the attribute
  // by the newest catalog. A superuser has both. They need no open transaction.
  void require_superuser(std::string_view action);
  void require_replication(std::string_view action);

  void warn(const SqlError& warning);
  void notice(const SqlError& notice);

  const catalog::Catalog& statement_catalog() override {
    note_catalog_read();
    return *frame_->catalog(catalogs);
  }
  const catalog::Catalog& catalog_of_names() override {
    note_catalog_read();
    return latest_in_frame();
  }
  const catalog::Catalog& catalog_for(catalog::Oid relation) override;
  // As statement_catalog(), for a caller that looks only for a routine to run.
  const catalog::Catalog& catalog_of_routines();
  DomainChecks& domain_checks() { return domain_checks_; }
  types::Value fit_domain(types::Value value, types::Type type, types::Context& context) override {
    return domain_checks_.fit(*this, value, type, context);
  }
  // In queries/past_rows.cpp.
  std::shared_ptr<exec::PastSnapshot> import_past(std::string_view snapshot) override;
  std::unique_ptr<exec::PastRows> open_past(const plan::Plan& plan, const plan::Node& node,
                                            std::shared_ptr<exec::PastSnapshot> snapshot) override;
  // routines/row_versions.cpp has these two.
  bool spans_a_schema_change() override;
  void realign(std::vector<types::Field>& fields, catalog::Oid origin, types::TypeId row_type,
               const types::RowShape& shape, types::Context& context) override;
  catalog::Session& catalog_session() override { return catalogs; }
  const catalog::SessionFacts& facts() override { return *this; }
  void require_writable(std::string_view command) override { block.require_writable(command); }
  void note_irreversible() override { replies.note_irreversible(); }
  void note_answer(const catalog::UsedRight& right) override {
    if (used_rights != nullptr && (right.role == current_role() || right.role == session_role())) {
      used_rights->note_answer(right);
    }
  }

  catalog::Oid current_role() const override { return identity.current_role(); }
  bool acts_as(catalog::Oid role_or_none) const {
    return role_or_none == catalog::kNoOid || role_or_none == current_role();
  }
  catalog::Oid session_role() const override { return identity.session_role(); }
  const catalog::Authority& authority() const override { return identity.authority(); }
  bool may_name_any_relation() const override;
  bool is_replication_session() const override { return takes_replication_commands; }
  std::string_view database_name() const override { return engine.options.database; }
  catalog::SearchPath search_path() const override { return identity.search_path(); }
  std::uint64_t path_version() const { return identity.path_version(); }
  std::vector<catalog::SettingRow> all_settings() const override;

 private:
  StatementFrame* frame_ = nullptr;
  StatementFrame outermost_frame_{frame_};

 public:
  Engine& engine;
  PlanCache& plans = engine.plan_cache();
  HeldReplies replies;
  txn::Transaction transaction;
  catalog::Session catalogs;
  SizeWatch sizes{transaction};
  Identity identity;
  UsedRights* used_rights = nullptr;  // Of the cursor that is making rows.
  Activity activity;
  types::Context functions;
  SettingScopes settings;
  PreparedStatements statements;
  QueryRuns query_runs;  // All that exist.
  Portals portals;       // After the transaction, so that their views end first.
  routines::Triggers triggers{*this};
  const routines::SchemaEvent* schema_event = nullptr;  // Whose trigger is running.
  const routines::Interpreter* running_body = nullptr;  // The innermost.
  Notifications notifications{*this};
  TransactionBlock block;
  runtime::Timeout statement_timeout;
  const bool takes_replication_commands;
  const bool is_postgresql_subscriber;
  stream::SlotUser slots;
  std::shared_ptr<const void> slot_snapshot;  // Pins a new slot's, until the next command.
  mutable std::int64_t read_slots_at = 0;     // The start of the last statement that listed them.

 private:
  void apply_settings();
  void note_catalog_read() {
    if (catalog::SchemaReads* reads = catalogs.schema_reads()) [[unlikely]] {
      reads->note_all();
    }
  }
  const catalog::Catalog& latest_in_frame() {
    return frame_->later_catalog() != nullptr ? *frame_->later_catalog()
                                              : *frame_->catalog(catalogs);
  }
  // A restore has the owner's, and any other upkeep the writer's, if one is given.
  SettingsPtr with_login_settings(SettingsPtr own, catalog::Oid relation,
                                  catalog::Oid writer) const;
  void assume(std::string_view name, std::optional<std::string_view> text, bool local);

  runtime::Task& task_ = runtime::Task::current();
  const char* const stack_start_ = static_cast<const char*>(__builtin_frame_address(0));
  runtime::Pace call_pace_;
  DomainChecks domain_checks_;
  const exec::OtherReplicas* replicas_ = nullptr;
  decltype(Login::settings) clients_settings_;
  bool is_in_upkeep_ = false;
  catalog::Oid imitated_ = catalog::kNoOid;
  bool is_fresh_ = false;  // await_fresh_start() has waited since forget_freshness().
  std::optional<Lsn> fresh_from_ =
      Lsn{};  // The earliest snapshot that is fresh for this step, if any.
  // In run_under(): the settings for upkeep of another role's table, and whether it is a trial.
  SettingsPtr settings_for_others_;
  routines::CompiledCache* compiled_routines_ = nullptr;
};

inline Environment& env_of(const types::Call& call) { return call.context.host_as<Environment>(); }

// A log position as pg_lsn prints it.
std::string to_text(Lsn position);

}  // namespace baton::sql
