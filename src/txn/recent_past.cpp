#include "txn/recent_past.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <map>

#include "txn/commit_time.h"
#include "txn/core.h"
#include "txn/write_room.h"

namespace baton::txn {
namespace {

using namespace std::chrono_literals;

const std::string kHistoryHolder = "history";

constexpr Duration kRecordingInterval = 100ms;
// A successor reads the log since the last chunk, and must still have that.
constexpr Duration kLongestUnstored = 1s;
constexpr std::uint64_t kMostUnstoredLog = 8 << 20;
constexpr int kChunksRemovedInStep = 64;
// The oldest moment's token can be imported for so long.
constexpr std::chrono::microseconds kTimeToImport = 2s;
// The clock of the node that asks may be so far ahead.
constexpr std::chrono::microseconds kMostLead = 500ms;

SqlError no_snapshot_then(std::string detail) {
  return SqlError(sqlstate::kObjectNotInPrerequisiteState, "there is no snapshot for that time")
      .with_detail(std::move(detail));
}

PastChunk empty_chunk_at_end(CommitOrder& order) {
  PastChunk chunk(0, {}, {});
  order.at_appended_end(
      [&](Lsn position, const ReplayState& state) { chunk = {0, {state.snapshot}, position}; });
  return chunk;
}

}  // namespace

RecentPast::RecentPast(Core& core, const Snapshot& snapshot, Lsn position)
    : core_(core),
      length_(core.options.history / 1us),
      stored_(core.forest),
      at_promotion_(std::in_place, 0, Moment{snapshot}, position) {
  if (length_ != 0) {
    unstored_log_ = core.log.hold(core.log.oldest());
    core.pins.hold(kHistoryHolder, core.pins.floor());
  }
}

Duration RecentPast::step() {
  const std::scoped_lock lock(mutex_);
  if (length_ == 0) {
    return forget_some() ? Duration::zero() : 24h;
  }
  catch_up();
  show_clock();
  return trim_some() ? Duration::zero() : kRecordingInterval;
}

// An empty commit tells a successor how far this clock has got. A node that is alone has none, and
// needs one only to start counting by a new clock.
void RecentPast::show_clock() {
  const Snapshot& last = recording_->tail.end().snapshot;
  Ending now{};
  stamp_commit(now, last, core_.log.version());
  const bool is_due = changes_boot(last, now) ||
                      (core_.log.leads_replicas() && std::abs(now.commit_time - last.commit_time) >
                                                         Timeline::kLongestSilence / 2);
  if (is_due && core_.log.saved() >= last_shown_ && !refuses_writes(core_)) {
    last_shown_ = core_.order.append_commit(core_.order.assign_id());
  }
}

// What an earlier primary recorded. Returns whether there may be more.
bool RecentPast::forget_some() {
  const std::optional<PastChunk> first = stored_.last() ? stored_.first_after(0) : std::nullopt;
  if (first) {
    stored_.remove_through(*first);
  }
  return first.has_value();
}

void RecentPast::catch_up() {
  absl::Cleanup starts_again = [this]() REQUIRES_LOCK(mutex_) { recording_.reset(); };
  if (!recording_) {
    resume();
  }
  PastChunk& tail = recording_->tail;
  for (const Lsn saved = core_.log.saved(); tail.through() < saved;) {
    const std::span<const log::Record> records = recording_->reader->next(saved);
    for (const log::Record& record : records) {
      if (record.type == log::RecordType::kCommit || record.type == log::RecordType::kAbort) {
        add(decode_ending(record));
      }
    }
    if (!records.empty()) {
      tail.extend_to(records.back().end);
    }
  }
  if (tail.through() - recording_->stored_through > kMostUnstoredLog ||
      (!tail.is_empty() && Clock::now() > recording_->store_by)) {
    store_tail();
  }
  std::move(starts_again).Cancel();
}

// From the last chunk if the log since is here, and otherwise from as early as it can.
void RecentPast::resume() {
  const std::optional<PastChunk> last = stored_.last();
  const auto has_log = [&](const std::optional<PastChunk>& chunk) {
    return chunk && chunk->through() >= core_.log.oldest();
  };
  std::optional<PastChunk> tail;
  if (has_log(last)) {
    tail.emplace(last->run(), last->end(), last->through());
  } else {
    if (!has_log(at_promotion_)) {
      at_promotion_ = empty_chunk_at_end(core_.order);
    }
    Moment start = at_promotion_->start();
    // Nothing here tells whether its last commit came before a loss. The next one settles that.
    start.follows_loss = core_.log.numbering().last_loss() != Lsn{};
    if (start.follows_loss) {
      core_.order.append_commit(core_.order.assign_id());
    }
    if (last) {
      start.elapsed = last->end().elapsed_at(
          {.commit_time = start.snapshot.commit_time, .clock = start.snapshot.clock});
    }
    tail.emplace(last ? last->run() + 1 : 0, start, at_promotion_->through());
    stored_.add(*tail);
  }
  at_promotion_.reset();
  unstored_log_ = core_.log.hold(tail->through());
  recording_ = {*tail, std::make_unique<log::Reader>(core_.log, tail->through()), tail->through()};
}

void RecentPast::add(const Ending& ending) {
  PastChunk& tail = recording_->tail;
  const bool starts_run = !tail.takes(ending);
  if (!tail.is_empty() && (starts_run || tail.is_full())) {
    store_tail();
  }
  if (starts_run) {
    tail = {tail.run() + 1, tail.end(), tail.through()};
  }
  if (tail.is_empty()) {
    recording_->store_by = after(kLongestUnstored);
  }
  tail.add(ending);
}

void RecentPast::store_tail() {
  PastChunk& tail = recording_->tail;
  stored_.add(tail);
  tail = {tail.run(), tail.end(), tail.through()};
  recording_->stored_through = tail.through();
  if (unstored_log_) {
    unstored_log_->advance(tail.through());
  }
}

// The last chunk stays, for a successor to go on from. Returns whether more may be due.
bool RecentPast::trim_some() {
  const Moment& end = recording_->tail.end();
  Ending now{};
  stamp_commit(now, end.snapshot, core_.log.version());
  const std::int64_t oldest = end.elapsed_at(now) - length_ - kTimeToImport.count();
  for (int removed = 0; removed < kChunksRemovedInStep; ++removed) {
    const PastChunk first = stored_.first_after(0).value();
    const bool is_last = first.through() == recording_->stored_through;
    const bool is_held = core_.pins.hold(kHistoryHolder, first.start().snapshot.horizon());
    if ((is_held && first.end().elapsed >= oldest) ||
        (is_last && (first.is_empty() || first.through() == recording_->tail.through()))) {
      return false;
    }
    absl::Cleanup starts_again = [this]() REQUIRES_LOCK(mutex_) { recording_.reset(); };
    if (is_last) {
      store_tail();
    }
    stored_.remove_through(first);
    std::move(starts_again).Cancel();
  }
  return true;
}

std::optional<Snapshot> RecentPast::snapshot_at(std::int64_t time, Deadline deadline) {
  if (length_ == 0) {
    throw no_snapshot_then("The primary's setting \"history\" is off.");
  }
  if (const std::chrono::microseconds lead(time - wall_micros()); lead > kMostLead) {
    throw SqlError(sqlstate::kInvalidParameterValue, "that time is in the future");
  } else if (lead >= 0us) {
    runtime::sleep_for(lead + 1ms, runtime::Interruptible::kYes);
  }
  const Lsn mark = core_.order.append_commit(core_.order.assign_id());
  if (!core_.log.wait_saved(mark, deadline, runtime::Interruptible::kYes)) {
    return std::nullopt;
  }
  const std::scoped_lock lock(mutex_);
  catch_up();
  return look_up(time);
}

// Within a run the clock passes a time once. Its first chunk has the step that led to it.
Snapshot RecentPast::look_up(std::int64_t time) {
  const PastChunk& tail = recording_->tail;
  Timeline timeline(time);
  std::map<Lsn, Moment> passed;
  const auto search = [&](const PastChunk& chunk) {
    timeline.skip_to(chunk.start().snapshot.commit_time);
    chunk.replay([&](const Moment& before, const Ending& ending) {
      if (ending.commit_time == 0) {
        return;
      }
      const std::int64_t elapsed = std::clamp(before.elapsed + time - before.snapshot.commit_time,
                                              before.elapsed, before.elapsed_at(ending));
      if (before.snapshot.commit_time == 0 || elapsed < tail.end().elapsed - length_) {
        return timeline.skip_to(ending.commit_time);
      }
      changes_boot(before.snapshot, ending) && core_.log.leads_replicas()
          ? timeline.add_from_another_boot(ending, ending.position)
          : timeline.add(ending, ending.position);
      if (timeline.passings().size() > passed.size()) {
        passed.emplace(ending.position, before);
      }
    });
  };
  for (auto first = stored_.first_after(0); first; first = stored_.first_after(first->run() + 1)) {
    search(*first);
    const std::optional<PastChunk> later = stored_.first_after(first->run(), time);
    if (later && later->run() == first->run() && later->through() != first->through()) {
      search(*later);
    }
  }
  search(tail);

  const std::optional<Passing> sole = timeline.sole_passing();
  if (!passed.empty() && (!sole || time >= tail.end().snapshot.commit_time)) {
    throw no_snapshot_then("The primary's clock went back over it, so it names no one moment.");
  }
  if (sole && sole->is_in_doubt) {
    throw no_snapshot_then(
        "It lies between two primaries, in a gap of over a minute. One's clock may have been "
        "wrong.");
  }
  const Moment* then = sole ? &passed.at(sole->position) : nullptr;
  if (then == nullptr || then->snapshot.horizon() < core_.pins.floor()) {
    throw no_snapshot_then(
        "It is further back than the primary's setting \"history\", or the history began later or "
        "was shortened by the retention limit.");
  }
  if (then->follows_loss) {
    throw no_snapshot_then("Commits from then may have been given up by a recovery.");
  }
  return then->snapshot;
}

}  // namespace baton::txn
