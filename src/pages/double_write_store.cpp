#include "pages/double_write_store.h"

#include <xxhash.h>

#include <algorithm>
#include <array>
#include <vector>

#include "base/error.h"
#include "log/file_format.h"
#include "pages/slice.h"

namespace baton::pages {
namespace {

using log::kBlockBytes;

constexpr log::FileFormat kCheckpointFormat{"BATONDWC", 1};

// A slot of the ring is a block of page numbers, then those pages.
constexpr std::size_t kSlotPages = 32;
constexpr std::size_t kSlotBytes = kBlockBytes + kSlotPages * kPageBytes;
constexpr std::size_t kSlots = 64;

std::uint64_t checksum(PageId id, const char* page) {
  return XXH3_64bits_withSeed(page + kPageHeaderBytes, kPageBytes - kPageHeaderBytes,
                              raw(id) ^ raw(page_lsn(page)) << 20);
}
bool is_whole(PageId id, const char* page) {
  return load<std::uint64_t>(page + sizeof(Lsn)) == checksum(id, page);
}
bool is_blank(const char* page) { return std::none_of(page, page + kPageBytes, std::identity()); }

std::uint64_t index_in_segment(PageId page) { return raw(page) - raw(slice_start(page)); }

}  // namespace

DoubleWriteStore::DoubleWriteStore(log::Disk& disk, std::filesystem::path checkpoint_file,
                                   std::filesystem::path dir)
    : disk_(disk),
      checkpoint_file_(std::move(checkpoint_file)),
      dir_(std::move(dir)),
      slot_(kSlotBytes) {
  if (disk_.exists(checkpoint_file_)) {
    const std::string body = kCheckpointFormat.read(disk_, checkpoint_file_);
    ByteReader in(body);
    checkpoint_ = {.redo = in.varint<Lsn>(), .state = std::string(in.sized())};
    versions_start_ = in.varint<PageId>();
  }
}

void DoubleWriteStore::prepare() {
  disk_.create_folder(dir_);
  for (const std::string& name : disk_.list(dir_)) {
    if (const auto first = log::parse_numbered_name(name)) {
      std::shared_ptr file = disk_.open(dir_ / name, log::Disk::Create::kNo);
      segments_[PageId{*first}] = {file, (file->size() + kPageBytes - 1) / kPageBytes};
    }
  }
  ring_ = disk_.open(dir_ / "ring", log::Disk::Create::kIfMissing);
  mend();
  commit(checkpoint_, [] { return true; });
}

void DoubleWriteStore::mend() {
  std::map<PageId, std::string> newest;
  for (std::size_t slot = 0; slot < kSlots; ++slot) {
    ring_->read(slot * kSlotBytes, slot_.first(kSlotBytes));
    for (std::size_t each = 0; each < kSlotPages; ++each) {
      const auto id = load<PageId>(slot_.data() + each * sizeof(PageId));
      const char* page = slot_.data() + kBlockBytes + each * kPageBytes;
      if (is_whole(id, page) &&
          (!newest.contains(id) || page_lsn(newest[id].data()) < page_lsn(page))) {
        newest[id].assign(page, kPageBytes);
      }
    }
  }
  for (const auto& [id, copy] : newest) {
    if (const auto file = file_of(id)) {
      file->read(index_in_segment(id) * kPageBytes, slot_.first(kPageBytes));
      if (!is_whole(id, slot_.data())) {
        copy.copy(slot_.data(), kPageBytes);
        write_in_place(id, slot_.first(kPageBytes));
      }
    }
  }
}

std::shared_ptr<log::File> DoubleWriteStore::file_of(PageId page) const {
  const std::scoped_lock lock(mutex_);
  const auto found = segments_.find(slice_start(page));
  const bool absent = found == segments_.end() || index_in_segment(page) >= found->second.pages ||
                      (is_version_page(page) && page < versions_start_);
  return absent ? nullptr : found->second.file;
}

std::optional<PageId> DoubleWriteStore::first_stored_from(PageId page) const {
  const std::scoped_lock lock(mutex_);
  for (const auto& [first, segment] : segments_) {
    const PageId from = std::max({page, first, is_version_page(first) ? versions_start_ : first});
    if (raw(from) < raw(first) + segment.pages) {
      return from;
    }
  }
  return std::nullopt;
}

Checkpoint DoubleWriteStore::last_checkpoint() const {
  const std::scoped_lock lock(mutex_);
  return checkpoint_;
}

void DoubleWriteStore::drop_versions_before(PageId end) {
  const std::scoped_lock lock(mutex_);
  versions_start_ = std::max(versions_start_, end);
}

bool DoubleWriteStore::has_dropped_files() const {
  const std::scoped_lock lock(mutex_);
  const auto oldest = segments_.lower_bound(kFirstVersionPage);
  return oldest != segments_.end() && oldest->first < slice_start(versions_start_);
}

void DoubleWriteStore::read(PageId page, char* out) {
  alignas(kBlockBytes) std::array<char, kPageBytes> stored{};
  const auto read_whole = [&] {
    if (const auto file = file_of(page)) {
      file->read(index_in_segment(page) * kPageBytes, stored);
    }
    return is_whole(page, stored.data()) || is_blank(stored.data());
  };
  if (!read_whole()) {
    const std::scoped_lock lock(write_mutex_);  // A folder copy can read a page in mid-write.
    if (!read_whole()) {
      throw SqlError(sqlstate::kDataCorrupted, "page {} is damaged", raw(page));
    }
  }
  std::ranges::copy(stored, out);
}

void DoubleWriteStore::write(std::span<const PageImage> pages) {
  std::vector<PageImage> sorted(pages.begin(), pages.end());
  std::ranges::sort(sorted, {}, &PageImage::id);
  const std::scoped_lock lock(write_mutex_);
  for (std::size_t done = 0; done < sorted.size(); done += kSlotPages) {
    write_batch(std::span(sorted).subspan(done, std::min(kSlotPages, sorted.size() - done)));
  }
}

void DoubleWriteStore::write_batch(std::span<const PageImage> pages) {
  if (next_slot_ == kSlots) {
    sync_segments();
    next_slot_ = 0;
  }
  char* const copies = slot_.data() + kBlockBytes;
  for (std::size_t each = 0; each < pages.size(); ++each) {
    char* copy = copies + each * kPageBytes;
    std::copy_n(pages[each].data, kPageBytes, copy);
    store(copy + sizeof(Lsn), checksum(pages[each].id, copy));
    store(slot_.data() + each * sizeof(PageId), pages[each].id);
  }
  ring_->write_and_sync(next_slot_++ * kSlotBytes,
                        slot_.first(kBlockBytes + pages.size() * kPageBytes));
  for (std::size_t first = 0, end = 1; first < pages.size(); first = end++) {
    while (end < pages.size() && pages[end].id == successor(pages[end - 1].id) &&
           index_in_segment(pages[end].id) != 0) {
      ++end;
    }
    write_in_place(pages[first].id, {copies + first * kPageBytes, (end - first) * kPageBytes});
  }
}

void DoubleWriteStore::write_in_place(PageId first, std::span<const char> pages) {
  std::unique_lock lock(mutex_);
  if (is_version_page(first) && first < slice_start(versions_start_)) {
    return;
  }
  Segment& segment = segments_[slice_start(first)];
  if (!segment.file) {
    segment.file = disk_.open(dir_ / log::numbered_name(raw(slice_start(first))),
                              log::Disk::Create::kIfMissing);
  }
  segment.pages = std::max(segment.pages, index_in_segment(first) + pages.size() / kPageBytes);
  const auto file = segment.file;
  lock.unlock();
  file->write(index_in_segment(first) * kPageBytes, pages);
}

void DoubleWriteStore::sync_segments() {
  std::unique_lock lock(mutex_);
  const auto segments = segments_;
  lock.unlock();
  for (const auto& [first, segment] : segments) {
    segment.file->sync();
  }
  disk_.sync_folder(dir_);
}

bool DoubleWriteStore::commit(const Checkpoint& checkpoint, const std::function<bool()>& approve) {
  std::unique_lock lock(mutex_);
  const PageId versions_start = versions_start_;
  lock.unlock();
  sync_segments();
  if (!approve()) {
    return false;
  }
  std::string body;
  ByteWriter(body).varint(checkpoint.redo).sized(checkpoint.state).varint(versions_start);
  kCheckpointFormat.replace(disk_, checkpoint_file_, body);

  lock.lock();
  checkpoint_ = checkpoint;
  const auto first = segments_.lower_bound(kFirstVersionPage);
  const auto end = segments_.lower_bound(slice_start(versions_start));
  const std::map<PageId, Segment> dropped(first, end);
  segments_.erase(first, end);
  lock.unlock();
  for (const auto& [start, segment] : dropped) {
    disk_.remove(dir_ / log::numbered_name(raw(start)));
  }
  return true;
}

}  // namespace baton::pages
