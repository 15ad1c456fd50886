#include "txn/replay.h"

#include <algorithm>

#include "base/check.h"
#include "base/schedule_point.h"
#include "log/background.h"
#include "runtime/thread.h"
#include "pages/redo.h"
#include "tree/page_change.h"
#include "tree/write_record.h"

namespace baton::txn {
namespace {

using log::RecordType;

bool joins_all(const log::Record& record) {
  return record.type == RecordType::kFloor || record.type == RecordType::kVersionsDropped;
}

}  // namespace

Replay::Replay(Core& core, Lsn position, const ReplayState& state)
    : core_(core),
      position_(raw(position)),
      crew_(core.forest),
      snapshot_(state.snapshot),
      next_id_(state.next_id),
      writers_(state.writers),
      thread_(
          [this](const std::stop_token& stop) { log::stop_node_on_failure([&] { run(stop); }); }) {
}

void Replay::stop() { thread_ = {}; }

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
      const std::size_t run = std::ranges::find_if(records, joins_all) - records.begin();
      const auto batch = records.first(std::max<std::size_t>(run, 1));
      records = records.subspan(batch.size());
      apply_batch(batch);
    }
  }
}

void Replay::apply_batch(std::span<const log::Record> records) {
  constexpr std::size_t kRecordsInStep = 64;
  const std::scoped_lock lock(mutex_);
  crew_.start(records);
  for (std::size_t index = 0; index < records.size(); ++index) {
    apply(records[index]);
    if (index % kRecordsInStep == 0 || index + 1 == records.size()) {
      crew_.versions_reach(records[index].end);
    }
  }
  crew_.finish();
  core_.order.publish(snapshot_);
  position_.advance(raw(records.back().end));
}

void Replay::apply(const log::Record& record) {
  switch (record.type) {
    case RecordType::kEpoch:
    case RecordType::kChanges:
    case RecordType::kChangeShape:
      return;
    case RecordType::kSlot:
      return core_.slots.table().replay(record);
    case RecordType::kWrite:
      return apply_write(tree::WriteRecord::decode(record.payload), record);
    case RecordType::kPages:
      return schedule_point("replay.before_record");
    case RecordType::kCommit:
    case RecordType::kAbort: {
      const Ending ending = decode_ending(record);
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
  pages::Redo redo(core_.forest.pool, record);
  if (auto page = core_.forest.versions.latch_to_redo(redo, write.address)) {
    write.replay_on(core_.forest, record.end, *page);
  }
  core_.forest.versions.deletions().add(write.version.deleted_bytes);
  writers_.note(write.version.writer, tree::page_number_of(write.address));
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
                          core_.forest.versions.deletions().encode()};
  return {Lsn{position_.value()}, state.encode()};
}

}  // namespace baton::txn
