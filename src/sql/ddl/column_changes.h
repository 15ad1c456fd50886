// What one ALTER TABLE does to the values in a table's rows: new types, and new columns.
//
// Every new value comes from the row as it was before the statement, the rows are copied at most
// once, and constraints are checked only then. Until finish() the saved shape may not describe the
// stored rows, so nothing else may read them.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "sql/ddl/table_data.h"

namespace baton::sql::ddl {

class ColumnChanges {
 public:
  ColumnChanges(Edit& edit, Table original) : edit_(edit), original_(std::move(original)) {}

  // Call for every change of type before the statement changes anything.
  void prepare(const ast::alter::SetType& action);

  // These change a copy of the table's newest shape, which the caller saves.
  void set_type(Table& table, const ast::alter::SetType& action);
  void add_column(Table& table, const ast::ColumnDefinition& definition);

  void finish();

 private:
  void keep_types_in_expressions(Table& table, ColumnPosition position) const;
  void change_rows();
  void tell_subscribers_of(const Table& table, ColumnPosition added) const;
  void keep_old_rows(Table& table) const;

  Edit& edit_;
  const Table original_;
  std::map<ColumnPosition, std::string> values_;  // Expressions over the original.
  std::vector<ColumnPosition> retyped_;
  std::set<ColumnPosition> varying_;       // New ones in which each row gets a value of its own.
  bool adds_unrepeatable_values_ = false;  // The same statement on a subscriber may give others.
  bool rewrites_ = false;
};

// For a new table. If a row of its constant defaults would be too big, the last columns count as
// added afterwards, so that they take no room in a row which has those values.
void leave_room_for_defaults(Edit& edit, Table& table);

}  // namespace baton::sql::ddl
