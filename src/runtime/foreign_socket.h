// Waits for a socket that a library owns, reads and writes.
#pragma once

#include "base/clock.h"

namespace baton::runtime {

// Waits, interruptibly, for input or, if asked, for room to write. False at the deadline.
bool await_foreign_socket(int descriptor, bool or_room, Deadline deadline);

}  // namespace baton::runtime
