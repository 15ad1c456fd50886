#include "cli/dump/privileges.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "cli/dump/login_settings.h"
#include "cli/dump/routines.h"
#include "cli/dump/sql_text.h"

namespace baton::cli {
namespace {

constexpr std::string_view kBootstrapRole = "10";
constexpr std::string_view kUserSchema =
    "n.nspname NOT LIKE 'pg\\_%' AND n.nspname <> 'information_schema'";

std::string flag(const std::string& value, std::string_view attribute) {
  return fmt::format(" {}{}", value == "t" ? "" : "NO", attribute);
}

// One row of aclexplode(), with the roles as SQL names them.
struct Grant {
  std::string grantor;
  std::string grantee;
  std::string privilege;
  bool grantable = false;

  std::string sql(std::string_view columns, std::string_view object) const {
    return fmt::format("GRANT {}{} ON {} TO {}{}", privilege, columns, object, grantee,
                       grantable ? " WITH GRANT OPTION" : "");
  }
};

// A grant that was passed on must follow the one that allowed it.
void sort_by_origin(std::vector<Grant>& grants, const std::string& owner) {
  for (auto next = grants.begin(); next != grants.end(); ++next) {
    const auto ready = std::find_if(next, grants.end(), [&](const Grant& grant) {
      return grant.grantor == owner || std::any_of(grants.begin(), next, [&](const Grant& given) {
               return given.grantable && given.grantee == grant.grantor &&
                      given.privilege == grant.privilege;
             });
    });
    if (ready != grants.end()) {
      std::rotate(next, ready, ready + 1);
    }
  }
}

class PrivilegeReader {
 public:
  PrivilegeReader(Connection& connection, Schema& schema)
      : connection_(connection),
        owners_(schema.owners),
        roles_(schema.definitions.roles),
        out_(schema.definitions.privileges),
        database_(schema.definitions.database_privileges) {}

  void read() {
    read_roles();
    read_memberships();
    read_role_settings();
    read_database();
    read_schemas();
    read_types();
    read_routines();
    read_relations();
    read_columns();
    read_defaults();
  }

 private:
  void add(std::string sql) { out_.emplace_back(std::move(sql), subject_); }

  // Makes what is added next belong to the relation. False if that is not dumped.
  bool turn_to(const std::string& relation) {
    const auto owner = owners_.find(relation);
    if (owner != owners_.end()) {
      subject_ = {owner->second};
    }
    return owner != owners_.end();
  }

  void read_roles() {
    const bool is_superuser = connection_.query_row("SHOW is_superuser")[0] == "on";
    bool has_logins = false;
    for (const Row& row : connection_.query(fmt::format(
             "SELECT oid, rolname, rolsuper, rolinherit, rolcreaterole, rolcreatedb, rolcanlogin, "
             "rolreplication, rolbypassrls, rolconnlimit, rolvaliduntil, rolpassword "
             "FROM pg_catalog.{} ORDER BY oid",
             is_superuser ? "pg_authid" : "pg_roles"))) {
      const std::string name = row[0] == kBootstrapRole ? "SESSION_USER" : quote_identifier(row[1]);
      names_[row[0]] = name;
      if (row[0] == kBootstrapRole || row[1].starts_with("pg_")) {
        continue;
      }
      std::string sql =
          "CREATE ROLE " + name + flag(row[2], "SUPERUSER") + flag(row[3], "INHERIT") +
          flag(row[4], "CREATEROLE") + flag(row[5], "CREATEDB") + flag(row[6], "LOGIN") +
          flag(row[7], "REPLICATION") + flag(row[8], "BYPASSRLS") + " CONNECTION LIMIT " + row[9];
      sql += row[10].empty() ? "" : " VALID UNTIL " + quote_literal(row[10]);
      sql += is_superuser && !row[11].empty() ? " PASSWORD " + quote_literal(row[11]) : "";
      places_[row[0]] = roles_.size();
      roles_.push_back({row[1], sql});
      has_logins = has_logins || row[6] == "t";
    }
    if (has_logins && !is_superuser) {
      fmt::print(stderr, "note: only a superuser's dump has the roles' passwords\n");
    }
  }

  void add_to_role(const std::string& oid, std::string sql) {
    if (const auto place = places_.find(oid); place != places_.end()) {
      roles_[place->second].once_all_exist.push_back(std::move(sql));
    }
  }

  void read_memberships() {
    for (const Row& row : connection_.query(
             "SELECT member, roleid, admin_option, pg_catalog.pg_get_userbyid(roleid) "
             "FROM pg_catalog.pg_auth_members")) {
      add_to_role(row[0],
                  fmt::format("GRANT {} TO {}{}", quote_identifier(row[3]), names_.at(row[0]),
                              row[2] == "t" ? " WITH ADMIN OPTION" : ""));
    }
  }

