// Dumps of versions 1 and 2 can hold SQL that must not run, or that cannot.
#pragma once

#include "cli/dump/manifest.h"

namespace baton::cli {

// Makes them what this version would have written.
void mend_old_definitions(Definitions& definitions);

}  // namespace baton::cli
