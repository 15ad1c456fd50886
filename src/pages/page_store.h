// Where pages live when they are not in the pool. Thread-safe, but a page has one writer at a time.
//
// After a crash the store opens at its last checkpoint, with every page whole, and at least as new
// as it was when that checkpoint's commit began.
#pragma once

#include <functional>
#include <optional>
#include <span>
#include <string>

#include "base/ids.h"
#include "log/history.h"

namespace baton::pages {

// Where recovery starts. Every change at or before `redo` is in the page store.
struct Checkpoint {
  Lsn redo = log::kLogStart;
  std::string state;  // The transaction layer's state at `redo`. Empty in a new folder.
};

struct PageImage {
  PageId id;
  const char* data;
};

class PageStore {
 public:
  virtual ~PageStore() = default;

  // These never wait for the disk.
  virtual bool has(PageId page) const = 0;
  virtual std::optional<PageId> first_stored_from(PageId page) const = 0;
  virtual Checkpoint last_checkpoint() const = 0;
  // From now on those pages are absent, and writes to them are ignored.
  virtual void drop_versions_before(PageId end) = 0;
  // Whether a commit, even of the last checkpoint again, would give disk space back.
  virtual bool has_dropped_files() const = 0;

  // Does a few milliseconds' work towards giving disk space back, and returns whether there was
  // any. For the thread that commits, or under the same lock.
  virtual bool give_back_space() = 0;
  // A step of moving pages closer together, if the room is worth that beside so many free bytes.
  virtual bool compact(std::uint64_t free_bytes) = 0;

  // An absent page reads as zeros, and any other with its queued changes. Throws SqlError (XX001)
  // if the page is damaged.
  virtual void read(PageId page, char* out) = 0;
  virtual void write(std::span<const PageImage> pages) = 0;
  // Stands for writing the page, given the list (changes.h) of what the store lacks of it. Never
  // waits. Returns false if the page has to be written after all.
  virtual bool queue(PageId page, std::string_view list) = 0;

  // Makes the pages written so far durable, with `checkpoint`. One thread at a time. `approve` runs
  // once those pages are fixed and before any could survive a crash. If it says no, the last
  // checkpoint stands and this returns false.
  virtual bool commit(const Checkpoint& checkpoint, const std::function<bool()>& approve) = 0;
};

}  // namespace baton::pages
