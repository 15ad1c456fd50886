// Which tree pages are in use. Pages come in groups, and the first page of a group has a bit for
// each. The bit changes in the same record as the pointer to the page, so a crash leaks none.
// A map page is latched after the pages of the tree.
#pragma once

#include "tree/page_change.h"

namespace baton::tree {

// Adds the lowest free page to the change, fresh.
PageChange::Page allocate_page(Forest& forest, PageChange& change);

// One change may free pages of one group only.
void free_page(Forest& forest, PageChange& change, PageId page);
bool in_same_group(PageId a, PageId b);

// Reads every map page that is in use.
std::uint64_t count_allocated_pages(Forest& forest);

}  // namespace baton::tree
