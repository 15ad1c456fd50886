// A dump of Baton can leave unsaid what went without saying in release 0.4.0.
#pragma once

#include "cli/dump/manifest.h"

namespace baton::cli {

// Spells out a partition's domains, a domain's inherited default, and a whole row in VALUES.
void keep_old_meanings(Definitions& definitions);

}  // namespace baton::cli
