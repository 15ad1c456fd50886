#include <algorithm>

#include "sql/ddl/constraints.h"
#include "sql/ddl/statements.h"

namespace baton::sql::ddl {
namespace {

std::string& constraint_comment(Table& table, const std::string& name) {
  if (find_constraint_name(table, name) == nullptr) {
    throw no_such_constraint(table, name);
  }
  if (const auto check = std::ranges::find(table.checks, name, &catalog::Check::name);
      check != table.checks.end()) {
    return check->comment;
  }
  const auto key = std::ranges::find(table.foreign_keys, name, &catalog::ForeignKey::name);
  return key != table.foreign_keys.end()
             ? key->comment
             : std::ranges::find(table.indexes, name, &Index::name)->constraint_comment;
}

std::string& comment_of(Locked& target, const ast::Comment& statement) {
  Table& table = target.table;
  if (statement.part == ast::ObjectPart::kColumn && table.kind == TableKind::kComposite) {
    throw unsupported("a comment on a field of a composite type");
  }
  if (statement.part != ast::ObjectPart::kColumn || table.view_sql.empty()) {
    require_kind(target, statement.kind);
  }
  if (statement.part == ast::ObjectPart::kColumn) {
    return table.columns[require_column(table, statement.part_name)].comment;
  }
  if (statement.part == ast::ObjectPart::kConstraint) {
    return constraint_comment(table, statement.part_name);
  }
  return target.index != catalog::kNoOid ? index_of(table, target.index).comment : table.comment;
}

}  // namespace

void comment(Edit& edit, const ast::Comment& statement) {
  if (statement.kind != ast::ObjectKind::kSchema) {
    Locked target = edit.lock(statement.name, false).value();
    comment_of(target, statement) = statement.text;
    edit.save(target.table);
    return;
  }
  std::optional<catalog::Schema> schema = edit.lock_schema(statement.name.name);
  if (!schema) {
    throw no_such_schema(statement.name.name);
  }
  schema->comment = statement.text;
  edit.save(*schema);
}

}  // namespace baton::sql::ddl
