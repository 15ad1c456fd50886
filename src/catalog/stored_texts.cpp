#include "catalog/stored_texts.h"

namespace baton::catalog {
namespace {

using TextKind = StoredText::Kind;

struct TextList {
  void add(TextKind kind, std::string_view part, const std::string& sql,
           types::Type type = types::TypeId::kBool) {
    if (!sql.empty()) {
      texts.push_back({kind, &sql, type, part});
    }
  }

  void add(TextKind kind, std::string_view name, const Index& index) {
    add(kind, name, index.predicate_sql);
    for (const IndexPart& part : index.parts) {
      add(kind, name, part.expression_sql, part.type);
    }
  }

  std::vector<StoredText> texts;
};

}  // namespace

std::vector<StoredText> stored_texts(const Table& table) {
  TextList list;
  list.add(TextKind::kView, table.name, table.view_sql);
  for (const Column& column : table.columns) {
    list.add(TextKind::kDefault, column.name, column.default_sql, column.type);
    list.add(TextKind::kGeneration, column.name, column.generated_sql, column.type);
  }
  for (const Check& check : table.checks) {
    list.add(TextKind::kCheck, check.name, check.sql);
  }
  for (const Index& index : table.indexes) {
    list.add(TextKind::kIndex, index.name, index);
  }
  if (table.partitioning) {
    list.add(TextKind::kPartitionKey, table.name, table.partitioning->key);
  }
  for (const Policy& policy : table.row_security.policies) {
    list.add(TextKind::kPolicy, policy.name, policy.of_old_rows.query);
    list.add(TextKind::kPolicy, policy.name, policy.of_new_rows.query);
  }
  for (const Trigger& trigger : table.triggers) {
    list.add(TextKind::kTrigger, trigger.name, trigger.when_sql);
  }
  return std::move(list.texts);
}

std::vector<StoredText> stored_texts(const Index& index) {
  TextList list;
  list.add(TextKind::kIndex, index.name, index);
  return std::move(list.texts);
}

std::vector<StoredText> stored_texts(const Routine& routine) {
  TextList list;
  for (const RoutineParameter& parameter : routine.parameters) {
    list.add(TextKind::kDefault, parameter.name, parameter.default_sql, parameter.type);
  }
  return std::move(list.texts);
}

}  // namespace baton::catalog
