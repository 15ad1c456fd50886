// The times of commits: how each gets one, and which point in the log a time stands for.
//
// A commit has the time of its primary's clock, which may have been stepped. So the commits can
// pass one time more than once, and the clock can run through it with no commit to show that. Each
// step is therefore measured against the machine's time since its start, and logged with the next
// commit. Between two machines, or two starts of one, nothing measures it. Then it is not known how
// much time has passed, so none counts as having passed.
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

// Whether the commit's clock is known not to be that of the last one before it.
bool changes_boot(const Snapshot& before, const Ending& commit);

// The time of that snapshot's last commit, and as much more as is known to have passed since.
std::int64_t proven_time(const Snapshot& last, ClusterVersion version);

// Two commits in a row, between which the clock has met some time.
struct Passing {
  Lsn position;  // Where the second starts.
  std::int64_t before = 0;
  std::int64_t after = 0;
  bool is_jump = false;      // The clock is known to have been stepped over that time.
  bool is_in_doubt = false;  // Nothing tells a long outage from a clock that is far ahead.
};

// Looks for one time among commits that it is given in the log's order. Not thread-safe.
class Timeline {
 public:
  // Microseconds since 1970, as all of its times are.
  explicit Timeline(std::int64_t time) : time_(time) {}

  // The commit that follows the last one, and that starts at `position`.
  void add(const Ending& commit, Lsn position);
  // The same for one that changes the boot, in a log whose primaries commit at least so often.
  static constexpr std::int64_t kLongestSilence = 500'000;
  void add_from_another_boot(const Ending& commit, Lsn position);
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
