// A running checksum of each epoch's records, known at some boundaries of the log. Thread-safe.
//
// A primary that is put back with its memory writes a second history under the same epoch and
// nonce. Only the records themselves tell the two apart, so whoever joins two logs compares this.
//
// Invariant: the first boundary in each kept segment has a mark, so the checksum anywhere is at
// most a segment's reading away.
//
// Marks outlive their log: every segment's at first, and fewer the older they are. So do the few
// that were pinned last.
#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/ids.h"
#include "base/thread_mutex.h"

namespace baton::log {

enum class Checksum : std::uint64_t {
  // That log is gone, damaged or yet to come, or its epoch began before release 0.4.0.
  kUnknown = 0,
  kInsideRecord = 1,  // No record ends there.
  kOfNoLog = 4,       // It contradicts any that is known, since a real one has the bit for 2.
};

// Of the records from the start of an epoch up to a position.
struct Mark {
  Lsn position{};
  Checksum checksum = Checksum::kUnknown;

  // Whether it shows that a log with `other` at this position is another log.
  bool contradicts(Checksum other) const {
    return checksum != Checksum::kUnknown && other != Checksum::kUnknown && checksum != other;
  }
  bool operator==(const Mark&) const = default;

  void write(ByteWriter& out) const { out.varint(position).fixed(checksum); }
  static Mark read(ByteReader& in) { return {in.varint<Lsn>(), in.fixed<Checksum>()}; }
};

// Shared, since the control file is copied often, and may have one for each of 16,000 segments.
using Marks = std::shared_ptr<const std::vector<Mark>>;

// Marks that come last in a message or a file.
void write_marks(ByteWriter& out, const std::vector<Mark>& marks);
std::vector<Mark> read_marks(ByteReader& in);

class Checksums {
 public:
  // `lasting` is what lasting() gave, and `newest` comes after all of those.
  Checksums(std::uint64_t segment_bytes, const Marks& lasting, Mark newest);

  Mark newest();
  std::optional<Mark> at_or_before(Lsn position);
  Mark at_or_after(Lsn position);
  // The known lasting ones up to there, newest first, and at most so many.
  std::vector<Mark> last_up_to(Lsn position, std::size_t most);
  // Those that a log which starts there would have kept from before.
  std::vector<Mark> inherited_at(Lsn position);
  // Makes it a lasting one.
  void pin(Mark mark);

  // Goes on from a mark over the whole records at the front of `records`, which must be sound.
  Mark extend(Mark from, std::string_view records);
  // Goes on past log that cannot be read. The rest of that epoch has no checksum.
  void skip_to(Lsn position);
  void forget_after(Lsn position);

  // The pinned marks and the first in each segment, up to `end`. Forgets some of those before
  // `oldest`. Gives the same pointer for as long as they are the same.
  Marks lasting(Lsn oldest, Lsn end);

 private:
  void add_passing(Mark mark) REQUIRES_LOCK(mutex_);  // Needs mutex_.

  const std::uint64_t segment_bytes_;
  ThreadMutex mutex_;
  Mark newest_ GUARDED_BY_LOCK(mutex_);
  std::map<Lsn, Checksum> lasting_ GUARDED_BY_LOCK(mutex_);
  Marks listed_ GUARDED_BY_LOCK(mutex_);
  std::map<Lsn, Checksum> passing_ GUARDED_BY_LOCK(mutex_);  // They only shorten the reading.
  std::deque<Lsn> passing_by_age_ GUARDED_BY_LOCK(mutex_);
};

}  // namespace baton::log
