// The append-only store of replaced versions. Thread-safe.
//
// Writers append through lanes, each with an open page of its own, so they do not contend. Pages
// are numbered in the order that they were opened, and are dropped in that order. A number whose
// first record was lost in a crash is an empty page.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <deque>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "base/spin_lock.h"
#include "pages/buffer_pool.h"
#include "pages/redo.h"
#include "runtime/sync.h"
#include "tree/deletion_tally.h"
#include "tree/last_anchors.h"
#include "tree/version.h"

namespace baton::tree {

// Counts version pages from zero.
using VersionPageNumber = std::uint64_t;

constexpr VersionPageNumber page_number_of(VersionAddress address) {
  return raw(address) / pages::kPageBytes;
}

constexpr PageId version_page_id(VersionPageNumber number) {
  return PageId{raw(pages::kFirstVersionPage) + number};
}

struct VersionPageSummary {
  TxnId newest_writer{};
  std::uint16_t used_bytes = 0;
  std::uint16_t tombstones = 0;  // Versions with may_leave_tombstone.

  void add(const Version& version, std::size_t end_offset);
};

// A private copy of a page's versions, oldest first.
struct VersionPage {
  struct Item {
    VersionAddress address;
    std::string_view bytes;
  };
  std::vector<char> bytes;
  std::vector<Item> items;
};

class VersionStore {
 public:
  // What will be read long after it is written is kept apart, so that it takes few pages: the bases
  // of an old snapshot, and the deletes that cleanup must find after it. Those go on the last two
  // shelves. A placed version's lane follows from its key, so that a scan of a key range comes back
  // to the same few pages. On the other shelves each transaction keeps to one lane.
  enum class Shelf : std::uint8_t { kRecent, kLasting, kPlaced };
  static constexpr unsigned kShelves = 3;

  // Room for one version. The lane stays locked and its page latched until this is destroyed.
  struct Reservation {
    std::unique_lock<runtime::Mutex> lane;
    pages::WriteGuard page;
    VersionAddress address;
  };

  VersionStore(pages::BufferPool& pool, VersionPageNumber begin, VersionPageNumber end,
               std::string_view deletions)
      : pool_(pool),
        begin_(begin),
        end_(end),
        deletions_(deletions),
        last_anchors_(pool.capacity() * pages::kPageBytes),
        first_summary_(end) {}

  VersionPageNumber begin() const { return begin_; }
  VersionPageNumber end() const { return end_; }
  bool is_dropped(PageId page) const {
    return pages::is_version_page(page) && page < version_page_id(begin_);
  }

  // Call before the first reserve(). A page takes no more versions once the store has grown by
  // `longest_span` since it was opened, because it is kept until its newest version can go, and so
  // are all later pages.
  void open_lanes(std::uint64_t longest_span, std::size_t memory_bytes);
  // The placed shelf's never gets longer, since its number of lanes depends on it.
  void set_longest_span(std::uint64_t longest_span) { longest_span_ = longest_span; }
  // How many lanes the placed shelf has.
  unsigned places() const { return shelves_[raw(Shelf::kPlaced)].size(); }

  // A lane's addresses only rise.
  Reservation reserve(Shelf shelf, unsigned lane, const Version& version,
                      std::size_t version_bytes);
  // For replay, where the primary has chosen the address. None if the page is dropped or lacking.
  std::optional<pages::WriteGuard> latch_to_redo(pages::Redo& redo, VersionAddress address,
                                                 std::string_view encoded);
  static void put(char* page, VersionAddress address, const Version& version,
                  std::string_view encoded);
  // The page may be changing. Empty if it has no version there.
  static std::string_view encoded_at(const char* page, VersionAddress address);

