// GRANT and REVOKE on tables, columns, sequences, routines, schemas and the database.
#include <algorithm>
#include <bit>
#include <map>

#include "sql/bind/bind.h"
#include "sql/bind/routine_names.h"
#include "sql/roles/role_rows.h"

namespace baton::sql::roles {
namespace {

using catalog::Access;
using catalog::Acl;
using catalog::ColumnPosition;
using catalog::Privileges;
using catalog::Securable;
using catalog::Table;

constexpr SqlState kPrivilegeNotRevoked{"01006"};
constexpr SqlState kPrivilegeNotGranted{"01007"};

struct Target {
  Oid oid;
  Securable kind;
  std::string_view noun;
  std::string_view name;
  const Table* table = nullptr;
};

Target target_of(const Table& table) {
  if (table.kind == catalog::TableKind::kSystem) {
    throw unsupported("changing the privileges on a system table");
  }
  return {table.oid, catalog::securable_of(table),
          table.kind == catalog::TableKind::kSequence ? "sequence" : "table", table.name, &table};
}

Target target_of(const catalog::Routine& routine) {
  return {routine.oid, Securable::kRoutine, routine.kind_name(), routine.name};
}

const catalog::Schema& find_schema(const catalog::Catalog& catalog, std::string_view name) {
  const catalog::Schema* schema = catalog.find_schema(name);
  if (schema == nullptr) {
    throw ddl::no_such_schema(name);
  }
  if (schema->oid == catalog::kSystemSchema || schema->oid == catalog::kInformationSchema) {
    throw unsupported("changing the privileges on a system schema");
  }
  return *schema;
}

std::vector<Target> find_targets(Edit& edit, const catalog::Catalog& catalog,
                                 const ast::Grant& statement, const ast::QualifiedName& name) {
  const Securable kind = securable_of(statement);
  if (kind == Securable::kDatabase) {
    require_database(edit, name.name);
    return {{catalog::kDatabase, kind, "database", name.name}};
  }
  if (kind == Securable::kSchema) {
    return {{find_schema(catalog, name.name).oid, kind, "schema", name.name}};
  }
  if (!statement.all_in_schemas) {
    const Table& table = edit.resolve_table(catalog, name);
    if (kind == Securable::kSequence && table.kind != catalog::TableKind::kSequence) {
      throw SqlError(sqlstate::kWrongObjectType, "\"{}\" is not a sequence", table.name);
    }
    return {target_of(table)};
  }
  const catalog::Schema& schema = find_schema(catalog, name.name);
  edit.authority(catalog).require(schema, catalog::kUsage);
  edit.depend_on_all();
  std::vector<Target> targets;
  for (const catalog::Routine& routine : catalog.routines()) {
    const auto other_kind =
        routine.is_procedure ? ast::RoutineKind::kFunction : ast::RoutineKind::kProcedure;
    if (kind == Securable::kRoutine && routine.schema == schema.oid &&
        statement.routine_kind != other_kind) {
      targets.push_back(target_of(routine));
    }
  }
  for (const catalog::TablePtr& table : catalog.tables()) {
    if (table->schema == schema.oid && catalog::securable_of(*table) == kind && !table->is_type()) {
      targets.push_back(target_of(*table));
    }
  }
  return targets;
}

// One statement's change to one object.
class Change {
 public:
  Change(Edit& edit, const ast::Grant& statement, const Target& target)
      : edit_(edit), statement_(statement), target_(target) {
    for (const ast::Grant::Privilege& privilege : statement.privileges) {
      add(privilege);
    }
  }

  void run() {
    // A role that can change nothing takes no lock, with which it could hold up a REVOKE.
    Access unlocked = edit_.catalog()->rights().access(target_.oid);
    const std::vector<Oid> grantees = read_grantees(edit_, statement_);
    if (change(unlocked, grantees)) {
      Access access = ddl::lock_access(edit_, target_.oid);
      require_not_dropped();
      change(access, grantees);
      ddl::save_access(edit_, access);
    }
    for (const SqlError& warning : warnings_) {
      edit_.context().warning(warning);
    }
  }

