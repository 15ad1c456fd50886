// What passes between the two ends of a copy of a data folder. Backups store the chunks.
//
//   sink     an offer, which says what it has already
//   source   a checkpoint and where the log starts, or word that the sink's last copy goes on
//            then for each slice: which pages it has
//   sink       their fingerprints, if it offered that slice
//   source     the pages that differ, and the log that has been saved meanwhile
//              a mark, from which another source could go on
//            then the rest of the log
//
// Invariant: each page is at least as new as the checkpoint, and no newer than the log that comes
// before its slice's mark. That is all that recovery asks, whichever node the page came from.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "log/checksums.h"
#include "log/history.h"
#include "pages/neighbour_reads.h"

namespace baton::log {
class Log;
}

namespace baton::pages {

inline constexpr std::size_t kMaxCopyChunkBytes = 2 << 20;
inline constexpr std::size_t kUsualCopyChunkBytes = kMaxCopyChunkBytes / 2;

// A chunk is the format's version, a kind, a body, and a checksum seeded with the chunk's number.
enum class CopyChunk : std::uint8_t {
  kState = 1,  // The next part of the checkpoint's state.
  kStart = 2,  // Whether all pages follow, the redo position, where the log starts, and the epochs,
               // losses and checksum before that. Then the cluster version, and earlier marks.
  kPages = 3,  // About how many bytes of pages there are and are left, and then page numbers, each
               // with its extent, its page as it is stored and its sized queue.
  kLog = 4,    // A position, and the log from there, compressed.
  kEnd = 5,    // Where the log ends. There are no pages after the last slice.
  kDamage = 6,  // Why the copy cannot be made. Nothing follows.
  kResume = 7,
  kSlice = 8,  // Its first page, and a bit for each that is stored. Slices between have none.
  kMark = 9,
};

void begin_chunk(CopyChunk kind, std::string& chunk);
void seal_chunk(std::uint64_t number, std::string& chunk);
// Gives the kind and the body. Throws SqlError if it is damaged, out of order or too new.
ByteReader open_chunk(std::uint64_t number, std::string_view chunk);
// For what follows the position in a kLog.
std::string decompress_log(std::string_view packed);
[[noreturn]] void throw_bad_chunk();

inline void write_stored_page(const StoredPage& page, std::string& to) {
  ByteWriter(to).varint(page.id).fixed(page.extent).bytes(page.bytes).sized(page.queue);
}
inline StoredPage read_stored_page(ByteReader& from) {
  StoredPage page{from.varint<PageId>(), from.fixed<Extent>()};
  page.bytes = from.bytes(page.extent.bytes());
  page.queue = from.sized();
  return page;
}

// Where the log of a backup or an unfinished copy ends.
struct CopiedLogEnd {
  log::History history;
  log::Checksum checksum{};

  // Whether the checksums prove that. Nothing may be built on this log otherwise.
  bool is_prefix_of(log::Log& log) const;
  // Whether nothing shows otherwise.
  bool may_be_prefix_of(log::Log& log) const;
};

struct CopyOffer {
  struct Unfinished {
    PageId next;  // It has all pages before this one.
    Lsn redo;
    CopiedLogEnd log;
  };
  std::optional<Unfinished> unfinished;
  std::set<PageId> slices;  // With pages of any age, and perhaps of another history.

  std::string encode() const;
  static CopyOffer decode(std::string_view message);
};

// Of what a page means, with its queue, however it is packed. Zero if it is malformed. A position
// would not do: it shows neither damage nor another history, once the log between is gone.
using Fingerprint = std::uint64_t;
Fingerprint fingerprint_of(const PageFormat* format, const StoredPage& page);
Fingerprint fingerprint_of(const PageFormat* format, const char* whole);

}  // namespace baton::pages
