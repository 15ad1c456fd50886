#pragma once

#include <cstdint>

#include "pages/storage.h"
#include "sql/check/findings.h"
#include "sql/check/leaves_read.h"

namespace baton::sql::check {

// Reads this node's stored pages from its disk, past the cache, and verifies their checksums. Runs
// of pages are dealt out to `parts` callers, of which this is number `part`. A damaged page is
// written again, if it is in the cache or a peer has it. Those that are `known` are not read.
void check_stored_pages(pages::Storage& storage, std::uint64_t part, std::uint64_t parts,
                        const LeavesRead& known, Findings& findings);

}  // namespace baton::sql::check
