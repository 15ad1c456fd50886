#include "sql/session/commands.h"

namespace baton::sql {

void start(Environment& /*env*/, Portal& /*portal*/, const ast::Copy& /*copy*/) {
  throw unsupported("COPY");
}

}  // namespace baton::sql
