#include <vector>

#include "sql/ddl/dropper.h"
#include "sql/ddl/statements.h"

namespace baton::sql::ddl {
namespace {

void drop_schemas(Edit& edit, const ast::Drop& statement) {
  Dropper dropper(edit, statement.cascade);
  for (const ast::QualifiedName& name : statement.names) {
    if (const std::optional<catalog::Schema> schema = edit.lock_schema(name.name)) {
      dropper.drop_schema(*schema);
    } else {
      edit.skip_or_throw(statement.if_exists, no_such_schema(name.name));
    }
  }
}

// A constraint's index and an identity column's sequence go only with their owners.
void require_independent(const catalog::Catalog& catalog, const Locked& target) {
  const auto refuse = [](const std::string& subject, const std::string& owner) {
    return SqlError(sqlstate::kDependentObjectsStillExist, "cannot drop {} because {} requires it",
                    subject, owner)
        .with_hint(fmt::format("You can drop {} instead.", owner));
  };
  const Table& table = target.table;
  const Index* index = table.find_index(target.index);
  if (index != nullptr && index->inherits != catalog::kNoOid) {
    throw refuse("index " + index->name, "index " + catalog.find_relation(index->inherits).name());
  }
  if (index != nullptr && index->constraint != catalog::IndexConstraint::kNone) {
    throw refuse("index " + index->name,
                 fmt::format("constraint {} on table {}", index->name, table.name));
  }
  if (const Table* owner = catalog.find_table(table.sequence.owner_table)) {
    const Column& column = owner->columns[table.sequence.owner_column];
    if (column.identity_sequence == table.oid) {
      throw refuse("sequence " + table.name,
                   fmt::format("column {} of table {}", column.name, owner->name));
    }
  }
}

void report_missing(Edit& edit, const ast::Drop& statement, const ast::QualifiedName& name) {
  SqlError error(statement.kind == ast::ObjectKind::kIndex ? sqlstate::kUndefinedObject
                                                           : sqlstate::kUndefinedTable,
                 "{} \"{}\" does not exist", kind_name(statement.kind), name.name);
  if (!name.schema.empty() && edit.catalog()->find_schema(name.schema) == nullptr) {
    error = no_such_schema(name.schema);
  }
  edit.skip_or_throw(statement.if_exists, std::move(error));
}

}  // namespace

// DROP INDEX CONCURRENTLY needs no steps of its own, because no drop waits for a reader.
void drop(Edit& edit, const ast::Drop& statement) {
  if (statement.kind == ast::ObjectKind::kSchema) {
    drop_schemas(edit, statement);
    return;
  }
  Dropper dropper(edit, statement.cascade);
  std::vector<Locked> targets;
  for (const ast::QualifiedName& name : statement.names) {
    std::optional<Locked> target = edit.try_lock(name, Demand::kOwnershipOfItOrSchema);
    if (!target) {
      report_missing(edit, statement, name);
      continue;
    }
    require_kind(*target, statement.kind);
    require_independent(*edit.catalog(), *target);
    if (target->index == catalog::kNoOid) {
      dropper.doom(target->table.oid);
    }
    targets.push_back(*std::move(target));
  }
  for (const Locked& target : targets) {
    if (target.index == catalog::kNoOid) {
      dropper.drop_relation(target.table.oid);
    } else {
      dropper.drop_index(target.table.oid, target.index);
    }
  }
}

}  // namespace baton::sql::ddl
