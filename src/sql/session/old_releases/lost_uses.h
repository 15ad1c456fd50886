// Release 0.4.0 did not note which fields of a relation's row type a view or policy reads. Before
// 0.3.0, a literal had only the name of its role or schema.
#pragma once

#include <optional>

#include "catalog/catalog.h"

namespace baton::sql::ddl {

// The shape with those added. Nothing if it lacks none.
std::optional<catalog::Table> with_all_uses(const catalog::Table& table,
                                            const catalog::Catalog& catalog);

}  // namespace baton::sql::ddl
