// Giving a slice's disk space back: shrinking its file, and compacting it.

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/schedule_point.h"
#include "io/batch.h"
#include "io/waiting_disk.h"
#include "pages/slice.h"

namespace baton::pages {
namespace {

// A file shrinks once it has lost this share of its pages, and at least so many blocks.
constexpr std::uint32_t kLostShareDivisor = 8;
constexpr std::uint32_t kLeastLostBlocks = 256;
// On a full disk, once this share of it is gaps.
constexpr std::uint32_t kGapShareDivisor = 32;
constexpr std::size_t kPagesMovedInOneStep = 128;
// A file is compacted while its scattered sectors are this share of the live ones. A region is
// worth emptying if as much of it is unused.
constexpr std::uint32_t kScatteredShareDivisor = 11;
// Emptied regions are of no use until a checkpoint, so only this share moves between two.
constexpr std::uint32_t kMovedShareDivisor = 64;
constexpr std::uint32_t kRegionSectors = BlockAllocator::kRegionSectors;
constexpr std::size_t kRegionsEmptiedInOneStep = 6;

std::size_t last_region_of(Extent extent) {
  return (extent.first_sector + extent.sectors - 1) / kRegionSectors;
}

}  // namespace

void Slice::end_checkpoint() {
  const bool is_full = file_.is_disk_full();
  const std::scoped_lock lock(mutex_);
  file_.with_blocks([](BlockAllocator& blocks) { blocks.end_checkpoint(); });
  if (shrinking_ == Shrinking::kMoved) {
    shrinking_ = Shrinking::kNo;
    const std::uint32_t expected = std::max(wanted_limit_, file_.count_live());
    lasting_gaps_ = std::max(file_.limit(), expected) - expected;
  }
  sectors_moved_ = 0;
  if (const bool is_compacted = std::exchange(wants_fewer_regions_, false);
      is_compacted || has_lost_many_pages() || (is_full && has_gaps())) {
    using Slack = BlockAllocator::Slack;
    file_.with_blocks([&](BlockAllocator& blocks) {
      blocks.lower_limit(is_full        ? Slack::kLittle
                         : is_compacted ? Slack::kFewRegions
                                        : Slack::kAmple);
    });
    wanted_limit_ = file_.limit();
    most_live_blocks_ = file_.count_live();
    shrinking_ = Shrinking::kMoving;
    unmovable_.clear();
    next_group_to_move_ = 0;
  }
}

bool Slice::has_lost_many_pages() const {
  return most_live_blocks_ >=
         file_.count_live() + std::max(kLeastLostBlocks, most_live_blocks_ / kLostShareDivisor);
}

bool Slice::has_gaps() const {
  const std::uint32_t live = file_.count_live();
  return shrinking_ == Shrinking::kNo && !is_version_page(first_) &&
         file_.limit() >=
             live + lasting_gaps_ + std::max(kLeastLostBlocks, live / kGapShareDivisor);
}

bool Slice::awaits_checkpoint() const {
  const bool is_full = file_.is_disk_full();
  const std::scoped_lock lock(mutex_);
  return shrinking_ == Shrinking::kMoved || has_moved_enough() || wants_fewer_regions_ ||
         has_lost_many_pages() || (is_full && has_gaps());
}

bool Slice::shrink_a_little() { return file_.cut() || move_pages_down(); }

bool Slice::move_pages_down() {
  std::unique_lock lock(mutex_);
  if (shrinking_ != Shrinking::kMoving) {
    return false;
  }
  const std::uint32_t limit = file_.limit();
  std::vector<Stored> movers;
  for (std::size_t index = 0; index < map_.size() && movers.size() < kPagesMovedInOneStep;
       ++index) {
    if (const Extent extent = map_[index];
        extent.end_block() > limit && !unmovable_.contains(index)) {
      movers.push_back({PageId{raw(first_) + index}, extent});
    }
  }
  lock.unlock();
  // Pages that fit no gap make the file longer, which must not take the checkpoint's last room.
  if (movers.empty() ? !move_bundles_down()
                     : !io::try_without_waiting([&] { move_pages(std::move(movers)); })) {
    lock.lock();
    renew_own_pages();  // They move too.
    shrinking_ = Shrinking::kMoved;
  }
  return true;
}

// Returns false once there are no more, or there is no room.
bool Slice::move_bundles_down() {
  const std::uint32_t limit = file_.limit();
  std::vector<std::size_t> groups;
  for (const std::scoped_lock lock(mutex_);
       next_group_to_move_ < bundles_.end() && groups.size() < kGroupsAtOnce;
       next_group_to_move_ += ChangeQueues::kGroupPages) {
    if (bundles_.of(next_group_to_move_).extent.end_block() > limit) {
      groups.push_back(next_group_to_move_);
    }
  }
  return !groups.empty() && io::try_without_waiting([&] { bundle(groups, Bundling::kMove); });
}

bool Slice::compact_a_little() {
  std::unique_lock lock(mutex_);
  if (shrinking_ != Shrinking::kNo || has_moved_enough()) {
    return false;
  }
  // The journal's two copies each come to take up to three times the queues, and are then renewed.
  const std::uint64_t for_journal = 6 * bytes_to_journal() / io::kBlockBytes;
  const bool is_scattered =
      file_.with_blocks([&](const BlockAllocator& blocks) WITHOUT_LOCK_CHECKS {
        const std::int64_t live = blocks.live_bytes() / kSectorBytes;
        sectors_to_move_ = std::min(sectors_to_move_, live);
        wants_fewer_regions_ =
            sectors_to_move_ > 0 &&
            blocks.limit() >= blocks.limit_with(BlockAllocator::Slack::kFewRegions) +
                                  std::max(kLeastLostBlocks, blocks.limit() / kGapShareDivisor) +
                                  for_journal;
        return blocks.count_scattered_sectors() > live / kScatteredShareDivisor;
      });
  if (!is_scattered || sectors_to_move_ <= 0 || file_.can_fill_gaps()) {
    return false;
  }
  std::vector<std::size_t> groups;
  std::vector<Stored> movers = close_emptiest_regions(groups);
  if (movers.empty() && groups.empty()) {
    sectors_to_move_ = -std::int64_t{kRegionsEmptiedInOneStep * kRegionSectors};
    return false;
  }
  for (const Stored& mover : movers) {
    sectors_moved_ += mover.extent.sectors;
  }
  for (const std::size_t first : groups) {
    sectors_moved_ += bundles_.of(first).extent.sectors;
    sectors_to_move_ -= bundles_.of(first).extent.sectors;
  }
  lock.unlock();
  move_pages(std::move(movers));
  bundle(groups, Bundling::kMove);
  return true;
}

bool Slice::has_moved_enough() const {
  return sectors_moved_ > file_.count_live() * kSectorsInBlock / kMovedShareDivisor;
}

// Gives their pages, and the groups whose bundles they have. It passes over those with anything
// else in them, such as the journal.
std::vector<Slice::Stored> Slice::close_emptiest_regions(std::vector<std::size_t>& groups) {
  const std::vector<std::uint32_t> live =
      file_.with_blocks(std::mem_fn(&BlockAllocator::count_live_sectors));
  std::vector<std::uint32_t> movable(live.size() + 1);
  const auto count_movable = [&](Extent extent) {
    if (const std::size_t region = extent.first_sector / kRegionSectors; extent.sectors > 0) {
      const std::uint32_t here = std::min<std::uint32_t>(
          extent.sectors, kRegionSectors - extent.first_sector % kRegionSectors);
      movable[region] += here;
      movable[region + 1] += extent.sectors - here;
    }
  };
  std::ranges::for_each(map_, count_movable);
  for (std::size_t first = 0; first < bundles_.end(); first += ChangeQueues::kGroupPages) {
    count_movable(bundles_.of(first).extent);
  }
  for (const std::size_t index : unmovable_) {
    if (map_[index].sectors > 0) {
      movable[map_[index].first_sector / kRegionSectors] = 0;
      movable[last_region_of(map_[index])] = 0;
    }
  }
  std::vector<std::size_t> regions;
  for (std::size_t region = 0; region < live.size(); ++region) {
    if (live[region] > 0 && live[region] == movable[region] &&
        live[region] < kRegionSectors - kRegionSectors / kScatteredShareDivisor) {
      regions.push_back(region);
    }
  }
  const std::span chosen = std::span(regions).first(
      std::min({regions.size(), kRegionsEmptiedInOneStep, 1 + live.size() / kMovedShareDivisor}));
  std::ranges::partial_sort(regions, regions.begin() + chosen.size(), {},
                            [&](std::size_t region) { return live[region]; });
  std::vector<bool> is_chosen(live.size());
  for (const std::size_t region : chosen) {
    is_chosen[region] = true;
    file_.with_blocks([&](BlockAllocator& blocks) { blocks.close_region(region); });
  }
  const auto moves = [&](Extent extent) {
    return extent.sectors > 0 &&
           (is_chosen[extent.first_sector / kRegionSectors] || is_chosen[last_region_of(extent)]);
  };
  std::vector<Stored> movers;
  for (std::size_t index = 0; index < map_.size(); ++index) {
    if (moves(map_[index])) {
      movers.push_back({PageId{raw(first_) + index}, map_[index]});
    }
    if (index % ChangeQueues::kGroupPages == 0 && moves(bundles_.of(index).extent)) {
      groups.push_back(index);
    }
  }
  return movers;
}

void Slice::move_pages(std::vector<Stored> movers) {
  schedule_point("pages.move.chosen");
  std::ranges::sort(movers, {}, [](const Stored& mover) { return mover.extent.offset(); });
  std::vector<io::Request> requests(movers.size());
  std::ranges::transform(movers, requests.begin(), [this](const Stored& mover) {
    return io::Request{&file_.file(), mover.extent.offset(), mover.extent.bytes()};
  });
  std::vector<std::string> found(movers.size());
  io::Reads(std::move(requests), io::Need::kSoon, [&](std::size_t each, std::string_view bytes) {
    found[each] = bytes;
  }).wait(runtime::Interruptible::kNo);

  PackedPages moved;
  for (std::size_t each = 0; each < movers.size(); ++each) {
    // A wrong read may pass, but a copy of it would not.
    if (const auto [page, extent] = movers[each]; is_intact(page, extent, found[each])) {
      moved.add(page, extent, found[each]);
    } else if (find(page) == extent) {  // Otherwise its old place has been given to another.
      spdlog::error("page {} does not read well, so it stays where it is", raw(page));
      unmovable_.insert(index_of(page));
    }
  }
  schedule_point("pages.move.copied");
  const std::vector<Extent> old = moved.extents;
  file_.write(moved.extents, moved.bytes.data());

  const std::scoped_lock lock(mutex_);
  for (std::size_t each = 0; each < old.size(); ++each) {
    sectors_to_move_ -= old[each].sectors;
    if (const std::size_t index = index_of(moved.ids[each]); map_[index] == old[each]) {
      remap(index, moved.extents[each]);
    } else {  // A page that was written meanwhile has no use for the copy.
      file_.with_blocks([&](BlockAllocator& blocks) { blocks.free(moved.extents[each]); });
    }
  }
}

}  // namespace baton::pages
