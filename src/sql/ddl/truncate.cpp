#include <algorithm>
#include <vector>

#include "catalog/change_recorder.h"
#include "sql/ddl/sequences.h"
#include "sql/ddl/statements.h"
#include "sql/ddl/table_data.h"

namespace baton::sql::ddl {

void truncate(Edit& edit, const ast::Truncate& statement) {
  std::vector<Table> tables;
  const auto listed = [&](Oid oid) { return std::ranges::count(tables, oid, &Table::oid) != 0; };
  for (const ast::QualifiedName& name : statement.tables) {
    Table table = edit.lock_table(name, Demand::kTruncate);
    if (!listed(table.oid)) {
      tables.push_back(std::move(table));
    }
  }
  for (std::size_t i = 0; i < tables.size(); ++i) {
    for (const Oid oid : std::vector(tables[i].referenced_by)) {
      if (listed(oid)) {
        continue;
      }
      Table child = *edit.lock(oid);
      if (!statement.cascade) {
        throw SqlError(sqlstate::kFeatureNotSupported,
                       "cannot truncate a table referenced in a foreign key constraint")
            .with_detail(fmt::format(R"(Table "{}" references "{}".)", child.name, tables[i].name))
            .with_hint(
                fmt::format("Truncate table \"{}\" at the same time, or use TRUNCATE ... CASCADE.",
                            child.name));
      }
      edit.authority(*edit.catalog()).require(child, catalog::kTruncate);
      edit.notice("truncate cascades to table \"{}\"", child.name);
      tables.push_back(std::move(child));
    }
  }
  for (Table& table : tables) {
    edit.require_no_deferred_checks(table, "TRUNCATE");
    renew_storage(edit, table);
    edit.save(table);
    if (statement.restart_identity) {
      for (const Oid sequence : lock_owned_sequences(edit, table.oid)) {
        const CatalogPtr newest = edit.catalog();
        edit.require(Demand::kOwnership, newest->find_relation(sequence), *newest);
        change_sequence(edit, sequence, {.restart = std::optional<std::int64_t>()});
      }
    }
  }
  catalog::record_truncation(
      edit.transaction(), *edit.catalog(), tables,
      (statement.cascade ? catalog::kTruncateCascade : 0) |
          (statement.restart_identity ? catalog::kTruncateRestartIdentity : 0));
}

}  // namespace baton::sql::ddl
