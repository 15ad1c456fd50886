// Everything that mentions a role, and the statements that clear the way for dropping it.
#include <algorithm>
#include <limits>

#include "sql/ddl/dropper.h"
#include "sql/ddl/enums.h"
#include "sql/ddl/policies.h"
#include "sql/ddl/routines.h"
#include "sql/roles/role_rows.h"

namespace baton::sql::roles {
namespace {

using catalog::Access;
using catalog::Acl;
using catalog::Catalog;
using catalog::DefaultGrants;
using catalog::Table;

// In OID order.
std::vector<const Access*> live_accesses(const Catalog& catalog) {
  std::vector<const Access*> accesses;
  for (const Access& access : catalog.rights().accesses()) {
    if (access.dropped_by == TxnId{}) {
      accesses.push_back(&access);
    }
  }
  return accesses;
}

bool grants_mention(const Catalog& catalog, const Access& access, Oid role) {
  const Table* table = catalog.find_table(access.object);
  for (std::size_t column = 0; column < access.columns.size(); ++column) {
    if (!table->columns[column].dropped && catalog::mentions(access.columns[column], role)) {
      return true;
    }
  }
  return access.acl && catalog::mentions(*access.acl, role);
}

std::string describe(const Edit& edit, const Catalog& catalog, Oid object) {
  if (const Table* table = catalog.find_table(object)) {
    return fmt::format("{} {}", catalog::kind_name(*table),
                       regclass_name({table}, catalog, edit.context().facts.search_path()));
  }
  if (const types::EnumType* type = catalog.find_enum(object)) {
    return "type " + type->name;
  }
  if (const catalog::Routine* routine = catalog.find_routine(object)) {
    return "function " + routine->name;
  }
  return object == catalog::kDatabase
             ? fmt::format("database {}", edit.context().facts.database_name())
             : "schema " + catalog.schema_name(object);
}

// Those for a schema that has been dropped count for nothing.
bool defaults_mention(const Catalog& catalog, const Role& creator, Oid role) {
  return std::ranges::any_of(creator.default_grants, [&](const DefaultGrants& each) {
    return (each.schema == catalog::kNoOid || catalog.find_schema(each.schema) != nullptr) &&
           (creator.oid == role || catalog::mentions(each.acl, role));
  });
}

// `verb` is "drop" or "reassign".
Oid find_owner(const Edit& edit, const ast::RoleSpec& spec, std::string_view verb) {
  const Oid role = ddl::find_role(edit, spec);
  if (!edit.authority(*edit.catalog()).has_privileges_of(role)) {
    throw SqlError(sqlstate::kInsufficientPrivilege, "permission denied to {} objects", verb);
  }
  return role;
}

void refuse_built_in(const Edit& edit, Oid role, std::string_view action) {
  if (role < catalog::kFirstUserOid) {
    throw SqlError(sqlstate::kDependentObjectsStillExist,
                   "cannot {} objects owned by role {} because they are required by the database "
                   "system",
                   action, edit.catalog()->rights().name_of(role));
  }
}

// The newest catalog once all that the roles own is locked, so that none of it can change hands.
CatalogPtr lock_owned(Edit& edit, std::span<const Oid> roles) {
  edit.depend_on_all();
  edit.lock_listed([&](const Catalog& newest) {
    std::vector<Oid> owned;
    for (const Access* access : live_accesses(newest)) {
      if (std::ranges::count(roles, access->owner) != 0) {
        owned.push_back(access->object);
      }
    }
    return owned;
  });
  return edit.catalog();
}

void drop_objects(Edit& edit, const std::vector<Oid>& roles, bool cascade) {
  const CatalogPtr newest = lock_owned(edit, roles);
  ddl::Dropper dropper(edit, cascade);
  std::vector<Oid> tables;
  std::vector<Oid> enums;
  std::vector<Oid> routines;
  std::vector<std::string> schemas;
  for (const Access* access : live_accesses(*newest)) {
    if (std::ranges::count(roles, access->owner) == 0) {
      continue;
    }
    if (const catalog::Schema* schema = newest->find_schema(access->object)) {
      schemas.push_back(schema->name);
    } else if (newest->find_enum(access->object) != nullptr) {
      enums.push_back(access->object);
    } else if (newest->find_routine(access->object) != nullptr) {
      dropper.doom(routines.emplace_back(access->object));
    } else {
      dropper.doom(tables.emplace_back(access->object));
    }
  }
  for (const Oid table : tables) {
    dropper.drop_relation(table);
  }
  for (const Oid routine : routines) {
    dropper.drop_routine(routine);
  }
  for (const Oid type : enums) {
    dropper.drop_enum(type);
  }
  for (const std::string& name : schemas) {
    if (const std::optional<catalog::Schema> schema = edit.lock_schema(name)) {
      dropper.drop_schema(*schema);
    }
  }
}

void remove_grantee(Acl& acl, Oid role) {
  std::erase_if(acl, [&](const catalog::Grant& grant) { return grant.grantee == role; });
}

void revoke_everything(Edit& edit, Oid role) {
  const CatalogPtr newest = edit.catalog();
  for (const Access* found : live_accesses(*newest)) {
    const auto mentions_role = [&](const Acl& acl) { return catalog::mentions(acl, role); };
    // Old snapshots still read dropped columns.
    const bool has_grants =
        grants_mention(*newest, *found, role) || std::ranges::any_of(found->columns, mentions_role);
    if (!has_grants || !edit.authority(*newest).owns(found->object)) {
      continue;
    }
    Access access = ddl::lock_access(edit, found->object);
    if (access.acl) {
      remove_grantee(*access.acl, role);
      catalog::remove_unfounded(*access.acl, access.owner);
    }
    for (Acl& column : access.columns) {
      remove_grantee(column, role);
      catalog::remove_unfounded(column, access.owner, access.acl.value_or(Acl()));
    }
    ddl::save_access(edit, access);
  }
}

void remove_from_defaults(Edit& edit, Oid role) {
  const CatalogPtr newest = edit.catalog();
  for (const catalog::Authority& each : newest->rights().roles()) {
    if (defaults_mention(*newest, each.role(), role) &&
        edit.authority(*newest).is_member_of(each.role().oid)) {
      Role creator = lock_role(edit, each.role().oid);
      for (DefaultGrants& defaults : creator.default_grants) {
        remove_grantee(defaults.acl, role);
      }
      std::erase_if(creator.default_grants, [&](const DefaultGrants& defaults) {
        return creator.oid == role || (defaults.acl.empty() && defaults.schema != catalog::kNoOid);
      });
      save_role(edit, creator);
    }
  }
}

void reassign(Edit& edit, const Catalog& catalog, Oid object, Oid owner) {
  if (const catalog::Schema* found = catalog.find_schema(object)) {
    if (const std::optional<catalog::Schema> schema = edit.lock_schema(found->name)) {
      ddl::change_owner(edit, *schema, owner);
    }
  } else if (const std::optional<types::EnumType> type = ddl::lock_enum(edit, object)) {
    ddl::change_owner(edit, *type, owner);
  } else if (const std::optional<catalog::Routine> routine = ddl::lock_routine(edit, object)) {
    ddl::change_owner(edit, *routine, owner);
  } else if (const std::optional<Table> table = edit.lock(object);
             table && table->sequence.owner_table == catalog::kNoOid) {
    ddl::change_owner(edit, *table, owner);
  }
}

}  // namespace

std::vector<std::string> dependents_of(const Edit& edit, Oid role) {
  const CatalogPtr newest = edit.catalog();
  std::vector<std::string> found;
  for (const Access* access : live_accesses(*newest)) {
    if (access->owner == role || grants_mention(*newest, *access, role)) {
      found.push_back((access->owner == role ? "owner of " : "privileges for ") +
                      describe(edit, *newest, access->object));
    }
  }
  for (const catalog::Authority& creator : newest->rights().roles()) {
    if (defaults_mention(*newest, creator.role(), role)) {
      found.push_back("default privileges on new objects belonging to role " + creator.role().name);
    }
  }
  return found;
}

void run(Edit& edit, const ast::ReassignOwned& statement) {
  const Oid owner = find_owner(edit, statement.new_owner, "reassign");
  for (const ast::RoleSpec& spec : statement.roles) {
    const Oid role = find_owner(edit, spec, "reassign");
    refuse_built_in(edit, role, "reassign ownership of");
    const CatalogPtr newest = lock_owned(edit, {&role, 1});
    for (const Access* access : live_accesses(*newest)) {
      if (access->owner == role) {
        reassign(edit, *newest, access->object, owner);
      }
    }
  }
}

void run(Edit& edit, const ast::DropOwned& statement) {
  std::vector<Oid> roles;
  for (const ast::RoleSpec& spec : statement.roles) {
    refuse_built_in(edit, roles.emplace_back(find_owner(edit, spec, "drop")), "drop");
  }
  drop_objects(edit, roles, statement.cascade);
  for (const Oid role : roles) {
    revoke_everything(edit, role);
    revoke_from_dropped(edit, role, std::numeric_limits<catalog::Privileges>::max());
    remove_from_defaults(edit, role);
    ddl::remove_from_policies(edit, role);
  }
}

}  // namespace baton::sql::roles
