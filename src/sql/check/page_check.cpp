#include "sql/check/page_check.h"

#include <memory>

#include "base/error.h"
#include "pages/neighbour_reads.h"
#include "runtime/task.h"
#include "tree/node.h"

namespace baton::sql::check {
namespace {

constexpr std::uint64_t kRunPages = 128;

// Those that fail their checksum when they are read together are read again, each by itself.
std::vector<PageId> damaged_in_run(pages::Storage& storage, std::uint64_t run) {
  std::vector<PageId> pages;
  for (std::uint64_t page = run * kRunPages; page < (run + 1) * kRunPages; ++page) {
    pages.push_back(PageId{page});
  }
  const auto buffer = std::make_unique_for_overwrite<tree::PageBuffer>();
  std::vector<PageId> damaged;
  for (const PageId page : pages::read_neighbours(storage.local(), pages, [](const auto&) {})) {
    try {
      storage.holdings().read(page, buffer->bytes);
    } catch (const SqlError& error) {
      if (error.state != sqlstate::kDataCorrupted) {
        throw;
      }
      damaged.push_back(page);
    }
  }
  return damaged;
}

bool write_again(pages::BufferPool& pool, PageId page) {
  try {
    pages::WriteGuard good = pool.write(page);
    good.mark_for_writing();
    return true;
  } catch (const SqlError&) {
    return false;
  }
}

}  // namespace

void check_stored_pages(pages::Storage& storage, std::uint64_t part, std::uint64_t parts,
                        Findings& findings) {
  if (part == 0) {
    for (std::string& finding : storage.check_own_files()) {
      findings.add(std::move(finding));
    }
  }
  pages::PageStore& disk = storage.holdings();
  for (std::optional<PageId> next = disk.first_stored_from(PageId{}); next;) {
    runtime::yield_point();
    const std::uint64_t run = raw(*next) / kRunPages;
    std::vector<PageId> damaged;
    if (run % parts == part) {
      runtime::run_blocking([&] { damaged = damaged_in_run(storage, run); });
    }
    for (const PageId page : damaged) {
      findings.add(fmt::format("page {} is damaged on disk, and {}", raw(page),
                               write_again(storage.pool(), page)
                                   ? "the next checkpoint replaces it with a good copy"
                                   : "there is no good copy"));
    }
    next = disk.first_stored_from(PageId{(run + 1) * kRunPages});
  }
}

}  // namespace baton::sql::check
