#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>

#include "base/ids.h"

namespace baton::log {

// The log frames and checksums records. The layer named beside a type defines its payload.
enum class RecordType : std::uint8_t {
  kEpoch = 1,            // log: a primary's first record.
  kWrite = 2,            // tree: a new version of one entry, and the version that it replaced.
  kPages = 3,            // tree: changes to several pages that take effect together.
  kCommit = 4,           // txn
  kAbort = 5,            // txn: a rollback has finished.
  kFloor = 6,            // txn
  kVersionsDropped = 7,  // txn
  kShortWrite = 8,       // tree: a kWrite in fewer bytes.
  kKeptSnapshot = 9,     // txn
  // txn, for change streams. They change no page.
  kChanges = 32,
  kChangeShape = 33,
  kSlot = 34,
  kNotifications = 36,  // txn: its writer, then what NOTIFY has packed.
};

inline constexpr std::size_t kMaxPayloadBytes = 256 << 10;

struct Record {
  RecordType type;
  Lsn end;
  std::string_view payload;
};

}  // namespace baton::log
