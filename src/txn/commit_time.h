// The times of commits: how each gets one, and which point in the log a time stands for.
//
// A commit has the time of its primary's clock, which may have been stepped. So the commits can
// pass one time more than once, and the clock can run through it with no commit to show that. Each
// step is therefore measured against the machine's time since its start, and logged with the next
// commit.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/release.h"
#include "txn/snapshot.h"

namespace baton::txn {

// By this machine's clock, since 1970.
std::int64_t wall_micros();

// Gives a commit its time. `before` is the log up to it, to which nothing may be added meanwhile.
void stamp_commit(Ending& commit, const Snapshot& before, ClusterVersion version);

// Two commits in a row, between which the clock has met some time.
struct Passing {
  Lsn position;  // Where the second starts.
  std::int64_t before = 0;
  std::int64_t after = 0;
  bool is_jump = false;  // The clock is known to have been stepped over that time.
};

// Looks for one time among commits that it is given in the log's order. Not thread-safe.
class Timeline {
 public:
  // Microseconds since 1970, as all of its times are.
  explicit Timeline(std::int64_t time) : time_(time) {}

  // The commit that follows the last one, and that starts at `position`.
  void add(const Ending& commit, Lsn position);
  // Goes on from a commit of that time. The log that leads up to it is not known.
  void skip_to(std::int64_t commit_time);

  bool has_earlier() const { return has_earlier_; }
  // Zero before the first commit.
  std::int64_t last() const { return last_.value_or(0); }
  const std::vector<Passing>& passings() const { return passings_; }
  // The only one where the clock can have shown that time, or else the only one of all.
  std::optional<Passing> sole_passing() const;

 private:
  const std::int64_t time_;
  std::optional<std::int64_t> last_;
  bool has_earlier_ = false;
  std::vector<Passing> passings_;
};

}  // namespace baton::txn
