// The node's copy of the one log. Thread-safe.
//
// appended: every record before it has its position. durable: synced to this node's disk.
// saved: durable on the primary and on one synchronous replica. Only saved log may be shown to a
// client, replayed, or reflected in a page on disk.
#pragma once

#include <cstdint>
#include <filesystem>
#include <span>
#include <string_view>

#include "base/clock.h"
#include "base/ids.h"
#include "log/record.h"
#include "runtime/sync.h"

namespace baton::log {

// Where a new cluster's log begins.
inline constexpr Lsn kLogStart{4096};

struct LogOptions {
  std::filesystem::path dir;
  std::size_t buffer_bytes = 16 << 20;
  std::size_t segment_bytes = 16 << 20;
};

class Log {
 public:
  // Opens or creates the log and finds its end by reading on from `known_saved`, a record boundary.
  // It starts as a follower, with saved() at `known_saved`.
  Log(const LogOptions& options, Lsn known_saved);
  ~Log();

  // Starts appending, with an epoch record. Returns that record's position. With no replicas,
  // whatever is durable is saved.
  enum class Replicas : bool { kNone, kSynchronous };
  Lsn lead(Epoch epoch, Replicas replicas);
  Epoch last_epoch() const;

  // Returns the record's position. Waits, uninterruptibly, only when the buffer is full. The record
  // is written soon, and at once if anyone waits for it.
  Lsn append(RecordType type, std::string_view payload);

  Lsn appended() const;
  Lsn durable() const;
  Lsn saved() const;

  // Each starts a flush if one is needed, and returns whether the position was reached in time.
  bool wait_saved(Lsn position, Deadline deadline, runtime::Interruptible interruptible);
  bool wait_durable(Lsn position, Deadline deadline);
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
