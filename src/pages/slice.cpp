#include "pages/slice.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <utility>

#include "base/schedule_point.h"
#include "log/file_format.h"
#include "pages/changes.h"

namespace baton::pages {
namespace {

// A file shrinks once it has lost this share of its pages, and at least so many blocks.
constexpr std::uint32_t kLostShareDivisor = 8;
constexpr std::uint32_t kLeastLostBlocks = 256;
// On a full disk, once this share of it is gaps.
constexpr std::uint32_t kGapShareDivisor = 32;
constexpr std::size_t kPagesMovedInOneStep = 128;
constexpr std::size_t kMostUnsavedChanges = 256;

std::uint32_t count_live(const SliceFile& file) {
  return file.with_blocks([](const BlockAllocator& blocks) { return blocks.count_live(); });
}

std::uint32_t limit_of(const SliceFile& file) {
  return file.with_blocks([](const BlockAllocator& blocks) { return blocks.limit(); });
}

}  // namespace

void PackedPages::add(PageId id, Extent extent, std::string_view packed) {
  ids.push_back(id);
  extents.push_back(extent);
  bytes += packed;
}

void PackedPages::add(const PageFormat* format, PageId id, const char* page) {
  std::array<char, kPageBytes> packed;
  const Extent extent = pack_page(format, id, page, packed.data());
  add(id, extent, {packed.data(), extent.bytes()});
}

void PackedPages::clear() {
  ids.clear();
  extents.clear();
  bytes.clear();
}

Slice::Slice(io::Disk& disk, std::filesystem::path path, PageId first, SliceRoot root,
             ChunkPool& chunks)
    : first_(first),
      file_(disk, std::move(path),
            root.map.empty() ? SliceFile::Age::kNew : SliceFile::Age::kStored),
      root_(std::move(root)),
      map_(pages_in_slice(first)),
      queues_(chunks, pages_in_slice(first)) {
  load();
  // Rewriting every page between two checkpoints doubles a file. Any more is from pages lost.
  most_live_blocks_ = file_.bytes() / io::kBlockBytes / 2;
}

// Recovery starts a whole turn before the journal was written, so most of what it would queue is
// there already. Queueing that again would be right, but would make it wait for merging.
bool Slice::was_recovered(std::size_t index, Lsn position) const {
  thread_local std::string queue;
  queue.clear();
  if (position <= last_recovered_) {
    queues_.copy(index, queue);
  }
  return !queue.empty() && position <= last_position(queue);
}

Extent Slice::find(PageId page) const {
  const std::scoped_lock lock(mutex_);
  return index_of(page) < map_.size() ? map_[index_of(page)] : Extent{};
}

std::optional<PageId> Slice::first_stored_from(PageId page) const {
  const std::scoped_lock lock(mutex_);
  for (std::size_t index = index_of(std::max(page, first_)); index < map_.size(); ++index) {
    if (!map_[index].is_absent()) {
      return PageId{raw(first_) + index};
    }
  }
  return std::nullopt;
}

std::vector<Slice::Stored> Slice::list_stored() const {
  std::vector<Stored> stored;
  stored.reserve(pages_in_slice(first_));
  for (std::size_t index = 0, end = 0; index == end;) {
    end += kEntriesPerMapPage;
    for (const std::scoped_lock lock(mutex_); index < std::min(end, map_.size()); ++index) {
      if (!map_[index].is_absent()) {
        stored.push_back({PageId{raw(first_) + index}, map_[index]});
      }
    }
  }
  return stored;
}

std::uint64_t Slice::live_bytes() const {
  return std::uint64_t{count_live(file_)} * io::kBlockBytes;
}

bool Slice::copy_queue(PageId page, Extent extent, std::string& list) const {
  const std::size_t index = index_of(page);
  const std::scoped_lock lock(mutex_);
  queues_.copy(index, list);
  return extent == (index < map_.size() ? map_[index] : Extent{});
}

// A page's room bounds what can come before its next load, so the queue will take them all.
bool Slice::can_hold_unsaved(PageId page) const {
  const std::size_t index = index_of(page);
  const std::scoped_lock lock(mutex_);
  return unsaved_.size() < kMostUnsavedChanges && index < map_.size() && map_[index].sectors > 0 &&
         queues_.bytes(index) < ChangeQueues::kLongBytes;
}

void Slice::hold_unsaved(PageId page, std::string list) {
  const Lsn position = last_position(list);
  const std::scoped_lock lock(mutex_);
  unsaved_.push_back({page, position, std::move(list)});
  has_unsaved_ = true;
}

void Slice::copy_unsaved(PageId page, std::string& list) const {
  if (has_unsaved_) {
    const std::scoped_lock lock(mutex_);
    for (const Unsaved& each : unsaved_) {
      if (each.page == page) {
        list += each.list;
      }
    }
  }
}

// The page may have been written with a change meanwhile, and will then pass over it.
template <typename Choose>
void Slice::queue_unsaved_if(const Choose& choose) {
  for (const Unsaved& each : unsaved_) {
    if (choose(each) && map_[index_of(each.page)].sectors > 0) {
      unsettle(index_of(each.page));
      const bool is_queued = queues_.add(index_of(each.page), each.list, ChunkPool::Force::kYes);
      CHECK(is_queued, "page {} has too many changes", raw(each.page));
      has_new_changes_ = true;
    }
  }
  if (std::erase_if(unsaved_, choose) > 0) {
    has_unsaved_ = !unsaved_.empty();
  }
}

void Slice::queue_saved(Lsn saved) {
  if (has_unsaved_) {
    const std::scoped_lock lock(mutex_);
    queue_unsaved_if([saved](const Unsaved& each) { return each.position <= saved; });
  }
}

std::optional<std::size_t> Slice::queue(PageId page, std::string_view list,
                                        ChunkPool::Force force) {
  const std::size_t index = index_of(page);
  const std::scoped_lock lock(mutex_);
  unsettle(index);
  queue_unsaved_if([page](const Unsaved& each) { return each.page == page; });  // They are older.
  if (was_recovered(index, last_position(list))) {
    return 0;
  }
  if (index >= map_.size() || map_[index].sectors == 0 || !queues_.add(index, list, force)) {
    return std::nullopt;
  }
  has_new_changes_ = true;
  return queues_.bytes(index);
}

void Slice::settle(PageId page, Extent extent, std::string_view queue, Lsn position) {
  const std::size_t index = index_of(page);
  std::string found;
  const std::scoped_lock lock(mutex_);
  queues_.copy(index, found);
  if (index < map_.size() && map_[index] == extent && found == queue) {
    settled_.resize(pages_in_slice(first_));
    settled_[index] = true;
    settled_through_ = std::max(settled_through_, position);
  }
}

void Slice::unsettle(std::size_t index) {
  if (!settled_.empty()) {
    settled_[index] = false;
  }
}

bool Slice::is_settled(PageId page, Lsn position) const {
  const std::scoped_lock lock(mutex_);
  return !settled_.empty() && settled_[index_of(page)] && settled_through_ <= position;
}

void Slice::replace_queue(PageId page, Extent extent, std::string_view old, std::string_view list) {
  const std::size_t index = index_of(page);
  std::string found;
  const std::scoped_lock lock(mutex_);
  queues_.copy(index, found);
  if (map_[index] == extent && found == old) {
    queues_.clear(index);
    queues_.add(index, list, ChunkPool::Force::kYes);
    has_new_changes_ = true;
  }
}

Slice::Queued Slice::queued() const {
  const std::scoped_lock lock(mutex_);
  return {queues_.total_bytes(), queues_.count(), stored_pages_};
}

std::size_t Slice::queued_bytes(std::size_t index) const {
  const std::scoped_lock lock(mutex_);
  return queues_.bytes(index);
}

std::size_t Slice::list_queued(std::size_t index, std::size_t end, std::size_t least_bytes,
                               std::size_t most, std::vector<PageId>& found) const {
  const std::scoped_lock lock(mutex_);
  for (index = queues_.count() > 0 ? index : end; index < end && found.size() < most; ++index) {
    if (queues_.bytes(index) >= least_bytes) {
      found.push_back(PageId{raw(first_) + index});
    }
  }
  return index;
}

void Slice::remap(std::size_t index, Extent extent) {
  const std::size_t map_page = index / kEntriesPerMapPage;
  if (index >= map_.size()) {
    map_.grow_to((map_page + 1) * kEntriesPerMapPage);
    map_page_changed_.resize(map_page + 1);
  }
  unsettle(index);
  const Extent old = std::exchange(map_[index], extent);
  file_.with_blocks([&](BlockAllocator& blocks) { blocks.free(old); });
  stored_pages_ += (extent.sectors > 0 ? 1 : 0) - (old.sectors > 0 ? 1 : 0);
  note_remapped(index);
}

void Slice::write(std::span<const PageId> pages, std::span<Extent> extents, const char* packed) {
  file_.write(extents, packed);
  const std::scoped_lock lock(mutex_);
  for (std::size_t each = 0; each < pages.size(); ++each) {
    remap(index_of(pages[each]), extents[each]);
    queues_.clear(index_of(pages[each]));
  }
  most_live_blocks_ = std::max(most_live_blocks_, count_live(file_));
}

void Slice::erase(PageId page) {
  const std::scoped_lock lock(mutex_);
  remap(index_of(page), {});
  queues_.clear(index_of(page));
}

void Slice::spoil(PageId page) {
  const std::scoped_lock lock(mutex_);
  if (index_of(page) >= map_.size() || map_[index_of(page)].sectors == 0) {
    return;
  }
  ++map_[index_of(page)].checksum;
  note_remapped(index_of(page));
  queues_.clear(index_of(page));
}

void Slice::end_checkpoint() {
  const bool is_full = file_.is_disk_full();
  const std::scoped_lock lock(mutex_);
  file_.with_blocks([](BlockAllocator& blocks) { blocks.end_checkpoint(); });
  if (shrinking_ == Shrinking::kMoved) {
    shrinking_ = Shrinking::kNo;
    const std::uint32_t expected = std::max(wanted_limit_, count_live(file_));
    lasting_gaps_ = std::max(limit_of(file_), expected) - expected;
  }
  if (has_lost_many_pages() || (is_full && has_gaps())) {
    using Slack = BlockAllocator::Slack;
    file_.with_blocks([&](BlockAllocator& blocks) {
      blocks.lower_limit(is_full ? Slack::kLittle : Slack::kAmple);
    });
    wanted_limit_ = limit_of(file_);
    most_live_blocks_ = count_live(file_);
    shrinking_ = Shrinking::kMoving;
    unmovable_.clear();
  }
}

bool Slice::has_lost_many_pages() const {
  return most_live_blocks_ >=
         count_live(file_) + std::max(kLeastLostBlocks, most_live_blocks_ / kLostShareDivisor);
}

bool Slice::has_gaps() const {
  const std::uint32_t live = count_live(file_);
  return shrinking_ == Shrinking::kNo && !is_version_page(first_) &&
         limit_of(file_) >=
             live + lasting_gaps_ + std::max(kLeastLostBlocks, live / kGapShareDivisor);
}

bool Slice::awaits_checkpoint() const {
  const bool is_full = file_.is_disk_full();
  const std::scoped_lock lock(mutex_);
  return shrinking_ == Shrinking::kMoved || has_lost_many_pages() || (is_full && has_gaps());
}

bool Slice::shrink_a_little() { return file_.cut() || move_pages_down(); }

bool Slice::move_pages_down() {
  std::unique_lock lock(mutex_);
  if (shrinking_ != Shrinking::kMoving) {
    return false;
  }
  const std::uint32_t limit = limit_of(file_);
  std::vector<std::pair<std::size_t, Extent>> movers;
  for (std::size_t index = 0; index < map_.size() && movers.size() < kPagesMovedInOneStep;
       ++index) {
    if (const Extent extent = map_[index];
        extent.end_block() > limit && !unmovable_.contains(index)) {
      movers.emplace_back(index, extent);
    }
  }
  if (movers.empty()) {
    renew_own_pages();  // They move too.
    shrinking_ = Shrinking::kMoved;
    return true;
  }
  lock.unlock();
  schedule_point("pages.move.chosen");

  std::string packed;
  std::vector<Extent> moved;
  for (const auto& [index, extent] : std::exchange(movers, {})) {
    // A wrong read may pass, but a copy of it would not.
    const PageId page{raw(first_) + index};
    if (std::string stored; log::is_undamaged([&] { stored = file_.read(extent); }) &&
                            is_intact(page, extent, stored)) {
      packed += stored;
      moved.push_back(extent);
      movers.emplace_back(index, extent);
    } else if (find(page) == extent) {  // Otherwise its old place has been given to another.
      spdlog::error("page {} does not read well, so it stays where it is", raw(page));
      unmovable_.insert(index);
    }
  }
  schedule_point("pages.move.copied");
  file_.write(moved, packed.data());

  lock.lock();
  for (std::size_t each = 0; each < movers.size(); ++each) {
    const auto& [index, extent] = movers[each];
    if (map_[index] == extent) {
      remap(index, moved[each]);
    } else {  // A page that was written meanwhile has no use for the copy.
      file_.with_blocks([&](BlockAllocator& blocks) { blocks.free(moved[each]); });
    }
  }
  return true;
}

}  // namespace baton::pages
