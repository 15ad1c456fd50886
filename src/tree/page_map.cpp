#include "tree/page_map.h"

#include <algorithm>
#include <bit>
#include <optional>

#include "base/check.h"

namespace baton::tree {
namespace {

constexpr std::size_t kBitsOffset = pages::kPageHeaderBytes;
constexpr std::uint64_t kGroupPages = (pages::kPageBytes - kBitsOffset) * 8;

// The first byte of each map stands for the map itself and, in the first group, the fixed roots.
constexpr std::uint64_t kReservedPages = 8;
static_assert(kFixedTrees < kReservedPages);

PageId map_of(std::uint64_t page) { return PageId{page - page % kGroupPages}; }

std::size_t byte_of(std::uint64_t page) { return kBitsOffset + page % kGroupPages / 8; }

bool has_bit(const char* map, std::uint64_t page) {
  return page % kGroupPages < kReservedPages || (map[byte_of(page)] >> page % 8 & 1) != 0;
}

void set_bit(PageChange& change, PageChange::Page map, std::uint64_t page, bool in_use) {
  const char before = change.data(map)[byte_of(page)];
  const auto after = static_cast<char>(before ^ 1 << page % 8);
  CHECK((after >> page % 8 & 1) == in_use, "page {} is allocated or freed twice", page);
  change.set_bytes(map, byte_of(page), {&after, 1});
}

std::optional<std::uint64_t> find_free(const pages::WriteGuard& map, std::uint64_t from) {
  const std::string_view bytes(map.data(), pages::kPageBytes);
  const std::size_t found =
      bytes.find_first_not_of('\xFF', byte_of(std::max(from % kGroupPages, kReservedPages)));
  if (found == std::string_view::npos) {
    return std::nullopt;
  }
  return raw(map.id()) + (found - kBitsOffset) * 8 +
         std::countr_one(static_cast<std::uint8_t>(bytes[found]));
}

// A run of pages is one word of its map.
using RunBits = std::uint64_t;
constexpr std::uint64_t kRunPages = 8 * sizeof(RunBits);

RunBits run_around(const pages::WriteGuard& map, std::uint64_t page) {
  const std::uint64_t first = page - page % kRunPages;
  return load<RunBits>(map.data() + byte_of(first)) |
         (first % kGroupPages == 0 ? (RunBits{1} << kReservedPages) - 1 : 0);
}

std::optional<std::uint64_t> find_free_run(const pages::WriteGuard& map, std::uint64_t from) {
  for (from -= from % kRunPages; map_of(from) == map.id(); from += kRunPages) {
    if (run_around(map, from) == 0) {
      return from;
    }
  }
  return std::nullopt;
}

PageChange::Page take(PageChange& change, pages::WriteGuard map, std::uint64_t page) {
  set_bit(change, change.add(std::move(map)), page, true);
  return change.add_fresh(PageId{page});
}

PageId require_cached(Forest& forest, PageId map, bool in_search = false) {
  // The first look is quick, but may miss the page every time.
  if (!forest.pool.is_cached(map) && !forest.pool.write_if_cached(map)) {
    throw MapIsAbsent{map, in_search};
  }
  return map;
}

template <typename Find>
PageChange::Page take_lowest(Forest& forest, PageChange& change, FullGroups& full,
                             const Find& find) {
  std::uint64_t hint = full.lowest_page;
  for (std::uint64_t group = hint / kGroupPages;; ++group) {
    group = full.first_open_from(group);
    const std::uint64_t first = group * kGroupPages;
    pages::WriteGuard map = forest.pool.write(require_cached(forest, PageId{first}, first > hint));
    std::optional<std::uint64_t> page = find(map, std::max(first, hint));
    page = page || hint <= first ? page : find(map, first);
    if (page) {
      full.lowest_page.compare_exchange_strong(hint, *page);
      return take(change, std::move(map), *page);
    }
    full.mark(group, true);
  }
}

void note_free(FullGroups& full, std::uint64_t page) {
  full.mark(page / kGroupPages, false);
  std::atomic<std::uint64_t>& lowest = full.lowest_page;
  for (std::uint64_t hint = lowest; page < hint && !lowest.compare_exchange_weak(hint, page);) {
  }
}

}  // namespace

// After a start nothing is known, and the maps of a large folder are not read one by one.
void read_map(Forest& forest, const MapIsAbsent& absent) {
  constexpr std::uint64_t kMostMapsAtOnce = 64;
  if (std::uint64_t group = raw(absent.map) / kGroupPages; absent.in_search && group > 1) {
    std::vector<PageId> maps(std::min({group, kMostMapsAtOnce, forest.pool.capacity() / 16}));
    std::ranges::generate(maps, [&] { return PageId{group++ * kGroupPages}; });
    forest.pool.fetch(maps);
  }
  forest.pool.read(absent.map);
}

PageChange::Page allocate_page(Forest& forest, PageChange& change) {
  return take_lowest(forest, change, forest.without_free_page, find_free);
}

PageChange::Page allocate_after(Forest& forest, PageChange& change, PageId before) {
  {
    pages::WriteGuard map = forest.pool.write(require_cached(forest, map_of(raw(before))));
    const std::uint64_t next =
        raw(before) + std::countr_one(run_around(map, raw(before)) >> raw(before) % kRunPages);
    if (next / kRunPages == raw(before) / kRunPages) {
      return take(change, std::move(map), next);
    }
  }
  return take_lowest(forest, change, forest.without_free_run, find_free_run);
}

void prepare_to_free(Forest& forest, PageChange& change, PageId page) {
  change.latch(require_cached(forest, map_of(raw(page))));
}

void free_page(Forest& forest, PageChange& change, PageId page) {
  const PageChange::Page map = change.latch(map_of(raw(page)));
  set_bit(change, map, raw(page), false);
  note_free(forest.without_free_page, raw(page));
  if (load<RunBits>(change.data(map) + byte_of(raw(page) - raw(page) % kRunPages)) == 0) {
    note_free(forest.without_free_run, raw(page));
  }
}

void discard_page(Forest& forest, PageId page, bool was_allocated) {
  PageChange change(forest);
  if (has_bit(change.data(change.latch(map_of(raw(page)))), raw(page)) != was_allocated) {
    return;
  }
  if (was_allocated) {
    free_page(forest, change, page);
  }
  change.clear(change.add_fresh(page));
  change.commit();
}

bool in_same_group(PageId a, PageId b) { return map_of(raw(a)) == map_of(raw(b)); }

bool is_allocated(Forest& forest, PageId page) {
  while (true) {
    const pages::ReadGuard map = forest.pool.read(map_of(raw(page)));
    const pages::RacyReads racy;
    const bool in_use = has_bit(map.data(), raw(page));
    if (map.valid()) {
      return in_use;
    }
  }
}

bool is_reserved(PageId page) { return raw(page) % kGroupPages < kReservedPages; }

bool is_map(PageId page) { return map_of(raw(page)) == page; }

PageId next_map(PageId map) { return PageId{raw(map) + kGroupPages}; }

std::vector<PageId> pages_in_use(const pages::WriteGuard& map) {
  std::vector<PageId> in_use;
  for (std::uint64_t index = 0; index < kGroupPages; ++index) {
    if (has_bit(map.data(), index)) {
      in_use.push_back(PageId{raw(map.id()) + index});
    }
  }
  return in_use;
}

std::uint64_t count_allocated_pages(Forest& forest) {
  std::uint64_t allocated = 0;
  for (std::uint64_t group = 0;; group += kGroupPages) {
    const pages::WriteGuard map = forest.pool.write(PageId{group});
    if (map.lsn() == Lsn{}) {
      return allocated;
    }
    for (std::size_t at = kBitsOffset; at < pages::kPageBytes; ++at) {
      allocated += std::popcount(static_cast<std::uint8_t>(map.data()[at]));
    }
  }
}

}  // namespace baton::tree
