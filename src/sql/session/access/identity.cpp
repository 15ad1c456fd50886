#include "sql/session/access/identity.h"

#include <algorithm>

#include "catalog/newer_shape.h"
#include "catalog/routine_reach.h"
#include "sql/session/access/successors.h"

namespace baton::sql {
namespace {

using catalog::Authority;
using catalog::Oid;
using catalog::Securable;

const Authority& role_for_setting(const catalog::Rights& rights, std::string_view name) {
  const Authority* found = rights.find(name);
  if (found == nullptr) {
    throw SqlError(sqlstate::kInvalidParameterValue, "role \"{}\" does not exist", name);
  }
  return *found;
}

const Authority& authority_in(const catalog::Catalog& snapshot, Oid role) {
  const Authority* found = snapshot.rights().find(role);
  return found != nullptr ? *found : snapshot.rights().everyone();
}

}  // namespace

Identity::Identity(catalog::Session& catalogs, std::string_view user, std::string_view database)
    : catalogs_(catalogs), catalog_(catalogs.newest_catalog()) {
  const Authority* found = user.empty() ? rights().find(login_) : rights().find(user);
  // Another role's name can have passed to the bootstrap superuser since its password was checked.
  if (found == nullptr || !found->role().login ||
      user.empty() != (found->role().oid == catalog::kBootstrapRole)) {
    throw SqlError(sqlstate::kInvalidAuthorizationSpecification,
                   "role \"{}\" is not permitted to log in", user);
  }
  if ((found->held(catalog::kDatabase, Securable::kDatabase) & catalog::kConnect) == 0) {
    throw SqlError(sqlstate::kInsufficientPrivilege, "permission denied for database \"{}\"",
                   database)
        .with_detail("User does not have CONNECT privilege.");
  }
  login_ = found->role().oid;
  catalogs.on_new_actor([this] { follow_actor(); });
}

void Identity::adopt_newest() {
  const catalog::CatalogPtr& newest = catalogs_.newest_catalog();
  if (newest->rights().find(login_) == nullptr) {
    throw SqlError(sqlstate::kInvalidAuthorizationSpecification,
                   "terminating connection because role \"{}\" was dropped", login().role().name)
        .fatal();
  }
  catalog_ = newest;
  ++changes_;
  follow_actor();
}

void Identity::assume(AssumedRoles assumed, const std::vector<std::string>& written_path) {
  if (assumed != assumed_ || written_path != written_path_) {
    assumed_ = assumed;
    written_path_ = written_path;
    ++changes_;
    follow_actor();
  }
}

// A role stands for itself. A table that has been dropped has no owner, and its OID is no role's.
Oid Identity::owner_acted_for() const {
  const catalog::Table* table = catalog_->find_table(catalogs_.acting_for());
  return table != nullptr ? role_for_upkeep(*table, *catalog_) : catalogs_.acting_for();
}

// A partition runs what the owners of the tables above it wrote. So one that a superuser made for
// another role's table must not lend that role more than it has.
Oid Identity::role_for_upkeep(const catalog::Table& kept, const catalog::Catalog& seen_in) {
  const catalog::Table* table = &kept;
  Oid least = seen_in.rights().access(table->oid).owner;
  while ((table = seen_in.find_table(table->partition_of)) != nullptr) {
    const Oid above = seen_in.rights().access(table->oid).owner;
    if (authority_in(seen_in, least).is_member_of(above) &&
        !authority_in(seen_in, above).is_superuser()) {
      least = above;
    }
  }
  return least;
}

Oid Identity::owner_of(Oid object, const catalog::Catalog& seen_in) const {
  const catalog::Access& access = rights().access(object);
  const bool is_known = access.object == object || catalog_->find_table(object) != nullptr ||
                        catalog_->find_routine(object) != nullptr;
  return (is_known ? access : seen_in.rights().access(object)).owner;
}

Oid Identity::role_under(AssumedRoles assumed) const {
  if (assumed.role != 0) {
    return assumed.role;
  }
  return assumed.session != 0 ? assumed.session : login_;
}

bool Identity::is_superuser() const {
  const Authority* current = rights().find(current_role());
  return current != nullptr && current->is_superuser();
}

const Authority& Identity::authority_under(AssumedRoles assumed) const {
  const Authority& logged_in = login();
  if (assumed == AssumedRoles()) [[likely]] {
    return logged_in;
  }
  const Authority* session = rights().find(role_under({.session = assumed.session}));
  const Authority* current = rights().find(role_under(assumed));
  if (session == nullptr || current == nullptr ||
      (session != &logged_in && !logged_in.is_superuser()) ||
      !session->is_member_of(current->role().oid)) {
    throw SqlError(sqlstate::kInsufficientPrivilege, "permission denied to act as role \"{}\"",
                   rights().name_of(role_under(assumed)))
        .with_hint("Use RESET ROLE or RESET SESSION AUTHORIZATION.");
  }
  return *current;
}

Oid Identity::role_to_set(std::string_view name) const {
  if (name == "none") {
    return 0;
  }
  const Oid role = role_for_setting(rights(), name).role().oid;
  if (!authority_under({.session = assumed_.session}).is_member_of(role)) {
    throw SqlError(sqlstate::kInsufficientPrivilege, "permission denied to set role \"{}\"", name);
  }
  return role;
}

Oid Identity::session_role_to_set(std::string_view name) const {
  const Oid role = role_for_setting(rights(), name).role().oid;
  if (role != login_ && !login().is_superuser()) {
    throw SqlError(sqlstate::kInsufficientPrivilege,
                   "permission denied to set session authorization \"{}\"", name);
  }
  return role == login_ ? 0 : role;
}

void Identity::require(const bound::Statement& statement, const catalog::Catalog& bound_in,
                       const Authority& own) const {
  for (const Oid schema : statement.named_schemas) {
    own.require(*bound_in.find_schema(schema), catalog::kUsage);
    if (goes_back_) [[unlikely]] {
      require_of_successor(*bound_in.find_schema(schema), own, *catalog_);
    }
  }
  require(statement.needs, bound_in, own);
  for (const catalog::Routine* routine : statement.routines) {
    require(*routine, bound_in, own);
  }
}

void Identity::require(std::span<const catalog::Need> needs, const catalog::Catalog& bound_in,
                       const Authority& own) const {
  for (const catalog::Need& need : needs) {
    const catalog::Table& table = *need.table;
    const Authority* actor = &own;
    if (need.through_view != catalog::kNoOid) {
      actor = rights().find(owner_of(need.through_view, bound_in));
    } else if (own.is_superuser()) {
      continue;
    } else if ((own.held(table.schema, Securable::kSchema) & catalog::kUsage) == 0) {
      throw catalog::permission_denied("schema", bound_in.schema_name(table.schema));
    }
    if (actor == nullptr || !actor->meets(need)) {
      throw catalog::permission_denied(catalog::kind_name(table), table.name);
    }
    if (&bound_in != catalog_.get()) [[unlikely]] {
      require_in_snapshot(need, *actor, bound_in);
    }
  }
}

// The newest grants and owners were chosen for the newest definitions. Where the plan has an older
// one, those of its own time must allow it too.
void Identity::require_in_snapshot(const catalog::Need& need, const Authority& actor,
                                   const catalog::Catalog& snapshot) const {
  const catalog::Table& table = *need.table;
  const catalog::Table* view = snapshot.find_table(need.through_view);
  const catalog::Table& granted = view != nullptr ? *view : table;
  const Oid role = view != nullptr ? snapshot.rights().access(view->oid).owner : actor.role().oid;
  if (!authority_in(snapshot, role).meets(need) &&
      !catalog::shows_no_more(granted.oid, snapshot, *catalog_)) {
    throw catalog::outdated_shape(granted.name);
  }
  if (goes_back_) {
    require_of_successor(need, actor, snapshot, *catalog_);
    if (const catalog::Schema* schema = snapshot.find_schema(table.schema); schema && !view) {
      require_of_successor(*schema, actor, *catalog_);
    }
  }
  const catalog::Table* newest = catalog_->find_table(table.oid);
  const std::optional<catalog::RowSecurity>& last = rights().access(table.oid).last_row_security;
  const catalog::RowSecurity& security = newest != nullptr ? newest->row_security
                                         : last            ? *last
                                                           : table.row_security;
  if (actor.is_bound_by(security, table.oid) &&
      (security != table.row_security ||
       !catalog::policies_decide_as_before(table, snapshot, *catalog_))) {
    throw catalog::outdated_shape(table.name);
  }
}

void Identity::require(const catalog::Routine& routine, const catalog::Catalog& bound_in,
                       const Authority& own) const {
  own.require_execute(routine);
  if (goes_back_) [[unlikely]] {
    require_of_successor(routine, own, bound_in, *catalog_);
  }
  if (&bound_in != catalog_.get() && !own.is_superuser() &&
      !authority_in(bound_in, own.role().oid).may_execute(routine.oid) &&
      !catalog::shows_no_more(routine.oid, bound_in, *catalog_)) [[unlikely]] {
    throw catalog::outdated_shape(routine.name);
  }
}

// A report goes on reading through what has been dropped, as it does through a view.
void Identity::require_still_lent(const catalog::Routine& routine,
                                  const catalog::Catalog& bound_in) const {
  if (!catalog::runs_as_before(routine, *catalog_) &&
      (catalog_->find_routine(routine.oid) != nullptr ||
       std::ranges::any_of(catalog::routines_reached(bound_in, {routine.oid}),
                           &catalog::Routine::is_volatile))) {
    throw catalog::outdated_shape(routine.name);
  }
}

void Identity::follow_actor() {
  path_ = &paths_[actor().owner];
  if (path_->changes_seen == changes_) {
    return;
  }
  const Oid role = current_role();
  std::vector<std::string> schemas = written_path_;
  std::ranges::replace(schemas, std::string("$user"), rights().name_of(role));
  const Authority& current = authority_in(*catalog_, role);
  std::erase_if(schemas, [&](const std::string& name) {
    const catalog::Schema* schema = catalog_->find_schema(name);
    return schema != nullptr &&
           (current.held(schema->oid, Securable::kSchema) & catalog::kUsage) == 0;
  });
  if (schemas != path_->schemas) {
    thread_local std::uint64_t last_version = 0;
    *path_ = {std::move(schemas), ++last_version};
  }
  path_->changes_seen = changes_;
}

}  // namespace baton::sql
