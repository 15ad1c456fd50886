// The node's copy of the one log. Thread-safe.
//
// appended: every record before it has its position. durable: synced to this node's disk.
// saved: durable on the primary and on one synchronous replica. Only saved log may be shown to a
// client, replayed, or reflected in a page on disk.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "base/clock.h"
#include "base/ids.h"
#include "log/history.h"
#include "log/record.h"
#include "runtime/sync.h"

namespace baton::log {

struct LogOptions {
  std::filesystem::path dir;
  std::size_t buffer_bytes = 16 << 20;
  std::size_t segment_bytes = 16 << 20;
  std::uint64_t keep_bytes = 0;  // The newest log that is always kept, for absent replicas.
};

// Keeps the log from a position on. Must not outlive its Log.
class [[nodiscard]] Hold {
 public:
  Hold(Hold&&) noexcept;
  Hold& operator=(Hold&&) noexcept;
  ~Hold();

  // Lets go of the log before `position`. Costs one store.
  void advance(Lsn position);
};

class Log {
 public:
  // Opens or creates the log and finds its end by reading on from `known_saved`, a record boundary.
  // It starts as a follower, with saved() at `known_saved` or a later position that it remembers.
  Log(const LogOptions& options, Lsn known_saved);
  ~Log();

  Lsn appended() const;
  Lsn durable() const;
  Lsn saved() const;
  Epoch last_epoch() const;
  // Ends at appended().
  History history() const;

  // Each starts a flush if one is needed, and returns whether the position was reached in time.
  bool wait_saved(Lsn position, Deadline deadline, runtime::Interruptible interruptible);
  bool wait_durable(Lsn position, Deadline deadline);
  // Starts syncing everything appended, without waiting.
  void request_flush();
  // Syncs everything appended on the calling thread, which saves two wake-ups. Returns durable().
  Lsn flush();

  // ---- On a primary ----

  // Starts appending, with an epoch record. Returns that record's position. With no replicas,
  // whatever is durable is saved.
  enum class Replicas : bool { kNone, kSynchronous };
  Lsn lead(Epoch epoch, Replicas replicas);

  // Returns the record's position. Waits, uninterruptibly, only when the buffer is full. The record
  // is written soon, and at once if anyone waits for it.
  Lsn append(RecordType type, std::string_view payload);

  // A synchronous replica holds the log durably up to `position`. saved() is the lesser of
  // durable() and the best such report, once that has reached lead()'s record.
  void acknowledge(Lsn position);

  // ---- On a follower, from one thread at a time ----

  // Takes the bytes of a peer's log that start at `from`: at appended(), or where the last call's
  // bytes ended. A partial record is held back until the rest comes, or until a call starts at
  // appended() again. Throws SqlError (XX001) at a bad checksum or any other `from`. The bytes are
  // synced within about 100 ms, so a voter calls flush() next.
  void append_bytes(Lsn from, std::string_view bytes);

  // The primary's saved position. saved() is the lesser of that and appended(), so call this only
  // after cutting whatever the primary does not share.
  void follow_saved(Lsn position);

  // Durably removes the log after `end`, a record boundary at or after saved().
  void cut(Lsn end);

  // ---- Sending ----

  // Appends to `out` up to `max_bytes` of the log in [from, limit), and returns how many. They may
  // end inside a record. Bytes not yet synced are included; a record still being copied in is not,
  // but the listener runs again after it. Recent log comes from memory and the rest from disk, on
  // the calling thread, where it needs a Hold.
  std::size_t read_bytes(Lsn from, Lsn limit, std::size_t max_bytes, std::string& out);

  // `listener` runs when a flush starts, and when durable() or saved() moves. It runs on any thread,
  // and must only wake something. Setting another, or nullptr, waits until it is not running.
  void set_listener(std::function<void()> listener);

  // ---- Keeping ----

  // Empty if the log at `from` is already gone.
  std::optional<Hold> hold(Lsn from);
  // The first position that is still kept.
  Lsn oldest() const;
};

// Reads records in order, from memory when they are recent. Keeps the log that it has yet to read.
class Reader {
 public:
  Reader(Log& log, Lsn from);
  ~Reader();

  // The next records that end at or before `limit`: all that are at hand, or none at the limit.
  // Their payloads are valid until the next call.
  std::span<const Record> next(Lsn limit);
};

}  // namespace baton::log
