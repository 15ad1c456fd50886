// Which tree pages are in use. Pages come in groups, and the first page of a group has a bit for
// each. The bit changes in the same record as the pointer to the page, so a crash leaks none.
// A map page is latched after the pages of the tree.
#pragma once

#include <vector>

#include "tree/page_change.h"

namespace baton::tree {

// A map that is not in memory is not waited for under latches. Allocating and preparing to
// free throw this instead, before any edit, and must be done inside with_maps().
struct MapIsAbsent {
  PageId map{};
  bool in_search = false;  // The next maps may be wanted too.
};
void read_map(Forest& forest, const MapIsAbsent& absent);

// Runs `attempt` again after reading each map that it lacks. That read can be interrupted.
template <typename Attempt>
auto with_maps(Forest& forest, const Attempt& attempt) {
  for (MapIsAbsent absent;; read_map(forest, absent)) {
    try {
      return attempt();
    } catch (const MapIsAbsent& thrown) {
      absent = thrown;
    }
  }
}

// Adds the lowest free page to the change, fresh.
PageChange::Page allocate_page(Forest& forest, PageChange& change);
// The same, but the next free page in a run of 64, or the first of an unused run. Leaves that are
// made in key order then stay together, also on disk, though other trees grow at the same time.
PageChange::Page allocate_after(Forest& forest, PageChange& change, PageId before);

// Reading the map can fail, so latch it before the change's first edit. One change may free pages
// of one group only.
void prepare_to_free(Forest& forest, PageChange& change, PageId page);
void free_page(Forest& forest, PageChange& change, PageId page);
bool in_same_group(PageId a, PageId b);

// For a page that no tree has. Frees it if it `was_allocated`, and makes it blank without reading
// it. Does nothing if it has been allocated or freed since.
void discard_page(Forest& forest, PageId page, bool was_allocated);

bool is_allocated(Forest& forest, PageId page);

bool is_map(PageId page);
// Maps and fixed roots are never allocated or freed.
bool is_reserved(PageId page);
// The first map is page zero. One that has never been changed ends the maps that are in use.
PageId next_map(PageId map);
// Those of the map's group, with the map itself and the fixed roots.
std::vector<PageId> pages_in_use(const pages::WriteGuard& map);

// Reads every map page that is in use.
std::uint64_t count_allocated_pages(Forest& forest);

}  // namespace baton::tree
