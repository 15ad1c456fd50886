// Puts off reading a column from the side tree until a LIMIT or DISTINCT ON has chosen its rows.
// Until then the plan carries the stored row, which has only the cell.
#pragma once

#include "sql/plan/plan.h"

namespace baton::sql::plan {

// Its arguments are a Scan::row, or NULL, and two constants: the scanned table's OID and a column's
// position. It has no kernel, since it reads through the statement's view.
const types::Function& value_of_row();

// The statement's root, with such calls above those operators. It leaves alone a statement that
// locks, writes or is volatile, and a column that a sample finds only in its rows.
bound::RelPtr read_values_late(Plan& plan, const txn::View& view);

}  // namespace baton::sql::plan
