// Dumps of versions 1 and 2 can hold SQL that must not run, or that cannot.
#pragma once

#include "cli/dump/manifest.h"

namespace baton::cli {

// Makes them what this version would have written.
void mend_old_definitions(Definitions& definitions);

// Release 0.4.0 did not dump a view's columns, which a restore needs if the view reads a function
// that gives its rows. `view` is "schema.name (column type, ...)". Throws if the dump has no such
// view.
void give_view_its_columns(const std::string& view, Definitions& definitions);

}  // namespace baton::cli
