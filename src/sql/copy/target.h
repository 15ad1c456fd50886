// The table and columns that a COPY names.
#pragma once

#include <vector>

#include "catalog/catalog.h"
#include "sql/ast/statement.h"
#include "sql/copy/options.h"

namespace baton::sql::copy {

struct Target {
  const catalog::Table* table = nullptr;  // In the catalog that it was resolved in.
  std::vector<catalog::ColumnPosition> columns;
};

Target resolve_target(const ast::Copy& copy, const Options& options,
                      const catalog::Catalog& catalog, catalog::SearchPath search_path);

// The query whose rows a COPY TO sends.
ast::QueryPtr query_of(const ast::Copy& copy, const Target& target);

}  // namespace baton::sql::copy
