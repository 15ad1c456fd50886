#include "sql/session/access/successors.h"

#include <algorithm>

#include "catalog/session.h"

namespace baton::sql {

void require_of_successor(const catalog::Need& need, const catalog::Authority& role,
                          const catalog::Catalog& then, const catalog::Catalog& newest) {
  const catalog::Table& table = *need.table;
  if (table.kind == catalog::TableKind::kSystem || table.is_temporary()) {
    return;
  }
  const catalog::Table* same = newest.find_table(table.oid);
  const catalog::Table* now =
      same != nullptr ? same
                      : newest.find_relation(then.schema_name(table.schema), table.name, {}).table;
  if (now == nullptr || now->is_type()) {
    return;
  }
  catalog::Need again{now, need.privilege};
  again.only_for_columns = same != nullptr || (need.only_for_columns && need.columns.empty());
  for (const catalog::ColumnPosition column : need.columns) {
    const bool is_kept =
        same != nullptr && column < same->columns.size() && !same->columns[column].dropped;
    if (const auto namesake = now->find_column(table.columns[column].name); namesake && !is_kept) {
      again.columns.push_back(*namesake);
    }
  }
  role.require(again);
  if (same == nullptr && role.is_bound_by_policies(*now) && !role.is_bound_by_policies(table)) {
    throw catalog::outdated_shape(table.name);
  }
}

void require_of_successor(const catalog::Routine& routine, const catalog::Authority& role,
                          const catalog::Catalog& then, const catalog::Catalog& newest) {
  if (newest.find_routine(routine.oid) != nullptr) {
    return;
  }
  // A user's type may have been made anew with it.
  const auto may_be_same = [](types::TypeId was, types::TypeId is) {
    return was == is || std::min(raw(was), raw(is)) >= catalog::kFirstUserOid;
  };
  for (const catalog::Routine* now : newest.routines_named(routine.name)) {
    if (then.find_routine(now->oid) == nullptr &&
        newest.schema_name(now->schema) == then.schema_name(routine.schema) &&
        std::ranges::equal(routine.input_types(), now->input_types(), may_be_same)) {
      role.require_execute(*now);
    }
  }
}

void require_of_successor(const catalog::Schema& schema, const catalog::Authority& role,
                          const catalog::Catalog& newest) {
  if (const catalog::Schema* now = newest.find_schema(schema.name);
      now != nullptr && newest.find_schema(schema.oid) == nullptr) {
    role.require(*now, catalog::kUsage);
  }
}

}  // namespace baton::sql
