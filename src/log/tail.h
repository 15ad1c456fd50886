// Finding the log's end after a crash, telling it from damage, and making sure that nothing lies
// beyond it.
//
// Invariant: no valid record starts more than kTornBytes past the first invalid one. A torn write
// can lose one sector and keep the next, and so leave valid records after a gap. If they stayed,
// new records that happened to end where one of them starts would bring it back to life.
//
// Every write ends with a seal, which says how far the log was synced before it, and which the next
// write overwrites. A gap before that position is damage, since only the last write can be torn.
#pragma once

#include <cstddef>
#include <span>
#include <string>

#include "base/ids.h"
#include "io/memory.h"
#include "log/frame.h"
#include "log/segments.h"

namespace baton::log {

// The most that is ever written but not yet synced.
inline constexpr std::size_t kMaxWriteBytes = 1 << 20;
// A write may start inside a record.
inline constexpr std::size_t kTornBytes = kMaxWriteBytes + io::round_up_to_block(kMaxRecordBytes);
// A seal lies within this much after the end of the log.
inline constexpr std::size_t kSealReachBytes = 2 * io::kBlockBytes;

// `buffer` holds the log from the block boundary `first` up to `end`, and has room for another
// block. Pads it and adds the seal, and returns the blocks to write.
std::span<char> seal(std::span<char> buffer, Lsn first, Lsn end, Lsn synced);

// The end of the valid records that follow the boundary `from`. It is expected after `likely`.
Lsn find_end(const Segments& segments, Lsn from, Lsn likely);

// What the bytes after the valid records show. Each is `end` if they show nothing.
struct Beyond {
  Lsn synced;   // The log was once whole up to here.
  Lsn written;  // A write that reached here had begun.
};
Beyond look_beyond(const Segments& segments, Lsn end);

// Durably zeroes [from, to), back to front, so that the invariant holds through a crash.
void erase(Segments& segments, Lsn from, Lsn to);

// The bytes from the last block boundary up to `end`.
std::string read_last_block(const Segments& segments, Lsn end);

}  // namespace baton::log
