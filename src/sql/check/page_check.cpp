#include "sql/check/page_check.h"

#include <memory>

#include "base/error.h"
#include "runtime/task.h"
#include "tree/node.h"

namespace baton::sql::check {
namespace {

constexpr std::uint64_t kRunPages = 64;

std::vector<PageId> damaged_in_run(pages::PageStore& disk, std::uint64_t run) {
  const auto buffer = std::make_unique_for_overwrite<tree::PageBuffer>();
  std::vector<PageId> damaged;
  for (std::uint64_t page = run * kRunPages; page < (run + 1) * kRunPages; ++page) {
    try {
      disk.read(PageId{page}, buffer->bytes);
    } catch (const SqlError& error) {
      if (error.state != sqlstate::kDataCorrupted) {
        throw;
      }
      damaged.push_back(PageId{page});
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
      runtime::run_blocking([&] { damaged = damaged_in_run(disk, run); });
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
