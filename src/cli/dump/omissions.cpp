#include "cli/dump/omissions.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <stdexcept>

#include "catalog/extensions.h"
#include "cli/dump/routines.h"

namespace baton::cli {
namespace {

// Each gives a name, the table that the thing belongs to or else its schema, and an OID to skip.
// Catalog rows are read as JSON where their columns depend on PostgreSQL's version.
constexpr std::array kQueries{
    R"(SELECT 'foreign table ' || oid::regclass, oid, 0, oid FROM pg_class WHERE relkind = 'f')",

    R"(SELECT DISTINCT 'disabled constraints on ' || tgrelid::regclass, tgrelid, 0, 0
       FROM pg_trigger WHERE tgisinternal AND tgenabled IN ('D', 'R'))",
    R"(SELECT format('rule %I on %s', rulename, ev_class::regclass), ev_class, 0, 0
       FROM pg_rewrite WHERE rulename <> '_RETURN' AND ev_enabled <> 'O')",
    R"(SELECT format('option %s of %s', option_name, oid::regclass), oid, 0, 0
       FROM pg_class, pg_options_to_table(reloptions) WHERE relkind = 'v' AND
         CASE option_name WHEN 'check_option' THEN true ELSE option_value::boolean END)",
    R"(SELECT format('inheritance of %s from %s', inhrelid::regclass, inhparent::regclass),
         side, 0, 0
       FROM pg_inherits JOIN pg_class c ON c.oid = inhparent,
         unnest(ARRAY[inhrelid, inhparent]) side WHERE c.relkind IN ('r', 'f'))",
    R"(SELECT 'collation of ' || name, relation, home, 0 FROM (
         SELECT format('%s.%I', attrelid::regclass, attname) AS name, attcollation AS used,
           CASE WHEN relkind <> 'c' THEN attrelid END AS relation, relnamespace AS home
         FROM pg_attribute JOIN pg_class c ON c.oid = attrelid
         WHERE relkind IN ('r', 'p', 'c') AND NOT attisdropped
         UNION ALL SELECT oid::regtype::text, typcollation, NULL, typnamespace FROM pg_type
         WHERE typtype = 'd') o JOIN pg_collation l ON l.oid = used
       WHERE l.oid >= 16384 OR collname NOT IN ('default', 'C', 'POSIX', 'ucs_basic'))",
    R"(SELECT 'privileges on language ' || lanname, 0, 0, 0 FROM pg_language
       WHERE lanname IN ('sql', 'plpgsql') AND NOT has_language_privilege('public', oid, 'USAGE'))",
    R"(SELECT 'collation of the database', 0, 0, 0 FROM pg_database d
       WHERE datname = current_database() AND CASE to_jsonb(d) ->> 'datlocprovider'
         WHEN 'i' THEN true WHEN 'b' THEN false ELSE datcollate !~* '^(C|POSIX|C\.utf-?8)$' END)",
    R"(SELECT 'encoding of the database', 0, 0, 0 WHERE getdatabaseencoding() <> 'UTF8')",
    R"(SELECT 'connection limit of the database', 0, 0, 0 FROM pg_database
       WHERE datname = current_database() AND datconnlimit >= 0)",
    R"(SELECT format('constraint %I on %s', conname, conrelid::regclass), conrelid, 0, skipped
       FROM pg_constraint k,
         unnest(ARRAY['constraint ' || oid, CASE WHEN contype <> 'f' THEN conindid::text END]) skipped
       WHERE to_jsonb(k) @> '{"conperiod": true}' OR
         to_jsonb(k) @> '{"conenforced": false}')",
    R"(SELECT 'index ' || indexrelid::regclass, indrelid, 0, indexrelid FROM pg_index
       WHERE indisvalid AND NOT indisexclusion AND indexrelid >= 16384 AND EXISTS (
         SELECT FROM pg_opclass o JOIN pg_am a ON a.oid = opcmethod
         WHERE o.oid = ANY (indclass) AND (amname NOT IN ('btree', 'gin') OR
           NOT opcdefault AND opcname NOT IN ('jsonb_path_ops', 'gin_trgm_ops'))))",

    R"(SELECT (i).type || ' ' || (i).identity, 0, home, 0 FROM (
         SELECT pg_identify_object(tableoid, oid, 0) AS i, home FROM (
           SELECT tableoid, oid, pronamespace AS home FROM pg_proc
             WHERE prokind = 'w' OR prokind = 'a' AND oid NOT IN (SELECT aggfnoid FROM pg_aggregate
               WHERE aggkind = 'n' AND NOT aggfinalextra) OR prokind <> 'a' AND
               prolang NOT IN (SELECT oid FROM pg_language WHERE lanname IN ('sql', 'plpgsql'))
           UNION ALL SELECT tableoid, oid, typnamespace FROM pg_type t
             WHERE typtype NOT IN ('m', 'e', 'c', 'd') AND
               NOT EXISTS (SELECT FROM pg_type WHERE typarray = t.oid)
           UNION ALL SELECT tableoid, oid, oprnamespace FROM pg_operator
           UNION ALL SELECT tableoid, oid, opcnamespace FROM pg_opclass
           UNION ALL SELECT tableoid, oid, collnamespace FROM pg_collation
           UNION ALL SELECT tableoid, oid, connamespace FROM pg_conversion
           UNION ALL SELECT tableoid, oid, cfgnamespace FROM pg_ts_config
           UNION ALL SELECT tableoid, oid, dictnamespace FROM pg_ts_dict
           UNION ALL SELECT tableoid, oid, 0 FROM pg_cast
           UNION ALL SELECT tableoid, oid, 0 FROM pg_foreign_server
           UNION ALL SELECT tableoid, oid, 0 FROM pg_publication) o
         WHERE oid >= 16384 AND NOT EXISTS (SELECT FROM pg_depend
           WHERE classid = o.tableoid AND objid = o.oid AND deptype IN ('e', 'i'))) named)",
    R"(SELECT 'subscription ' || quote_ident(subname), 0, 0, 0 FROM pg_subscription
       WHERE subdbid = (SELECT oid FROM pg_database WHERE datname = current_database()))",
    R"(SELECT 'large objects', 0, 0, 0 WHERE EXISTS (SELECT FROM pg_largeobject_metadata))",
    R"(SELECT 'security labels', 0, 0, 0 WHERE EXISTS (SELECT FROM pg_seclabel))",
    R"(SELECT format('setting %s of role %s', split_part(setting, '=', 1), setrole::regrole), 0, 0, 0
       FROM pg_db_role_setting, unnest(setconfig) setting
       WHERE setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database())) AND
         setrole <> 0 AND (setrole = 10 OR setting ~* '^plpgsql\.(variable_conflict|extra_errors)='))",
    R"(SELECT format('options of membership of %s in %s', member::regrole, roleid::regrole), 0, 0, 0
       FROM pg_auth_members m JOIN pg_roles r ON r.oid = member
       WHERE member >= 16384 AND (to_jsonb(m) @> '{"set_option": false}' OR
         to_jsonb(m) @> jsonb_build_object('inherit_option', NOT rolinherit)))",
    R"(SELECT 'privileges on ' || (pg_identify_object(o.tableoid, o.oid, 0)).identity, 0, 0, 0
       FROM (SELECT tableoid, oid, relacl AS acl FROM pg_class WHERE relnamespace = 11
         UNION ALL SELECT tableoid, oid, proacl FROM pg_proc WHERE pronamespace = 11
         UNION ALL SELECT tableoid, oid, nspacl FROM pg_namespace WHERE oid = 11) o
       LEFT JOIN pg_init_privs ON classoid = o.tableoid AND objoid = o.oid AND objsubid = 0
       WHERE acl IS NOT NULL AND NOT coalesce(acl @> initprivs AND acl <@ initprivs, false))",
    R"(SELECT 'privileges on ' || name, 0, 0, 0 FROM (
         SELECT oid::regclass::text AS name, relacl AS acl FROM pg_class
           WHERE relnamespace = to_regnamespace('information_schema')
         UNION ALL SELECT nspname, nspacl FROM pg_namespace WHERE nspname = 'information_schema'
         UNION ALL SELECT oid::regprocedure::text, proacl FROM pg_proc
           WHERE pronamespace = to_regnamespace('information_schema')) o
       WHERE acl IS NOT NULL AND NOT EXISTS (SELECT FROM aclexplode(acl) WHERE grantee = 0))",
};

