// Reads a quoted literal once its type is known. In text that will be stored, it also records a
// spelling that means the same in every session.
#pragma once

#include "sql/bind/binder.h"

namespace baton::sql::binding {

// Whether the text could mean something else in another session, or later.
bool depends_on_session(std::string_view text, TypeId type);

ExprPtr read_literal(Binder& binder, const ExprPtr& literal, Type type);

// Reads it with the type's modifier, which may round it, or refuse it as too long. Stored text has
// been rounded already, or is from a release that did not.
ExprPtr read_fitted_literal(Binder& binder, const ExprPtr& literal, Type type);

}  // namespace baton::sql::binding
