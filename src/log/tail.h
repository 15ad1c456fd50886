// Finding the log's end after a crash, telling it from damage, and making sure that nothing lies
// beyond it.
//
// Invariant: no valid record starts more than kTornBytes past the first invalid one. A torn write
// can lose one sector and keep the next, and so leave valid records after a gap. If they stayed,
// new records that happened to end where one of them starts would bring it back to life.
//
// Every write ends with a seal, which says how far the log was synced before it, and which the next
// write overwrites. A gap before that position is damage, since only the last write can be torn.
//
// A gap in the last write itself may be a tear, or damage to commits that were acknowledged. So the
// seal comes with a parity, from which one bad sector is rebuilt, whichever it is. A node that has
// no peer with those commits keeps a mirror as well.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "base/ids.h"
#include "io/memory.h"
#include "log/frame.h"
#include "log/read_ahead.h"
#include "log/segments.h"

namespace baton::log {

// The most that is ever written but not yet synced.
inline constexpr std::size_t kMaxWriteBytes = 1 << 20;
// A write may start inside a record.
inline constexpr std::size_t kTornBytes = kMaxWriteBytes + io::round_up_to_block(kMaxRecordBytes);
// A seal lies within this much after the end of the log.
inline constexpr std::size_t kSealReachBytes = 2 * io::kBlockBytes;

// Of the log's sectors from `first` on, with zeros after the log's end.
struct Parity {
  static constexpr std::size_t kSectorBytes = 512;
  using Sector = std::array<std::uint64_t, kSectorBytes / sizeof(std::uint64_t)>;

  Lsn first{};
  std::uint64_t hashes = 0;  // Each sector's, seeded with its position. These too are XORed.
  Sector sum{};

  void add(Lsn position, std::span<const char> sectors);
};

// `buffer` holds the log from the block boundary `first` up to `end`, and has room for another
// block. Pads it, adds it to its batch's parity, adds that and the seal, and returns the blocks to
// write.
std::span<char> seal(std::span<char> buffer, Lsn first, Lsn end, Lsn synced, Parity& batch);

// The end of the valid records that follow the boundary `from`. It is expected after `likely`.
// Any position from `enough` on will do.
Lsn find_end(const Segments& segments, Lsn from, Lsn likely, Lsn enough = Lsn{UINT64_MAX});
// The same, with a reader from there to where it is expected.
Lsn find_end(const Segments& segments, Lsn from, ReadAhead& ahead, Lsn enough = Lsn{UINT64_MAX});

// What the bytes after the valid records show. The first two are `end` if they show nothing.
struct Beyond {
  Lsn synced;             // The log was once whole up to here.
  Lsn written;            // A write that reached here had begun.
  Lsn sealed;             // The furthest end that a seal names. Zero if there is none.
  bool has_hole = false;  // A block where a seal could be cannot be read.
};
Beyond look_beyond(const Segments& segments, Lsn end);

// Mends the record at `end`, if just one sector is wrong in the batch that was sealed at `sealed`.
bool rebuild_sector(Segments& segments, Lsn end, Lsn sealed);

// Some of the valid records that follow the boundary `from`, if there are any.
std::string read_records(const Segments& segments, Lsn from);
// Durably writes over old log, and keeps the rest of the first and the last block.
void splice(Segments& segments, Lsn from, std::string_view bytes);

// Durably zeroes [from, to), back to front, so that the invariant holds through a crash.
void erase(Segments& segments, Lsn from, Lsn to);

// The bytes from the last block boundary up to `end`. Throws SqlError if they cannot be read.
std::string read_last_block(const Segments& segments, Lsn end);

}  // namespace baton::log
