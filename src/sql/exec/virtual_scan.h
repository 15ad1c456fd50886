// Reads system tables, sequences and other tables whose rows are computed.
#pragma once

#include "sql/exec/operator.h"

namespace baton::sql::exec {

// If the operator is such a scan, lets it leave out rows for which the condition is not true.
void narrow_virtual_scan(Operator& scan, const bound::Expr& condition);

}  // namespace baton::sql::exec