 private:
  struct Grantor {
    Oid role;
    Privileges grantable;
  };

  void add(const ast::Grant::Privilege& privilege) {
    asks_for_all_ = privilege.name.empty();
    if (privilege.columns.empty()) {
      wanted_ |= read_privilege(privilege, catalog::all_privileges(target_.kind), target_.noun);
      return;
    }
    if (target_.kind != Securable::kTable) {
      throw SqlError(sqlstate::kInvalidGrantOperation,
                     "column privileges are only valid for relations");
    }
    for (const std::string& name : privilege.columns) {
      wanted_on_columns_[ddl::require_column(*target_.table, name)] |=
          read_privilege(privilege, catalog::kColumnPrivileges, "column");
    }
  }

  void require_not_dropped() const {
    const CatalogPtr newest = edit_.catalog();
    if (target_.kind != Securable::kDatabase && newest->find_table(target_.oid) == nullptr &&
        newest->find_schema(target_.oid) == nullptr &&
        newest->find_routine(target_.oid) == nullptr) {
      throw catalog::outdated_shape(target_.name);
    }
  }

  // The owner for whoever has its privileges. Otherwise the inherited role that can grant the most.
  static Grantor best_grantor(const catalog::Authority& actor, Oid owner, const Acl& acl,
                              Privileges wanted) {
    if (actor.has_privileges_of(owner)) {
      return {owner, wanted};
    }
    Grantor best{actor.role().oid, 0};
    for (const Oid role : actor.inherited()) {
      const Privileges grantable = catalog::grantable_by(acl, role) & wanted;
      if (std::popcount(grantable) > std::popcount(best.grantable)) {
        best = {role, grantable};
      }
    }
    return best;
  }

  void report_shortfall(Privileges wanted, Privileges grantable, Privileges held) {
    if (grantable == 0 && held == 0) {
      throw catalog::permission_denied(target_.noun, target_.name);
    }
    if (grantable == 0 || (grantable != wanted && !asks_for_all_)) {
      warnings_.push_back(SqlError(statement_.revoke ? kPrivilegeNotRevoked : kPrivilegeNotGranted,
                                   "{} privileges {} for \"{}\"", grantable == 0 ? "no" : "not all",
                                   statement_.revoke ? "could be revoked" : "were granted",
                                   target_.name));
    }
  }

  // Returns whether the current role could grant any of it.
  bool change(Access& access, const std::vector<Oid>& grantees) {
    const CatalogPtr newest = edit_.catalog();
    const catalog::Authority& actor = edit_.authority(*newest);
    warnings_.clear();
    bool changed = false;
    const auto change_list = [&](Acl& acl, const Acl& options, Privileges wanted) {
      const Grantor grantor = best_grantor(actor, access.owner, options, wanted);
      for (const Oid grantee : grantees) {
        apply(acl, statement_, grantee, grantor.role, grantor.grantable);
      }
      changed = changed || grantor.grantable != 0;
      return grantor.grantable;
    };
    Acl acl = access.acl_or_initial(target_.kind);
    if (wanted_ != 0) {
      report_shortfall(wanted_, change_list(acl, acl, wanted_),
                       actor.held(target_.oid, target_.kind));
      access.acl = acl;
    }
    for (const auto& [column, wanted] : wanted_on_columns_) {
      access.columns.resize(std::max<std::size_t>(access.columns.size(), column + 1));
      Acl options = acl;
      options.insert(options.end(), access.columns[column].begin(), access.columns[column].end());
      report_shortfall(wanted, change_list(access.columns[column], options, wanted),
                       actor.held(*target_.table, column));
    }
    if (statement_.revoke) {
      for (Acl& column : access.columns) {
        change_list(column, acl, wanted_ & catalog::kColumnPrivileges);
      }
      revoke_dependent(access);
    }
    return changed;
  }

  void revoke_dependent(Access& access) const {
    bool found = access.acl && catalog::remove_unfounded(*access.acl, access.owner);
    for (Acl& column : access.columns) {
      found |= catalog::remove_unfounded(column, access.owner, access.acl.value_or(Acl()));
    }
    if (found && !statement_.cascade) {
      throw SqlError(sqlstate::kDependentObjectsStillExist, "dependent privileges exist")
          .with_hint("Use CASCADE to revoke them too.");
    }
  }

