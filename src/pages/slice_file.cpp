#include "pages/slice_file.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <numeric>
#include <thread>

#include "base/clock.h"
#include "io/batch.h"
#include "io/memory.h"
#include "io/waiting_disk.h"
#include "log/file_format.h"
#include "pages/shards.h"
#include "runtime/task.h"

namespace baton::pages {
namespace {

using io::kBlockBytes;

constexpr log::FileFormat kSliceFormat{"BATONPGS", 1};
constexpr std::size_t kMostPagesInOneWrite = 32;
constexpr Duration kLongestLockWait = std::chrono::seconds(20);
constexpr std::uint64_t kBytesCutInOneStep = 8 << 20;

std::uint32_t blocks_for(std::uint32_t sectors) {
  return (sectors + kSectorsInBlock - 1) / kSectorsInBlock;
}

using Run = BlockAllocator::Run;

struct Placed {
  std::vector<Run> runs;  // Each is one write.
  // What fills a run up to a whole block. It is live until that is written, or a page could be put
  // there first.
  std::vector<Extent> padding;
};

// The sectors of the first pages, if enough of one run come together to be worth keeping so.
std::uint32_t sectors_together(std::span<const Extent> extents, std::span<const PageId> pages) {
  constexpr std::size_t kFewestTogether = 4;
  std::size_t count = 0;
  std::uint32_t sectors = 0;
  for (; count < std::min(extents.size(), pages.size()) &&
         raw(pages[count]) / kPagesInRun == raw(pages.front()) / kPagesInRun;
       ++count) {
    sectors += extents[count].sectors;
  }
  return count >= kFewestTogether ? sectors : 0;
}

// For all of them, or else for a half or a quarter.
std::optional<Run> find_room_together(std::uint32_t sectors, std::uint32_t first_sectors,
                                      std::uint32_t most_sectors, BlockAllocator& blocks) {
  std::optional<Run> room;
  for (std::uint32_t parts = 1; parts <= 4 && !room && sectors / parts > first_sectors;
       parts *= 2) {
    room = blocks.find_long_run(blocks_for(sectors / parts), blocks_for(most_sectors));
  }
  return room;
}

// Puts the extents side by side, in gaps or in runs of free blocks. `pages` may be empty.
Placed place(std::span<Extent> extents, std::span<const PageId> pages, bool may_fill_gaps,
             BlockAllocator& blocks) {
  std::uint32_t left = 0;
  std::ranges::for_each(extents, [&](Extent extent) { left += extent.sectors; });
  Placed placed;
  for (auto next = extents.begin(); left > 0;) {
    next = std::find_if(next, extents.end(), [](Extent extent) { return extent.sectors > 0; });
    const std::size_t done = next - extents.begin();
    const std::optional<Run> together = find_room_together(
        sectors_together(extents.subspan(done), pages.subspan(std::min(done, pages.size()))),
        next->sectors, left, blocks);
    const std::optional<Run> gap =
        may_fill_gaps && !together ? blocks.find_gap(next->sectors) : std::nullopt;
    const Run room = together ? *together
                     : gap    ? *gap
                              : blocks.find_run(blocks_for(next->sectors), blocks_for(left));
    std::uint32_t end = room.first_sector;
    for (; next != extents.end() && end + next->sectors <= room.end_sector; ++next) {
      if (next->sectors > 0) {
        next->first_sector = end;
        blocks.mark_live(*next);
        end += next->sectors;
        left -= next->sectors;
      }
    }
    const Extent padding{.first_sector = end,
                         .sectors = gap ? 0 : blocks_for(end) * kSectorsInBlock - end};
    blocks.mark_live(placed.padding.emplace_back(padding));
    placed.runs.push_back({room.first_sector, end + padding.sectors});
  }
  return placed;
}

// Growing a file stops all writes to it. So a restore, whose threads each bring megabytes, does
// that in fewer steps.
std::uint32_t growth_step_for(std::span<const Extent> batch) {
  std::uint64_t bytes = 0;
  std::ranges::for_each(batch, [&](Extent extent) { bytes += extent.bytes(); });
  return bytes > (2 << 20) ? (16 << 20) / kBlockBytes : 1;
}

// A queued write outlives a process that is killed, and the folder's lock does not. This lock does,
// so no old write can land on blocks that have been given out again.
std::unique_ptr<io::File> open_alone(io::Disk& disk, const std::filesystem::path& path,
                                     io::Disk::Create create) {
  std::unique_ptr<io::File> file = disk.open(path, create);
  const Deadline give_up = after(kLongestLockWait);
  for (bool has_said = false; !file->try_lock(); has_said = true) {
    if (!has_said) {
      spdlog::info("waiting for an earlier process's writes to \"{}\"", path.string());
    }
    if (Clock::now() >= give_up) {
      throw SqlError(sqlstate::kObjectInUse,
                     "file \"{}\" is still locked, by an earlier process's write that its disk has "
                     "not finished or by another program",
                     path.string());
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
  return file;
}

}  // namespace

SliceFile::SliceFile(io::Disk& disk, std::filesystem::path path, Age age)
    : disk_(disk), path_(std::move(path)) {
  if (age == Age::kStored) {
    file_ = open_alone(disk_, path_, io::Disk::Create::kNo);
    kSliceFormat.require_known(*file_, path_);
    bytes_ = file_->size();
    can_fill_gaps_ = file_->can_write_sectors();
  }
}

std::uint64_t SliceFile::bytes() const {
  const std::scoped_lock lock(growth_mutex_);
  return bytes_;
}

std::string SliceFile::read(std::uint64_t offset, std::size_t bytes) const {
  if (bytes == 0) {
    return {};
  }
  alignas(kBlockBytes) std::array<char, kPageBytes + kBlockBytes> blocks;
  const std::uint64_t start = io::round_down_to_block(offset);
  file_->read(start, std::span(blocks).first(io::round_up_to_block(offset + bytes) - start));
  return {&blocks[offset - start], bytes};
}

void SliceFile::grow_to(std::uint32_t blocks) {
  std::unique_lock lock(growth_mutex_, std::try_to_lock);
  for (runtime::Backoff backoff; !lock && !lock.try_lock(); backoff.pause()) {
    io::give_up_if_out_of_room(disk_);
  }
  if (!file_) {
    std::unique_ptr<io::File> made = open_alone(disk_, path_, io::Disk::Create::kIfMissing);
    kSliceFormat.write(*made, {});
    file_ = std::move(made);
    can_fill_gaps_ = file_->can_write_sectors();
  }
  if (const std::uint64_t bytes = std::uint64_t{blocks} * kBlockBytes; bytes > bytes_) {
    file_->resize(bytes);
    bytes_ = bytes;
  }
}

bool SliceFile::make_room(std::uint64_t wanted, std::uint64_t& spare_bytes) {
  const std::uint32_t end = bytes() / kBlockBytes;
  const std::uint64_t inside = with_blocks([&](const BlockAllocator& blocks) {
    return std::uint64_t{blocks.count_in_empty_regions(end)} * kBlockBytes;
  });
  const std::uint64_t growth = std::max(wanted, inside) - inside;
  if (growth <= spare_bytes) {
    spare_bytes -= growth;
    return true;
  }
  return io::try_without_waiting(
      [&] { grow_to(end + io::round_up_to_block(growth) / kBlockBytes); });
}

void SliceFile::write(std::span<Extent> extents, const char* packed, Placing placing,
                      std::span<const PageId> pages) {
  const bool may_fill_gaps = placing == Placing::kAnywhere && can_fill_gaps_;
  const std::uint32_t longest_step = growth_step_for(extents);
  std::size_t placed = 0;
  absl::Cleanup frees = [&] {
    free(extents.first(placed));
    with_blocks([](BlockAllocator& blocks) { blocks.retreat(); });
  };
  while (placed < extents.size()) {
    const std::span<Extent> part =
        extents.subspan(placed, std::min(extents.size() - placed, kMostPagesInOneWrite));
    Placed chosen;
    const std::uint32_t limit = with_blocks([&](BlockAllocator& blocks) {
      chosen = place(part, pages.subspan(std::min(placed, pages.size())), may_fill_gaps, blocks);
      return blocks.limit();
    });
    const absl::Cleanup frees_padding = [&] { free(chosen.padding); };
    placed += part.size();
    const std::uint32_t step = std::min(longest_step, std::bit_floor(limit / 8));
    std::uint32_t end = disk_.allows(io::DiskUse::kSlack) ? (limit + step - 1) / step * step : 0;
    for (const Run& run : chosen.runs) {
      end = std::max(end, blocks_for(run.end_sector));
    }
    grow_to(end);
    write_runs(chosen.runs, part, packed);
  }
  std::move(frees).Cancel();
}

void SliceFile::free(std::span<const Extent> extents) {
  with_blocks([&](BlockAllocator& blocks) {
    std::ranges::for_each(extents, [&](Extent extent) { blocks.free(extent); });
  });
}

void SliceFile::write_runs(std::span<const BlockAllocator::Run> runs,
                           std::span<const Extent> extents, const char*& packed) {
  thread_local const io::Mapping aligned(kMostPagesInOneWrite * kPageBytes);
  std::vector<io::Request> writes;
  char* to = aligned.data();
  auto next = extents.begin();
  for (const BlockAllocator::Run& run : runs) {
    const std::uint32_t bytes = (run.end_sector - run.first_sector) * kSectorBytes;
    const std::uint64_t offset = std::uint64_t{run.first_sector} * kSectorBytes;
    std::uint32_t used = 0;
    for (; next != extents.end() && (next->sectors == 0 || next->offset() == offset + used) &&
           used + next->bytes() <= bytes;
         ++next) {
      used += next->bytes();
    }
    std::memcpy(to, packed, used);
    std::memset(to + used, 0, bytes - used);
    writes.push_back({file_.get(), offset, bytes, to});
    packed += used;
    to += io::round_up_to_block(bytes);
  }
  io::write_all(writes);
}

bool SliceFile::cut() {
  const std::scoped_lock lock(growth_mutex_);
  const std::uint64_t needed =
      std::uint64_t{with_blocks([](const BlockAllocator& blocks) { return blocks.size(); })} *
      kBlockBytes;
  if (bytes_ <= needed) {
    return false;
  }
  bytes_ -= std::min(bytes_ - needed, kBytesCutInOneStep);
  file_->resize(bytes_);
  file_->sync();  // As in io::Remover.
  return true;
}

}  // namespace baton::pages
