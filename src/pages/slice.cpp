#include "pages/slice.h"

#include <algorithm>
#include <array>
#include <utility>

#include "base/error.h"
#include "base/schedule_point.h"
#include "log/file_format.h"

namespace baton::pages {
namespace {

using log::kBlockBytes;

constexpr log::FileFormat kSliceFormat{"BATONPGS", 1};
constexpr std::size_t kMostPagesInOneWrite = 32;

// A file shrinks once it has lost this share of its pages, and at least so many blocks.
constexpr std::uint32_t kLostShareDivisor = 8;
constexpr std::uint32_t kLeastLostBlocks = 256;
constexpr std::size_t kPagesMovedInOneStep = 128;
constexpr std::uint64_t kBytesCutInOneStep = 8 << 20;

// Map pages are checksummed under numbers that no real page has.
constexpr std::uint64_t kMapPageBit = std::uint64_t{1} << 63;

// Writes extents that lie one after another in `packed`, neighbours in the file together.
void write_runs(log::File& file, std::span<const Extent> extents, const char* packed) {
  while (!extents.empty()) {
    const std::uint64_t offset = extents.front().offset();
    std::size_t bytes = 0;
    for (; !extents.empty() && extents.front().offset() == offset + bytes;
         extents = extents.subspan(1)) {
      bytes += extents.front().bytes();
    }
    if (bytes > 0) {
      file.write(offset, {packed, bytes});
    }
    packed += bytes;
  }
}

}  // namespace

Slice::Slice(log::Disk& disk, std::filesystem::path path, PageId first, Root root)
    : disk_(disk), path_(std::move(path)), first_(first), root_(std::move(root)) {
  if (!root_.empty()) {
    file_ = disk_.open(path_, log::Disk::Create::kNo);
    kSliceFormat.read(*file_, path_);
    file_bytes_ = file_->size();
    load_map();
  }
}

void Slice::load_map() {
  map_.resize(root_.size() * kEntriesPerMapPage);
  map_page_changed_.resize(root_.size());
  for (std::size_t index = 0; index < root_.size(); ++index) {
    auto* map_page = reinterpret_cast<char*>(&map_[index * kEntriesPerMapPage]);
    if (!read_extent(map_page_id(index), root_[index], map_page)) {
      throw SqlError(sqlstate::kDataCorrupted, "the page map in file \"{}\" is damaged",
                     path_.string());
    }
  }
  std::ranges::for_each(map_, [this](Extent extent) { blocks_.mark_live(extent); });
  blocks_.begin_checkpoint();
  std::ranges::for_each(root_, [this](Extent extent) { blocks_.pin(extent); });
  // Rewriting every page between two checkpoints doubles a file. Any more is from pages lost.
  most_live_blocks_ = file_bytes_ / kBlockBytes / 2;
}

PageId Slice::map_page_id(std::size_t index) const {
  return PageId{kMapPageBit | (raw(first_) + index)};
}

Extent Slice::find(PageId page) const {
  const std::size_t index = raw(page) - raw(first_);
  const std::scoped_lock lock(mutex_);
  return index < map_.size() ? map_[index] : Extent{};
}

std::optional<PageId> Slice::first_stored_from(PageId page) const {
  const std::scoped_lock lock(mutex_);
  for (std::size_t index = raw(std::max(page, first_)) - raw(first_); index < map_.size();
       ++index) {
    if (!map_[index].is_absent()) {
      return PageId{raw(first_) + index};
    }
  }
  return std::nullopt;
}

bool Slice::read_extent(PageId page, Extent extent, char* out) {
  alignas(kBlockBytes) std::array<char, kPageBytes> packed;
  if (extent.blocks > 0) {
    file_->read(extent.offset(), std::span(packed).first(extent.bytes()));
  }
  return unpack_page(page, extent, packed.data(), out);
}

bool Slice::read(PageId page, char* out) {
  while (true) {
    const Extent extent = find(page);
    schedule_point("pages.read.located");
    if (read_extent(page, extent, out)) {
      return true;
    }
    // The page may have been moved, or written beside a folder copy, and its blocks reused.
    if (find(page) == extent) {
      return false;
    }
  }
}

void Slice::ensure_file_has(std::uint32_t blocks) {
  const std::scoped_lock lock(growth_mutex_);
  if (!file_) {
    file_ = disk_.open(path_, log::Disk::Create::kIfMissing);
    kSliceFormat.write(*file_, {});
  }
  if (const std::uint64_t bytes = std::uint64_t{blocks} * kBlockBytes; bytes > file_bytes_) {
    file_->resize(bytes);
    file_bytes_ = bytes;
  }
}

std::vector<Extent> Slice::write_to_free_blocks(std::span<const PageImage> pages) {
  thread_local const log::Mapping packed(kMostPagesInOneWrite * kPageBytes);
  std::vector<Extent> extents;
  while (extents.size() < pages.size()) {
    const std::size_t done = extents.size();
    char* end = packed.data();
    for (const PageImage& page :
         pages.subspan(done, std::min(pages.size() - done, kMostPagesInOneWrite))) {
      end += extents.emplace_back(pack_page(page.id, page.data, end)).bytes();
    }
    write_packed(std::span(extents).subspan(done), packed.data());
  }
  return extents;
}

// Chooses each extent's first block.
void Slice::write_packed(std::span<Extent> extents, const char* packed) {
  std::unique_lock lock(mutex_);
  for (Extent& extent : extents) {
    if (extent.blocks > 0) {
      extent.first_block = blocks_.allocate(extent.blocks);
    }
  }
  const std::uint32_t file_blocks = blocks_.limit();
  lock.unlock();

  ensure_file_has(file_blocks);
  write_runs(*file_, extents, packed);
}

void Slice::remap(std::size_t index, Extent extent) {
  const std::size_t map_page = index / kEntriesPerMapPage;
  if (index >= map_.size()) {
    map_.resize((map_page + 1) * kEntriesPerMapPage);
    map_page_changed_.resize(map_page + 1);
  }
  blocks_.free(std::exchange(map_[index], extent));
  map_page_changed_[map_page] = true;
}

void Slice::write(std::span<const PageImage> pages) {
  const std::vector<Extent> extents = write_to_free_blocks(pages);
  const std::scoped_lock lock(mutex_);
  for (std::size_t each = 0; each < pages.size(); ++each) {
    remap(raw(pages[each].id) - raw(first_), extents[each]);
  }
  most_live_blocks_ = std::max(most_live_blocks_, blocks_.count_live());
}

void Slice::erase(PageId page) {
  const std::scoped_lock lock(mutex_);
  remap(raw(page) - raw(first_), {});
}

void Slice::spoil(PageId page) {
  const std::size_t index = raw(page) - raw(first_);
  const std::scoped_lock lock(mutex_);
  ++map_[index].checksum;
  map_page_changed_[index / kEntriesPerMapPage] = true;
}

Slice::Root Slice::begin_checkpoint() {
  std::unique_lock lock(mutex_);
  std::vector<std::size_t> changed;
  for (std::size_t index = 0; index < map_page_changed_.size(); ++index) {
    if (map_page_changed_[index]) {
      changed.push_back(index);
    }
  }
  if (changed.empty()) {
    return root_;
  }
  const std::vector<Extent> map = map_;
  map_page_changed_.assign(map_page_changed_.size(), false);
  blocks_.begin_checkpoint();
  lock.unlock();

  std::vector<PageImage> images;
  images.reserve(changed.size());
  for (const std::size_t index : changed) {
    images.push_back(
        {map_page_id(index), reinterpret_cast<const char*>(&map[index * kEntriesPerMapPage])});
  }
  const std::vector<Extent> extents = write_to_free_blocks(images);
  file_->sync();

  lock.lock();
  root_.resize(map.size() / kEntriesPerMapPage);
  for (std::size_t each = 0; each < changed.size(); ++each) {
    root_[changed[each]] = extents[each];
    blocks_.free(extents[each]);  // Only checkpoints name a map page, so only pins keep it.
  }
  std::ranges::for_each(root_, [this](Extent extent) { blocks_.pin(extent); });
  return root_;
}

void Slice::end_checkpoint() {
  const std::scoped_lock lock(mutex_);
  blocks_.end_checkpoint();
  if (shrinking_ == Shrinking::kMoved) {
    shrinking_ = Shrinking::kNo;
  }
  if (has_lost_many_pages()) {
    blocks_.lower_limit();
    most_live_blocks_ = blocks_.count_live();
    shrinking_ = Shrinking::kMoving;
  }
}

bool Slice::has_lost_many_pages() const {
  return most_live_blocks_ >=
         blocks_.count_live() + std::max(kLeastLostBlocks, most_live_blocks_ / kLostShareDivisor);
}

bool Slice::awaits_checkpoint() const {
  const std::scoped_lock lock(mutex_);
  return shrinking_ == Shrinking::kMoved || has_lost_many_pages();
}

bool Slice::shrink_a_little() { return cut_file() || move_pages_down(); }

bool Slice::move_pages_down() {
  std::unique_lock lock(mutex_);
  if (shrinking_ != Shrinking::kMoving) {
    return false;
  }
  std::vector<std::pair<std::size_t, Extent>> movers;
  for (std::size_t index = 0; index < map_.size() && movers.size() < kPagesMovedInOneStep;
       ++index) {
    if (const Extent extent = map_[index]; extent.end_block() > blocks_.limit()) {
      movers.emplace_back(index, extent);
    }
  }
  if (movers.empty()) {
    map_page_changed_.assign(map_page_changed_.size(), true);  // The map moves too.
    shrinking_ = Shrinking::kMoved;
    return true;
  }
  lock.unlock();

  const log::Mapping packed(movers.size() * kPageBytes);
  std::vector<Extent> moved;
  char* end = packed.data();
  for (const auto& [index, extent] : movers) {
    file_->read(extent.offset(), {end, extent.bytes()});
    end += moved.emplace_back(extent).bytes();
  }
  schedule_point("pages.move.copied");
  write_packed(moved, packed.data());

  lock.lock();
  for (std::size_t each = 0; each < movers.size(); ++each) {
    const auto& [index, extent] = movers[each];
    // A page that was written meanwhile has no use for the copy.
    map_[index] == extent ? remap(index, moved[each]) : blocks_.free(moved[each]);
  }
  return true;
}

bool Slice::cut_file() {
  const std::scoped_lock growth_lock(growth_mutex_);
  std::unique_lock lock(mutex_);
  const std::uint64_t needed = std::uint64_t{blocks_.size()} * kBlockBytes;
  lock.unlock();
  if (file_bytes_ <= needed) {
    return false;
  }
  file_bytes_ -= std::min(file_bytes_ - needed, kBytesCutInOneStep);
  file_->resize(file_bytes_);
  file_->sync();  // As in log::Remover.
  return true;
}

}  // namespace baton::pages
