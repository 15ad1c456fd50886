// Shows a stored default, check, generation or index expression as pg_get_expr does in PostgreSQL,
// since tools parse that: constants with their types, implied casts, and IN and BETWEEN spelled
// out.
//
// Invariant: the shown text means what the stored text does, and is shown unchanged once it has
// itself been stored, as by a restore.
#pragma once

#include <string>
#include <string_view>

#include "catalog/catalog.h"

namespace baton::sql {

// `table` has the columns that the text reads, and may be null if it reads none. Text that cannot
// be bound over it, such as a policy with a subquery, is shown as it was written. `pretty` leaves
// out most parentheses.
std::string show_expression(std::string_view sql, const catalog::Table* table,
                            const catalog::Catalog& catalog, catalog::SearchPath search_path,
                            bool pretty = false);

// Stored text that gives a value of the type, with a cast if it is only a literal that needs one.
std::string with_literals_type(std::string_view sql, types::Type type);

// Whether two stored texts over such columns say the same, whichever casts each of them implies.
bool is_same_expression(std::string_view one, std::string_view other, const catalog::Table& table,
                        const catalog::Catalog& catalog);

}  // namespace baton::sql
