#include "pages/backup_pages.h"

#include "io/disk_budget.h"
#include "pages/changes.h"
#include "pages/folder_source.h"
#include "runtime/thread.h"

namespace baton::pages {
namespace {

// A format packs a page behind its header.
Lsn position_of(const PageFormat* format, const StoredPage& page) {
  alignas(kCacheLineBytes) std::array<char, kPageBytes> whole;
  const std::string_view packed = packed_by_format(page.bytes);
  if (packed.size() < kPageHeaderBytes &&
      !unpack_intact_page(format, page.id, page.extent, page.bytes, whole.data())) {
    return Lsn{UINT64_MAX};
  }
  return page_lsn(packed.size() < kPageHeaderBytes ? whole.data() : packed.data());
}

void write_changes_after(Lsn since, PageId page, std::string_view queue, std::string& body) {
  std::string later;
  for (ByteReader from(queue); !from.done();) {
    const auto position = from.varint<Lsn>();
    if (const std::string_view change = from.sized(); position > since) {
      add_change(position, change, later);
    }
  }
  if (!later.empty()) {
    write_stored_page({.id = page, .queue = later}, body);
  }
}

}  // namespace

BackupPages::BackupPages(Storage& storage, const PageSelection& selection)
    : storage_(storage), selection_(selection), reading_(kMostNeighbourReaders, [] {
        runtime::describe_thread("backup reader", runtime::Priority::kQueries);
      }) {}

// A page whose stored copy is damaged counts as lost until a good one has come. It is still listed,
// and is read through the cache. Queries go on finding damage, so the lost pages are read once.
void BackupPages::require_shards() const {
  using namespace std::chrono_literals;
  const Holdings& holdings = storage_.holdings();
  const Deadline end = after(10s);
  const auto is_wanted = [&](PageId page) { return covers(selection_.shards, page); };
  const auto stays_lost = [&](PageId page) {
    while (is_wanted(page) && holdings.is_lost(page)) {
      if (!storage_.local().has(page) || Clock::now() >= end) {
        return true;
      }
      runtime::sleep_for(10ms);
    }
    return false;
  };
  if (std::ranges::any_of(holdings.lost_pages(), stays_lost) ||
      std::ranges::any_of(holdings.holes(), is_wanted) ||
      selection_.shards - holdings.held() != ShardSet::kNone || storage_.has_spilled()) {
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
    slice_ = store.locate(*page).slice;
    unseen_ = slice_ ? slice_->list_stored() : std::vector<Slice::Stored>();
    std::erase_if(unseen_, [&](const Slice::Stored& each) {
      return each.page < *page || !covers(selection_.shards, each.page);
    });
    std::string bits(pages_in_slice(first) / 8, '\0');
    for (const Slice::Stored& each : unseen_) {
      bits[(raw(each.page) - raw(first)) / 8] |= static_cast<char>(1U << raw(each.page) % 8);
    }
    ByteWriter(listing_).varint(first).bytes(bits);
  }
  require_shards();
  return page.has_value();
}

std::optional<PageBatch> BackupPages::next() {
  const unsigned depth = io::DiskBudget::of_this_node().depth(io::Rank::kPatient, Clock::now());
  while (reading_.size() <
             std::min<std::size_t>(depth, affordable_readers(storage_.pool().capacity())) &&
         start_batch()) {
  }
  if (reading_.size() == 0) {
    return std::nullopt;
  }
  auto [kind, body] = reading_.take();
  require_shards();
  return PageBatch{kind, given_ = std::move(body)};
}

bool BackupPages::start_batch() {
  if (listing_.empty() && !begin_slice()) {
    return false;
  }
  const auto add_ready = [&](PageBatch::Kind kind, std::string body) {
    if (!body.empty()) {
      reading_.add([batch = Batch(kind, std::move(body))]() mutable { return std::move(batch); });
    }
  };
  if (!unseen_.empty()) {
    add_ready(PageBatch::Kind::kPages, gather_changes());
  } else if (!unread_.empty()) {
    start_reading();
  } else {
    add_ready(PageBatch::Kind::kSlice, std::exchange(listing_, {}));
  }
  return true;
}

std::string BackupPages::gather_changes() {
  std::string body;
  for (std::string queue; !unseen_.empty() && body.size() < kUsualCopyChunkBytes / 2;
       unseen_.pop_back()) {
    const PageId page = unseen_.back().page;
    if (selection_.since != Lsn{} && slice_->copy_queue_if_settled(page, selection_.since, queue) &&
        !QueueFiles::chain_of(page, queue)) {
      write_changes_after(selection_.since, page, queue, body);
    } else {
      unread_.push_back(unseen_.back());
    }
  }
  if (unseen_.empty()) {
    std::ranges::sort(unread_, std::greater(),
                      [](const Slice::Stored& each) { return each.extent.offset(); });
  }
  bytes_read_ += body.size();
  return body;
}

void BackupPages::start_reading() {
  constexpr std::size_t kMostPages = 1024;
  std::vector<PageId> pages;
  std::size_t bytes = 0;
  for (; !unread_.empty() && bytes < kUsualCopyChunkBytes / 2 && pages.size() < kMostPages;
       unread_.pop_back()) {
    pages.push_back(unread_.back().page);
    bytes += unread_.back().extent.bytes();
  }
  bytes_read_ += bytes;
  reading_.add([this, pages = std::move(pages), body = std::exchange(given_, {})]() mutable {
    return Batch(PageBatch::Kind::kPages, read(pages, std::move(body)));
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
    if (!page.queue.empty() && body.size() > kUsualCopyChunkBytes) {
      return one_by_one.push_back(page.id);
    }
    const Lsn position = position_of(store.format(), page);
    const bool is_on_every_node = !page.bytes.empty() && !is_version_page(page.id);
    if (position > selection_.since || selection_.since == Lsn{} || !is_on_every_node) {
      write_stored_page(page, body);
    } else {
      write_changes_after(selection_.since, page.id, page.queue, body);
    }
    if (const auto slice = store.locate(page.id).slice;
        slice && position <= selection_.redo && is_on_every_node) {
      slice->settle(page.id, page.extent, position);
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
