#include "sql/session/environment.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/match.h>

#include <algorithm>

#include "catalog/postponed.h"
#include "log/frame.h"
#include "sql/ddl/temporary_meanings.h"
#include "sql/ddl/unfinished_restore.h"
#include "sql/exec/key_overflow.h"
#include "sql/session/access/row_security.h"
#include "sql/session/access/writers.h"
#include "sql/session/old_releases/upgrade.h"
#include "sql/session/settings/owners_settings.h"
#include "txn/commit_order.h"
#include "types/scan.h"

namespace baton::sql {
namespace {

SqlError statement_timed_out() {
  return {sqlstate::kQueryCanceled, "canceling statement due to statement timeout"};
}

bool is_for_superusers(std::string_view name) {
  const SettingDefinition* definition = find_setting(name);
  return definition != nullptr && definition->for_superusers;
}

SqlError may_not_set(std::string_view name) {
  return {sqlstate::kInsufficientPrivilege, "permission denied to set parameter \"{}\"", name};
}

// What a session starts with if neither its role nor its client has any settings.
SettingsPtr common_settings(const Engine& engine, const catalog::Rights& rights) {
  SettingsPtr settings = engine.options.settings;
  for (const auto& [name, text] : rights.settings_at_login(rights.everyone().role())) {
    settings = name == "role" ? settings : settings->with(name, text);
  }
  return settings;
}

// The client's overrule the role's, those the database's, and those the node's.
SettingsPtr login_settings(const Engine& engine, const Identity& identity, const Login& login,
                           Client& client) {
  SettingsPtr settings =
      login.replication ? engine.options.settings->for_replication() : engine.options.settings;
  std::string role = "none";
  bool client_chose_role = false;
  const auto add = [&](std::string_view name, std::string_view text) {
    if (canonical_setting_name(name) == "role") {
      role = text;
    } else {
      settings = settings->with(name, text);
    }
  };
  for (const auto& [name, text] : identity.rights().settings_at_login(identity.login().role())) {
    add(name, text);
  }
  for (const auto& [name, text] : login.settings) {
    if (is_for_superusers(name) && !identity.is_superuser()) {
      throw may_not_set(name);
    }
    add(name, text);
    client_chose_role = client_chose_role || canonical_setting_name(name) == "role";
  }
  try {
    return role == "none" ? settings : settings->with({.role = identity.role_to_set(role)});
  } catch (const SqlError& error) {
    if (client_chose_role) {
      throw;
    }
    client.notify(Severity::kWarning, error);  // The role has gone since the setting was stored.
    return settings;
  }
}

// Nothing else names it: its application_name is the subscription's.
bool is_of_postgresql_subscriber(const Login& login) {
  const decltype(Login::settings) marks = {
      {"datestyle", "ISO"}, {"intervalstyle", "postgres"}, {"extra_float_digits", "3"}};
  return login.replication && !std::ranges::search(login.settings, marks).empty();
}

void require_room(Activities& activities, const catalog::Role& role) {
  if (role.connection_limit >= 0 && !role.superuser &&
      std::cmp_greater(activities.count_sessions_of(role.oid), role.connection_limit)) {
    throw SqlError(sqlstate::kTooManyConnections, "too many connections for role \"{}\"",
                   role.name);
  }
}

exec::KeySettings key_settings_in(const Settings& settings) {
  const auto text = [&](std::string_view name) {
    return std::string(settings.find(name).value_or(""));
  };
  return {text("search_path"), text("TimeZone"), text("DateStyle")};
}

std::string on_or_off(bool value) { return value ? "on" : "off"; }

}  // namespace

std::string to_text(Lsn position) { return log::format_position(position); }

Environment::Environment(Engine& shared, Client& client, const Login& login)
    : engine(shared),
      replies(*this, client),
      transaction(engine.store, holder_name(login.pid)),
      catalogs(engine.catalogs, transaction),
      identity(catalogs, login.user, engine.options.database),
      activity(engine.activities, transaction,
               {.pid = login.pid,
                .role = identity.session_role(),
                .client = login.client,
                .server = login.server,
                .session_start = types::current_timestamp()}),
      functions{.host = this},
      settings(login_settings(engine, identity, login, client), [this] { apply_settings(); }),
      portals(*this),
      block(*this),
      statement_timeout(statement_timed_out),
      takes_replication_commands(login.replication),
      is_postgresql_subscriber(is_of_postgresql_subscriber(login)),
      slots(engine.store, login.pid),
      replicas_(login.replicas),
      clients_settings_(login.settings) {
  if (login.replication) {
    require_replication("start WAL sender");
  }
  require_room(engine.activities, identity.login().role());
  catalogs.deferred().make_overflow = exec::overflow_into(engine.workspace);
  catalogs.set_triggers(triggers);
  apply_settings();
}

// A restore needs settings of its own for its statements, so there only the client's count as
// chosen. It says when functions may have a path, and gives the restorer's apart. A caller must not
// choose a definer's that way.
SettingsPtr Environment::with_login_settings(SettingsPtr own, catalog::Oid relation,
                                             catalog::Oid writer) const {
  const bool is_restore =
      catalogs.acting_for() == catalog::kNoOid && own->find("baton.restoring") == "on";
  const catalog::Table* table = identity.newest().find_table(relation);
  if (table == nullptr || (!is_restore && writer == catalog::kNoOid)) {
    return own;
  }
  const catalog::Oid owner = Identity::role_for_upkeep(*table, identity.newest());
  const catalog::Authority* model = identity.rights().find(is_restore ? owner : writer);
  if (model == nullptr) {
    return own;
  }
  const auto is_chosen = [&](std::string_view name) {
    return (!is_restore && has_set(name)) ||
           std::ranges::any_of(clients_settings_, [&](const auto& chosen) {
             return absl::EqualsIgnoreCase(chosen.first, std::string(name));
           });
  };
  const OwnersSettings settings_of{engine.options.settings, identity.rights(), model->role(),
                                   identity.login().role(), is_chosen};
  // What another role's path finds would run with the owner's rights.
  if (const auto callers = own->find(is_restore ? "baton_restore.search_path" : "search_path");
      model->role().oid == owner &&
      (is_restore ? callers && !callers->empty() : !has_set("search_path"))) {
    if (const std::string path = settings_of.path_with(*callers);
        path != own->find("search_path")) {
      own = own->with("search_path", path);
    }
  }
  return settings_of.laid_over(std::move(own));
}

catalog::Oid Environment::writer_to_imitate(catalog::Oid relation) {
  refresh_identity();
  const catalog::Table* table = identity.newest().find_table(relation);
  if (imitated_ != catalog::kNoOid || table == nullptr || settings_for_others_) {
    return imitated_;
  }
  return Writers(*table, identity.newest()).to_imitate(identity.login().role());
}

void Environment::imitate(catalog::Oid writer, absl::FunctionRef<void()> work) {
  const absl::Cleanup end = [this, before = std::exchange(imitated_, writer)] {
    imitated_ = before;
  };
  work();
}

void Environment::run_as_owner(catalog::Oid relation, absl::FunctionRef<void()> work) {
  run_as_owner_like(relation, catalog::kNoOid, work);
}

// One who replaces a function rebuilds others' indexes, and must not choose what their names mean.
void Environment::run_as_owner_like(catalog::Oid relation, catalog::Oid writer,
                                    absl::FunctionRef<void()> work) {
  require_stack_for_call();
  refresh_identity();
  const absl::Cleanup end = [this, before = std::exchange(is_in_upkeep_, true)] {
    is_in_upkeep_ = before;
  };
  SettingsPtr own = with_login_settings(settings.current(), relation, writer);
  if (!authority().owns(relation)) {
    own = settings_for_others_
              ? settings_for_others_
              : common_settings(engine, identity.rights())->with("search_path", "pg_catalog");
  }
  // Only an old snapshot can still read a table that has been dropped.
  const catalog::Table* dropped =
      running_view() != nullptr && identity.newest().find_table(relation) == nullptr
          ? statement_catalog().find_table(relation)
          : nullptr;
  run_as(dropped != nullptr ? Identity::role_for_upkeep(*dropped, statement_catalog()) : relation,
         own, work);
}

void Environment::run_under(const exec::KeySettings& chosen, absl::FunctionRef<void()> work) {
  const auto on_top_of = [&](const Settings& base, std::string_view path) {
    return base.with("search_path", path)
        ->with("TimeZone", chosen.time_zone)
        ->with("DateStyle", chosen.date_style)
        ->with("DateStyle", "ISO")
        ->with("extra_float_digits", "1")
        ->with("client_min_messages", "error");
  };
  const absl::Cleanup end =
      [this, for_others = std::exchange(
                 settings_for_others_,
                 on_top_of(*common_settings(engine, identity.rights()), "pg_catalog"))] {
        settings_for_others_ = for_others;
      };
  run_as(catalogs.acting_for(), on_top_of(*settings.current(), chosen.search_path), work);
}

exec::KeySettings Environment::session_settings() const {
  return key_settings_in(*settings.current());
}

exec::KeySettings Environment::server_settings() const {
  return key_settings_in(*common_settings(engine, identity.rights()));
}

bool Environment::has_set(std::string_view name) const {
  return settings.current()->was_set_since(settings.at_login(), name);
}

// The order of a date's fields stays the session's, since it says what the stored texts mean.
void Environment::run_for_key(absl::FunctionRef<void()> work) {
  if (functions.extra_float_digits > 0 && functions.date_style.form == types::DateStyle::Form::kIso)
      [[likely]] {
    return work();
  }
  require_stack_for_call();
  run_as(catalogs.acting_for(),
         settings.current()->with("extra_float_digits", "1")->with("DateStyle", "ISO"), work);
}

void Environment::run_as(catalog::Oid actor, const SettingsPtr& own_settings,
                         absl::FunctionRef<void()> work) {
  const catalog::Session::AsOwner as_owner(catalogs, actor);
  const SettingScopes::State before = settings.mark();
  const absl::Cleanup end = [&] {
    if (const SettingScopes::State now = settings.mark();
        now.current != before.current || now.after_commit != before.after_commit) {
      settings.restore(before);
    }
  };
  if (own_settings != before.current) {
    settings.restore({own_settings, before.after_commit});
  }
  work();
}

void Environment::refuse_in_upkeep(std::string_view action) const {
  if (is_in_upkeep_) {
    throw SqlError(sqlstate::kInsufficientPrivilege,
                   "cannot {} within security-restricted operation", action);
  }
}

bool Environment::may_name_any_relation() const {
  const catalog::Authority* user = identity.rights().find(session_role());
  return is_in_upkeep_ && user != nullptr && user->is_superuser() &&
         settings.current()->find("baton.restoring") == "on";
}

bool Environment::is_restoring() const {
  return authority().is_superuser() &&
         identity.authority_under(identity.assumed()).is_superuser() &&
         settings.current()->find("baton.restoring") == "on";
}

// The rest of the stack is what one statement may need.
void Environment::require_stack_for_call() const {
  constexpr std::ptrdiff_t kStackForCalls = 880 << 10;
  if (!is_on_own_task()) {
    throw unsupported("a user's function in work that several cores share");
  }
  if (stack_start_ - static_cast<const char*>(__builtin_frame_address(0)) > kStackForCalls) {
    throw SqlError(sqlstate::kStatementTooComplex, "stack depth limit exceeded")
        .with_hint("Functions or triggers call each other too deeply.");
  }
}

routines::CompiledCache& Environment::compiled_routines() {
  if (compiled_routines_ == nullptr) [[unlikely]] {
    compiled_routines_ = &engine.compiled_routines();
  }
  return *compiled_routines_;
}

void Environment::put_settings_in(types::Context& context) const {
  const SettingValues& values = settings.values();
  context.zone = values.zone;
  context.date_style = values.date_style;
  context.extra_float_digits = values.extra_float_digits;
}

void Environment::apply_settings() {
  const SettingValues& values = settings.values();
  put_settings_in(functions);
  transaction.set_lock_timeout(values.lock_timeout);
  block.follow_settings();
  identity.assume(values.assumed, values.search_path);
  activity.update([&](ActivityReport& report) { report.settings = settings.current(); });
}

bool Environment::takes_data_as_stored() const {
  return settings.current()->find("baton.as_stored") == "on";
}

const catalog::Catalog& Environment::catalog_for(catalog::Oid relation) {
  if (catalog::SchemaReads* reads = catalogs.schema_reads()) [[unlikely]] {
    is_on_own_task() ? reads->note_relation(relation) : reads->note_all();
  }
  return latest_in_frame();
}

const catalog::Catalog& Environment::catalog_of_routines() {
  if (catalog::SchemaReads* reads = catalogs.schema_reads()) [[unlikely]] {
    reads->note_routine();
  }
  return *frame_->catalog(catalogs);
}

void Environment::await_fresh_start() {
  if (transaction.isolation() == txn::Isolation::kRepeatableRead && transaction.has_snapshot()) {
    return;
  }
  if (!is_fresh_) {
    const std::optional<Duration> timeout = settings.values().fresh_read_timeout;
    engine.store.fresh_reads().await(timeout ? after(*timeout) : kNever);
    is_fresh_ = true;
  }
  if (!fresh_from_) {
    fresh_from_ = engine.store.order().published()->position;
  }
}

void Environment::require_fresh(const txn::View& view) const {
  if (!engine.store.is_primary() && (!fresh_from_ || view.position() < *fresh_from_)) {
    throw SqlError(sqlstate::kFeatureNotSupported,
                   "baton.fresh_reads was turned on after this query's snapshot was taken")
        .with_hint("Set it for the session or the role.");
  }
}

void Environment::authorize(const plan::Plan& plan, const Actor& actor) {
  if (catalog::SchemaReads* reads = catalogs.schema_reads()) [[unlikely]] {
    const bool may_inline =
        !plan.statement.routines.empty() || !plan.statement.skippable_routines.empty();
    may_inline ? reads->note_routine() : reads->note_plan();
    for (const catalog::Need& need : plan.statement.needs) {
      need.table->virtual_rows != nullptr ? reads->note_all()
                                          : reads->note_relation(need.table->oid);
    }
    for (const catalog::Oid type : plan.statement.named_types) {
      reads->note_relation(type);
    }
  }
  const catalog::Authority& role = identity.authority_of(actor);
  identity.require(plan.statement, *plan.catalog, role);
  require_policy_routines(identity, plan.statement.policies, *plan.catalog, role);
  if (const std::optional<PastAccess>& past = block.imported(); past && past->goes_back())
      [[unlikely]] {
    past->require_privilege(identity.rights().acting(past->importer()));
  }
  if (used_rights != nullptr) [[unlikely]] {
    used_rights->note_statement(identity, plan.statement, *plan.catalog, role);
  }
  ddl::refuse_writes_to_half_restored(plan.statement.needs, *plan.catalog, role);
  frame_->reader = role.role().oid;
  for (const catalog::Need& need : plan.statement.needs) {
    if (frame_->changes_types && frame_->outer_change() != StatementFrame::SchemaChange::kNone &&
        std::ranges::count(*frame_->altered_tables, need.table->oid) != 0) [[unlikely]] {
      throw SqlError(sqlstate::kObjectInUse,
                     "cannot use \"{}\" from a function that a change of a column's type calls",
                     need.table->name);
    }
    // It comes first in any search path, and its triggers or query would run with the owner's
    // rights.
    if (is_in_upkeep_ && need.table->is_temporary() &&
        identity.rights().access(need.table->oid).owner != current_role()) [[unlikely]] {
      refuse_in_upkeep("use another role's temporary relation");
    }
    if (need.table->is_temporary()) [[unlikely]] {
      ddl::require_same_meanings(*need.table, *plan.catalog, catalogs.temporary());
    }
  }
  for (const plan::WaitingColumn& waiting : plan.waiting_columns) {
    if (!takes_data_as_stored() && !(waiting.only_for_policy && identity.is_superuser())) {
      catalog::require_upgraded(*waiting.table, waiting.column);
    }
  }
  if (!is_in_upkeep_) {  // The upgrade itself must get through.
    require_compared_keys(engine, *plan.catalog, plan.written_tables);
  }
  for (const catalog::Oid reached : plan.written_tables) {
    if (catalog::is_temporary(reached) && std::ranges::count(plan.target_tables, reached) == 0)
        [[unlikely]] {
      ddl::require_same_meanings(plan.catalog->table(reached), *plan.catalog, catalogs.temporary());
    }
  }
}

// The error names only the table that has the constraint, but a foreign key's may show a parent's
// values.
void Environment::hide_unreadable(SqlError& error, const catalog::Catalog& catalog,
                                  std::span<const catalog::Oid> targets) const {
  if (error.table.empty() || identity.is_superuser()) {
    return;
  }
  const auto is_readable = [&](const catalog::Table* table) {
    const catalog::Authority* actor = identity.rights().find(current_role());
    return table != nullptr && actor != nullptr && (actor->held(*table) & catalog::kSelect) != 0 &&
           !actor->is_bound_by_policies(*table);
  };
  const auto is_hidden = [&](catalog::Oid table) {
    return !is_readable(catalog.find_table(table));
  };
  const catalog::Table* named = catalog.find_relation(error.schema, error.table, {}).table;
  const auto hides_parent = [&](const catalog::ForeignKey& key) {
    return key.name == error.constraint && std::ranges::count(targets, named->oid) == 0 &&
           is_hidden(key.parent);
  };
  if (!is_readable(named) || std::ranges::any_of(targets, is_hidden) ||
      std::ranges::any_of(named->foreign_keys, hides_parent)) {
    error.detail.clear();
  }
}

BindContext Environment::bind_context(const catalog::CatalogPtr& catalog) {
  use_catalog(catalog);
  return {*frame_->catalog(catalogs), search_path(), functions, frame_->variables};
}

exec::Context Environment::execution_context(const txn::View& view,
                                             std::span<const types::Value> parameters) {
  exec::Context context{catalogs,
                        view,
                        *this,
                        functions,
                        engine.workspace,
                        parameters,
                        settings.values().parallelism,
                        nullptr,
                        &engine.usage};
  context.replicas = replicas_;
  context.may_reply_before_commit = replies.may_leave_before_commit();
  return context;
}

std::optional<std::string> Environment::show(std::string_view name) const {
  name = canonical_setting_name(name);
  if (name == "transaction_isolation") {
    return std::string(isolation_name(block.isolation()));
  }
  if (name == "transaction_read_only") {
    return on_or_off(block.is_read_only());
  }
  if (name == "transaction_deferrable") {
    return on_or_off(block.is_deferrable());
  }
  if (name == "max_connections") {
    return std::to_string(engine.options.max_connections);
  }
  if (name == "in_hot_standby") {
    return on_or_off(!engine.store.is_primary());
  }
  if (name == "session_authorization") {
    return identity.rights().name_of(session_role());
  }
  if (name == "role") {
    return identity.assumed().role != 0 ? identity.rights().name_of(current_role()) : "none";
  }
  if (name == "is_superuser") {
    return on_or_off(identity.is_superuser());
  }
  if (name == "baton.commit_lsn") {
    return to_text(block.last_commit());
  }
  return std::optional<std::string>(settings.current()->find(name));
}

void Environment::set(std::string_view name, std::optional<std::string_view> text, bool local) {
  name = canonical_setting_name(name);
  if (name == "transaction_isolation" && text) {
    block.set_modes({.isolation = parse_isolation(name, *text)});
  } else if (name == "transaction_read_only" && text) {
    block.set_modes({.read_only = parse_boolean_setting(name, *text)});
  } else if (name == "transaction_deferrable" && text) {
    block.set_modes({.deferrable = parse_boolean_setting(name, *text)});
  } else if (name == "role" || name == "session_authorization") {
    assume(name, text, local);
  } else {
    require_may_set(name);
    if (types::equals_ignoring_case(name, "plpgsql.extra_errors") && text && !text->empty() &&
        !types::equals_ignoring_case(*text, "none")) {
      throw unsupported("plpgsql.extra_errors");
    }
    settings.set(name, text, local);
    if (running_body != nullptr && settings.values().reads_fresh && !fresh_from_) [[unlikely]] {
      await_fresh_start();  // Its next expression may take no view, and still call a function.
    }
  }
}

void Environment::assume(std::string_view name, std::optional<std::string_view> text, bool local) {
  if (identity.acts_as_owner()) {
    throw may_not_set(name);
  }
  AssumedRoles chosen = settings.at_login().values().assumed;
  const bool keeps_session = name == "role";
  if (text) {
    chosen = keeps_session ? AssumedRoles{.role = identity.role_to_set(*text)}
                           : AssumedRoles{.session = identity.session_role_to_set(*text)};
  }
  settings.change(
      [&](const Settings& before) {
        return before.with(AssumedRoles{
            keeps_session ? before.values().assumed.session : chosen.session, chosen.role});
      },
      local);
}

void Environment::reset_settings() {
  settings.change(
      [&](const Settings& before) { return settings.at_login().with(before.values().assumed); },
      false);
}

bool Environment::may_set(std::string_view name) const {
  return !is_for_superusers(name) || authority().is_superuser();
}

void Environment::require_may_set(std::string_view name) const {
  if (!may_set(name)) {
    throw may_not_set(name);
  }
}

std::vector<catalog::SettingRow> Environment::all_settings() const {
  std::vector<catalog::SettingRow> rows;
  for (const SettingDefinition& definition : setting_definitions()) {
    rows.push_back({std::string(definition.name), *show(definition.name)});
  }
  std::ranges::sort(rows, {}, &catalog::SettingRow::name);
  return rows;
}

void Environment::require_superuser(std::string_view action) {
  refresh_identity();
  authority().require_superuser(action);
}

void Environment::require_replication(std::string_view action) {
  refresh_identity();
  authority().require_replication(action);
}

void Environment::warn(const SqlError& warning) {
  if (settings.values().show_warnings) {
    replies.client().notify(Severity::kWarning, warning);
  }
}

void Environment::notice(const SqlError& notice) {
  if (settings.values().show_notices) {
    replies.client().notify(Severity::kNotice, notice);
  }
}

}  // namespace baton::sql
