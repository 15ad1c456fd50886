// Finding the log's end after a crash, and making sure that nothing lies beyond it.
//
// Invariant: no valid record lies more than kMaxWriteBytes past the first invalid one. A torn write
// can lose one sector and keep the next, and so leave valid records after a gap. If they stayed,
// new records that happened to end where one of them starts would bring it back to life.
#pragma once

#include <cstddef>
#include <string>

#include "base/ids.h"
#include "log/segments.h"

namespace baton::log {

// The most that is ever written but not yet synced.
inline constexpr std::size_t kMaxWriteBytes = 1 << 20;

// The end of the valid records that follow the boundary `from`. It is expected after `likely`.
Lsn find_end(const Segments& segments, Lsn from, Lsn likely);

// Durably zeroes [from, to), back to front, so that the invariant holds through a crash.
void erase(Segments& segments, Lsn from, Lsn to);

// The bytes from the last block boundary up to `end`.
std::string read_last_block(const Segments& segments, Lsn end);

}  // namespace baton::log
