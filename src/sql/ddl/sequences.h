#pragma once

#include "sql/ddl/edit.h"

namespace baton::sql::ddl {

void create_sequence(Edit& edit, const ast::CreateSequence& statement);
void alter_sequence(Edit& edit, const ast::AlterSequence& statement);

// Makes the sequence of a serial or identity column, in the column's type.
Oid create_owned_sequence(Edit& edit, const Table& table, ColumnPosition column,
                          ast::SequenceOptions options);

// Does nothing if it has been dropped. `type` stands in for the options' own.
void change_sequence(Edit& edit, Oid oid, const ast::SequenceOptions& options,
                     std::optional<types::Type> type = std::nullopt);

// With no column, those that any column of the table owns.
std::vector<Oid> owned_sequences(const catalog::Catalog& catalog, Oid table,
                                 std::optional<ColumnPosition> column = std::nullopt);
// The same, by the newest catalog once they are locked.
std::vector<Oid> lock_owned_sequences(Edit& edit, Oid table,
                                      std::optional<ColumnPosition> column = std::nullopt);

}  // namespace baton::sql::ddl