  // The result points into `buffer`. None if the version was dropped, or would need the disk.
  enum class Source : bool { kMemory, kAnywhere };
  std::optional<Version> read(VersionAddress address, std::string& buffer,
                              Source source = Source::kAnywhere) const;
  // Copies a version's bytes into `buffer`, and returns them. Empty if it was dropped.
  std::string_view read_encoded(VersionAddress address, std::string& buffer) const;
  VersionPageSummary summary(VersionPageNumber number) const;
  // The first page with a version by `writer` or a later one, or about that, since writers only
  // roughly rise with pages. It may be too early if it would need the disk, or a damaged page.
  VersionPageNumber first_page_since(TxnId writer, Source source) const;
  VersionPage read_page(VersionPageNumber number) const;
  // These bring pages into memory together: those listed, or those of a range that may name a
  // tombstone.
  void fetch(std::span<const VersionPageNumber> numbers) const;
  void fetch_for_cleanup(VersionPageNumber first, VersionPageNumber end) const;
  // Copies as many of the versions as `copies` can name into `buffer`, together, so that their
  // misses in the CPU's cache overlap. Never waits: one that needs read_encoded() is left empty.
  using Copies = std::array<std::string_view, 64>;
  void copy_cached(std::span<const VersionAddress> addresses, std::string& buffer,
                   Copies& copies) const;

  LastAnchors& last_anchors() { return last_anchors_; }
  const LastAnchors& last_anchors() const { return last_anchors_; }
  // Whether a new stamp must stop naming that base, since the two would be too far apart.
  bool is_too_far(VersionAddress base) const {
    return end_ > page_number_of(base) + farthest_base_pages_;
  }
  // Has each row's next change make a base, for a snapshot of about now that will last though it is
  // not the oldest.
  void start_generation();
  // Whether that base was made before the last such call.
  bool is_of_earlier_generation(VersionAddress base) const {
    return page_number_of(base) < generation_.load(std::memory_order_relaxed);
  }
  // For tests, which cannot write 16 GiB of versions.
  void lower_farthest_base(VersionPageNumber pages) { farthest_base_pages_ = pages; }

  DeletionTally& deletions() { return deletions_; }
  // What keeping this page and all later ones costs: those pages, and the entries deleted since it
  // was opened.
  std::uint64_t bytes_kept_from(VersionPageNumber number) const;

  // Closes the open pages whose writers are all below `floor`. Returns a number below which no
  // page will be appended to.
  VersionPageNumber close_pages(TxnId floor);
  void drop_before(VersionPageNumber number);

 private:
  struct alignas(kCacheLineBytes) Lane {
    runtime::Mutex mutex;
    std::optional<VersionPageNumber> page;
    VersionPageSummary summary;
    std::uint64_t growth_at_opening = 0;
  };

  using Lanes = std::vector<Lane>;

  std::uint64_t growth() const { return end_ * pages::kPageBytes + deletions_.total(); }
  void extend_to(VersionPageNumber end);
  void close_page(Lane& lane);
  std::optional<VersionPageSummary> remembered_summary(VersionPageNumber number) const;

  pages::BufferPool& pool_;
  std::atomic<VersionPageNumber> begin_;
  std::atomic<VersionPageNumber> end_;
  std::atomic<VersionPageNumber> generation_ = 0;  // Its first page.
  std::array<Lanes, kShelves> shelves_;
  std::atomic<std::uint64_t> longest_span_ = 0;
  std::uint64_t longest_placed_span_ = 0;

  DeletionTally deletions_;
  LastAnchors last_anchors_;
  // Half of what a stamp can span, which leaves room for the pages that open meanwhile.
  VersionPageNumber farthest_base_pages_ = Stamp::kFarthestBase / pages::kPageBytes / 2;

  // Of the pages that this process filled, so that cleanup reads only those with tombstones.
  mutable SpinLock summaries_lock_;
  std::deque<std::optional<VersionPageSummary>> summaries_ GUARDED_BY_LOCK(summaries_lock_);
  VersionPageNumber first_summary_ GUARDED_BY_LOCK(summaries_lock_) = 0;
};

}  // namespace baton::tree
