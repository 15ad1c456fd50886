// Whom a read is for. Each kind has its share of a busy disk, whether that is this node's or a page
// server's. Otherwise a lookup would wait behind every scan, and a dump behind every long report.
#pragma once

#include <cstddef>
#include <cstdint>

namespace baton::io {

enum class Asker : std::uint8_t { kShortWork, kLongWork, kBulkWork };
inline constexpr std::size_t kAskers = 3;

// For a read from this node's disk. A fiber's goes by the work that its request has done, and a
// plain thread's is short.
Asker asker_of_caller();

// For a read from another node's disk. That node has one line for each kind, so a run of pages is
// never short, and a lookup is short unless its request has long been at work and holds no lock.
enum class Sought : bool { kLookup, kRun };
Asker asker_of_loan(Sought sought);

// Has the calling task's reads and loans ranked so from now on, or a fiber's until its next
// request.
void read_as(Asker asker);

}  // namespace baton::io
