// CREATE, ALTER and DROP ROLE, under PostgreSQL 16's rules for who may.
#include <fmt/format.h>

#include <algorithm>

#include "base/forms.h"
#include "catalog/shape_rows.h"
#include "catalog/verifier.h"
#include "sql/roles/role_rows.h"
#include "txn/store.h"
#include "types/io.h"

namespace baton::sql::roles {
namespace {

constexpr std::size_t kMaxPasswordBytes = 1024;

SqlError denied(std::string_view message) {
  return {sqlstate::kInsufficientPrivilege, "{}", message};
}

Role current_role(const Edit& edit) { return edit.authority(*edit.catalog()).role(); }

void refuse_reserved(std::string_view name) {
  if (name.starts_with("pg_")) {
    throw SqlError(sqlstate::kReservedName, "role name \"{}\" is reserved", name)
        .with_detail("Role names starting with \"pg_\" are reserved.");
  }
}

void claim_name(Edit& edit, const std::string& name) {
  refuse_reserved(name);
  edit.lock_name(catalog::kAuthIdTable, name);
  if (edit.catalog()->rights().find(name) != nullptr) {
    throw SqlError(sqlstate::kDuplicateObject, "role \"{}\" already exists", name);
  }
}

// A client that keeps the password to itself, as psql's \password does, sends the verifier.
std::string verifier_for(const std::string& password) {
  constexpr std::size_t kMd5HashBytes = 35;
  if (password.size() > kMaxPasswordBytes) {
    throw SqlError(sqlstate::kProgramLimitExceeded, "a password can have at most {} bytes",
                   kMaxPasswordBytes);
  }
  if (password.starts_with("md5") && password.size() == kMd5HashBytes) {
    throw unsupported("an MD5 password");
  }
  if (password.starts_with(fmt::format("{}$", catalog::kScramMechanism))) {
    catalog::Verifier::parse(password);
    return password;
  }
  return password.empty() ? "" : catalog::make_verifier(password);
}

std::int64_t read_time(const Edit& edit, std::string_view text) {
  constexpr types::TypeId kType = types::TypeId::kTimestampTz;
  Arena arena;
  types::Context context = edit.context().functions;
  context.arena = &arena;
  return types::codec_of(kType).read_text(text, kType, context).as_int();
}

void apply_options(const Edit& edit, const ast::RoleOptions& options, Role& role) {
  role.superuser = options.superuser.value_or(role.superuser);
  role.inherit = options.inherit.value_or(role.inherit);
  role.create_role = options.create_role.value_or(role.create_role);
  role.create_database = options.create_database.value_or(role.create_database);
  role.login = options.login.value_or(role.login);
  role.replication = options.replication.value_or(role.replication);
  role.bypass_row_security = options.bypass_row_security.value_or(role.bypass_row_security);
  role.connection_limit = options.connection_limit.value_or(role.connection_limit);
  if (role.connection_limit < -1) {
    throw SqlError(sqlstate::kInvalidParameterValue, "invalid connection limit: {}",
                   role.connection_limit);
  }
  if (options.valid_until) {
    role.valid_until = read_time(edit, *options.valid_until);
  }
  if (options.password) {
    role.verifier = verifier_for(options.password->value_or(""));
  }
}

void require_may_create(const Role& actor, const Role& role) {
  if (actor.superuser) {
    return;
  }
  if (role.superuser || role.replication || role.bypass_row_security) {
    throw denied(fmt::format("must be superuser to create {}", role.superuser ? "superusers"
                                                               : role.replication
                                                                   ? "replication users"
                                                                   : "bypassrls users"));
  }
  if (!actor.create_role) {
    throw denied("permission denied to create role");
  }
  if (role.create_database && !actor.create_database) {
    throw denied("must have the createdb attribute to give it");
  }
}

// CREATEROLE reaches only the roles that its holder administers.
bool may_manage(const Edit& edit, const Role& role) {
  const CatalogPtr newest = edit.catalog();
  const catalog::Authority& actor = edit.authority(*newest);
  return actor.role().create_role && actor.is_admin_of(role.oid);
}

void require_may_alter(const Edit& edit, const Role& role, const ast::RoleOptions& options) {
  const Role actor = current_role(edit);
  if (actor.superuser) {
    return;
  }
  if (role.superuser || options.superuser) {
    throw denied("must be superuser to alter superuser roles or change superuser attribute");
  }
  if (role.replication || options.replication) {
    throw denied("must be superuser to alter replication roles or change replication attribute");
  }
  if (options.bypass_row_security) {
    throw denied("must be superuser to change bypassrls attribute");
  }
  const bool beyond_password = options.inherit || options.create_role || options.create_database ||
                               options.login || options.connection_limit || options.valid_until;
  if (!may_manage(edit, role) && (actor.oid != role.oid || beyond_password)) {
    throw denied("permission denied");
  }
  if (options.create_database && !actor.create_database) {
    throw denied("must have the createdb attribute to change it");
  }
}

// `verb` is "rename" or "drop".
void require_may_remove(const Edit& edit, const Role& role, std::string_view verb) {
  const Role actor = current_role(edit);
  if (!actor.superuser && (role.superuser || !may_manage(edit, role))) {
    throw denied(role.superuser ? fmt::format("must be superuser to {} superusers", verb)
                                : fmt::format("permission denied to {} role", verb));
  }
}

void require_may_give_settings(const Edit& edit, const Role& role) {
  const Role actor = current_role(edit);
  if (!actor.superuser && (role.superuser || (!may_manage(edit, role) && actor.oid != role.oid))) {
    throw denied(role.superuser ? "must be superuser to alter superusers" : "permission denied");
  }
}

void require_may_set_for_all(const Edit& edit, std::string_view database) {
  const CatalogPtr newest = edit.catalog();
  const catalog::Authority& actor = edit.authority(*newest);
  if (database.empty() && !actor.is_superuser()) {
    throw denied("must be superuser to alter settings globally");
  }
  if (!actor.owns(catalog::kDatabase)) {
    throw catalog::not_the_owner("database", database);
  }
}

// Nodes and tools log in as this role, so it must stay able to do everything.
SqlError configured_role(std::string_view change) {
  return unsupported(fmt::format("{} the bootstrap superuser", change))
      .with_hint("Its name and password are in the configuration file.");
}

// Checks before the lock as well as under it.
template <typename Check>
Role lock_role_if(Edit& edit, Oid oid, const Check& check) {
  check(edit.catalog()->rights().acting(oid).role());
  Role role = lock_role(edit, oid);
  check(role);
  return role;
}

void require_unused(const Edit& edit, const Role& role) {
  const catalog::SessionFacts& facts = edit.context().facts;
  if (role.oid == facts.current_role() || role.oid == facts.session_role()) {
    throw SqlError(sqlstate::kObjectInUse, "{} user cannot be dropped",
                   role.oid == facts.current_role() ? "current" : "session");
  }
  if (role.oid < catalog::kFirstUserOid) {
    throw SqlError(sqlstate::kDependentObjectsStillExist,
                   "cannot drop role {} because it is required by the database system", role.name);
  }
}

void drop_role(Edit& edit, const Role& role) {
  require_unused(edit, role);
  require_may_remove(edit, role, "drop");
  edit.transaction().lock_table(role.oid, txn::TableLock::kExclusive);
  require_may_remove(edit, lock_role(edit, role.oid), "drop");
  std::vector<std::string> found = dependents_of(edit, role.oid);
  for (const auto newest = edit.catalog(); const catalog::TablePtr& table : newest->tables()) {
    for (const catalog::Policy& policy : table->row_security.policies) {
      if (std::ranges::count(policy.roles, role.oid) != 0) {
        found.push_back(fmt::format("target of policy {} on table {}", policy.name, table->name));
      }
    }
  }
  if (!found.empty()) {
    throw SqlError(sqlstate::kDependentObjectsStillExist,
                   "role \"{}\" cannot be dropped because some objects depend on it", role.name)
        .with_detail(fmt::to_string(fmt::join(found, "\n")));
  }
  const auto is_of_role = [&](const catalog::Membership& each) { return each.role == role.oid; };
  const CatalogPtr newest = edit.catalog();
  for (const catalog::Authority& other : newest->rights().roles()) {
    if (std::ranges::any_of(other.role().member_of, is_of_role)) {
      Role member = lock_role(edit, other.role().oid);
      std::erase_if(member.member_of, is_of_role);
      save_role(edit, member);
    }
  }
  edit.erase(role.oid);
}

}  // namespace

Role lock_role(Edit& edit, Oid role) {
  refuse_reserved(edit.catalog()->rights().name_of(role));
  ddl::rely_on_role(edit, role);
  edit.transaction().lock_table(catalog::access_key(role), txn::TableLock::kExclusive);
  return edit.catalog()->rights().acting(role).role();
}

void save_role(Edit& edit, const Role& role) { catalog::write_shape(edit.context().session, role); }

void require_database(const Edit& edit, std::string_view name) {
  if (name != edit.context().facts.database_name()) {
    throw SqlError(sqlstate::kInvalidCatalogName, "database \"{}\" does not exist", name);
  }
}

void run(Edit& edit, const ast::CreateRole& statement) {
  const ast::RoleOptions& options = statement.options;
  const Role actor = current_role(edit);
  Role role{.name = statement.name};
  apply_options(edit, options, role);
  require_may_create(actor, role);
  claim_name(edit, role.name);
  role.oid = edit.new_oid();
  save_role(edit, role);
  if (!actor.superuser) {
    Role creator = lock_role(edit, actor.oid);
    creator.member_of.push_back({role.oid, catalog::kBootstrapRole, true});
    save_role(edit, creator);
  }
  for (const ast::RoleSpec& group : options.in_roles.value_or(ast::RoleSpecs())) {
    add_members(edit, ddl::find_role(edit, group), {{.name = role.name}}, false, actor.oid);
  }
  add_members(edit, role.oid, options.admins.value_or(ast::RoleSpecs()), true, actor.oid);
  add_members(edit, role.oid, options.members.value_or(ast::RoleSpecs()), false, actor.oid);
}

void run(Edit& edit, const ast::AlterRole& statement) {
  const ast::RoleOptions& options = statement.options;
  const Oid oid = ddl::find_role(edit, statement.role);
  ast::RoleOptions others = options;
  others.members.reset();
  if (options.members && statement.drops_members) {
    remove_members(edit, oid, *options.members, false);
  } else if (options.members) {
    add_members(edit, oid, *options.members, false, current_role(edit).oid);
  }
  if (options.members && others == ast::RoleOptions()) {
    return;
  }
  Role role =
      lock_role_if(edit, oid, [&](const Role& now) { require_may_alter(edit, now, options); });
  apply_options(edit, options, role);
  if (oid == catalog::kBootstrapRole &&
      (!role.superuser || !role.login || options.password || options.valid_until)) {
    throw configured_role("changing the password or powers of");
  }
  save_role(edit, role);
}

void run(Edit& edit, const ast::RenameRole& statement) {
  const Oid oid = ddl::find_role(edit, {.name = statement.name});
  const catalog::SessionFacts& facts = edit.context().facts;
  if (oid == facts.session_role() || oid == facts.current_role()) {
    throw SqlError(sqlstate::kFeatureNotSupported, "{} user cannot be renamed",
                   oid == facts.session_role() ? "session" : "current");
  }
  Role role =
      lock_role_if(edit, oid, [&](const Role& now) { require_may_remove(edit, now, "rename"); });
  if (oid == catalog::kBootstrapRole) {
    throw configured_role("renaming");
  }
  claim_name(edit, statement.new_name);
  role.name = statement.new_name;
  save_role(edit, role);
}

void change_settings(Edit& edit, const ast::AlterRoleSetting& statement,
                     absl::FunctionRef<void(std::vector<std::string>&)> change) {
  if (!statement.database.empty()) {
    require_database(edit, statement.database);
  }
  const bool can_store_all =
      admits(edit.transaction().store().log().version(), NewForm::kDatabaseSettings);
  const Oid oid = statement.role ? ddl::find_role(edit, *statement.role) : catalog::kBootstrapRole;
  Role role = lock_role_if(edit, oid, [&](const Role& now) {
    statement.role ? require_may_give_settings(edit, now)
                   : require_may_set_for_all(edit, statement.database);
  });
  if (!statement.role && !can_store_all) {
    throw unsupported("a setting for the database or for all roles at this cluster version")
        .with_hint("Raise the cluster's version first.");
  }
  catalog::LoginSettings& settings = statement.role ? role.settings : role.settings_of_all;
  change(statement.database.empty() || !can_store_all ? settings.anywhere : settings.in_database);
  save_role(edit, role);
}

void run(Edit& edit, const ast::DropRole& statement) {
  if (const Role actor = current_role(edit); !actor.superuser && !actor.create_role) {
    throw denied("permission denied to drop role");
  }
  for (const ast::RoleSpec& spec : statement.roles) {
    if (spec.kind != ast::RoleSpec::Kind::kNamed) {
      throw SqlError(sqlstate::kInvalidParameterValue,
                     "cannot use special role specifier in DROP ROLE");
    }
    const CatalogPtr newest = edit.catalog();
    if (const catalog::Authority* found = newest->rights().find(spec.name)) {
      drop_role(edit, found->role());
    } else {
      edit.skip_or_throw(statement.if_exists, catalog::no_such_role(spec.name));
    }
  }
}

}  // namespace baton::sql::roles
