// The FROM clause, and which of its tables FOR UPDATE locks.
#pragma once

#include "sql/bind/query.h"

namespace baton::sql::binding {

struct Locking {
  std::span<const ast::RowLocking> clauses;
  std::optional<RowLock> inherited;
};

// Adds the items to the scope, and joins them to `input` unless that is null.
RelPtr bind_from(Scope& scope, RelPtr input, const std::vector<ast::FromPtr>& items,
                 const Locking& locking = {});

const catalog::Table& resolve_table(Binder& binder, const ast::QualifiedName& name);
bound::Scan make_scan(Binder& binder, const catalog::Table& table, const std::string& alias);

std::string_view lock_name(ast::RowLocking::Strength strength);

}  // namespace baton::sql::binding