  void read_role_settings() {
    for (const Row& row :
         connection_.query("SELECT setrole, setdatabase, pg_catalog.unnest(setconfig) "
                           "FROM pg_catalog.pg_db_role_setting WHERE setrole <> 0 AND (setdatabase "
                           "= 0 OR setdatabase = "
                           "(SELECT oid FROM pg_catalog.pg_database WHERE datname = "
                           "pg_catalog.current_database()))")) {
      if (row[0] == kBootstrapRole) {
        fmt::print(stderr, "left out a setting of the first superuser: {}\n",
                   row[2].substr(0, row[2].find('=')));
      }
      const std::string place = row[1] == "0" ? "" : fmt::format(" IN {}", kDatabaseMark);
      add_to_role(row[0], setting_statement("ROLE " + names_.at(row[0]) + place, row[2]));
    }
  }

  std::vector<Grant> grants_in(const std::string& acl) {
    std::vector<Grant> grants;
    for (const Row& row : connection_.query(
             fmt::format("SELECT * FROM pg_catalog.aclexplode(NULLIF({}, '{{}}')::aclitem[])",
                         quote_literal(acl)))) {
      if (row[2] != "MAINTAIN") {  // PostgreSQL 17's. Anyone may VACUUM here.
        grants.push_back({names_.at(row[0]), names_.at(row[1]), row[2], row[3] == "t"});
      }
    }
    return grants;
  }

  void add_grants(const std::string& object, const std::string& owner, const std::string& acl,
                  std::string_view columns = "") {
    std::vector<Grant> grants = grants_in(acl);
    sort_by_origin(grants, owner);
    for (const Grant& grant : grants) {
      const std::string sql = grant.sql(columns, object);
      add(grant.grantor == owner ? sql
                                 : fmt::format("SET ROLE {}; {}; RESET ROLE", grant.grantor, sql));
    }
  }

  // An empty `acl` is NULL, for the privileges that an object starts with.
  void replace_grants(const std::string& object, const std::string& owner, const std::string& acl) {
    if (!acl.empty()) {
      add(fmt::format("REVOKE ALL ON {} FROM PUBLIC, {}", object, owner));
      add_grants(object, owner, acl);
    }
  }

  // It comes first, so that all that is in `out_` is the database's.
  void read_database() {
    const Row row = connection_.query_row(
        "SELECT datdba, datacl FROM pg_catalog.pg_database "
        "WHERE datname = pg_catalog.current_database()");
    replace_grants(kDatabaseMark, names_.at(row[0]), row[1]);
    database_.swap(out_);
  }

  void read_schemas() {
    for (const Row& row : connection_.query(fmt::format(
             "SELECT nspname, nspowner, nspacl FROM pg_catalog.pg_namespace n WHERE {} "
             "AND (nspname <> 'public' OR nspacl::text IS DISTINCT FROM "
             "'{{pg_database_owner=UC/pg_database_owner,=U/pg_database_owner}}') ORDER BY oid",
             kUserSchema))) {
      subject_ = {{row[0]}};
      const std::string schema = "SCHEMA " + quote_identifier(row[0]);
      if (row[1] != kBootstrapRole || row[0] == "public") {
        add(fmt::format("ALTER {} OWNER TO {}", schema, names_.at(row[1])));
      }
      replace_grants(schema, names_.at(row[1]), row[2]);
      if (row[0] == "public" && row[2].empty()) {  // It was made anew, and the target's is open.
        add(kClosePublicSchema);
      }
    }
  }

  // Baton lets anyone use a type, so a restore there refuses one whose grants were changed.
  void read_types() {
    for (const Row& row : connection_.query(fmt::format(
             "SELECT nspname, typname, typowner, typacl FROM pg_catalog.pg_type t "
             "JOIN pg_catalog.pg_namespace n ON n.oid = typnamespace "
             "WHERE {} AND {} AND (typtype IN ('e', 'd') OR typrelid IN (SELECT oid FROM "
             "pg_catalog.pg_class WHERE relkind = 'c')) ORDER BY t.oid",
             kUserSchema, is_not_of_extension("t")))) {
      subject_ = {{row[0]}};
      const std::string type = "TYPE " + quote_identifier(row[0]) + "." + quote_identifier(row[1]);
      if (row[2] != kBootstrapRole) {
        add(fmt::format("ALTER {} OWNER TO {}", type, names_.at(row[2])));
      }
      replace_grants(type, names_.at(row[2]), row[3]);
    }
  }