// What belongs to an extension, or to a relation that cannot be dumped, goes with that.
constexpr std::string_view kWithOwners = R"(
    SELECT f.name, n.nspname, c.relname, f.skipped
    FROM ({}) f (name, relation, home, skipped)
      LEFT JOIN pg_class c ON c.oid = f.relation
      LEFT JOIN pg_namespace n ON n.oid = coalesce(c.relnamespace, f.home)
    WHERE c.oid IS NULL OR n.nspname !~ '^pg_' AND n.nspname <> 'information_schema' AND
      (c.relkind IN ('r', 'v', 'p', 'm') OR c.oid::text = f.skipped::text))";

// PostgreSQL lets a table's key adopt a partition's that is checked later. In Baton the table's own
// timing holds in every partition.
constexpr const char* kLaterParts = R"(
    SELECT format('constraint %I on %s', k.conname, k.conrelid::regclass), k.oid, k.conindid,
      n.nspname, c.relname, m.nspname, root.relname
    FROM pg_constraint k JOIN pg_class c ON c.oid = k.conrelid
      JOIN pg_namespace n ON n.oid = c.relnamespace
      JOIN pg_index whole ON whole.indexrelid = pg_partition_root(k.conindid)
      JOIN pg_class root ON root.oid = whole.indrelid
      JOIN pg_namespace m ON m.oid = root.relnamespace
    WHERE k.contype <> 'f' AND k.condeferrable AND (whole.indimmediate OR k.condeferred AND
      NOT EXISTS (SELECT FROM pg_constraint WHERE conindid = whole.indexrelid AND contype <> 'f' AND
        condeferred)))";

