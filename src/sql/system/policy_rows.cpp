// The system tables that describe policies.
#include "sql/bind/row_security.h"
#include "sql/bind/shown_expression.h"
#include "sql/system/row_builder.h"
#include "sql/system/table_rows.h"
#include "types/array.h"

namespace baton::sql::system {

void pg_policy_rows(const catalog::VirtualContext& context, catalog::RowSink& sink) {
  context.session.note_policies_read();
  RowBuilder rows(context, sink);
  for (const catalog::TablePtr& table : context.catalog.tables()) {
    for (const catalog::Policy& policy : table->row_security.policies) {
      rows.add({{"oid", policy.oid},
                {"polname", policy.name},
                {"polrelid", table->oid},
                {"polcmd", policy.command},
                {"polpermissive", policy.permissive},
                {"polroles", rows.numbers(types::TypeId::kOid, 1, policy.roles, std::identity())},
                {"polqual", RowBuilder::text_or_null(expression_of(policy.of_old_rows))},
                {"polwithcheck", RowBuilder::text_or_null(expression_of(policy.of_new_rows))}});
    }
  }
}

void pg_policies_rows(const catalog::VirtualContext& context, catalog::RowSink& sink) {
  constexpr std::array kCommands{"SELECT", "INSERT", "UPDATE", "DELETE", "ALL"};
  const auto shown = [&](const catalog::Table& table, const catalog::RowTest& test) {
    return test.query.empty() ? ""
                              : show_expression(expression_of(test), &table, context.catalog,
                                                context.facts.search_path());
  };
  RowBuilder rows(context, sink);
  for (const catalog::TablePtr& table : context.catalog.tables()) {
    for (const catalog::Policy& policy : table->row_security.policies) {
      std::vector<types::Value> roles(policy.roles.size());
      std::ranges::transform(policy.roles, roles.begin(), [&](catalog::Oid role) {
        return types::Value::of_bytes(context.arena.copy(
            role == catalog::kNoOid ? "public" : context.catalog.rights().name_of(role)));
      });
      rows.add({{"schemaname", context.catalog.schema_name(table->schema)},
                {"tablename", table->name},
                {"policyname", policy.name},
                {"permissive", policy.permissive ? "PERMISSIVE" : "RESTRICTIVE"},
                {"roles", types::make_array(types::TypeId::kName, roles, context.arena)},
                {"cmd", kCommands.at(std::string_view("rawd*").find(policy.command))},
                {"qual", RowBuilder::text_or_null(shown(*table, policy.of_old_rows))},
                {"with_check", RowBuilder::text_or_null(shown(*table, policy.of_new_rows))}});
    }
  }
}

}  // namespace baton::sql::system
