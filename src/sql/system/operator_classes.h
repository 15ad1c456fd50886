// The default B-tree operator class of each type, which tools join with pg_index.indclass.
#pragma once

#include "types/type.h"

namespace baton::sql::system {

types::Oid operator_class_of(types::TypeId type);

}  // namespace baton::sql::system
