#include "txn/replay.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "base/check.h"
#include "base/schedule_point.h"
#include "io/background.h"
#include "runtime/thread.h"
#include "runtime/wait_event.h"
#include "tree/page_change.h"
#include "tree/write_record.h"

namespace baton::txn {
namespace {

using log::RecordType;

// Records applied between publications.
constexpr std::size_t kBatchRecords = 1024;

}  // namespace

Replay::Replay(Core& core, Lsn position, const ReplayState& state)
    : core_(core),
      position_(raw(position)),
      lookahead_(core.forest),
      snapshot_(state.snapshot),
      next_id_(state.next_id),
      writers_(state.writers) {
  for (const SkippedIds ids : state.skipped) {
    core_.order.note_skipped(ids);
  }
  core_.forest.pool.room().note_replayed(position);
  thread_ = std::jthread(
      [this](const std::stop_token& stop) { io::stop_node_on_failure([&] { run(stop); }); });
}

void Replay::set_limit(Lsn position) {
  limit_ = position;
  limits_set_.advance(limits_set_.value() + 1);
}

void Replay::stop() {
  thread_ = {};
  core_.forest.pool.room().note_leading();
}

void Replay::run(const std::stop_token& stop) {
  runtime::describe_thread("replay", runtime::Priority::kReplay);
  const std::shared_ptr<runtime::Task> task = runtime::Task::current().shared_from_this();
  const std::stop_callback on_stop(
      stop, [&] { task->interrupt(SqlError(sqlstate::kAdminShutdown, "replay is stopping")); });
  log::Reader reader(core_.log, Lsn{position_.value()});
  while (!stop.stop_requested()) {
    std::span<const log::Record> records = reader.next(core_.log.saved());
    if (records.empty()) {
      try {
        core_.log.wait_saved(Lsn{position_.value()} + 1, kNever, runtime::Interruptible::kYes);
      } catch (const SqlError&) {
        return;
      }
    }
    while (!records.empty()) {
      const std::span<const log::Record> batch = await_batch(records);
      if (batch.empty()) {
        return;
      }
      records = records.subspan(apply_some(batch));
    }
  }
}

// Waits for room, and for the limit to let a record pass. Gives none when it is time to stop.
std::span<const log::Record> Replay::await_batch(std::span<const log::Record> records) {
  records = records.first(std::min(kBatchRecords, records.size()));
  try {
    core_.forest.pool.borrower().keep_pace();
    core_.forest.pool.room().slow_down(pages::Room::Holds::kNothing);
    while (core_.forest.pool.room().pause_if_due()) {
    }
    while (true) {
      const std::uint64_t seen = limits_set_.value();
      const auto past = std::ranges::upper_bound(records, limit_.load(), {}, &log::Record::end);
      if (past != records.begin()) {
        return {records.begin(), past};
      }
      limits_set_.wait(seen + 1, kNever, runtime::Interruptible::kYes);
    }
  } catch (const SqlError&) {
    return {};
  }
}

// Stops early if it must wait for a checkpoint, which needs the mutex. Returns how many it applied.
std::size_t Replay::apply_some(std::span<const log::Record> records) {
  const absl::Cleanup timed = [began = Clock::now()] {
    static constexpr runtime::WaitEvent kBatch{"CPU", "ReplayBatch"};
    runtime::note_wait(kBatch, Clock::now() - began);
  };
  pages::Room& room = core_.forest.pool.room();
  core_.forest.pool.await_room_to_defer();
  schedule_point("replay.before_batch");
  lookahead_.start(records);
  const std::scoped_lock lock(mutex_);
  std::size_t applied = 0;
  do {
    schedule_point("replay.before_record");
    apply(records[applied], lookahead_.advance_to(applied));
  } while (++applied < records.size() && !room.must_wait());
  core_.order.publish(snapshot_);
  room.note_replayed(records[applied - 1].end);
  core_.log.note_replayed(records[applied - 1].end);
  position_.advance(raw(records[applied - 1].end));
  return applied;
}

void Replay::apply(const log::Record& record, const tree::WriteRecord& write) {
  switch (record.type) {
    case RecordType::kEpoch:
    case RecordType::kChanges:
    case RecordType::kChangeShape:
    case RecordType::kNotifications:
      return;
    case RecordType::kSlot:
      return core_.slots.table().replay(record);
    case RecordType::kKeptSnapshot:
      return core_.kept.table().replay(record);
    case RecordType::kWrite:
    case RecordType::kShortWrite:
      return apply_write(write, record);
    case RecordType::kPages:
      return tree::PageChange::replay(core_.forest, record);
    case RecordType::kCommit:
    case RecordType::kAbort: {
      const Ending ending = decode_ending(record);
      if (ending.skipped_from != TxnId{}) {
        core_.order.note_skipped({ending.skipped_from, ending.id, ending.after_loss});
      }
      snapshot_.advance(ending);
      writers_.remove(ending.id);
      return;
    }
    case RecordType::kFloor: {
      const FloorRecord floor = FloorRecord::decode(record.payload);
      core_.order.publish(snapshot_);  // New pins must be able to start above the floor.
      core_.pins.force_floor(floor.floor,
                             floor.forced ? Revocation::kRetentionLimit : Revocation::kLeaseLapsed);
      return;
    }
    case RecordType::kVersionsDropped:
      return core_.forest.versions.drop_before(decode_versions_dropped(record.payload));
  }
  FATAL("unknown log record type {} at {}", raw(record.type), raw(record.end));
}

void Replay::apply_write(const tree::WriteRecord& write, const log::Record& record) {
  write.replay(core_.forest, record);
  writers_.note(write.version.writer, tree::page_number_of(write.address),
                log_bytes_to_undo(write.encoded_version));
  next_id_ = std::max(next_id_, successor(write.version.writer));
}

pages::Checkpoint Replay::checkpoint() {
  const std::scoped_lock lock(mutex_);
  const ReplayState state{snapshot_,
                          core_.pins.floor(),
                          std::max(next_id_, snapshot_.xmax),
                          core_.forest.versions.begin(),
                          core_.forest.versions.end(),
                          writers_.all(),
                          core_.slots.table().freeze().encoded,
                          core_.forest.versions.deletions().encode(),
                          core_.order.skipped(),
                          core_.kept.table().freeze().encoded};
  return {Lsn{position_.value()}, state.encode()};
}

}  // namespace baton::txn
