#include "pages/surplus_queues.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <atomic>
#include <vector>

#include "base/parallel.h"
#include "base/schedule_point.h"
#include "io/waiting_disk.h"
#include "log/file_format.h"

namespace baton::pages {
namespace {

constexpr std::size_t kSurplusBytesAtOnce = 8 << 20;
constexpr std::size_t kSurplusPagesInWrite = 16;
constexpr std::size_t kSurplusThreads = 8;
// A page's old blocks are free only after a commit. These take half of the disk's margin.
constexpr std::size_t kSurplusPagesInCommit = io::kMarginBytes / 2 / kPageBytes;

// Each returns whether the disk had room.
bool rewrite_batch(LocalStore& store, std::span<const PageId> pages) {
  PackedPages packed;
  for (const PageId page : pages) {
    log::is_undamaged([&] { store.read(page, packed); });
  }
  return io::try_without_waiting([&] { store.write(packed); });
}

bool rewrite_and_commit(LocalStore& store, std::span<const PageId> pages) {
  std::atomic<bool> had_room = true;
  const std::size_t batches = (pages.size() + kSurplusPagesInWrite - 1) / kSurplusPagesInWrite;
  run_tasks(kSurplusThreads, batches, [&](std::size_t, std::size_t batch) {
    const auto rest = pages.subspan(batch * kSurplusPagesInWrite);
    if (!rewrite_batch(store, rest.first(std::min(rest.size(), kSurplusPagesInWrite)))) {
      had_room = false;
    }
  });
  store.commit(store.last_checkpoint(), [] { return true; });
  schedule_point("pages.surplus.committed");
  return had_room;
}

bool merge_loaded_from(LocalStore& store, Slice& slice, std::size_t index) {
  for (std::vector<PageId> pages; index < slice.loaded_end(); pages.clear()) {
    index = slice.list_queued(index, slice.loaded_end(), kSurplusPagesInCommit, pages);
    if (!pages.empty() && (slice.file().is_disk_full() || !rewrite_and_commit(store, pages))) {
      spdlog::warn("the disk is full, so the other queued changes stay in memory, past its limit");
      return false;
    }
  }
  return true;
}

}  // namespace

void merge_surplus_queues(LocalStore& store, const ChunkPool& chunks) {
  std::vector slices = store.tree_slices();
  std::erase_if(slices, [](const auto& slice) { return slice->is_loaded(); });
  bool has_room = true;
  for (std::size_t number = 0; const auto& slice : slices) {
    spdlog::info("merging the queued changes that do not fit in memory: file {} of {}", ++number,
                 slices.size());
    while (!slice->is_loaded()) {
      const std::size_t first = slice->loaded_end();
      slice->load_queues(chunks, has_room ? chunks.used_bytes() + kSurplusBytesAtOnce : SIZE_MAX);
      has_room = has_room && merge_loaded_from(store, *slice, first);
    }
  }
}

}  // namespace baton::pages
