#pragma once

#include "sql/session/routines/activation.h"

namespace baton::sql::routines {

// Runs the body's steps, and gives the activation its result.
void interpret(Activation& call);

}  // namespace baton::sql::routines
