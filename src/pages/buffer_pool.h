// The page cache. Thread-safe. Pages are reachable only through guards, and a page that was never
// written, or was dropped, reads as zeros.
//
// Invariant: a page reaches the page store only when its log position is saved.
#pragma once

#include <cstddef>
#include <optional>

#include "base/ids.h"
#include "log/log.h"
#include "pages/page.h"

namespace baton::pages {

// The page's exclusive latch. Releasing it invalidates every ReadGuard of the page.
class [[nodiscard]] WriteGuard {
 public:
  WriteGuard(WriteGuard&&) noexcept;
  WriteGuard& operator=(WriteGuard&&) noexcept;
  ~WriteGuard();

  char* data() const;
  PageId id() const;
  Lsn lsn() const;

  // Says that the page now reflects the record at `position`.
  void mark_changed(Lsn position);
};

// An optimistic read: it holds nothing and writes nothing shared. The bytes may change, or become
// another page's, at any moment, so copy what you need and call valid() before you trust it.
// Reading up to 128 KiB past the page's end is harmless.
class ReadGuard {
 public:
  const char* data() const;
  PageId id() const;
  bool valid() const;

  // Latches the page if it is unchanged. Never waits.
  std::optional<WriteGuard> try_upgrade() const;
};

// Brackets optimistic reads, which race by design, so that ThreadSanitizer passes over them.
// Nothing may wait or switch fibers inside one.
class RacyReads {
 public:
  RacyReads();
  ~RacyReads();
};

class BufferPool {
 public:
  // These wait, uninterruptibly, for the disk and for another holder of the latch.
  ReadGuard read(PageId page);
  WriteGuard write(PageId page);
  // For a page whose old contents do not matter: zero-filled, and never read from disk.
  WriteGuard create(PageId page);

  // Never waits for the disk.
  std::optional<ReadGuard> read_if_cached(PageId page);

  // Starts loading the page in the background, if it is absent and the queue has room.
  void prefetch(PageId page);

  // Forgets version pages before `end`, without writing them, and frees their disk space.
  void drop_versions_before(PageId end);
};

}  // namespace baton::pages
