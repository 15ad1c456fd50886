// Lets a query about one relation cost the same however many there are.
#pragma once

#include <optional>
#include <vector>

#include "catalog/virtual_table.h"

namespace baton::sql::system {

// The value that the query requires in a column of that kind, if any.
std::optional<types::Value> wanted_value(const catalog::VirtualContext& context,
                                         catalog::VirtualKey key);

// In OID order, every table whose rows, or whose indexes' or row type's rows, the query may keep.
std::vector<const catalog::Table*> wanted_tables(const catalog::VirtualContext& context);

}  // namespace baton::sql::system
