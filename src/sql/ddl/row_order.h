// The table option row_order. A table's rows lie in the order of its primary key, or with
// "insertion" under hidden row numbers, as those of a table with no key do. Its key is then an
// index of its own.
//
// Off by default, since each lookup by key then reads two trees. Turn it on for history whose key
// is random: a day's rows then lie together, and inserts write less (journal/row-order.md).
#pragma once

#include "sql/ast/option.h"
#include "sql/ddl/edit.h"

namespace baton::sql::ddl {

inline constexpr std::string_view kRowOrderOption = "row_order";

// Whether the table's primary key is to be an index of its own. A partitioned table has no rows,
// and only hands the option on.
bool keeps_order_of_insertion(const Table& table);

// Throws unless the value is known, and the cluster's version allows it.
void check_row_order(const Edit& edit, const ast::Option& option);

// For a new partition that has no such option of its own.
void inherit_row_order(const Table& parent, Table& partition);

// Rewrites the table if its option now asks for another order than it has. The caller saves it.
void follow_row_order(Edit& edit, Table& table);

}  // namespace baton::sql::ddl
