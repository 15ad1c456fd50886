// The newest saved log, in compressed pieces that all of a node's senders share. Thread-safe.
//
// The primary's foremost sender packs each piece, however far behind it is, and relays keep it as
// it came. A sender that is further behind than what is kept here packs its own, until it meets a
// piece's start.
#pragma once

#include <cstddef>
#include <deque>
#include <memory>
#include <mutex>
#include <string>
#include <string_view>

#include "base/ids.h"
#include "base/thread_mutex.h"
#include "log/log.h"

namespace baton::replication {

struct Parcel {
  Lsn from{};
  Lsn end{};
  std::string packed;  // By LZ4, unless it is as long as the log.
};

// Replaces `log` with the `bytes` bytes that were packed. Throws SqlError (XX001) if they are not.
void unpack(std::string_view packed, std::size_t bytes, std::string& log);

class Parcels {
 public:
  struct Next {
    std::shared_ptr<const Parcel> parcel;  // Null if nothing after that position is saved.
    bool more = false;                     // Another is worth asking for at once.
    bool relayed = false;
  };

  explicit Parcels(log::Log& log);

  // Keeps one that came from upstream.
  void add(Parcel parcel);
  // The caller must hold the log at `from`. The parcel lasts until the thread's next call.
  Next starting_at(Lsn from);
  // The same, but for this thread alone, and of any log before `limit`, even if it is unsaved.
  std::shared_ptr<const Parcel> pack(Lsn from, Lsn limit);

 private:
  bool is_newest(Lsn from) const REQUIRES_LOCK(mutex_) {
    return kept_.empty() || from >= kept_.back()->end;
  }
  void keep(std::shared_ptr<const Parcel> parcel) REQUIRES_LOCK(mutex_);

  log::Log& log_;
  const std::size_t most_bytes_;
  std::mutex packing_;  // Held while the next one to keep is packed, and taken before mutex_.
  ThreadMutex mutex_;
  std::deque<std::shared_ptr<const Parcel>> kept_
      GUARDED_BY_LOCK(mutex_);  // Each starts where the last one ends.
  std::size_t kept_bytes_ GUARDED_BY_LOCK(mutex_) = 0;
  Lsn relayed_end_ GUARDED_BY_LOCK(mutex_){};
};

}  // namespace baton::replication
