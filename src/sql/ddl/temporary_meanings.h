// Other sessions cannot see a temporary relation, so they may change what its text or its stored
// values mean. This notices that, before the relation gives a wrong answer.
#pragma once

#include "catalog/temporary_shapes.h"

namespace baton::sql::ddl {

// Call at the end of a statement that has saved it.
void note_meanings(const catalog::Table& temporary, const catalog::Catalog& catalog,
                   catalog::TemporaryShapes& shapes);
void require_same_meanings(const catalog::Table& temporary, const catalog::Catalog& catalog,
                           catalog::TemporaryShapes& shapes);

}  // namespace baton::sql::ddl
