// Statements about roles and privileges.
#pragma once

#include "sql/ast/routines.h"

namespace baton::sql::ast {

struct RoleSpec {
  friend bool operator==(const RoleSpec&, const RoleSpec&) = default;

  enum class Kind { kNamed, kCurrent, kSession, kPublic };
  Kind kind = Kind::kNamed;
  std::string name;
};
using RoleSpecs = std::vector<RoleSpec>;

// An absent field was not mentioned.
struct RoleOptions {
  friend bool operator==(const RoleOptions&, const RoleOptions&) = default;

  std::optional<bool> superuser;
  std::optional<bool> inherit;
  std::optional<bool> create_role;
  std::optional<bool> create_database;
  std::optional<bool> login;
  std::optional<bool> replication;
  std::optional<bool> bypass_row_security;
  std::optional<int> connection_limit;
  std::optional<std::string> valid_until;
  std::optional<std::optional<std::string>> password;  // Holds nothing for PASSWORD NULL.
  std::optional<RoleSpecs> in_roles;
  std::optional<RoleSpecs> members;
  std::optional<RoleSpecs> admins;
};

struct CreateRole {
  std::string name;
  RoleOptions options;
};

struct AlterRole {
  RoleSpec role;
  RoleOptions options;
  bool drops_members = false;  // ALTER GROUP ... DROP USER.
};

struct RenameRole {
  std::string name;
  std::string new_name;
};

// ALTER ROLE ... SET, or ALTER DATABASE ... SET.
struct AlterRoleSetting {
  std::optional<RoleSpec> role;     // Nothing for all roles.
  std::string database;             // Empty if none was given.
  std::string name;                 // Empty for RESET ALL.
  std::vector<std::string> values;  // Empty for RESET.
  bool from_current = false;
  bool alters_database = false;
};

struct DropRole {
  RoleSpecs roles;
  bool if_exists = false;
};

struct GrantRole {
  bool revoke = false;
  Names roles;
  RoleSpecs members;
  bool admin_option = false;
  std::optional<RoleSpec> grantor;
};

struct Grant {
  enum class Kind { kTable, kSequence, kSchema, kDatabase, kRoutine };
  struct Privilege {
    std::string name;  // Empty for ALL.
    Names columns;
  };
  bool revoke = false;
  Kind kind = Kind::kTable;
  bool all_in_schemas = false;  // Then `objects` are schemas.
  std::vector<QualifiedName> objects;
  std::vector<RoutineName> routines;                // In their place.
  RoutineKind routine_kind = RoutineKind::kEither;  // That ALL ... IN SCHEMA takes.
  std::vector<Privilege> privileges;
  RoleSpecs grantees;
  bool grant_option = false;
  bool cascade = false;
  std::optional<RoleSpec> grantor;
};

struct AlterDefaultPrivileges {
  RoleSpecs roles;
  Names schemas;
  Grant grant;
};

struct ReassignOwned {
  RoleSpecs roles;
  RoleSpec new_owner;
};

struct DropOwned {
  RoleSpecs roles;
  bool cascade = false;
};

using AccessControl =
    std::variant<CreateRole, AlterRole, RenameRole, AlterRoleSetting, DropRole, GrantRole, Grant,
                 AlterDefaultPrivileges, ReassignOwned, DropOwned>;

}  // namespace baton::sql::ast
