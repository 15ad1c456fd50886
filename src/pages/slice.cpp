#include "pages/slice.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <bit>
#include <ranges>
#include <utility>

#include "base/bytes.h"
#include "base/error.h"
#include "base/schedule_point.h"
#include "log/file_format.h"
#include "pages/changes.h"

// The journal's pages make one stream of items. An item is a page's index plus one, the checksum of
// the stored page, how many bytes of its queue came before, and the sized bytes that follow those.
// A zero pads the stream to the end of a page.

namespace baton::pages {
namespace {

// A file shrinks once it has lost this share of its pages, and at least so many blocks.
constexpr std::uint32_t kLostShareDivisor = 8;
constexpr std::uint32_t kLeastLostBlocks = 256;
// On a full disk, once this share of it is gaps.
constexpr std::uint32_t kGapShareDivisor = 32;
constexpr std::size_t kPagesMovedInOneStep = 128;

// So many pages are looked at before the lock is let go.
constexpr std::size_t kPagesInOneLook = 512;
constexpr std::size_t kJournalBytesInOneWrite = 32 * kPageBytes;

// The slice's own pages are checksummed under numbers that no real page has.
constexpr std::uint64_t kMapPage = std::uint64_t{2} << 62;
constexpr std::uint64_t kJournalPage = std::uint64_t{3} << 62;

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

Slice::Slice(io::Disk& disk, std::filesystem::path path, PageId first, Root root, ChunkPool& chunks)
    : first_(first),
      file_(disk, std::move(path),
            root.map.empty() ? SliceFile::Age::kNew : SliceFile::Age::kStored),
      root_(std::move(root)),
      map_(pages_in_slice(first)),
      queues_(chunks, pages_in_slice(first)) {
  load_map();
  load_journal();
  file_.with_blocks([this](BlockAllocator& blocks) {
    const auto mark_live = [&](Extent extent) { blocks.mark_live(extent); };
    std::ranges::for_each(map_, mark_live);
    std::ranges::for_each(root_.journal | std::views::join, mark_live);
    blocks.begin_checkpoint();
    std::ranges::for_each(root_.map | std::views::join, [&](Extent extent) { blocks.pin(extent); });
  });
  if (renews_journal_) {
    renew_own_pages();
  }
  // Rewriting every page between two checkpoints doubles a file. Any more is from pages lost.
  most_live_blocks_ = file_.bytes() / io::kBlockBytes / 2;
}

PageId Slice::own_page_id(std::uint64_t kind, std::size_t index) const {
  return PageId{kind | (raw(first_) + index)};
}

bool Slice::read_copy(PageId id, Extent extent, char* out) const {
  std::string packed;
  return log::is_undamaged([&] { packed = file_.read(extent); }) &&
         unpack_page(nullptr, id, extent, packed, out);
}

void Slice::read_own_page(PageId id, const Twins& twins, char* out) {
  const bool has_first = read_copy(id, twins[0], out);
  if (!has_first && !read_copy(id, twins[1], out)) {
    throw SqlError(sqlstate::kDataCorrupted, "the page map in file \"{}\" is damaged",
                   file_.path().string());
  }
  if (!has_first) {
    spdlog::error("the page map in file \"{}\" is damaged, and its second copy is used",
                  file_.path().string());
  }
  if (!has_first || (twins[0] == twins[1] && twins[0].sectors > 0)) {
    renews_journal_ = true;
  }
}

std::vector<Slice::Twins> Slice::write_own_pages(PackedPages pages) {
  std::vector<Twins> written(pages.extents.size());
  for (std::size_t copy = 0; copy < Twins().size(); ++copy) {
    file_.write(pages.extents, pages.bytes.data());
    for (std::size_t index = 0; index < written.size(); ++index) {
      written[index][copy] = pages.extents[index];
    }
  }
  return written;
}

void Slice::renew_own_pages() {
  map_page_changed_.assign(map_page_changed_.size(), true);
  renews_journal_ = true;
}

bool Slice::check_own_pages() {
  std::array<char, kPageBytes> bytes;
  bool sound = true;
  for (const auto& [kind, pages] :
       {std::pair(kMapPage, &root_.map), std::pair(kJournalPage, &root_.journal)}) {
    for (std::size_t index = 0; index < pages->size(); ++index) {
      for (const Extent extent : (*pages)[index]) {
        sound = sound && read_copy(own_page_id(kind, index), extent, bytes.data());
      }
    }
  }
  if (!sound) {
    const std::scoped_lock lock(mutex_);
    renew_own_pages();
  }
  return !sound;
}

// A map of version 1 is converted in memory, and the next checkpoint stores all of it anew.
void Slice::load_map() {
  map_.grow_to(root_.map.size() * kEntriesPerMapPage);
  for (std::size_t index = 0; index < root_.map.size(); ++index) {
    read_own_page(own_page_id(kMapPage, index), root_.map[index],
                  reinterpret_cast<char*>(&map_[index * kEntriesPerMapPage]));
  }
  const bool converts = std::exchange(root_.has_version_1_map, false);
  map_page_changed_.assign(root_.map.size(), converts);
  for (Extent& extent : std::span(map_.begin(), converts ? map_.size() : 0)) {
    extent = Extent::from_version_1(std::bit_cast<std::uint64_t>(extent));
  }
}

void Slice::load_journal() {
  std::string stream(root_.journal.size() * kPageBytes, '\0');
  for (std::size_t index = 0; index < root_.journal.size(); ++index) {
    read_own_page(own_page_id(kJournalPage, index), root_.journal[index],
                  &stream[index * kPageBytes]);
  }
  for (ByteReader from(stream); !from.done();) {
    const std::size_t number = from.varint();
    if (number == 0) {
      from.bytes(from.remaining() % kPageBytes);
      continue;
    }
    const std::size_t index = number - 1;
    const auto checksum = from.fixed<std::uint32_t>();
    const std::size_t before = from.varint();
    const std::string_view list = from.sized();
    if (index >= map_.size() || map_[index].sectors == 0 || map_[index].checksum != checksum) {
      continue;  // The page has been written since.
    }
    if (before == 0) {
      queues_.clear(index);
    }
    if (before == queues_.bytes(index)) {
      queues_.add(index, list, ChunkPool::Force::kYes);
      queues_.mark_stored(index);
      if (!recovered_ends_) {
        recovered_ends_.emplace(map_.size()).grow_to(map_.size());
      }
      last_recovered_ = std::max(last_recovered_, (*recovered_ends_)[index] = last_position(list));
    }
  }
}

// Recovery starts a whole turn before the journal was written, so most of what it would queue is
// there already. Queueing that again would be right, but would make it wait for merging.
bool Slice::was_recovered(std::size_t index, Lsn position) {
  if (position > last_recovered_) {
    recovered_ends_.reset();
  }
  return recovered_ends_ && index < recovered_ends_->size() &&
         position <= (*recovered_ends_)[index];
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

bool Slice::copy_queue(PageId page, Extent extent, std::string& list) const {
  const std::size_t index = index_of(page);
  const std::scoped_lock lock(mutex_);
  queues_.copy(index, 0, list);
  return extent == (index < map_.size() ? map_[index] : Extent{});
}

std::optional<std::size_t> Slice::queue(PageId page, std::string_view list,
                                        ChunkPool::Force force) {
  const std::size_t index = index_of(page);
  const std::scoped_lock lock(mutex_);
  if (recovered_ends_ && was_recovered(index, last_position(list))) {
    return 0;
  }
  if (index >= map_.size() || map_[index].sectors == 0 || !queues_.add(index, list, force)) {
    return std::nullopt;
  }
  has_new_changes_ = true;
  return queues_.bytes(index);
}

void Slice::replace_queue(PageId page, Extent extent, std::string_view old, std::string_view list) {
  const std::size_t index = index_of(page);
  std::string found;
  const std::scoped_lock lock(mutex_);
  queues_.copy(index, 0, found);
  if (map_[index] == extent && found == old) {
    queues_.clear(index);
    queues_.add(index, list, ChunkPool::Force::kYes);
    has_new_changes_ = true;
  }
}

Slice::Queued Slice::queued() const {
  const std::scoped_lock lock(mutex_);
  return {queues_.total_bytes(), queues_.count()};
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

void Slice::clear_queue(std::size_t index) {
  queues_.clear(index);
  if (recovered_ends_ && index < recovered_ends_->size()) {
    (*recovered_ends_)[index] = {};
  }
}

void Slice::remap(std::size_t index, Extent extent) {
  const std::size_t map_page = index / kEntriesPerMapPage;
  if (index >= map_.size()) {
    map_.grow_to((map_page + 1) * kEntriesPerMapPage);
    map_page_changed_.resize(map_page + 1);
  }
  file_.with_blocks(
      [&](BlockAllocator& blocks) { blocks.free(std::exchange(map_[index], extent)); });
  map_page_changed_[map_page] = true;
}

void Slice::write(std::span<const PageId> pages, std::span<Extent> extents, const char* packed) {
  file_.write(extents, packed);
  const std::scoped_lock lock(mutex_);
  for (std::size_t each = 0; each < pages.size(); ++each) {
    remap(index_of(pages[each]), extents[each]);
    clear_queue(index_of(pages[each]));
  }
  most_live_blocks_ = std::max(most_live_blocks_, count_live(file_));
}

void Slice::erase(PageId page) {
  const std::scoped_lock lock(mutex_);
  remap(index_of(page), {});
  clear_queue(index_of(page));
}

void Slice::spoil(PageId page) {
  const std::scoped_lock lock(mutex_);
  if (index_of(page) >= map_.size() || map_[index_of(page)].sectors == 0) {
    return;
  }
  ++map_[index_of(page)].checksum;
  map_page_changed_[index_of(page) / kEntriesPerMapPage] = true;
  clear_queue(index_of(page));
}

// Adds what has been queued since the last call, or starts again once most of the journal is about
// pages that have been written since. So a change is written less than twice.
bool Slice::write_journal() {
  std::unique_lock lock(mutex_);
  const bool renews = renews_journal_.exchange(false) ||
                      root_.journal.size() * kPageBytes >
                          3 * queues_.total_bytes() + (queues_.count() > 0 ? 8 * kPageBytes : 0);
  if (!std::exchange(has_new_changes_, false) && !renews) {
    return false;
  }
  if (renews) {
    file_.with_blocks([this](BlockAllocator& blocks) {
      const std::vector<Twins> old = std::exchange(root_.journal, {});
      for (const Extent extent : old | std::views::join) {
        most_live_blocks_ -= std::min(most_live_blocks_, extent.sectors / kSectorsInBlock);
        blocks.free(extent);
      }
    });
  }
  std::string stream;
  std::string list;
  for (std::size_t index = 0; index < queues_.end() || !stream.empty(); lock.lock()) {
    for (const std::size_t end = std::min(index + kPagesInOneLook, queues_.end()); index < end;
         ++index) {
      const std::size_t before = renews ? 0 : queues_.stored_bytes(index);
      if (queues_.bytes(index) > before) {
        list.clear();
        queues_.copy(index, before, list);
        queues_.mark_stored(index);
        ByteWriter(stream).varint(index + 1).fixed(map_[index].checksum).varint(before).sized(list);
      }
    }
    const bool is_last = index >= queues_.end();
    lock.unlock();
    if (is_last || stream.size() >= kJournalBytesInOneWrite) {
      stream.resize((stream.size() + kPageBytes - 1) / kPageBytes * kPageBytes);
      PackedPages pages;
      for (std::size_t at = 0; at < stream.size(); at += kPageBytes) {
        pages.add(nullptr, own_page_id(kJournalPage, root_.journal.size() + at / kPageBytes),
                  &stream[at]);
      }
      std::ranges::copy(write_own_pages(std::move(pages)), std::back_inserter(root_.journal));
      stream.clear();
    }
  }
  return true;
}

// The journal comes before the map is fixed. A page that is written in between then only leaves
// items that no longer apply. The other way round, its queue would be gone and its new self missed.
bool Slice::begin_checkpoint() {
  const bool journal_changed = write_journal();
  schedule_point("pages.commit.journal_written");
  std::unique_lock lock(mutex_);
  std::vector<std::size_t> changed;
  std::vector<Extent> contents;
  for (std::size_t index = 0; index < map_page_changed_.size(); ++index) {
    if (map_page_changed_[index]) {
      changed.push_back(index);
      const Extent* first = map_.begin() + index * kEntriesPerMapPage;
      contents.insert(contents.end(), first, first + kEntriesPerMapPage);
    }
  }
  if (changed.empty() && !journal_changed) {
    return false;
  }
  root_.map.resize(map_page_changed_.size());
  map_page_changed_.assign(map_page_changed_.size(), false);
  file_.with_blocks([](BlockAllocator& blocks) { blocks.begin_checkpoint(); });
  lock.unlock();

  PackedPages pages;
  for (std::size_t each = 0; each < changed.size(); ++each) {
    pages.add(nullptr, own_page_id(kMapPage, changed[each]),
              reinterpret_cast<const char*>(&contents[each * kEntriesPerMapPage]));
  }
  const std::vector<Twins> written = write_own_pages(std::move(pages));
  for (std::size_t each = 0; each < changed.size(); ++each) {
    root_.map[changed[each]] = written[each];
  }
  file_.with_blocks([&](BlockAllocator& blocks) {
    // Only checkpoints name a map page, so only pins keep it.
    std::ranges::for_each(written | std::views::join, [&](Extent extent) { blocks.free(extent); });
    std::ranges::for_each(root_.map | std::views::join, [&](Extent extent) { blocks.pin(extent); });
  });
  return true;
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
