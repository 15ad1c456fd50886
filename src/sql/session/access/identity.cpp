#include "sql/session/access/identity.h"

#include <algorithm>

#include "catalog/newer_shape.h"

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

// The newest grants and owners were chosen for the newest definitions. Where the plan has an older
// one, those of its own time must allow it too.
void require_in_snapshot(const catalog::Need& need, Oid role, const catalog::Catalog& snapshot,
                         const catalog::Catalog& newest) {
  const catalog::Table* view = snapshot.find_table(need.through_view);
  if (catalog::shows_no_more(*need.table, newest) &&
      (view == nullptr || catalog::shows_no_more(*view, newest))) {
    return;
  }
  const catalog::Rights& rights = snapshot.rights();
  const Authority* actor = rights.find(view != nullptr ? rights.access(view->oid).owner : role);
  if (!(actor != nullptr ? *actor : rights.everyone()).meets(need)) {
    throw catalog::outdated_shape(view != nullptr ? view->name : need.table->name);
  }
}

}  // namespace

Identity::Identity(catalog::Session& catalogs, std::string_view user, std::string_view database)
    : catalogs_(catalogs), catalog_(catalogs.newest_catalog()) {
  const Authority* found = user.empty() ? rights().find(login_) : rights().find(user);
  if (found == nullptr || !found->role().login) {
    throw SqlError(sqlstate::kInvalidAuthorizationSpecification,
                   "role \"{}\" is not permitted to log in", user);
  }
  if ((found->held(catalog::kDatabase, Securable::kDatabase) & catalog::kConnect) == 0) {
    throw SqlError(sqlstate::kInsufficientPrivilege, "permission denied for database \"{}\"",
                   database)
        .with_detail("User does not have CONNECT privilege.");
  }
  login_ = found->role().oid;
}

void Identity::adopt_newest() {
  const catalog::CatalogPtr& newest = catalogs_.newest_catalog();
  if (newest->rights().find(login_) == nullptr) {
    throw SqlError(sqlstate::kInvalidAuthorizationSpecification,
                   "terminating connection because role \"{}\" was dropped", login().role().name)
        .fatal();
  }
  catalog_ = newest;
}

// A role stands for itself. An object that has been dropped has no owner, and its OID is no role's.
Oid Identity::owner_acted_for() const {
  const Oid object = catalogs_.acting_for();
  const bool exists =
      catalog_->find_table(object) != nullptr || catalog_->find_routine(object) != nullptr;
  return exists ? rights().access(object).owner : object;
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

void Identity::require(std::span<const catalog::Need> needs, const catalog::Catalog& bound_in,
                       AssumedRoles assumed) const {
  const Authority& own = acts_as_owner() ? authority() : authority_under(assumed);
  for (const catalog::Need& need : needs) {
    const catalog::Table& table = *need.table;
    const Authority* actor = &own;
    if (need.through_view != catalog::kNoOid) {
      actor = rights().find(rights().access(need.through_view).owner);
    } else if (own.is_superuser()) {
      continue;
    } else if ((own.held(table.schema, Securable::kSchema) & catalog::kUsage) == 0) {
      throw catalog::permission_denied("schema", bound_in.schema_name(table.schema));
    }
    if (actor == nullptr || !actor->meets(need)) {
      throw catalog::permission_denied(catalog::kind_name(table), table.name);
    }
    if (&bound_in != catalog_.get()) [[unlikely]] {
      require_in_snapshot(need, own.role().oid, bound_in, *catalog_);
      if (const catalog::Table* newest = catalog_->find_table(table.oid);
          newest != nullptr && actor->is_bound_by_policies(*newest) &&
          newest->row_security != table.row_security) {
        throw catalog::outdated_shape(table.name);
      }
    }
  }
}

std::vector<std::string> Identity::usable_path(std::vector<std::string> path) const {
  const Oid role =
      definer_ != catalog::kNoOid ? rights().access(definer_).owner : role_under(assumed_);
  std::ranges::replace(path, std::string("$user"), rights().name_of(role));
  const Authority* current = rights().find(role);
  std::erase_if(path, [&](const std::string& name) {
    const catalog::Schema* schema = catalog_->find_schema(name);
    return schema != nullptr && current != nullptr &&
           (current->held(schema->oid, Securable::kSchema) & catalog::kUsage) == 0;
  });
  return path;
}

}  // namespace baton::sql
