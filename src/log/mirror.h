// A second copy of the log that a start needs, for a node that has no peer to mend its own from.
//
// Invariant: a batch is written here only once all of it is durable in the original, and counts as
// durable only once it is here too. So whatever is here was whole, and whatever is not was never
// acknowledged. That tells damage from a torn write, however much of the write is gone.
#pragma once

#include <atomic>
#include <filesystem>
#include <optional>

#include "base/ids.h"
#include "io/disk.h"
#include "log/segments.h"

namespace baton::log {

class Mirror {
 public:
  // From now on each gives the blocks that the other cannot read.
  Mirror(io::Disk& disk, const std::filesystem::path& dir, Segments& original);

  Segments& segments() { return segments_; }

  // Whether it shows that the log once went past `end`.
  bool goes_past(Lsn end) const;
  // Whether it shows that nothing after `end` was acknowledged. `earlier` is a record boundary.
  bool ends_by(Lsn end, Lsn earlier) const;

  // Copies what it lacks of the original between two record boundaries.
  void catch_up(Lsn from, Lsn end);
  // Where it is first damaged between two such, if a start still needs that.
  std::optional<Lsn> find_damage(Lsn from, Lsn end) const;
  // For the housekeeper.
  void recycle_before(Lsn oldest, Lsn end);

 private:
  Segments& original_;
  Segments segments_;
  std::atomic<Lsn> oldest_{};
  Lsn left_out_until_{};  // By catch_up(), for lack of room. That is no damage.
};

}  // namespace baton::log
