// The table option row_order. A table's rows lie in the order of its primary key, or with
// "insertion" under hidden row numbers, as those of a table with no key do. Its key is then an
// index of its own.
//
// Each lookup by key then reads two trees. But where the key is random, a day's rows lie together,
// and inserts write less (journal/row-order.md). So with no option, a table whose key is one uuid
// gets that order if it shows itself to be a history, at a moment when that moves no row.
#pragma once

#include "sql/ast/option.h"
#include "sql/ddl/edit.h"

namespace baton::sql::ddl {

inline constexpr std::string_view kRowOrderOption = "row_order";

// Whether the table's primary key is to be an index of its own. A partitioned table has no rows,
// and only hands the option on.
bool keeps_order_of_insertion(const Table& table);

// For a primary key that is being added. Whether the table has no option, and its rows, which have
// no key yet, lie in the order of a time.
bool should_keep_loaded_order(Edit& edit, const Table& table, const Index& key);

// Call once the table has the new index. If that starts with a time, an empty table with no option
// may take the order of insertion. The caller saves it.
void choose_row_order_for(Edit& edit, Table& table, const Index& added);

// Throws unless the value is known, and the cluster's version allows it.
void check_row_order(const Edit& edit, const ast::Option& option);

// For a new partition that has no such option of its own.
void inherit_row_order(const Table& parent, Table& partition);

// Rewrites the table if its option now asks for another order than it has. The caller saves it.
void follow_row_order(Edit& edit, Table& table);

}  // namespace baton::sql::ddl
