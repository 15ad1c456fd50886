// Roles, memberships and privileges.
#include <map>

#include "sql/parse/convert.h"

namespace baton::sql::raw_tree {
namespace {

using ast::RoleOptions;

ast::RoleSpecs convert_roles(const List* list) { return map<RoleSpec>(list, convert_role); }

std::optional<ast::RoleSpec> convert_grantor(const RoleSpec* grantor) {
  return grantor != nullptr ? std::optional(convert_role(*grantor)) : std::nullopt;
}

template <typename Field, typename Value>
void set_once(Field& field, Value value, const DefElem& option) {
  if (field) {
    throw SqlError(sqlstate::kSyntaxError, "conflicting or redundant options").at(option.location);
  }
  field.emplace(std::move(value));
}

void add_option(RoleOptions& options, const DefElem& option) {
  static const std::map<std::string_view, std::optional<bool> RoleOptions::*> flags{
      {"superuser", &RoleOptions::superuser},
      {"inherit", &RoleOptions::inherit},
      {"createrole", &RoleOptions::create_role},
      {"createdb", &RoleOptions::create_database},
      {"canlogin", &RoleOptions::login},
      {"isreplication", &RoleOptions::replication},
      {"bypassrls", &RoleOptions::bypass_row_security}};
  static const std::map<std::string_view, std::optional<ast::RoleSpecs> RoleOptions::*> lists{
      {"addroleto", &RoleOptions::in_roles},
      {"rolemembers", &RoleOptions::members},
      {"adminmembers", &RoleOptions::admins}};
  const std::string_view name = option.defname;
  if (flags.contains(name)) {
    set_once(options.*flags.at(name), as<Boolean>(option.arg).boolval, option);
  } else if (lists.contains(name)) {
    set_once(options.*lists.at(name), convert_roles(&as<List>(option.arg)), option);
  } else if (name == "connectionlimit") {
    set_once(options.connection_limit, as<Integer>(option.arg).ival, option);
  } else if (name == "validUntil") {
    set_once(options.valid_until, text(as<String>(option.arg).sval), option);
  } else if (name == "password") {
    set_once(options.password,
             option.arg ? std::optional(text(as<String>(option.arg).sval)) : std::nullopt, option);
  } else {
    throw unsupported(fmt::format("role option \"{}\"", name)).at(option.location);
  }
}

RoleOptions convert_role_options(const List* list) {
  RoleOptions options;
  for_each<DefElem>(list, [&](const DefElem& option) { add_option(options, option); });
  return options;
}

ast::CreateRole convert_create(const CreateRoleStmt& create) {
  RoleOptions options = convert_role_options(create.options);
  options.login = options.login.value_or(create.stmt_type == ROLESTMT_USER);
  return {create.role, std::move(options)};
}

ast::AlterRoleSetting convert_setting(const VariableSetStmt& set, const char* database) {
  refuse_if(set.kind == VAR_SET_MULTI, "this form of SET for a role or database");
  return {.database = text(database),
          .name = text(set.name),
          .values = map(set.args, value_text),
          .from_current = set.kind == VAR_SET_CURRENT};
}

ast::AlterRoleSetting convert_setting(const AlterRoleSetStmt& alter) {
  ast::AlterRoleSetting setting = convert_setting(*alter.setstmt, alter.database);
  if (alter.role != nullptr) {
    setting.role = convert_role(*alter.role);
  }
  return setting;
}

ast::AlterRoleSetting convert_setting(const AlterDatabaseSetStmt& alter) {
  ast::AlterRoleSetting setting = convert_setting(*alter.setstmt, alter.dbname);
  setting.alters_database = true;
  return setting;
}

ast::GrantRole convert_membership(const GrantRoleStmt& grant) {
  const auto role_name = [](const AccessPriv& role) {
    if (role.priv_name == nullptr || role.cols != nullptr) {
      throw SqlError(sqlstate::kInvalidGrantOperation,
                     "column names cannot be included in GRANT/REVOKE ROLE");
    }
    return text(role.priv_name);
  };
  return {!grant.is_grant, map<AccessPriv>(grant.granted_roles, role_name),
          convert_roles(grant.grantee_roles), grant.admin_opt, convert_grantor(grant.grantor)};
}

ast::Grant::Kind convert_securable(ObjectType type) {
  using Kind = ast::Grant::Kind;
  switch (type) {
    case OBJECT_TABLE:
      return Kind::kTable;
    case OBJECT_SEQUENCE:
      return Kind::kSequence;
    case OBJECT_SCHEMA:
      return Kind::kSchema;
    case OBJECT_DATABASE:
      return Kind::kDatabase;
    case OBJECT_FUNCTION:
    case OBJECT_PROCEDURE:
    case OBJECT_ROUTINE:
      return Kind::kRoutine;
    default:
      throw unsupported(
          "a privilege on anything but tables, sequences, functions, schemas and the database");
  }
}

ast::Grant convert_grant(const GrantStmt& grant) {
  const ast::Grant::Kind kind = convert_securable(grant.objtype);
  const auto object = [](const Node& node) {
    return node.type == T_String ? ast::QualifiedName{.name = as<String>(&node).sval}
                                 : convert_name(as<RangeVar>(&node));
  };
  const auto privilege = [](const AccessPriv& each) {
    return ast::Grant::Privilege{text(each.priv_name), names(each.cols)};
  };
  const auto routine = [&](const Node& node) { return convert_routine_name(grant.objtype, node); };
  const bool names_routines =
      kind == ast::Grant::Kind::kRoutine && grant.targtype == ACL_TARGET_OBJECT;
  return {.revoke = !grant.is_grant,
          .kind = kind,
          .all_in_schemas = grant.targtype == ACL_TARGET_ALL_IN_SCHEMA,
          .objects = map(names_routines ? nullptr : grant.objects, object),
          .routines = map(names_routines ? grant.objects : nullptr, routine),
          .routine_kind = grant.objtype == OBJECT_FUNCTION    ? ast::RoutineKind::kFunction
                          : grant.objtype == OBJECT_PROCEDURE ? ast::RoutineKind::kProcedure
                                                              : ast::RoutineKind::kEither,
          .privileges = grant.privileges != nullptr ? map<AccessPriv>(grant.privileges, privilege)
                                                    : std::vector<ast::Grant::Privilege>(1),
          .grantees = convert_roles(grant.grantees),
          .grant_option = grant.grant_option,
          .cascade = grant.behavior == DROP_CASCADE,
          .grantor = convert_grantor(grant.grantor)};
}

ast::AlterDefaultPrivileges convert_defaults(const AlterDefaultPrivilegesStmt& alter) {
  std::optional<ast::RoleSpecs> roles;
  std::optional<ast::Names> schemas;
  for_each<DefElem>(alter.options, [&](const DefElem& option) {
    if (std::string_view(option.defname) == "roles") {
      set_once(roles, convert_roles(&as<List>(option.arg)), option);
    } else {
      set_once(schemas, names(&as<List>(option.arg)), option);
    }
  });
  return {roles.value_or(ast::RoleSpecs{{ast::RoleSpec::Kind::kCurrent}}),
          schemas.value_or(ast::Names()), convert_grant(*alter.action)};
}

}  // namespace

ast::RoleSpec convert_role(const RoleSpec& role) {
  using Kind = ast::RoleSpec::Kind;
  switch (role.roletype) {
    case ROLESPEC_CSTRING:
      return {Kind::kNamed, role.rolename};
    case ROLESPEC_SESSION_USER:
      return {Kind::kSession};
    case ROLESPEC_PUBLIC:
      return {Kind::kPublic, "public"};
    default:
      return {Kind::kCurrent};
  }
}

std::optional<ast::AccessControl> convert_access_control(const Node& node) {
  switch (node.type) {
    case T_CreateRoleStmt:
      return convert_create(as<CreateRoleStmt>(&node));
    case T_AlterRoleStmt: {
      const auto& alter = as<AlterRoleStmt>(&node);
      return ast::AlterRole{convert_role(*alter.role), convert_role_options(alter.options),
                            alter.action < 0};
    }
    case T_RenameStmt:
      if (const auto& rename = as<RenameStmt>(&node); rename.renameType == OBJECT_ROLE) {
        return ast::RenameRole{rename.subname, rename.newname};
      }
      return std::nullopt;
    case T_AlterRoleSetStmt:
      return convert_setting(as<AlterRoleSetStmt>(&node));
    case T_AlterDatabaseSetStmt:
      return convert_setting(as<AlterDatabaseSetStmt>(&node));
    case T_DropRoleStmt: {
      const auto& drop = as<DropRoleStmt>(&node);
      return ast::DropRole{convert_roles(drop.roles), drop.missing_ok};
    }
    case T_GrantRoleStmt:
      return convert_membership(as<GrantRoleStmt>(&node));
    case T_GrantStmt:
      return convert_grant(as<GrantStmt>(&node));
    case T_AlterDefaultPrivilegesStmt:
      return convert_defaults(as<AlterDefaultPrivilegesStmt>(&node));
    case T_ReassignOwnedStmt: {
      const auto& reassign = as<ReassignOwnedStmt>(&node);
      return ast::ReassignOwned{convert_roles(reassign.roles), convert_role(*reassign.newrole)};
    }
    case T_DropOwnedStmt: {
      const auto& drop = as<DropOwnedStmt>(&node);
      return ast::DropOwned{convert_roles(drop.roles), drop.behavior == DROP_CASCADE};
    }
    default:
      return std::nullopt;
  }
}

}  // namespace baton::sql::raw_tree
