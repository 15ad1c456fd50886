// What is known of the rows that a session's functions have taken from one catalog to another.
// A copy of such a row is just as outdated as the row, so these notes are not a variable's.
#pragma once

#include <functional>
#include <set>
#include <string>
#include <utility>

#include "catalog/shape.h"

namespace baton::sql {

struct CarriedRows {
  using Names = std::set<std::string, std::less<>>;

  // Where a row has lost a value by going back to a statement that is older than the column.
  std::set<std::pair<catalog::Oid, std::size_t>> cut_columns;
  Names moved_fields;  // That have followed their columns to new places, by another's change.
  Names loose_fields;  // Of records with no row type, which follow no columns.
};

}  // namespace baton::sql
