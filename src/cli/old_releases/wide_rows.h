// Up to release 0.2.0, ADD COLUMN could take rows past their limit, since it left the new values
// in the table's shape. Such rows fit only a table that has those values as its first defaults.
#pragma once

#include "cli/dump/manifest.h"

namespace baton::cli {

// Creates each table of very many columns with values of its widest rows as defaults, and gives it
// the right ones afterwards. It reads those tables' parts.
void make_room_for_wide_rows(const DumpFolder& folder, Manifest& manifest);

}  // namespace baton::cli
