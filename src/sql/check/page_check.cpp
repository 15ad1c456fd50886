#include "sql/check/page_check.h"

#include <memory>
#include <mutex>

#include "base/error.h"
#include "base/parallel.h"
#include "pages/neighbour_reads.h"
#include "runtime/progress.h"
#include "runtime/task.h"
#include "tree/node.h"

namespace baton::sql::check {
namespace {

constexpr std::size_t kPagesInRead = 128;
constexpr std::size_t kPagesBetweenYields = 64 * kPagesInRead;
constexpr std::size_t kReadsAtOnce = 4;

// A share is a whole file, which can be read in order. But the first is all that a small folder
// has.
std::uint64_t share_of(PageId page) {
  return raw(page) /
         (pages::slice_start(page) == PageId{} ? kPagesInRead : pages::pages_in_slice(page));
}

// Those that fail their checksum when they are read together are read again, each by itself.
std::vector<PageId> find_damaged(pages::Storage& storage,
                                 std::span<const pages::Slice::Stored> stored,
                                 const LeavesRead& known) {
  std::vector<PageId> pages;
  std::vector<PageId> damaged;
  for (const auto& [page, extent] : stored) {
    if (known.was_damaged(page)) {
      damaged.push_back(page);
    } else if (!known.was_sound(page)) {
      pages.push_back(page);
    }
  }
  std::mutex mutex;
  std::vector<PageId> doubtful;
  run_tasks(kReadsAtOnce, pages.size() / kPagesInRead + 1, [&](std::size_t, std::size_t task) {
    const auto rest = std::span(pages).subspan(task * kPagesInRead);
    const std::vector<PageId> passed = pages::read_neighbours(
        storage.local(), rest.first(std::min(rest.size(), kPagesInRead)), [](const auto&) {});
    const std::scoped_lock lock(mutex);
    doubtful.insert(doubtful.end(), passed.begin(), passed.end());
  });
  std::ranges::sort(doubtful);
  const auto buffer = std::make_unique_for_overwrite<tree::PageBuffer>();
  for (const PageId page : doubtful) {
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
                        const LeavesRead& known, Findings& findings) {
  if (part == 0) {
    for (std::string& finding : storage.check_own_files()) {
      findings.add(std::move(finding));
    }
  }
  std::vector<PageId> slices;
  std::uint64_t bytes = 0;
  const pages::LocalStore& local = storage.local();
  for (auto page = storage.holdings().first_stored_from({}); page;
       page = storage.holdings().first_stored_from(pages::slice_end(*page))) {
    const bool is_first = pages::slice_start(*page) == PageId{};
    if (is_first || share_of(*page) % parts == part) {
      slices.push_back(pages::slice_start(*page));
      const auto slice = local.locate(*page).slice;
      bytes += slice ? slice->live_bytes() / (is_first ? parts : 1) : 0;
    }
  }
  runtime::Progress progress({"checking stored pages", "bytes", bytes});
  for (const PageId first : slices) {
    std::vector<pages::Slice::Stored> stored;
    runtime::run_blocking([&] { stored = local.list_in_file_order(first); });
    std::erase_if(stored, [&](const auto& each) { return share_of(each.page) % parts != part; });
    for (std::span left(stored); !left.empty();) {
      runtime::yield_point();
      const auto step = left.first(std::min(left.size(), kPagesBetweenYields));
      left = left.subspan(step.size());
      std::vector<PageId> damaged;
      runtime::run_blocking([&] { damaged = find_damaged(storage, step, known); });
      for (const PageId page : damaged) {
        findings.add(fmt::format("page {} is damaged on disk, and {}", raw(page),
                                 write_again(storage.pool(), page)
                                     ? "the next checkpoint replaces it with a good copy"
                                     : "there is no good copy"));
      }
      std::ranges::for_each(step, [&](const auto& each) { progress.add(each.extent.bytes()); });
    }
  }
}

}  // namespace baton::sql::check
