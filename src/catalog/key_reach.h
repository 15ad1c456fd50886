// How far foreign keys can carry a statement's changes to one table.
#pragma once

#include <vector>

#include "catalog/catalog.h"

namespace baton::catalog {

struct RowChanges {
  const Table* table;
  bool inserts = false;
  bool erases = false;
  std::vector<ColumnPosition> assigned;
};

struct KeyReach {
  // Those whose rows a check or an action may read, lock or change.
  std::vector<Oid> tables;
  // The foreign keys whose actions may change children.
  std::vector<Oid> acting_keys;
};

KeyReach reach_of(const Catalog& catalog, RowChanges first);

}  // namespace baton::catalog
