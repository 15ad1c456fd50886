#include "pages/slice.h"

#include <algorithm>
#include <array>
#include <utility>

#include "base/check.h"
#include "pages/changes.h"

namespace baton::pages {
namespace {

constexpr std::size_t kMostUnsavedChanges = 256;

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

Slice::Slice(io::Disk& disk, std::filesystem::path path, PageId first, SliceRoot root, Lsn redo,
             ChunkPool& chunks)
    : first_(first),
      file_(disk, std::move(path),
            root.map.empty() ? SliceFile::Age::kNew : SliceFile::Age::kStored),
      root_(std::move(root)),
      map_(pages_in_slice(first)),
      queues_(chunks, pages_in_slice(first)),
      bundles_(pages_in_slice(first)),
      recovered_(redo) {
  load(chunks);
  // How many it had is not stored, so all gaps beyond the usual slack count as pages lost.
  const std::uint32_t length = file_.bytes() / io::kBlockBytes;
  most_live_blocks_ = file_.with_blocks([&](const BlockAllocator& blocks) {
    return length > blocks.limit_with(BlockAllocator::Slack::kAmple) ? length : blocks.count_live();
  });
}

Extent Slice::find(PageId page) const {
  const std::scoped_lock lock(mutex_);
  return index_of(page) < map_.size() ? map_[index_of(page)] : Extent{};
}

std::pair<Extent, StoredQueue> Slice::find_with_queue(PageId page) const {
  const std::size_t index = index_of(page);
  const std::scoped_lock lock(mutex_);
  return {index < map_.size() ? map_[index] : Extent{}, bundles_.on_disk(index)};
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
  return std::uint64_t{file_.count_live()} * io::kBlockBytes;
}

std::optional<StoredQueue> Slice::copy_queue(PageId page, Extent extent, std::string& list) const {
  const std::size_t index = index_of(page);
  const std::scoped_lock lock(mutex_);
  queues_.copy(index, list);
  if (extent != (index < map_.size() ? map_[index] : Extent{})) {
    return std::nullopt;
  }
  return bundles_.on_disk(index);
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
  queue_unsaved_if([page](const Unsaved& each) { return each.page == page; });  // They are older.
  if (recovered_.has(index, last_position(list))) {
    return 0;
  }
  if (index >= map_.size() || map_[index].sectors == 0 || !queues_.add(index, list, force)) {
    return std::nullopt;
  }
  has_new_changes_ = true;
  return bundles_.bytes_on_disk(index) + queues_.bytes(index);
}

void Slice::settle(PageId page, Extent extent, Lsn position) {
  const std::size_t index = index_of(page);
  const std::scoped_lock lock(mutex_);
  if (index < map_.size() && map_[index] == extent) {
    settled_.resize(pages_in_slice(first_));
    settled_[index] = true;
    settled_through_ = std::max(settled_through_, position);
  }
}

void Slice::drop_queue(std::size_t index) {
  queues_.clear(index);
  recovered_.forget(index);
  has_new_changes_ = bundles_.drop(index) || has_new_changes_;
  if (!settled_.empty()) {
    settled_[index] = false;
  }
}

bool Slice::copy_queue_if_settled(PageId page, Lsn position, std::string& list) const {
  const std::scoped_lock lock(mutex_);
  if (settled_.empty() || !settled_[index_of(page)] || settled_through_ > position ||
      bundles_.bytes_on_disk(index_of(page)) > 0) {
    return false;
  }
  list.clear();
  queues_.copy(index_of(page), list);
  return true;
}

void Slice::replace_queue(PageId page, Extent extent, std::string_view old, std::string_view list) {
  const std::size_t index = index_of(page);
  std::string found;
  const std::scoped_lock lock(mutex_);
  queues_.copy(index, found);
  if (map_[index] == extent && found == old) {
    if (bundles_.bytes_copied(index) > 0) {  // `list` stands for that too.
      bundles_.drop(index);
    }
    queues_.clear(index);
    queues_.add(index, list, ChunkPool::Force::kYes);
    has_new_changes_ = true;
  }
}

Slice::Queued Slice::queued() const {
  const std::scoped_lock lock(mutex_);
  return {queues_.total_bytes(), queues_.count(), stored_pages_, bundles_.total_on_disk()};
}

void Slice::renew_chunks() {
  for (std::size_t first = 0;; first += ChangeQueues::kGroupPages) {
    const std::scoped_lock lock(mutex_);
    if (first >= queues_.end()) {
      return;
    }
    queues_.renew_chunks(first);
  }
}

bool Slice::has_had_bundles() const {
  const std::scoped_lock lock(mutex_);
  return bundles_.end() > 0;
}

QueuedRun Slice::queued_run(std::size_t index) const {
  const std::size_t first = index - index % kPagesInRun;
  QueuedRun run{PageId{raw(first_) + first}};
  const std::scoped_lock lock(mutex_);
  for (std::size_t each = 0; each < kPagesInRun && first + each < map_.size(); ++each) {
    run.bytes[each] = queues_.bytes(first + each);
    run.bytes_on_disk[each] = bundles_.bytes_on_disk(first + each);
    run.is_stored[each] = run.bytes[each] > 0 || map_[first + each].sectors > 0;
  }
  return run;
}

std::size_t Slice::list_queued(std::size_t index, std::size_t end, std::size_t most,
                               std::vector<PageId>& found) const {
  const std::scoped_lock lock(mutex_);
  for (index = queues_.count() > 0 ? index : end; index < end && found.size() < most; ++index) {
    if (queues_.bytes(index) > 0) {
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
  const Extent old = std::exchange(map_[index], extent);
  file_.with_blocks([&](BlockAllocator& blocks) { blocks.free(old); });
  stored_pages_ += (extent.sectors > 0 ? 1 : 0) - (old.sectors > 0 ? 1 : 0);
  note_remapped(index);
}

void Slice::write(std::span<const PageId> pages, std::span<Extent> extents, const char* packed) {
  file_.write(extents, packed, SliceFile::Placing::kAnywhere, pages);
  const std::scoped_lock lock(mutex_);
  for (std::size_t each = 0; each < pages.size(); ++each) {
    sectors_to_move_ += kMostMovedForOneWritten * extents[each].sectors;
    remap(index_of(pages[each]), extents[each]);
    drop_queue(index_of(pages[each]));
  }
  most_live_blocks_ = std::max(most_live_blocks_, file_.count_live());
}

void Slice::erase(PageId page) {
  const std::scoped_lock lock(mutex_);
  remap(index_of(page), {});
  drop_queue(index_of(page));
}

void Slice::spoil(PageId page) {
  const std::scoped_lock lock(mutex_);
  if (index_of(page) >= map_.size() || map_[index_of(page)].sectors == 0) {
    return;
  }
  ++map_[index_of(page)].checksum;
  note_remapped(index_of(page));
  drop_queue(index_of(page));
}

}  // namespace baton::pages
