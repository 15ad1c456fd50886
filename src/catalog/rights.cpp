#include "catalog/rights.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

namespace baton::catalog {
namespace {

bool contains(std::span<const Oid> oids, Oid oid) {
  return std::ranges::find(oids, oid) != oids.end();
}

Oid oid_of(const Authority& authority) { return authority.role().oid; }

Role first_superuser() {
  return {.oid = kBootstrapRole,
          .superuser = true,
          .create_role = true,
          .create_database = true,
          .login = true,
          .replication = true,
          .bypass_row_security = true};
}

std::vector<Role> predefined_roles() {
  return {{.oid = kMonitorRole,
           .name = "pg_monitor",
           .member_of = {{kReadAllStatsRole, kBootstrapRole}}},
          {kReadAllStatsRole, "pg_read_all_stats"},
          {kSignalBackendRole, "pg_signal_backend"},
          {kCheckpointRole, "pg_checkpoint"},
          {kDatabaseOwnerRole, "pg_database_owner"},
          {kReadAllDataRole, "pg_read_all_data"},
          {kWriteAllDataRole, "pg_write_all_data"},
          {kKeepSnapshotsRole, "pg_keep_snapshots"},
          {kReadHistoryRole, "pg_read_history"}};
}

SqlError lacks_attribute(std::string_view attribute, std::string_view action) {
  return SqlError(sqlstate::kInsufficientPrivilege, "permission denied to {}", action)
      .with_detail(fmt::format("Only roles with the {} attribute may do this.", attribute));
}

}  // namespace

const Authority::Reach& Authority::reach() const {
  std::call_once(reach_->is_known, [&] {
    if (this == &rights_->everyone()) {
      return;
    }
    reach_->inherited = rights_->reach(*role_, true);
    reach_->memberships = rights_->reach(*role_, false);
    reach_->on_all_data =
        (contains(reach_->inherited, kReadAllDataRole) ? kSelect : 0) |
        (contains(reach_->inherited, kWriteAllDataRole) ? kInsert | kUpdate | kDelete : 0);
  });
  return *reach_;
}

bool Authority::has_privileges_of(Oid other) const {
  return is_superuser() || contains(inherited(), other);
}

bool Authority::is_member_of(Oid other) const {
  return is_superuser() || contains(memberships(), other);
}

bool Authority::is_admin_of(Oid other) const {
  const auto administers = [&](const Membership& each) { return each.role == other && each.admin; };
  return is_superuser() || std::ranges::any_of(memberships(), [&](Oid member) {
           return std::ranges::any_of(rights_->find(member)->role().member_of, administers);
         });
}

bool Authority::owns(Oid object) const { return has_privileges_of(rights_->access(object).owner); }

Privileges Authority::held(const Acl& acl) const {
  Privileges privileges = 0;
  for (const Grant& grant : acl) {
    if (grant.grantee == kPublicRole || contains(inherited(), grant.grantee)) {
      privileges |= grant.privileges;
    }
  }
  return privileges;
}

Privileges Authority::held(Oid object, Securable kind) const {
  const Privileges all = all_privileges(kind);
  if (is_superuser()) {
    return all;
  }
  const Access& access = rights_->access(object);
  Privileges privileges = reach().on_all_data;
  if (kind == Securable::kSchema && reach().on_all_data != 0) {
    privileges = kUsage;
  }
  if (access.acl) {
    privileges |= held(*access.acl);
  } else if (has_privileges_of(access.owner)) {
    return all;
  } else if (kind == Securable::kDatabase || kind == Securable::kRoutine) {
    return held(initial_acl(kind, access.owner));
  }
  return privileges & all;
}

Privileges Authority::held(const Table& table) const {
  if (table.kind == TableKind::kSystem && !is_superuser()) {
    const bool is_secret = table.oid == kAuthIdTable || table.oid == kShadowTable;
    return is_secret ? 0 : kSelect;
  }
  return held(table.oid, securable_of(table));
}

Privileges Authority::held(const Table& table, ColumnPosition column) const {
  const std::vector<Acl>& columns = rights_->access(table.oid).columns;
  return held(table) | (column < columns.size() ? held(columns[column]) : 0);
}

Privileges Authority::held_on_any_column(const Table& table) const {
  Privileges privileges = held(table);
  for (const ColumnPosition column : table.live_columns()) {
    privileges |= held(table, column);
  }
  return privileges;
}

Privileges Authority::grantable(const Acl& acl) const {
  Privileges privileges = 0;
  for (const Oid role : inherited()) {
    privileges |= grantable_by(acl, role);
  }
  return privileges;
}

bool Authority::meets(const Need& need) const {
  if ((need.only_for_columns && need.columns.empty()) || (held(*need.table) & need.privilege)) {
    return true;
  }
  if (need.columns.empty()) {
    return (held_on_any_column(*need.table) & need.privilege) != 0;
  }
  return std::ranges::all_of(need.columns, [&](ColumnPosition column) {
    return (held(*need.table, column) & need.privilege) != 0;
  });
}

void Authority::require(const Table& table, Privileges privileges) const {
  if ((held(table) & privileges) == 0) {
    throw permission_denied(kind_name(table), table.name);
  }
}

void Authority::require(const Need& need) const {
  if (!meets(need)) {
    throw permission_denied(kind_name(*need.table), need.table->name);
  }
}

void Authority::require(const Schema& schema, Privileges privileges) const {
  if ((held(schema.oid, Securable::kSchema) & privileges) == 0) {
    throw permission_denied("schema", schema.name);
  }
}

void Authority::require_execute(const Routine& routine) const {
  if (!may_execute(routine.oid)) {
    throw permission_denied(routine.kind_name(), routine.name);
  }
}

void Authority::require_superuser(std::string_view action) const {
  if (!is_superuser()) {
    throw lacks_attribute("SUPERUSER", action);
  }
}

void Authority::require_replication(std::string_view action) const {
  if (!is_superuser() && !role_->replication) {
    throw lacks_attribute("REPLICATION", action);
  }
}

Rights::Rights(std::string superuser) : superuser_(std::move(superuser)) {
  add_built_in_accesses();
  std::vector<std::shared_ptr<const Role>> roles;
  for (Role& role : predefined_roles()) {
    roles.push_back(std::make_shared<const Role>(std::move(role)));
  }
  set_roles(std::move(roles));
}

Rights::Rights(const Rights& before, const Changes& changes)
    : superuser_(before.superuser_), accesses_(before.accesses_), dropped_(before.dropped_) {
  for (const Oid object : changes.removed_accesses) {
    dropped_.erase({access(object).dropped_by, object});
    accesses_.erase(object);
  }
  for (const std::shared_ptr<const Access>& added : changes.accesses) {
    accesses_.set(added->object, added);
    if (added->dropped_by != TxnId{}) {
      dropped_.set({added->dropped_by, added->object}, added->object);
    }
  }
  add_built_in_accesses();
  if (!changes.has_roles() && access(kDatabase).owner == before.access(kDatabase).owner) {
    roles_ = before.roles_;
    for (Authority& each : roles_) {
      each.rights_ = this;
    }
    return;
  }
  absl::flat_hash_set<Oid> replaced(changes.removed_roles.begin(), changes.removed_roles.end());
  std::vector<std::shared_ptr<const Role>> roles = changes.roles;
  for (const std::shared_ptr<const Role>& role : roles) {
    replaced.insert(role->oid);
  }
  for (const Authority& each : before.roles_) {
    if (!replaced.contains(oid_of(each))) {
      roles.push_back(each.role_);
    }
  }
  set_roles(std::move(roles));
}

std::vector<std::pair<std::string_view, std::string_view>> Rights::settings_at_login(
    const Role& role) const {
  std::vector<std::pair<std::string_view, std::string_view>> all;
  for (const LoginSettings* level : {&roles_.front().role().settings_of_all, &role.settings}) {
    for (const std::vector<std::string>* list : {&level->anywhere, &level->in_database}) {
      for (const std::string_view setting : *list) {
        const std::size_t equals = setting.find('=');
        all.emplace_back(setting.substr(0, equals), setting.substr(equals + 1));
      }
    }
  }
  return all;
}

void Rights::set_roles(std::vector<std::shared_ptr<const Role>> roles) {
  std::ranges::sort(roles, {}, &Role::oid);
  if (roles.front()->oid != kBootstrapRole) {
    roles.insert(roles.begin(), std::make_shared<const Role>(first_superuser()));
  }
  Role named = *roles.front();
  named.name = superuser_;
  while (std::ranges::count(roles.begin() + 1, roles.end(), named.name, &Role::name) != 0) {
    named.name += "_superuser";
  }
  roles.front() = std::make_shared<const Role>(std::move(named));
  roles_.reserve(roles.size());
  for (std::shared_ptr<const Role>& role : roles) {
    roles_.push_back(Authority(*this, std::move(role)));
  }
}

// As PostgreSQL 15 sets them up: anyone may look into these schemas, and nobody else create there.
void Rights::add_built_in_accesses() {
  for (const Oid schema : {kSystemSchema, kInformationSchema, kPublicSchema}) {
    if (accesses_.find(schema) == nullptr) {
      const Oid owner = schema == kPublicSchema ? kDatabaseOwnerRole : kBootstrapRole;
      Acl acl = initial_acl(Securable::kSchema, owner);
      add_grant(acl, {kPublicRole, owner, kUsage});
      accesses_.set(schema, std::make_shared<const Access>(Access{schema, owner, std::move(acl)}));
    }
  }
}

std::vector<Oid> Rights::reach(const Role& from, bool inherited_only) const {
  std::vector<Oid> reached{from.oid};
  absl::flat_hash_set<Oid> seen{from.oid};
  const auto add = [&](Oid role) {
    if (seen.insert(role).second && find(role) != nullptr) {
      reached.push_back(role);
    }
  };
  for (std::size_t next = 0; next != reached.size();) {
    const Role& role = find(reached[next++])->role();
    if (inherited_only && !role.inherit) {
      continue;
    }
    for (const Membership& membership : role.member_of) {
      add(membership.role);
    }
    if (role.oid == access(kDatabase).owner) {
      add(kDatabaseOwnerRole);
    }
  }
  return reached;
}

const Authority* Rights::find(Oid role) const {
  const auto found = std::ranges::lower_bound(roles_, role, {}, oid_of);
  return found != roles_.end() && oid_of(*found) == role ? &*found : nullptr;
}

const Authority* Rights::find(std::string_view name) const {
  const auto found =
      std::ranges::find_if(roles_, [&](const Authority& each) { return each.role().name == name; });
  return found != roles_.end() ? &*found : nullptr;
}

const Authority& Rights::get(std::string_view name) const {
  const Authority* found = find(name);
  if (found == nullptr) {
    throw no_such_role(name);
  }
  return *found;
}

const Authority& Rights::acting(Oid role) const {
  const Authority* found = find(role);
  if (found == nullptr) {
    throw SqlError(sqlstate::kInsufficientPrivilege, "role {} has been dropped", role);
  }
  return *found;
}

std::string Rights::name_of(Oid role) const {
  const Authority* found = find(role);
  return found != nullptr ? found->role().name : std::to_string(role);
}

const Access& Rights::access(Oid object) const {
  static const Access untouched;
  const auto* found = accesses_.find(object);
  return found != nullptr ? **found : untouched;
}

std::string_view kind_name(const Table& table) {
  if (table.kind == TableKind::kSequence) {
    return "sequence";
  }
  if (table.is_materialized()) {
    return "materialized view";
  }
  return table.is_type() ? "type" : table.kind == TableKind::kView ? "view" : "table";
}

SqlError permission_denied(std::string_view kind, std::string_view name) {
  return {sqlstate::kInsufficientPrivilege, "permission denied for {} {}", kind, name};
}

SqlError not_the_owner(std::string_view kind, std::string_view name) {
  return {sqlstate::kInsufficientPrivilege, "must be owner of {} {}", kind, name};
}

SqlError no_such_role(std::string_view name) {
  return {sqlstate::kUndefinedObject, "role \"{}\" does not exist", name};
}

}  // namespace baton::catalog
