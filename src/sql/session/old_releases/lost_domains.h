// Release 0.4.0 gave a partition's columns their base types, and let ATTACH PARTITION ignore
// domains.
#pragma once

#include "sql/ddl/edit.h"

namespace baton::sql::ddl {

bool differs_in_domains(const Table& partition, const catalog::Catalog& catalog);

// Gives each column the domain that it has in the partitioned table, and reads no row. A domain
// that only the partition had stays as a check constraint.
void take_domains_of_table(Edit& edit, Table& partition);

}  // namespace baton::sql::ddl
