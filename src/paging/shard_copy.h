// How a page server takes on shards while it goes on replaying.
//
// From the first step, replay makes every new page of those shards here. Each older page is
// borrowed like any other, which brings it level with replay, and is then kept.
#pragma once

#include <functional>

#include "io/repair_pace.h"
#include "pages/shards.h"
#include "txn/store.h"

namespace baton::paging {

// How much faster than its pace a rebuilding goes, once giving way has long done commits no good.
// It drops back for a moment now and then, to see whether that is still so. It reads no clock.
class Impatience {
 public:
  explicit Impatience(Deadline now) : round_began_(now), suffered_(now) {}

  unsigned factor(bool commits_suffer, Deadline now);

 private:
  Deadline round_began_;
  Deadline suffered_;  // When they last did.
  unsigned factor_ = 1;
};

// One rebuilding's pace, which outlasts a call. Not thread-safe.
class RebuildingPace {
 public:
  // `lenders_strain_commits` says whether any of their reports does so.
  explicit RebuildingPace(std::function<bool()> lenders_strain_commits = [] { return false; });

  // How many pages may be on their way.
  std::size_t window() const;
  // Sleeps until more may be asked for, after those.
  void await_turn(std::size_t pages);

 private:
  const std::function<bool()> lenders_strain_commits_;
  io::RepairPace pace_;
  Impatience impatience_{Clock::now()};
  unsigned factor_ = 1;
  std::size_t uncounted_pages_ = 0;  // The pace counts one for each `factor_`.
};

// Returns once the shards are held, or with none of them kept if `give_up` says so. A tree's page
// that is damaged on every node within reach is left as a hole. Throws SqlError if any other is not
// to be had, and then holds the shards that missed none. The store must have recovered. Blocks.
void copy_shards(txn::Store& store, pages::ShardSet shards, RebuildingPace& pace,
                 const std::function<bool()>& give_up);

}  // namespace baton::paging
