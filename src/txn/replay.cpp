#include "txn/replay.h"

#include <pthread.h>

#include <algorithm>

#include "base/check.h"
#include "base/schedule_point.h"
#include "log/background.h"
#include "tree/page_change.h"
#include "tree/write_record.h"

namespace baton::txn {
namespace {

using log::RecordType;

// Records applied between publications. The next batch's pages load meanwhile.
constexpr std::size_t kBatchRecords = 256;

std::span<const log::Record> first_batch(std::span<const log::Record> records) {
  return records.first(std::min(records.size(), kBatchRecords));
}

}  // namespace

Replay::Replay(Core& core, Lsn position, const ReplayState& state)
    : core_(core),
      position_(raw(position)),
      snapshot_(state.snapshot),
      next_id_(state.next_id),
      writers_(state.writers.begin(), state.writers.end()),
      thread_(
          [this](const std::stop_token& stop) { log::stop_node_on_failure([&] { run(stop); }); }) {
  pthread_setname_np(thread_.native_handle(), "replay");
}

void Replay::stop() { thread_ = {}; }

void Replay::run(const std::stop_token& stop) {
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
    request_pages(first_batch(records));
    while (!records.empty()) {
      const std::span<const log::Record> batch = first_batch(records);
      records = records.subspan(batch.size());
      request_pages(first_batch(records));
      apply_all(batch);
    }
  }
}

void Replay::request_pages(std::span<const log::Record> records) {
  for (const log::Record& record : records) {
    if (record.type == RecordType::kWrite) {
      core_.forest.pool.prefetch(tree::WriteRecord::leaf_of(record.payload));
    } else if (record.type == RecordType::kPages) {
      tree::PageChange::prefetch(core_.forest, record);
    }
  }
}

void Replay::apply_all(std::span<const log::Record> records) {
  tree::WriteRecord::prefetch_entries(core_.forest, records);
  const std::scoped_lock lock(mutex_);
  for (const log::Record& record : records) {
    schedule_point("replay.before_record");
    apply(record);
  }
  core_.order.publish(snapshot_);
  position_.advance(raw(records.back().end));
}

void Replay::apply(const log::Record& record) {
  switch (record.type) {
    case RecordType::kEpoch:
      return;
    case RecordType::kWrite:
      return apply_write(record);
    case RecordType::kPages:
      return tree::PageChange::replay(core_.forest, record);
    case RecordType::kCommit:
    case RecordType::kAbort: {
      const Ending ending = decode_ending(record);
      snapshot_.advance(ending);
      writers_.erase(ending.id);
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

void Replay::apply_write(const log::Record& record) {
  const tree::WriteRecord write = tree::WriteRecord::decode(record.payload);
  write.replay(core_.forest, record.end);

  const TxnId writer = write.version.writer;
  const tree::VersionPageNumber page = tree::page_number_of(write.address);
  VersionSpan& span = writers_.try_emplace(writer, VersionSpan{page, page}).first->second;
  span = {std::min(span.first, page), std::max(span.last, page)};
  next_id_ = std::max(next_id_, successor(writer));
}

pages::Checkpoint Replay::checkpoint() {
  const std::scoped_lock lock(mutex_);
  const ReplayState state{snapshot_,
                          core_.pins.floor(),
                          std::max(next_id_, snapshot_.xmax),
                          core_.forest.versions.begin(),
                          core_.forest.versions.end(),
                          {writers_.begin(), writers_.end()}};
  return {Lsn{position_.value()}, state.encode()};
}

}  // namespace baton::txn
