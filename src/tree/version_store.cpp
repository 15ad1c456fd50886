#include "tree/version_store.h"

#include <algorithm>

#include "base/bytes.h"
#include "tree/forest.h"

namespace baton::tree {
namespace {

using pages::kPageBytes;

// A page is its summary, then versions, each after its length.
using Length = std::uint16_t;
constexpr std::size_t kSummaryOffset = pages::kPageHeaderBytes;
constexpr std::size_t kFirstOffset = kSummaryOffset + sizeof(VersionPageSummary);

std::size_t offset_of(VersionAddress address) { return raw(address) % kPageBytes; }

VersionPageSummary summary_of(const char* page) {
  return load<VersionPageSummary>(page + kSummaryOffset);
}

// Calls `copy` with the page's bytes until it has seen them unchanged.
template <typename Copy>
void read_consistently(pages::BufferPool& pool, VersionPageNumber number, const Copy& copy) {
  while (true) {
    const pages::ReadGuard page = pool.read(version_page_id(number));
    const pages::RacyReads racy;
    copy(page.data());
    if (page.valid()) {
      return;
    }
  }
}

}  // namespace

VersionStore::Reservation VersionStore::reserve(Shelf shelf, unsigned lane_number,
                                                std::size_t version_bytes) {
  Lane& lane = lanes_[raw(shelf) * kLanes + lane_number % kLanes];
  std::unique_lock lock(lane.mutex);
  const std::size_t bytes = sizeof(Length) + version_bytes;
  const bool opens = !lane.page || lane.used_bytes + bytes > kPageBytes;
  if (opens) {
    lane.page = end_++;
    lane.used_bytes = kFirstOffset;
    mark_opening(*lane.page);
  }
  // This can fail, so it comes first: a gap in a page would hide the versions after it.
  const PageId id = version_page_id(*lane.page);
  pages::WriteGuard page = opens ? pool_.create(id) : pool_.write(id);
  const VersionAddress address{*lane.page * kPageBytes + lane.used_bytes};
  lane.used_bytes += bytes;
  return {std::move(lock), std::move(page), address};
}

// Has an effect only in replay, which has one thread: a primary's end is past all of its pages.
void VersionStore::extend_to(VersionPageNumber end) {
  if (end_ < end) {
    end_ = end;
  }
}

void VersionStore::mark_opening(VersionPageNumber number) {
  const std::scoped_lock lock(marks_lock_);
  const Mark mark{number, deleted_};
  if (mark.page > marks_.back().page && mark.deleted > marks_.back().deleted) {
    marks_.push_back(mark);
  }
}

auto VersionStore::mark_of(VersionPageNumber number) const -> std::deque<Mark>::const_iterator {
  return std::prev(std::ranges::upper_bound(marks_, number, {}, &Mark::page));
}

std::uint64_t VersionStore::bytes_kept_from(VersionPageNumber number) const {
  const VersionPageNumber end = end_;
  if (number >= end) {
    return 0;
  }
  const std::scoped_lock lock(marks_lock_);
  return (end - number) * kPageBytes + deleted_ - mark_of(number)->deleted;
}

std::optional<pages::WriteGuard> VersionStore::latch_to_redo(pages::Redo& redo,
                                                             VersionAddress address) {
  const VersionPageNumber number = page_number_of(address);
  if (number < begin_) {
    return std::nullopt;
  }
  if (offset_of(address) != kFirstOffset) {
    return redo.latch(version_page_id(number));
  }
  extend_to(number + 1);
  mark_opening(number);
  return redo.create(version_page_id(number));
}

void VersionStore::put(pages::WriteGuard& page, VersionAddress address, const Version& version,
                       std::string_view encoded) {
  char* at = page.data() + offset_of(address);
  store(at, static_cast<Length>(encoded.size()));
  const char* end = std::ranges::copy(encoded, at + sizeof(Length)).out;

  VersionPageSummary summary = summary_of(page.data());
  summary.newest_writer = std::max(summary.newest_writer, version.writer);
  summary.used_bytes = end - page.data();
  summary.tombstones += version.may_leave_tombstone ? 1 : 0;
  store(page.data() + kSummaryOffset, summary);
}

std::optional<Version> VersionStore::read(VersionAddress address, std::string& buffer,
                                          Source source) const {
  const VersionPageNumber number = page_number_of(address);
  if (number < begin_ ||
      (source == Source::kMemory && !pool_.read_if_cached(version_page_id(number)))) {
    return std::nullopt;
  }
  read_consistently(pool_, number, [&](const char* page) {
    const char* at = page + offset_of(address);
    buffer.assign(at + sizeof(Length), load<Length>(at) % kPageBytes);
  });
  return buffer.empty() ? std::nullopt : std::optional(Version::decode(buffer));
}

VersionPageSummary VersionStore::summary(VersionPageNumber number) const {
  VersionPageSummary summary;
  read_consistently(pool_, number, [&](const char* page) { summary = summary_of(page); });
  return summary;
}

VersionPage VersionStore::read_page(VersionPageNumber number) const {
  VersionPage copy{.bytes = std::vector<char>(kPageBytes)};
  char* bytes = copy.bytes.data();
  read_consistently(pool_, number, [&](const char* page) { std::copy_n(page, kPageBytes, bytes); });
  for (std::size_t at = kFirstOffset; at < summary_of(bytes).used_bytes;) {
    const std::string_view version(bytes + at + sizeof(Length), load<Length>(bytes + at));
    // Recovery can rebuild just the end of a page that had already been dropped.
    if (version.empty()) {
      break;
    }
    copy.items.push_back({VersionAddress{number * kPageBytes + at}, version});
    at += sizeof(Length) + version.size();
  }
  return copy;
}

void VersionStore::prefetch(VersionPageNumber number) const {
  pool_.expect(version_page_id(number));
}

void VersionStore::prefetch(VersionAddress address) const {
  if (const char* page = approach(pool_, version_page_id(page_number_of(address)))) {
    prefetch_bytes(page + offset_of(address), 2 * kCacheLineBytes);
  }
}

VersionPageNumber VersionStore::close_pages(TxnId floor) {
  VersionPageNumber first_open = end_;
  for (Lane& lane : lanes_) {
    const std::scoped_lock lock(lane.mutex);
    if (lane.page && summary(*lane.page).newest_writer < floor) {
      lane.page.reset();
    }
    first_open = std::min(first_open, lane.page.value_or(first_open));
  }
  return first_open;
}

void VersionStore::drop_before(VersionPageNumber number) {
  if (number > begin_) {
    begin_ = number;
    extend_to(number);
    pool_.drop_versions_before(version_page_id(number));
    const std::scoped_lock lock(marks_lock_);
    marks_.erase(marks_.begin(), mark_of(number));
    marks_.front().page = 0;
  }
}

}  // namespace baton::tree
