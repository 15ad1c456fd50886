#include "cli/dump/policies.h"

namespace baton::cli {

// Each gives a table's OID and a statement. The search path is empty, so names come out whole.
void read_policies(Connection& connection, Schema& schema) {
  static constexpr const char* kStatements[] = {
      R"(SELECT polrelid, format('CREATE POLICY %I ON %s AS %s FOR %s TO %s%s%s', polname,
           polrelid::regclass, CASE WHEN polpermissive THEN 'PERMISSIVE' ELSE 'RESTRICTIVE' END,
           CASE polcmd WHEN 'r' THEN 'SELECT' WHEN 'a' THEN 'INSERT' WHEN 'w' THEN 'UPDATE'
             WHEN 'd' THEN 'DELETE' ELSE 'ALL' END,
           (SELECT string_agg(CASE r WHEN 0 THEN 'PUBLIC' WHEN 10 THEN 'SESSION_USER'
              ELSE quote_ident(pg_get_userbyid(r)) END, ', ') FROM unnest(polroles) r),
           ' USING (' || pg_get_expr(polqual, polrelid) || ')',
           ' WITH CHECK (' || pg_get_expr(polwithcheck, polrelid) || ')')
         FROM pg_policy ORDER BY oid)",
      R"(SELECT oid, format('ALTER TABLE %s ENABLE ROW LEVEL SECURITY', oid::regclass)
         FROM pg_class WHERE relrowsecurity)",
      R"(SELECT oid, format('ALTER TABLE %s FORCE ROW LEVEL SECURITY', oid::regclass)
         FROM pg_class WHERE relforcerowsecurity)",
      R"(SELECT ev_class, pg_get_ruledef(oid) FROM pg_rewrite
         WHERE rulename <> '_RETURN' AND ev_enabled = 'O' ORDER BY oid)"};
  for (const char* query : kStatements) {
    for (const Row& row : connection.query(query)) {
      if (const auto owner = schema.owners.find(row[0]); owner != schema.owners.end()) {
        schema.definitions.after_views.push_back(
            {printed(row[1], owner->second.name), {owner->second}});
      }
    }
  }
}

}  // namespace baton::cli
