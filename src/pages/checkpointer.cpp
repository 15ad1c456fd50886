#include "pages/checkpointer.h"

#include <algorithm>
#include <chrono>
#include <deque>

#include "base/check.h"
#include "io/disk_budget.h"
#include "runtime/task.h"

namespace baton::pages {
namespace {

using namespace std::chrono_literals;

// Neighbouring frames form a group, which is one write. Each step of a turn takes one stripe: every
// eighth group.
constexpr std::size_t kGroupFrames = 16;
constexpr std::size_t kStepsInTurn = 8;

// Once the hand has been behind its pace for so many groups, helpers share the next few with it.
// One thread packs and writes about 9,000 pages a second, and a load makes several times that.
constexpr std::size_t kGroupsBehindForHelp = 64;
constexpr std::size_t kGroupsWithHelp = 256;
constexpr std::size_t kHelpers = 3;

// After this many tries at copying a busy page, its writers are held off for one copy.
constexpr int kPoliteTries = 64;

// Recovery reads about this many pages in four seconds. They are counted in a sample of the frames.
constexpr double kMostDirtyPages = 250'000;
constexpr std::size_t kSampleStride = 61;
constexpr double kMostFirstTurnSpeed = 4;

// The log does not grow while a node recovers, so turns go by the clock until it has. A node that
// is killed again and again then starts further on each time.
constexpr Duration kTurnInRecovery = 2s;

// How often the pace is checked, while the log grows and at the slowest.
constexpr Duration kBusyPoll = 5ms;
constexpr Duration kIdlePoll = 500ms;

// How often a wait looks whether it should give up.
constexpr Duration kPatience = 20ms;

// Freeing blocks holds up syncs on the same disk, so it is done in steps with pauses.
constexpr Duration kSpaceCheckInterval = 1s;
constexpr Duration kShrinkPause = 15ms;
// Commits that only free blocks take at most this share of the time.
constexpr int kExtraCommitShareDivisor = 8;
constexpr Duration kLeastBetweenExtraCommits = 500ms;
constexpr std::uint64_t kBytesWorthFreeing = 64 << 20;
// Fewer are not worth a search of the pool, and wait for the hand.
constexpr std::size_t kFewestClearedPages = 128;

}  // namespace

Checkpointer::Checkpointer(Frames& frames, const Evictor& evictor, PageStore& store, log::Log& log,
                           Room& room, Tally& tally, Pace pace)
    : frames_(frames),
      evictor_(evictor),
      store_(store),
      log_(log),
      room_(room),
      tally_(tally),
      pace_(pace) {}

Checkpointer::~Checkpointer() { stop(); }

void Checkpointer::start(std::function<Checkpoint()> capture) {
  CHECK(!thread_.joinable(), "checkpoints are already running");
  capture_ = std::move(capture);
  // The first turn makes up for the log that is behind the checkpoint already.
  const auto backlog =
      static_cast<double>(raw(log_.appended()) - raw(store_.last_checkpoint().redo));
  const double room = 1 - backlog / static_cast<double>(pace_.awaited_log_bytes);
  opened_at_ = log_.appended();
  first_turn_speed_ = 1 / std::max(room, 1 / kMostFirstTurnSpeed);
  stopping_.store(false);
  thread_ = io::start_thread("checkpointer", [this] { run(); });
}

void Checkpointer::stop() {
  stopping_.store(true);
  doorbell_.ring();
  if (thread_.joinable()) {
    thread_.join();
  }
}

void Checkpointer::run() {
  const GiveUp stopped = [this] { return stopping_.load(); };
  WriteBatch batch(store_, log_, kGroupFrames);
  std::deque<Note> noted;
  const Lsn recovered_at = log_.saved();
  for (std::size_t step = 0; !stopped(); ++step) {
    noted.push_back(take_note());
    const Duration turn = noted.back().checkpoint.redo < recovered_at
                              ? std::min(pace_.time, kTurnInRecovery)
                              : pace_.time;
    oldest_noted_at_ = noted.front().time;
    captured_at_ = log_.appended();
    StepStart start{log_.appended(), Clock::now(), evictor_.tree_pages_written(),
                    choose_speed(step), turn};
    if (!write_stripe(step % kStepsInTurn, start, batch, stopped)) {
      return;
    }
    if (noted.size() == kStepsInTurn) {
      if (const Lsn redo = noted.front().checkpoint.redo;
          redo > store_.last_checkpoint().redo && wait_saved(redo, stopped)) {
        commit(noted.front());
      }
      noted.pop_front();
    }
  }
}

double Checkpointer::choose_speed(std::size_t step) const {
  std::size_t dirty_pages = 0;
  for (std::size_t index = step % kStepsInTurn; index < frames_.used(); index += kSampleStride) {
    const Frame& frame = frames_[index];
    dirty_pages += frame.is_dirty() && !is_version_page(frame.page()) ? kSampleStride : 0;
  }
  const double for_pages = std::max(1.0, static_cast<double>(dirty_pages) / kMostDirtyPages);
  // The positions noted during recovery are old ones, so it takes more than a turn to get past
  // them.
  const bool has_old_log = store_.last_checkpoint().redo < opened_at_;
  return has_old_log ? std::max(for_pages, first_turn_speed_) : for_pages;
}

bool Checkpointer::checkpoint_unless(const GiveUp& give_up) {
  CHECK(capture_, "checkpoints were never started");
  const GiveUp too_late = [&] { return abandoned_.load() || give_up(); };
  WriteBatch batch(store_, log_, kGroupFrames);
  return write_all(batch, too_late);
}

bool Checkpointer::await_checkpoint(Deadline deadline) {
  const std::uint64_t request = ++requested_;
  doorbell_.ring();
  while (
      !served_.wait(request, std::min(deadline, after(kPatience)), runtime::Interruptible::kYes)) {
    if (abandoned_.load() || Clock::now() >= deadline) {
      return false;
    }
  }
  return true;
}

bool Checkpointer::write_all(WriteBatch& batch, const GiveUp& give_up) {
  const Note note = take_note();
  ++tally_.checkpoints_requested;
  if (!wait_saved(note.checkpoint.redo, give_up)) {
    return false;
  }
  return write_side_by_side(0, count_groups(), 1, batch, give_up) && commit(note);
}

bool Checkpointer::write_side_by_side(std::size_t first, std::size_t end, std::size_t step,
                                      WriteBatch& batch, const GiveUp& give_up) {
  std::atomic<std::size_t> next = first;
  std::atomic<bool> gave_up = false;
  const auto write_some = [&](WriteBatch& own, std::size_t most_dirty) {
    for (std::size_t group = 0;
         most_dirty > 0 && !gave_up && (group = next.fetch_add(step)) < end;) {
      most_dirty -= has_dirty_page(group) ? 1 : 0;
      if (!write_group(group, own, give_up)) {
        gave_up = true;
      }
    }
  };
  write_some(batch, kHelpers + 1);  // A few pages are not worth a thread.
  std::vector<std::jthread> helpers;
  while (helpers.size() < kHelpers && next < end && !room_.is_short()) {
    helpers.push_back(io::start_thread("checkpointer", [&] {
      WriteBatch own(store_, log_, kGroupFrames);
      write_some(own, SIZE_MAX);
    }));
  }
  write_some(batch, SIZE_MAX);
  helpers.clear();
  return !gave_up;
}

void Checkpointer::hurry_if_needed() {
  room_.look();
  const std::uint64_t requested = requested_.load();
  if (requested > served_.value() || room_.wants_checkpoint()) {
    WriteBatch own(store_, log_, kGroupFrames);
    if (write_all(own, [this] { return stopping_.load() || abandoned_.load(); })) {
      served_.advance(requested);
    }
  }
}

std::size_t Checkpointer::count_groups() const {
  return pace_.writes_pages ? (frames_.used() + kGroupFrames - 1) / kGroupFrames : 0;
}

bool Checkpointer::has_dirty_page(std::size_t group) const {
  const std::size_t end = std::min((group + 1) * kGroupFrames, frames_.used());
  for (std::size_t index = group * kGroupFrames; index < end; ++index) {
    if (frames_[index].has_unstored_changes()) {
      return true;
    }
  }
  return false;
}

bool Checkpointer::write_stripe(std::size_t stripe, StepStart& start, WriteBatch& batch,
                                const GiveUp& give_up) {
  std::size_t behind = 0;
  for (std::size_t group = stripe, groups = count_groups(); group < groups;) {
    if (has_dirty_page(group)) {
      const double fraction = static_cast<double>(group) / static_cast<double>(groups);
      behind = wait_for_progress(start, fraction, batch) ? 0 : behind + 1;
    }
    const std::size_t count = behind < kGroupsBehindForHelp ? 1 : kGroupsWithHelp;
    const std::size_t end = std::min(group + count * kStepsInTurn, groups);
    if (give_up() || !write_side_by_side(group, end, kStepsInTurn, batch, give_up)) {
      return false;
    }
    group = end;
  }
  wait_for_progress(start, 1, batch);
  return true;
}

// Returns whether it did. Where pages are evicted, most of the disk's work is not the checkpoint's.
bool Checkpointer::give_way(StepStart& start) {
  const Lsn position = std::max(log_.appended(), start.seen_position);
  const Deadline now = Clock::now();
  const std::uint64_t grown = position - std::exchange(start.seen_position, position);
  const Duration passed = now - std::exchange(start.seen_time, now);
  const double spare = io::DiskBudget::of_this_node().spare_pace(now);
  if (spare == 1 || !pace_.may_give_way || start.turn < pace_.time || evictor_.has_evicted()) {
    return false;
  }
  const Lsn redo = std::min(position, store_.last_checkpoint().redo);
  const double turns_behind =
      std::max(static_cast<double>(position - redo) / static_cast<double>(turn_bytes()),
               std::chrono::duration<double>(now - oldest_noted_at_) / pace_.time);
  // At the least speed, a turn is done by the time that it is three behind.
  const double forgone = 1 - std::clamp((turns_behind - 1) / 2, spare, 1.0);
  start.time += std::chrono::duration_cast<Duration>(forgone * passed);
  if (log_.are_syncs_awaited()) {  // After a power cut, commits would wait for all that log.
    return forgone > 0;
  }
  start.position = start.position + static_cast<std::uint64_t>(forgone * grown);
  // Writers are slowed if they get far past the last capture.
  if (forgone > 0 && position > captured_at_ + turn_bytes() / kStepsInTurn &&
      position < start.position + turn_bytes() / kStepsInTurn) {
    captured_at_ = position;
    capture_();
  }
  return forgone > 0;
}

// Returns whether it was ahead.
bool Checkpointer::wait_for_progress(StepStart& start, double fraction, WriteBatch& batch) {
  const double share = fraction / kStepsInTurn / start.speed;
  const auto bytes = static_cast<std::uint64_t>(share * turn_bytes());
  const auto time = std::chrono::duration_cast<Duration>(share * start.turn);
  const auto evictions = start.evictions + static_cast<std::uint64_t>(share * pace_.evictions);
  bool gives_way = false;
  const auto is_ahead = [&] {
    gives_way = give_way(start);
    return start.seen_position < start.position + bytes && start.seen_time < start.time + time &&
           evictor_.tree_pages_written() <= evictions;
  };
  hurry_if_needed();
  const bool was_ahead = is_ahead();
  for (Duration poll = kBusyPoll; !stopping_.load() && is_ahead(); hurry_if_needed()) {
    free_old_blocks_if_due();
    if (give_back_space(batch)) {
      poll = kShrinkPause;
    }
    const Lsn before = log_.appended();
    doorbell_.wait_until(std::min(gives_way ? kNever : start.time + time, after(poll)));
    poll = log_.appended() == before ? std::min(2 * poll, kIdlePoll) : kBusyPoll;
  }
  return was_ahead;
}

// Returns whether there is more to do after a pause.
bool Checkpointer::give_back_space(WriteBatch& batch) {
  if (Clock::now() >= next_space_check_) {
    write_cleared_pages(batch);
    if (store_.has_dropped_files()) {
      commit(store_.last_checkpoint());
    }
    next_space_check_ = after(kSpaceCheckInterval);
    is_shrinking_ = true;
  }
  if (is_shrinking_) {
    const std::scoped_lock lock(commit_mutex_);
    is_shrinking_ = store_.give_back_space() || store_.compact(room_.available());
  }
  return is_shrinking_;
}

// They take no blocks, so this costs no I/O unless a page has been used again.
void Checkpointer::write_cleared_pages(WriteBatch& batch) {
  if (!frames_.take_cleared_notes(kFewestClearedPages)) {
    return;
  }
  for (std::size_t index = 0; index < frames_.used(); ++index) {
    Frame& frame = frames_[index];
    if (frame.take_cleared_note()) {
      const WriteBatch::Outcome outcome = batch.add(frame, log_.saved());
      if (outcome == WriteBatch::Outcome::kBusy || outcome == WriteBatch::Outcome::kTooNew) {
        frames_.note_cleared(frame);
      }
      if (batch.is_full()) {
        write(batch);
      }
    }
  }
  write(batch);
}

// All of this takes few blocks or none. A commit frees the old ones of each page written since the
// last, and so may make room for the next.
void Checkpointer::make_room(WriteBatch& batch) {
  write_cleared_pages(batch);
  commit(store_.last_checkpoint());
  const std::scoped_lock lock(commit_mutex_);
  for (const Deadline until = after(kPauseWithoutRoom);
       store_.give_back_space() && Clock::now() < until;) {
  }
}

void Checkpointer::free_old_blocks_if_due() {
  const std::uint64_t before = bytes_at_commit_;
  const std::uint64_t written = tally_.bytes_written + tally_.bundle_bytes_written - before;
  Deadline due = next_extra_commit_;
  // Only one of the helpers. Every commit sets the time again.
  if (written > (room_.wants_checkpoint() ? 0 : kBytesWorthFreeing) && Clock::now() >= due &&
      next_extra_commit_.compare_exchange_strong(due, kNever)) {
    commit(store_.last_checkpoint());
  }
}

bool Checkpointer::write_group(std::size_t group, WriteBatch& batch, const GiveUp& give_up) {
  free_old_blocks_if_due();
  for (bool is_first_try = true;; is_first_try = false) {
    const std::uint64_t refusals = batch.refusals();
    room_.look();
    if (!try_write_group(group, batch, give_up)) {
      return false;
    }
    if (batch.refusals() == refusals) {
      return true;
    }
    if (give_up()) {
      return false;
    }
    if (!is_first_try) {
      std::this_thread::sleep_for(kPauseWithoutRoom);
    }
    make_room(batch);
  }
}

bool Checkpointer::try_write_group(std::size_t group, WriteBatch& batch, const GiveUp& give_up) {
  const std::size_t end = std::min((group + 1) * kGroupFrames, frames_.used());
  for (std::size_t index = group * kGroupFrames; index < end; ++index) {
    if ((batch.is_full() && !write_when_saved(batch, give_up)) ||
        !add_when_possible(frames_[index], batch, give_up)) {
      return false;
    }
  }
  return write_when_saved(batch, give_up);
}

bool Checkpointer::add_when_possible(Frame& frame, WriteBatch& batch, const GiveUp& give_up) {
  const auto try_add = [&] {
    return batch.add_with_run(frames_, frame, kAnyPosition) != WriteBatch::Outcome::kBusy;
  };
  for (int tries = 0; tries < kPoliteTries; ++tries, relax_cpu()) {
    if (try_add()) {
      return true;
    }
  }
  // The latch's holder may need a frame, so never wait for it with frames claimed.
  if (!write_when_saved(batch, give_up)) {
    return false;
  }
  bool added = false;
  for (runtime::Backoff backoff; !(added = try_add()) && !give_up(); backoff.pause()) {
    frame.hold_still(!frame.is_claimed());
  }
  frame.hold_still(false);
  return added;
}

bool Checkpointer::write_when_saved(WriteBatch& batch, const GiveUp& give_up) {
  if (!wait_saved(batch.newest(), give_up)) {
    return false;
  }
  write(batch);
  return true;
}

void Checkpointer::write(WriteBatch& batch) {
  if (const std::size_t pages = batch.frames().size(); pages != 0) {
    const Deadline began = Clock::now();
    tally_.checkpoint_pages += batch.write() ? pages : 0;
    tally_.checkpoint_write_microseconds += (Clock::now() - began) / 1us;
  }
}

bool Checkpointer::wait_saved(Lsn position, const GiveUp& give_up) {
  while (!log_.wait_saved(position, after(kPatience), runtime::Interruptible::kNo)) {
    if (give_up()) {
      return false;
    }
  }
  return true;
}

bool Checkpointer::commit(const Note& note) {
  const bool committed = commit(note.checkpoint);
  if (committed) {
    room_.settle(note.pages, note.checkpoint.redo);
  }
  return committed;
}

bool Checkpointer::commit(const Checkpoint& checkpoint) {
  const std::scoped_lock lock(commit_mutex_);
  if (checkpoint.redo < store_.last_checkpoint().redo) {
    return true;
  }
  const Deadline began = Clock::now();
  const std::uint64_t pages = tally_.pages_written;
  bytes_at_commit_ = tally_.bytes_written + tally_.bundle_bytes_written;
  const bool committed = store_.commit(checkpoint, [this] {
    // Every stored page is saved, so after this the log on this disk reaches past all of them.
    log_.remember_saved();
    return !evictor_.has_spilled();
  });
  const Duration took = Clock::now() - began;
  tally_.checkpoint_sync_microseconds += took / 1us;
  next_extra_commit_ = began + std::max(kExtraCommitShareDivisor * took, kLeastBetweenExtraCommits);
  if (committed) {
    log_.release_before(store_.last_checkpoint().redo);
    room_.note_committed(pages);
  }
  return committed;
}

}  // namespace baton::pages
