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

}  // namespace

PageChange::Page allocate_page(Forest& forest, PageChange& change) {
  std::uint64_t hint = forest.lowest_free_page;
  for (std::uint64_t from = hint;; from = raw(map_of(from)) + kGroupPages) {
    pages::WriteGuard map = forest.pool.write(map_of(from));
    if (const std::optional<std::uint64_t> page = find_free(map, from)) {
      forest.lowest_free_page.compare_exchange_strong(hint, *page);
      set_bit(change, change.add(std::move(map)), *page, true);
      return change.add_fresh(PageId{*page});
    }
  }
}

void prepare_to_free(PageChange& change, PageId page) { change.latch(map_of(raw(page))); }

void free_page(Forest& forest, PageChange& change, PageId page) {
  set_bit(change, change.latch(map_of(raw(page))), raw(page), false);
  std::uint64_t hint = forest.lowest_free_page;
  while (raw(page) < hint && !forest.lowest_free_page.compare_exchange_weak(hint, raw(page))) {
  }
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
