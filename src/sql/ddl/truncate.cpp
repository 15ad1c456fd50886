#include "sql/ddl/truncate.h"

#include <algorithm>
#include <set>
#include <vector>

#include "catalog/change_recorder.h"
#include "catalog/partitions.h"
#include "catalog/triggers.h"
#include "sql/ddl/sequences.h"
#include "sql/ddl/source_changes.h"
#include "sql/ddl/statements.h"
#include "sql/ddl/table_data.h"
#include "sql/ddl/unfinished_restore.h"

namespace baton::sql::ddl {

void empty_tables(Edit& edit, std::vector<Table> tables, const ast::Truncate& statement) {
  std::set<Oid> emptied;
  std::ranges::transform(tables, std::inserter(emptied, emptied.end()), &Table::oid);
  for (const Table& table : tables) {
    if (!emptied.contains(table.partition_of)) {
      log_truncated(edit, table.oid);
    }
  }
  for (Table& table : tables) {
    edit.require_no_deferred_checks(table, "TRUNCATE");
    edit.context().session.refuse_tables_being_filled(*edit.catalog(), {&table.oid, 1});
    if (!table.is_temporary()) {
      edit.context().session.note_write();
    }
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

void truncate(Edit& edit, const ast::Truncate& statement) {
  std::vector<Table> tables;
  const auto listed = [&](Oid oid) { return std::ranges::count(tables, oid, &Table::oid) != 0; };
  const auto add = [&](Oid top) {
    edit.lock_family(top);
    for (const CatalogPtr newest = edit.catalog();
         const Table* each : catalog::family_of(*newest, newest->table(top))) {
      if (!listed(each->oid)) {
        tables.push_back(*each);
      }
    }
  };
  for (const ast::QualifiedName& name : statement.tables) {
    const Table table = edit.lock_table(name, Demand::kTruncate);
    if (name.only && table.partitioning) {
      throw SqlError(sqlstate::kWrongObjectType, "cannot truncate only a partitioned table");
    }
    add(table.oid);
  }
  for (std::size_t i = 0; i < tables.size(); ++i) {
    std::vector<Oid> children;
    for (const CatalogPtr newest = edit.catalog();
         const Table* each : catalog::lineage_of(*newest, tables[i])) {
      children.insert(children.end(), each->referenced_by.begin(), each->referenced_by.end());
    }
    for (const Oid oid : children) {
      if (listed(oid)) {
        continue;
      }
      const Table child = edit.lock(oid).value();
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
      add(oid);
    }
  }
  for (const CatalogPtr newest = edit.catalog(); const Table& table : tables) {
    const catalog::Need need{&table, catalog::kTruncate};
    refuse_writes_to_half_restored({&need, 1}, *newest, edit.authority(*newest));
  }
  catalog::Session& session = edit.context().session;
  for (const Table& table : tables) {
    if (!table.triggers.empty()) {
      edit.keep_work();
      begin_statement_triggers(session.triggers(), table, catalog::kTruncateChange, {},
                               edit.context().functions);
    }
  }
  empty_tables(edit, std::move(tables), statement);
  if (session.has_triggers()) {
    session.triggers().end_statement();
  }
}

}  // namespace baton::sql::ddl
