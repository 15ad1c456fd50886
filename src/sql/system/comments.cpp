#include "sql/system/comments.h"

#include "sql/system/well_known.h"
#include "types/type_oids.h"

namespace baton::sql::system {
namespace {

using catalog::Oid;
using Visit = absl::FunctionRef<void(const Comment&)>;

void visit_table(const catalog::Table& table, Visit visit) {
  const auto offer = [&](Oid system_table, Oid object, std::string_view text, int column = 0) {
    if (!text.empty()) {
      visit({system_table, object, column, text});
    }
  };
  if (table.is_type()) {
    offer(kTypeTable, types::oid_of(types::row_type_of(table.oid)), table.comment);
  } else {
    offer(kClassTable, table.oid, table.comment);
  }
  for (const catalog::Trigger& trigger : table.triggers) {
    offer(kTriggerTable, trigger.oid, trigger.comment);
  }
  int number = 0;
  for (const catalog::Column& column : table.columns) {
    offer(kClassTable, table.oid, column.comment, ++number);
  }
  for (const catalog::Index& index : table.indexes) {
    offer(kClassTable, index.oid, index.comment);
    offer(kConstraintTable, index.constraint_oid, index.constraint_comment);
  }
  for (const catalog::Check& check : table.checks) {
    offer(kConstraintTable, check.oid, check.comment);
  }
  for (const catalog::ForeignKey& key : table.foreign_keys) {
    offer(kConstraintTable, key.oid, key.comment);
  }
}

}  // namespace

void for_each_comment(const catalog::Catalog& catalog, Visit visit) {
  for (const catalog::Schema& schema : catalog.schemas()) {
    for (const catalog::Extension& extension : schema.extensions) {
      if (!extension.comment.empty()) {
        visit({kExtensionTable, extension.oid, 0, extension.comment});
      }
    }
    if (!schema.comment.empty()) {
      visit({kNamespaceTable, schema.oid, 0, schema.comment});
    }
  }
  for (const types::EnumType& type : catalog.enums()) {
    if (!type.comment.empty()) {
      visit({kTypeTable, types::oid_of(type.id()), 0, type.comment});
    }
  }
  for (const catalog::Routine& routine : catalog.routines()) {
    if (!routine.comment.empty()) {
      visit({kRoutineTable, routine.oid, 0, routine.comment});
    }
  }
  for (const catalog::TablePtr& table : catalog.tables()) {
    visit_table(*table, visit);
  }
}

std::string_view find_comment(const catalog::Catalog& catalog, Oid object, int column) {
  std::string_view found;
  const auto match = [&](const Comment& comment) {
    if (comment.object == object && comment.column == column) {
      found = comment.text;
    }
  };
  if (const catalog::Relation relation = catalog.find_relation(object)) {
    visit_table(*relation.table, match);
  } else {
    for_each_comment(catalog, match);
  }
  return found;
}

}  // namespace baton::sql::system
