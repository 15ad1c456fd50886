#include "txn/commit_order.h"

#include "base/forms.h"
#include "log/file_format.h"
#include "runtime/task.h"
#include "txn/commit_time.h"
#include "txn/id_jumps.h"
#include "txn/outcomes.h"
#include "txn/validator.h"

namespace baton::txn {
namespace {

std::chrono::milliseconds time_since(std::int64_t commit_time) {
  return std::chrono::floor<std::chrono::milliseconds>(std::chrono::microseconds(
      commit_time == 0 ? 0 : std::max<std::int64_t>(wall_micros() - commit_time, 0)));
}

Epoch loss_up_to(Epoch epoch, const log::History& history) {
  Epoch latest{};
  for (const log::EpochStart& loss : history.losses) {
    latest = loss.epoch <= epoch ? loss.epoch : latest;
  }
  return latest;
}

}  // namespace

CommitOrder::CommitOrder(log::Log& log, const Snapshot& start, std::size_t page_memory_bytes,
                         std::function<void(TxnId)> before_abort)
    : log_(log),
      before_abort_(std::move(before_abort)),
      recent_writes_(std::max<std::size_t>(page_memory_bytes / 32, 1 << 20)) {
  publish(start);
}

void CommitOrder::publish(const Snapshot& replayed) {
  auto next = std::make_shared<const Snapshot>(replayed);
  if (!leading_ && newest_schema_version_ != replayed.schema_version) {
    newest_schema_version_ = replayed.schema_version;
  }
  const std::scoped_lock lock(published_lock_);
  published_.swap(next);
  published_position_ = replayed.position;
}

// Whoever first asks after the saved position has moved does the work, so the log's threads do
// none.
Lsn CommitOrder::publish_saved() {
  if (leading_ && log_.saved() > published_through_) {
    const std::scoped_lock lock(mutex_);
    const Lsn saved = log_.saved();
    for (; !unpublished_.empty() && unpublished_.front().position <= saved;
         unpublished_.pop_front()) {
      saved_.advance(unpublished_.front());
    }
    if (saved_.position != published_position_) {
      publish(saved_);
    }
    published_through_ = saved;
  }
  return published_position_;
}

std::shared_ptr<const Snapshot> CommitOrder::published() {
  publish_saved();
  const std::scoped_lock lock(published_lock_);
  return published_;
}

void CommitOrder::refresh(std::shared_ptr<const Snapshot>& copy) {
  if (copy && copy->position == published_position_) {
    return;
  }
  std::unique_lock lock(published_lock_);
  const std::shared_ptr<const Snapshot> shared = published_;
  lock.unlock();
  copy = std::make_shared<const Snapshot>(*shared);
}

void CommitOrder::lead(const ReplayState& replayed, std::chrono::milliseconds least_lost) {
  std::unique_lock lock(mutex_);
  appended_ = saved_ = replayed.snapshot;
  last_ending_ = appended_.position;
  newest_schema_version_ = appended_.schema_version;
  logged_floor_ = replayed.floor;
  next_id_ = raw(replayed.next_id);
  lock.unlock();
  const log::History history = log_.history();
  const Snapshot& last = replayed.snapshot;
  last_loss_ = history.losses.empty() ? Epoch{} : history.losses.back().epoch;
  if (!history.losses.empty() && last.position <= history.losses.back().start) {
    const Epoch previous_loss = loss_up_to(history.epoch_at(last.position), history);
    const TxnId next = replayed.next_id;
    const TxnId by_eras = end_of_recovery_jump(next, previous_loss, last_loss_, noted_lead_);
    skip_ids(restored_from_ ? end_of_restore_jump(next, *restored_from_)
                            : held_to_calendar(by_eras, next, noted_mark_, WallTime::clock::now()),
             std::max(least_lost % kLongestLoss, time_since(last.commit_time)));
    for (auto more = least_lost / kLongestLoss; more > 0; --more) {
      skip_ids(TxnId{}, kLongestLoss);
    }
  } else if (log_.leads_replicas() && replayed.next_id > TxnId{1}) {
    // Their numbers may jump. A primary that gave any ID had first saved its epoch's record.
    const Epoch ended_in = history.epoch_at(last.position);
    skip_unsaved_ids(std::ranges::count_if(
        history.epochs, [&](const log::EpochStart& each) { return each.epoch > ended_in; }));
  }
  leading_ = true;
}

std::uint64_t CommitOrder::wanted_lead() const {
  return leading_ ? std::max(asked_lead_.load(), lead_to_pass(last_id(), last_loss_)) : 0;
}

TxnId CommitOrder::mark_for(TxnId id) const {
  return admits(log_.version(), NewForm::kIdMark) ? mark_to_pass(id) : TxnId{};
}

TxnId CommitOrder::wanted_mark() const {
  return leading_ ? std::max(asked_mark_.load(), mark_for(last_id())) : TxnId{};
}

Lsn CommitOrder::skip_ids_through(TxnId last) {
  using namespace std::chrono_literals;
  for (const Deadline end = after(10s); Clock::now() < end;) {
    const TxnId skipped = end_of_skip(last_id(), last);
    const std::uint64_t lead = lead_to_pass(skipped, last_loss_);
    const TxnId mark = mark_for(skipped);
    if (!log_.leads_replicas() || (lead <= noted_lead_ && mark <= noted_mark_)) {
      return skip_ids(skipped, std::nullopt);
    }
    asked_lead_ = std::max(asked_lead_.load(), lead);  // If two race, the loser asks again.
    asked_mark_ = std::max(asked_mark_.load(), mark);
    runtime::sleep_for(10ms, runtime::Interruptible::kYes);
  }
  throw SqlError(sqlstate::kObjectNotInPrerequisiteState,
                 "transaction IDs cannot skip that far until etcd has noted it")
      .with_hint("Try again when etcd works.");
}

// The primary of each of those epochs may have used the next IDs, in log that was never saved, and
// a recovery can bring that log back. Commits wait to be saved, so it cannot have used many.
void CommitOrder::skip_unsaved_ids(std::uint64_t epochs) {
  constexpr std::uint64_t kMostUnsavedIds = 1 << 20;
  skip_ids(TxnId{(next_id_ | (kIdsInBlock - 1)) + epochs * kMostUnsavedIds}, std::nullopt);
}

Lsn CommitOrder::skip_ids(TxnId last, Loss after_loss) {
  const std::scoped_lock lock(mutex_);
  const TxnId first{next_id_.fetch_or(kSkipping)};
  last = std::max(first, last);  // Even so, a record must show that the IDs have got this far.
  note_skipped({first, last, after_loss});
  const Lsn position = append_locked(log::RecordType::kAbort,
                                     {.id = last, .skipped_from = first, .after_loss = after_loss});
  next_id_ = raw(last) + 1;
  return position;
}

TxnId CommitOrder::assign_id_after_skip() {
  const std::scoped_lock lock(mutex_);
  return TxnId{next_id_++};
}

void CommitOrder::await_calendar() const {
  if (const Deadline from = shown_from_; from != Deadline{} && Clock::now() < from) [[unlikely]] {
    runtime::sleep_for(from - Clock::now(), runtime::Interruptible::kYes);
  }
}

void CommitOrder::note_skipped(SkippedIds ids) {
  if (const Duration wait = time_until(ids.last, WallTime::clock::now()); wait != Duration{}) {
    shown_from_ = after(wait);
  }
  const std::scoped_lock lock(published_lock_);
  skipped_.push_back(ids);
}

std::vector<SkippedIds> CommitOrder::skipped() {
  const std::scoped_lock lock(published_lock_);
  return skipped_;
}

Lsn CommitOrder::append_ending(log::RecordType type, Ending ending) {
  const std::scoped_lock lock(mutex_);
  return append_locked(type, ending);
}

Lsn CommitOrder::append_locked(log::RecordType type, Ending ending, Lsn latest,
                               std::string_view written_keys) {
  if (type == log::RecordType::kCommit) {  // Under the lock, so times fall only if the clock does.
    stamp_commit(ending, appended_, log_.version());
  }
  ending.position = log_.append_within(latest, type, encode_ending(ending));
  if (ending.position == Lsn{}) {
    return {};
  }
  recent_writes_.add(ending.position, written_keys);
  appended_.advance(ending);
  unpublished_.push_back(ending);
  last_ending_.store(ending.position, std::memory_order_release);
  if (ending.changed_schema) {
    newest_schema_version_ = ending.position;
  }
  return ending.position;
}

// Nearly all of the check is made outside the mutex, and so is its error.
Lsn CommitOrder::append_if_valid(const Commit& commit, bool changed_schema, Lsn latest) {
  while (true) {
    if (commit.reads != nullptr) {
      commit.reads->prepare_commit();
    }
    const std::scoped_lock lock(mutex_);
    if (commit.reads == nullptr || commit.reads->allows_commit(appended_.schema_version)) {
      return append_locked(log::RecordType::kCommit,
                           {.id = commit.id,
                            .changed_schema = changed_schema,
                            .notified_from = commit.notified_from},
                           latest, commit.written_keys);
    }
  }
}

Lsn CommitOrder::append_commit(const Commit& commit) {
  return append_if_valid(commit, false, Lsn{UINT64_MAX});
}

Lsn CommitOrder::append_schema_change(const Commit& commit, Lsn latest) {
  return append_if_valid(commit, true, latest);
}

void CommitOrder::secure(TxnId id) {
  std::unique_lock lock(mutex_);
  if (appended_.xmax <= id) {
    lock.unlock();
    append_commit(assign_id());
  }
}

Lsn CommitOrder::append_abort(TxnId id) {
  const bool is_marked = log::is_undamaged([&] { before_abort_(id); });
  return append_ending(log::RecordType::kAbort, {.id = id, .is_unmarked = !is_marked});
}

void CommitOrder::append_stranding(TxnId id) {
  append_ending(log::RecordType::kAbort, {.id = id, .strands = true});
}

void CommitOrder::append_floor(const FloorRecord& record) {
  const std::scoped_lock lock(mutex_);
  log_.append(log::RecordType::kFloor, record.encode());
  logged_floor_ = record.floor;
}

void CommitOrder::copy_appended(Snapshot& copy) {
  const std::scoped_lock lock(mutex_);
  copy = appended_;
}

bool CommitOrder::watch_from_end(RecentWrites::Watch& watch, Snapshot& copy,
                                 std::optional<Lsn> schema_version) {
  const std::scoped_lock lock(mutex_);
  if (schema_version && schema_version != appended_.schema_version) {
    return false;
  }
  copy = appended_;
  recent_writes_.start(watch, appended_.position, appended_.position);
  return true;
}

void CommitOrder::watch_from(RecentWrites::Watch& watch, Lsn position) {
  const std::scoped_lock lock(mutex_);
  recent_writes_.start(watch, position, appended_.position);
}

}  // namespace baton::txn
