// A trigger's WHEN, which reads OLD and NEW. It is stored as definition.h says.
#pragma once

#include "sql/bind/definition.h"
#include "sql/bind/text_uses.h"

namespace baton::sql {

struct ConditionDefinition {
  std::string sql;
  std::vector<catalog::ColumnPosition> columns;  // That it names.
  TextUses fields;
  bool reads_old = false;
  bool reads_new = false;
  bool reads_new_generated = false;
};

ConditionDefinition define_trigger_condition(const ast::Expr& expr, const catalog::Table& table,
                                             const BindContext& context,
                                             const Renaming& renaming = {});

// Over the old row and then the new.
bound::RowExpr bind_trigger_condition(std::string_view sql, const catalog::Table& table,
                                      const catalog::Catalog& catalog);

}  // namespace baton::sql