  Edit& edit_;
  const ast::Grant& statement_;
  const Target& target_;
  Privileges wanted_ = 0;
  std::map<ColumnPosition, Privileges> wanted_on_columns_;
  bool asks_for_all_ = false;
  std::vector<SqlError> warnings_;
};

}  // namespace

Securable securable_of(const ast::Grant& statement) {
  return static_cast<Securable>(statement.kind);
}

Privileges read_privilege(const ast::Grant::Privilege& privilege, Privileges allowed,
                          std::string_view kind) {
  if (privilege.name.empty()) {
    return allowed;
  }
  const std::optional<Privileges> found = catalog::find_privilege(privilege.name);
  if (!found) {
    throw SqlError(sqlstate::kSyntaxError, "unrecognized privilege type \"{}\"", privilege.name);
  }
  if ((*found & allowed) == 0) {
    throw SqlError(sqlstate::kInvalidGrantOperation, "invalid privilege type {} for {}",
                   catalog::privilege_name(*found), kind);
  }
  return *found;
}

std::vector<Oid> read_grantees(Edit& edit, const ast::Grant& statement) {
  std::vector<Oid> grantees;
  for (const ast::RoleSpec& role : statement.grantees) {
    const bool is_public = role.kind == ast::RoleSpec::Kind::kPublic;
    if (is_public && statement.grant_option && !statement.revoke) {
      throw SqlError(sqlstate::kInvalidGrantOperation,
                     "grant options can only be granted to roles");
    }
    grantees.push_back(is_public ? catalog::kPublicRole
                                 : ddl::rely_on_role(edit, ddl::find_role(edit, role)));
  }
  return grantees;
}

void apply(Acl& acl, const ast::Grant& statement, Oid grantee, Oid grantor, Privileges privileges) {
  catalog::Grant grant{grantee, grantor, privileges,
                       statement.grant_option ? privileges : Privileges{}};
  if (!statement.revoke) {
    add_grant(acl, grant);
    return;
  }
  grant.privileges &= ~grant.grantable;  // REVOKE GRANT OPTION FOR leaves the privilege.
  remove_grant(acl, grant);
}

void run(Edit& edit, const ast::Grant& statement) {
  if (statement.grantor &&
      ddl::find_role(edit, *statement.grantor) != edit.context().facts.current_role()) {
    throw SqlError(sqlstate::kFeatureNotSupported, "grantor must be current user");
  }
  const CatalogPtr newest = edit.catalog();
  read_grantees(edit, statement);  // Even if the schemas are empty.
  for (const ast::RoutineName& name : statement.routines) {
    const catalog::SearchPath path = edit.context().facts.search_path();
    require_may_name(edit.authority(*newest), name.name.schema, *newest);
    edit.depend_on_routines(name.name.name);
    const catalog::Routine* routine = find_routine(name, *newest, path);
    if (routine == nullptr) {
      throw no_such_routine(name, *newest, path);
    }
    const Target target = target_of(*routine);
    Change(edit, statement, target).run();
  }
  for (const ast::QualifiedName& name : statement.objects) {
    for (const Target& target : find_targets(edit, *newest, statement, name)) {
      Change(edit, statement, target).run();
    }
  }
  if (statement.revoke && statement.all_in_schemas && !statement.grant_option &&
      securable_of(statement) != Securable::kSequence) {
    Privileges privileges = 0;
    for (const ast::Grant::Privilege& privilege : statement.privileges) {
      const Privileges all = catalog::all_privileges(securable_of(statement));
      if (privilege.columns.empty()) {
        privileges |= privilege.name.empty()
                          ? all
                          : catalog::find_privilege(privilege.name).value_or(0) & all;
      }
    }
    for (const Oid grantee : read_grantees(edit, statement)) {
      revoke_from_dropped(edit, grantee, privileges);
    }
  }
}

}  // namespace baton::sql::roles