  void read_routines() {
    for (const Row& row : connection_.query(fmt::format(
             "SELECT nspname, proname, proowner, proacl, "
             "pg_catalog.pg_get_function_identity_arguments(p.oid), extname "
             "FROM pg_catalog.pg_proc p JOIN pg_catalog.pg_namespace n ON n.oid = pronamespace "
             "LEFT JOIN pg_catalog.pg_depend ON classid = 1255 AND objid = p.oid AND deptype = 'e' "
             "LEFT JOIN pg_catalog.pg_extension e ON e.oid = refobjid "
             "WHERE {} AND ({} OR extname IS NOT NULL) ORDER BY p.oid",
             kUserSchema, kCarriedRoutine))) {
      if (!row[5].empty() && !is_carried_extension(row[5])) {
        continue;
      }
      subject_ = {{row[0]}};
      const std::string routine = fmt::format("ROUTINE {}.{}({})", quote_identifier(row[0]),
                                              quote_identifier(row[1]), row[4]);
      if (row[2] != kBootstrapRole && row[5].empty()) {
        add(fmt::format("ALTER {} OWNER TO {}", routine, names_.at(row[2])));
      }
      replace_grants(routine, names_.at(row[2]), row[3]);
    }
  }

  // Tables come first, since they hand over the sequences that belong to them.
  void read_relations() {
    for (const Row& row : connection_.query(fmt::format(
             "SELECT nspname, relname, relowner, relacl, c.oid FROM pg_catalog.pg_class c "
             "JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace "
             "WHERE {} AND relkind IN ('r', 'p', 'v', 'm', 'S') ORDER BY relkind = 'S', c.oid",
             kUserSchema))) {
      if (!turn_to(row[4])) {
        continue;
      }
      const std::string name = quote_identifier(row[0]) + "." + quote_identifier(row[1]);
      if (row[2] != kBootstrapRole) {
        add(fmt::format("ALTER TABLE {} OWNER TO {}", name, names_.at(row[2])));
      }
      replace_grants(name, names_.at(row[2]), row[3]);
    }
  }

  void read_columns() {
    for (const Row& row : connection_.query(fmt::format(
             "SELECT nspname, relname, relowner, attacl, attname, c.oid FROM "
             "pg_catalog.pg_attribute "
             "JOIN pg_catalog.pg_class c ON c.oid = attrelid "
             "JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace "
             "WHERE {} AND attacl IS NOT NULL AND NOT attisdropped ORDER BY c.oid, attnum",
             kUserSchema))) {
      if (!turn_to(row[5])) {
        continue;
      }
      add_grants(quote_identifier(row[0]) + "." + quote_identifier(row[1]), names_.at(row[2]),
                 row[3], " (" + quote_identifier(row[4]) + ")");
    }
  }

  void read_defaults() {
    for (const Row& row : connection_.query(
             "SELECT defaclrole, nspname, defaclacl, CASE defaclobjtype WHEN 'r' THEN 'TABLES' "
             "WHEN 'S' THEN 'SEQUENCES' WHEN 'f' THEN 'FUNCTIONS' ELSE 'SCHEMAS' END FROM "
             "pg_catalog.pg_default_acl d "
             "LEFT JOIN pg_catalog.pg_namespace n ON n.oid = defaclnamespace "
             "WHERE defaclobjtype IN ('r', 'S', 'n', 'f') ORDER BY d.oid")) {
      subject_ = row[1].empty() ? std::vector<Object>() : std::vector<Object>{{row[1]}};
      const std::string& role = names_.at(row[0]);
      const std::string alter =
          fmt::format("ALTER DEFAULT PRIVILEGES FOR ROLE {}{} ", role,
                      row[1].empty() ? "" : " IN SCHEMA " + quote_identifier(row[1]));
      add(fmt::format("{}REVOKE ALL ON {} FROM {}{}", alter, row[3],
                      row[3] == "FUNCTIONS" ? "PUBLIC, " : "", role));
      for (const Grant& grant : grants_in(row[2])) {
        add(alter + grant.sql("", row[3]));
      }
    }
  }

  Connection& connection_;
  const Owners& owners_;
  std::vector<RoleDefinition>& roles_;
  Steps& out_;
  Steps& database_;
  std::vector<Object> subject_;
  std::map<std::string, std::string> names_{{"0", "PUBLIC"}};  // By OID.
  std::map<std::string, std::size_t> places_;                  // In roles_, by OID.
};

}  // namespace

void read_privileges(Connection& connection, Schema& schema) {
  PrivilegeReader(connection, schema).read();
}

}  // namespace baton::cli
