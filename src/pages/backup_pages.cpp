#include "pages/backup_pages.h"

#include "io/disk_budget.h"
#include "pages/changes.h"
#include "pages/folder_source.h"
#include "runtime/thread.h"

namespace baton::pages {
namespace {

constexpr unsigned kMostBackupReaders = 8;

// A format packs a page behind its header.
Lsn position_of(const PageFormat* format, const StoredPage& page) {
  alignas(kCacheLineBytes) std::array<char, kPageBytes> whole;
  const std::string_view packed = packed_by_format(page.bytes);
  if (packed.size() < kPageHeaderBytes &&
      !unpack_intact_page(format, page.id, page.extent, page.bytes, whole.data())) {
    return Lsn{UINT64_MAX};
  }
  return std::max(page_lsn(packed.size() < kPageHeaderBytes ? whole.data() : packed.data()),
                  last_position(page.queue));
}

}  // namespace

BackupPages::BackupPages(Storage& storage, const PageSelection& selection)
    : storage_(storage), selection_(selection), reading_(kMostBackupReaders, [] {
        runtime::describe_thread("backup reader", runtime::Priority::kQueries);
      }) {}

void BackupPages::require_shards() const {
  const Holdings& holdings = storage_.holdings();
  if (selection_.shards - (holdings.held() - holdings.with_holes()) != ShardSet::kNone ||
      storage_.has_spilled()) {
    throw SqlError(sqlstate::kObjectNotInPrerequisiteState, "it lacks some of the pages");
  }
}

// A page that is first stored from now on is newer than the checkpoint, so the log makes it.
bool BackupPages::begin_slice() {
  const LocalStore& store = storage_.local();
  require_shards();
  const std::optional<PageId> page = store.first_stored_from(next_slice_);
  if (page) {
    const PageId first = slice_start(*page);
    next_slice_ = slice_end(first);
    unread_ = store.list_in_file_order(first);
    started_ = 0;
    std::string bits(pages_in_slice(first) / 8, '\0');
    const std::shared_ptr<Slice> slice = store.locate(*page).slice;
    std::erase_if(unread_, [&](const Slice::Stored& each) {
      if (!covers(selection_.shards, each.page)) {
        return true;
      }
      bits[(raw(each.page) - raw(first)) / 8] |= static_cast<char>(1U << raw(each.page) % 8);
      return slice && slice->is_settled(each.page, selection_.since);
    });
    ByteWriter(slice_).varint(first).bytes(bits);
  }
  require_shards();
  return page.has_value();
}

std::optional<PageBatch> BackupPages::next() {
  if (slice_.empty() && !begin_slice()) {
    return std::nullopt;
  }
  const unsigned depth = io::DiskBudget::of_this_node().depth(io::Rank::kPatient, Clock::now());
  while (reading_.size() < std::min(depth, kMostBackupReaders) && started_ < unread_.size()) {
    start_reading();
  }
  if (reading_.size() == 0) {
    return PageBatch{PageBatch::Kind::kSlice, given_ = std::exchange(slice_, {})};
  }
  given_ = reading_.take();
  require_shards();
  return PageBatch{PageBatch::Kind::kPages, given_};
}

void BackupPages::start_reading() {
  constexpr std::size_t kMostPages = 1024;
  std::vector<PageId> pages;
  std::size_t bytes = 0;
  for (; started_ < unread_.size() && bytes < kUsualCopyChunkBytes / 2 && pages.size() < kMostPages;
       ++started_) {
    pages.push_back(unread_[started_].page);
    bytes += unread_[started_].extent.bytes();
  }
  bytes_read_ += bytes;
  reading_.add([this, pages = std::move(pages), body = std::exchange(given_, {})]() mutable {
    return read(pages, std::move(body));
  });
}

// Blank pages and versions are always given, since the last backup's node may not have had them.
// Long queues are merged, so that a batch fits in a message.
std::string BackupPages::read(std::span<const PageId> pages, std::string body) {
  const LocalStore& store = storage_.local();
  body.clear();
  body.reserve(kUsualCopyChunkBytes * 3 / 4);
  std::vector<PageId> one_by_one;
  const auto add = [&](const StoredPage& page) {
    const Lsn position = position_of(store.format(), page);
    const bool is_on_every_node = !page.bytes.empty() && !is_version_page(page.id);
    if (position > selection_.since || selection_.since == Lsn{} || !is_on_every_node) {
      if (!page.queue.empty() && body.size() > kUsualCopyChunkBytes) {
        return one_by_one.push_back(page.id);
      }
      write_stored_page(page, body);
    }
    if (const auto slice = store.locate(page.id).slice;
        slice && position <= selection_.redo && is_on_every_node) {
      slice->settle(page.id, page.extent, page.queue, position);
    }
  };
  std::ranges::copy(read_neighbours(store, pages, add), std::back_inserter(one_by_one));
  for (const PageId page : one_by_one) {
    const PackedPages one = FolderSource::read_page(storage_, page);
    // One that was erased since it was listed reads as blank, and may be back by the next check.
    if (one.extents.front().is_absent() && !is_version_page(page)) {
      throw SqlError(sqlstate::kObjectNotInPrerequisiteState, "it lacks page {}", raw(page));
    }
    add({page, one.extents.front(), one.bytes});
  }
  return body;
}

}  // namespace baton::pages