constexpr const char* kExtensionMembers =
    "SELECT objid FROM pg_depend WHERE classid = 'pg_class'::regclass AND deptype = 'e' AND "
    "objid NOT IN (SELECT unnest(extconfig) FROM pg_extension)";

}  // namespace

Omissions find_omissions(Connection& postgres, const Selection& selection) {
  Omissions omissions;
  for (const char* query : kQueries) {
    for (const Row& row : postgres.query(fmt::format(kWithOwners, query))) {
      omissions.oids.insert(row[3]);
      if (row[1].empty() || selection.has({row[1], row[2]})) {
        omissions.names.try_emplace(row[0]);
      }
    }
  }
  for (const Row& row : postgres.query(kLaterParts)) {
    if (selection.has({row[3], row[4]}) && selection.has({row[5], row[6]})) {
      omissions.names.try_emplace(row[0],
                                  "it is checked later than the partitioned table's key that it is "
                                  "part of. Without it, the partition gets that key's timing");
      omissions.oids.insert({"constraint " + row[1], row[2]});
    }
  }
  for (const Row& row :
       postgres.query("SELECT extname, 'extension ' || quote_ident(extname) FROM pg_extension")) {
    if (!is_carried_extension(row[0]) && row[0] != catalog::kBuiltInExtension) {
      omissions.names.try_emplace(row[1]);
    }
  }
  for (const Row& row : postgres.query(kExtensionMembers)) {
    omissions.oids.insert(row[0]);
  }
  return omissions;
}

void require_accepted(Omissions omissions, const std::vector<std::string>& accepted) {
  for (const std::string& name : accepted) {
    omissions.names.erase(name);
  }
  std::string list;
  std::string reasons;
  for (const auto& [name, reason] : omissions.names) {
    list += fmt::format("  {}\n", name);
    reasons += reason.empty() ? "" : fmt::format("Baton refuses {}: {}\n", name, reason);
  }
  if (!list.empty()) {
    throw std::runtime_error(fmt::format(
        "a dump cannot carry these, and they may protect data or change answers:\n{}{}"
        "Nothing was dumped. To go on without one, name it with --leave-out, or on a line of "
        "a --leave-out-file.",
        list, reasons));
  }
}

}  // namespace baton::cli
