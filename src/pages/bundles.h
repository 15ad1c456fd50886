// The stored queues of one slice. A *bundle* holds the older changes of a group of neighbours
// (change_queues.h), and is never changed: a longer one takes its place. Not thread-safe.
//
// Each page's piece of it can be read alone. It is a hash, the checksum of the stored page that it
// follows, and a list (changes.h).
//
// Invariant: if a bundle is *in memory*, each of its pages' queues there begins with its piece. If
// not, the queue follows the piece.
//
// Invariant: a bundle keeps its blocks until the journal has said that it is gone. A checkpoint
// writes the journal before it pins blocks, and so may name one that has been replaced since.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/bytes.h"
#include "base/release.h"
#include "pages/change_queues.h"
#include "pages/extent.h"
#include "pages/page_array.h"

namespace baton::pages {

// Where one page's piece is in its slice's file.
struct StoredQueue {
  std::uint64_t offset = 0;
  std::uint32_t bytes = 0;  // Zero if there is nothing to read.
  std::uint32_t seed = 0;

  // Takes what was read there, and gives nothing if that is damaged. The list is empty if it
  // follows another copy of the page than the one with that checksum.
  std::optional<std::string_view> list_in(std::string_view read, PageId page,
                                          std::uint32_t checksum) const;
  bool operator==(const StoredQueue&) const = default;
};

struct Bundle {
  static constexpr std::size_t kHeadBytes = 8;  // Of a piece.
  static constexpr std::size_t kMostBytes = kPageBytes;
  static constexpr std::size_t kJournalBytes = 24;  // About what write() gives.
  using Checksums = std::array<std::uint32_t, ChangeQueues::kGroupPages>;

  // Appends whole sectors. The lists must fit, with their heads. The caller chooses the place.
  static Bundle pack(PageId first, const ChangeQueues::Lists& lists, const Checksums& checksums,
                     std::string& out);
  // These two are for the journal, which does not say whether it was in memory.
  void write(ByteWriter& to) const;
  static Bundle read(ByteReader& from);

  // Of that page's list, unless the page has been written since.
  std::size_t bytes_of(std::size_t place) const {
    return (live >> place & 1) != 0 ? list_bytes[place] : 0;
  }
  // The piece of a page that has one.
  StoredQueue piece_of(std::size_t place) const;
  bool operator==(const Bundle&) const = default;

  Extent extent;  // Its checksum seeds the pieces' hashes, so that no older bundle passes for it.
  std::array<std::uint16_t, ChangeQueues::kGroupPages> list_bytes{};
  std::uint8_t live = 0;  // A bit for each page whose piece still counts.
  bool is_in_memory = false;
};

// Pages are named by their index in the slice, and a group by its first.
class Bundles {
 public:
  explicit Bundles(std::size_t pages) : bundles_(pages / kPlaces) {}

  // No page from here on has ever had a piece.
  std::size_t end() const { return bundles_.size() * kPlaces; }
  // The bundle of the page's group, which may be empty.
  Bundle of(std::size_t page) const { return page < end() ? bundles_[page / kPlaces] : Bundle{}; }
  // The part of the page's queue that only the disk has.
  StoredQueue on_disk(std::size_t page) const;
  std::size_t bytes_on_disk(std::size_t page) const;
  // The part that both have.
  std::size_t bytes_copied(std::size_t page) const;

  // Those two for all pages, and how many bundles have them.
  std::uint64_t total_on_disk() const { return totals_[0]; }
  std::uint64_t total_copied() const { return totals_[1]; }
  std::size_t count() const { return count_; }

  // Takes what the journal says, while the slice is being loaded.
  void load(std::size_t first, const Bundle& bundle);
  // The journal must then be given the rest of the group's queues again.
  void replace(std::size_t first, const Bundle& bundle);
  // Lets the page's piece go, and returns whether it had one.
  bool drop(std::size_t page);

  // What has happened to the group since the last call.
  enum class News : std::uint8_t { kNone, kLostPiece, kReplaced };
  News take_news(std::size_t first);
  // How many groups have some.
  std::size_t count_news() const { return news_count_; }
  // The bundles that have gone since the last call. Free them once all news has been taken again.
  std::vector<Extent> take_retired() { return std::exchange(retired_, {}); }

 private:
  static constexpr std::size_t kPlaces = ChangeQueues::kGroupPages;

  void change(std::size_t first, const Bundle& bundle, News news);

  PageArray<Bundle> bundles_;
  std::vector<News> news_;
  std::size_t news_count_ = 0;
  std::vector<Extent> retired_;
  std::array<std::uint64_t, 2> totals_{};  // By whether they are in memory.
  std::size_t count_ = 0;
};

}  // namespace baton::pages
