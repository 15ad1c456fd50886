// Logs each catalog::SourceChange. These do nothing before cluster version 6, or if no publication
// sends changes under the name of the table concerned. The caller has locked that table.
#pragma once

#include "sql/ddl/edit.h"

namespace baton::sql::ddl {

// Call once any table has been saved. Tells of a new name or parent, and of other publications or
// kinds.
void log_listing(Edit& edit, const catalog::Catalog& before, const Table& table);

// Call before a table is dropped.
void log_dropped(Edit& edit, const Table& table);

// Each tells the partition's ancestors. Call while it is attached, and has its rows.
void log_attached(Edit& edit, Oid partition);
void log_truncated(Edit& edit, Oid partition);
void log_detached(Edit& edit, Oid partition);

// A generated column's expression as a subscriber compares it, with catalog::digest_of_calls().
std::string published_formula(const catalog::Catalog& catalog, const Table& table,
                              const catalog::Column& column);

// Call once it is saved. `in_old_rows` is what all of those have got, unless it is generated.
void log_added_column(Edit& edit, const Table& table, const catalog::Column& column,
                      types::Value in_old_rows);
// Call once routines have changed, for the generated columns that call them.
void log_changed_formulas(Edit& edit, const catalog::Catalog& before);

// For one table that has a column of the enum, or of a type that holds it.
void log_renamed_label(Edit& edit, const Table& table, const types::EnumType& type,
                       const std::string& from, const std::string& to);

}  // namespace baton::sql::ddl
