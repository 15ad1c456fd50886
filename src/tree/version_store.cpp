#include "tree/version_store.h"

#include <algorithm>
#include <ranges>

#include "base/bytes.h"
#include "log/file_format.h"
#include "tree/forest.h"
#include "tree/leaf_change.h"
#include "tree/node.h"

namespace baton::tree {
namespace {

using pages::kPageBytes;

// A page is its summary, then versions, each after its length.
using Length = std::uint16_t;
constexpr std::size_t kSummaryOffset = pages::kPageHeaderBytes;
constexpr std::size_t kFirstOffset = kSummaryOffset + sizeof(VersionPageSummary);

constexpr std::size_t kLanesForThreads = 32;

// A scan of one place needs all of that lane's pages in memory, and each lane keeps one page open.
constexpr std::size_t kMemoryForEachPlace = 160 * kPageBytes;
constexpr std::size_t kMostPlaces = 1024;
// Pages that close before they are full may waste this share of the store, and no more.
constexpr std::size_t kPagesInSpanForEachPlace = 8;
// A rollback after a crash looks at every page since the oldest that its transaction wrote to.
constexpr std::uint64_t kLongestPlacedSpan = kMostPlaces * kPagesInSpanForEachPlace * kPageBytes;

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

void VersionPageSummary::add(const Version& version, std::size_t end_offset) {
  newest_writer = std::max(newest_writer, version.writer);
  used_bytes = end_offset;
  tombstones += version.may_leave_tombstone ? 1 : 0;
}

void VersionStore::open_lanes(std::uint64_t longest_span, std::size_t memory_bytes) {
  const std::uint64_t placed_span = std::min(longest_span, kLongestPlacedSpan);
  const std::size_t places = std::min(memory_bytes / kMemoryForEachPlace,
                                      placed_span / kPageBytes / kPagesInSpanForEachPlace);
  shelves_ = {Lanes(kLanesForThreads), Lanes(kLanesForThreads),
              Lanes(std::max<std::size_t>(places, 1))};
  longest_span_ = longest_span;
  longest_placed_span_ = placed_span;
}

VersionStore::Reservation VersionStore::reserve(Shelf shelf, unsigned lane_number,
                                                const Version& version, std::size_t version_bytes) {
  Lanes& lanes = shelves_[raw(shelf)];
  const std::uint64_t longest_span =
      std::min(shelf == Shelf::kPlaced ? longest_placed_span_ : UINT64_MAX,
               longest_span_.load(std::memory_order_relaxed));
  Lane& lane = lanes[shelf == Shelf::kPlaced ? lane_number : lane_number % kLanesForThreads];
  std::unique_lock lock(lane.mutex);
  const std::size_t bytes = sizeof(Length) + version_bytes;
  // Getting the page can fail, so it comes first: a gap in a page would hide the versions after it.
  // One that has been evicted is not read back, since the caller has a leaf latched.
  std::optional<pages::WriteGuard> page;
  if (lane.page && lane.summary.used_bytes + bytes <= kPageBytes &&
      growth() - lane.growth_at_opening <= longest_span &&
      pool_.is_cached(version_page_id(*lane.page))) {
    try {
      page.emplace(pool_.write(version_page_id(*lane.page)));
    } catch (const SqlError& error) {  // This writer needs nothing of what that page had.
      if (error.state != sqlstate::kDataCorrupted && error.state != sqlstate::kIoError) {
        throw;
      }
    }
  }
  if (!page) {
    close_page(lane);
    lane.page = end_++;
    lane.summary = {.used_bytes = kFirstOffset};
    lane.growth_at_opening = growth();
    deletions_.note_opening(*lane.page);
    page.emplace(pool_.create(version_page_id(*lane.page)));
  }
  const VersionAddress address{*lane.page * kPageBytes + lane.summary.used_bytes};
  lane.summary.add(version, lane.summary.used_bytes + bytes);
  deletions_.add(version.deleted_bytes);
  return {std::move(lock), *std::move(page), address};
}

void VersionStore::close_page(Lane& lane) {
  if (!lane.page) {
    return;
  }
  const std::scoped_lock lock(summaries_lock_);
  const std::size_t index = *lane.page - first_summary_;
  summaries_.resize(std::max(summaries_.size(), index + 1));
  summaries_[index] = lane.summary;
  lane.page.reset();
}

std::optional<VersionPageSummary> VersionStore::remembered_summary(VersionPageNumber number) const {
  const std::scoped_lock lock(summaries_lock_);
  const bool in_range = number >= first_summary_ && number - first_summary_ < summaries_.size();
  return in_range ? summaries_[number - first_summary_] : std::nullopt;
}

// Has an effect only in replay, which has one thread: a primary's end is past all of its pages.
void VersionStore::extend_to(VersionPageNumber end) {
  if (end_ < end) {
    end_ = end;
  }
}

std::uint64_t VersionStore::bytes_kept_from(VersionPageNumber number) const {
  const VersionPageNumber end = end_;
  if (number >= end) {
    return 0;
  }
  return (end - number) * kPageBytes + deletions_.bytes_since(number);
}

std::optional<pages::WriteGuard> VersionStore::latch_to_redo(pages::Redo& redo,
                                                             VersionAddress address,
                                                             std::string_view encoded) {
  const VersionPageNumber number = page_number_of(address);
  if (number < begin_) {
    return std::nullopt;
  }
  if (offset_of(address) != kFirstOffset) {
    return redo.latch(version_page_id(number), [&](std::string& change) {
      ByteWriter(change).fixed(ChangeKind::kVersion).varint(address).bytes(encoded);
    });
  }
  extend_to(number + 1);
  deletions_.note_opening(number);
  return redo.create(version_page_id(number));
}

void VersionStore::put(char* page, VersionAddress address, const Version& version,
                       std::string_view encoded) {
  char* at = page + offset_of(address);
  store(at, static_cast<Length>(encoded.size()));
  const char* end = copy_bytes(encoded, at + sizeof(Length));

  VersionPageSummary summary = summary_of(page);
  summary.add(version, end - page);
  store(page + kSummaryOffset, summary);
}

std::string_view VersionStore::encoded_at(const char* page, VersionAddress address) {
  const char* at = page + offset_of(address);
  return {at + sizeof(Length), load<Length>(at) % kPageBytes};
}

std::optional<Version> VersionStore::read(VersionAddress address, std::string& buffer,
                                          Source source) const {
  if (source == Source::kMemory &&
      !pool_.read_if_cached(version_page_id(page_number_of(address)))) {
    return std::nullopt;
  }
  buffer.resize(read_encoded(address, buffer).size());
  return buffer.empty() ? std::nullopt : std::optional(Version::decode(buffer));
}

// The buffer only grows, so that a reader of many versions mostly just copies.
std::string_view VersionStore::read_encoded(VersionAddress address, std::string& buffer) const {
  std::size_t length = 0;
  if (const VersionPageNumber number = page_number_of(address); number >= begin_) {
    read_consistently(pool_, number, [&](const char* page) {
      const std::string_view encoded = encoded_at(page, address);
      length = encoded.size();
      if (length > buffer.size()) {
        buffer.resize(length);
      }
      copy_bytes(encoded, buffer.data());
    });
  }
  return {buffer.data(), length};
}

VersionPageSummary VersionStore::summary(VersionPageNumber number) const {
  if (const std::optional<VersionPageSummary> remembered = remembered_summary(number)) {
    return *remembered;
  }
  VersionPageSummary summary;
  read_consistently(pool_, number, [&](const char* page) { summary = summary_of(page); });
  return summary;
}

VersionPageNumber VersionStore::first_page_since(TxnId writer, Source source) const {
  const auto is_older = [&](VersionPageNumber number) {
    if (source == Source::kAnywhere || remembered_summary(number)) {
      bool older = false;
      return log::is_undamaged([&] { older = summary(number).newest_writer < writer; }) && older;
    }
    const std::optional<pages::ReadGuard> page = pool_.read_if_cached(version_page_id(number));
    const pages::RacyReads racy;
    return page && summary_of(page->data()).newest_writer < writer && page->valid();
  };
  const VersionPageNumber first = begin();
  const auto numbers = std::views::iota(first, std::max(first, end()));
  return first + (std::ranges::partition_point(numbers, is_older) - numbers.begin());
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

void VersionStore::fetch(std::span<const VersionPageNumber> numbers) const {
  std::vector<PageId> pages(numbers.size());
  std::ranges::transform(numbers, pages.begin(), version_page_id);
  pool_.fetch(pages);
}

void VersionStore::fetch_for_cleanup(VersionPageNumber first, VersionPageNumber end) const {
  std::vector<VersionPageNumber> numbers;
  for (VersionPageNumber number = first; number < end; ++number) {
    if (const auto known = remembered_summary(number); !known || known->tombstones > 0) {
      numbers.push_back(number);
    }
  }
  fetch(numbers);
}

[[gnu::flatten]] void VersionStore::copy_cached(std::span<const VersionAddress> addresses,
                                                std::string& buffer, Copies& copies) const {
  constexpr std::size_t kLongestBytes = 4 * kCacheLineBytes;
  addresses = addresses.first(std::min(addresses.size(), copies.size()));
  buffer.resize(std::max(buffer.size(), addresses.size() * kLongestBytes));
  for (const VersionAddress address : addresses) {
    pool_.prefetch_frame(version_page_id(page_number_of(address)));
  }
  std::array<std::optional<pages::ReadGuard>, std::tuple_size_v<Copies>> guards;
  for (std::size_t i = 0; i < addresses.size(); ++i) {
    if (const VersionPageNumber number = page_number_of(addresses[i]); number >= begin_) {
      std::construct_at(&guards[i], pool_.read_if_cached(version_page_id(number)));
    }
    if (guards[i]) {
      prefetch_bytes(guards[i]->data() + offset_of(addresses[i]), 3 * kCacheLineBytes);
    }
  }
  const pages::RacyReads racy;
  for (std::size_t i = 0; i < addresses.size(); ++i) {
    copies[i] = {};
    const std::string_view encoded = guards[i] ? encoded_at(guards[i]->data(), addresses[i]) : "";
    if (char* const to = &buffer[i * kLongestBytes]; guards[i] && encoded.size() <= kLongestBytes) {
      copy_bytes(encoded, to);
      copies[i] = {to, guards[i]->valid() ? encoded.size() : 0};
    }
  }
}

VersionPageNumber VersionStore::close_pages(TxnId floor) {
  VersionPageNumber first_open = end_;
  for (Lanes& shelf : shelves_) {
    for (Lane& lane : shelf) {
      const std::scoped_lock lock(lane.mutex);
      if (lane.summary.newest_writer < floor) {
        close_page(lane);
      }
      first_open = std::min(first_open, lane.page.value_or(first_open));
    }
  }
  return first_open;
}

void VersionStore::start_generation() {
  generation_ = end_.load();
  close_pages(TxnId{UINT64_MAX});
}

void VersionStore::drop_before(VersionPageNumber number) {
  if (number > begin_) {
    begin_ = number;
    extend_to(number);
    pool_.drop_versions_before(version_page_id(number));
    deletions_.forget_before(number);
    const std::scoped_lock lock(summaries_lock_);
    const std::size_t passed = number - std::min(number, first_summary_);
    summaries_.erase(summaries_.begin(), summaries_.begin() + std::min(passed, summaries_.size()));
    first_summary_ += passed;
  }
}

}  // namespace baton::tree
