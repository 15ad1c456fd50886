#include "log/writer.h"

#include <algorithm>
#include <random>

#include "base/check.h"
#include "base/schedule_point.h"
#include "io/disk_budget.h"
#include "log/tail.h"
#include "runtime/leisure.h"
#include "runtime/wait_event.h"

namespace baton::log {
namespace {

// Long enough that a client which commits without pause never waits behind the extra write.
constexpr Duration kIdleBeforeSeal = std::chrono::milliseconds(5);

// A longer batch counts as several, in judging the disk's speed.
constexpr std::uint64_t kLongBatchBytes = 256 << 10;

constexpr runtime::WaitEvent kLogSync{"IO", "WALSync"};

}  // namespace

Writer::Writer(Ring& ring, Segments* segments, Segments* mirror, Events events)
    : ring_(ring),
      segments_(segments),
      mirror_(mirror),
      events_(std::move(events)),
      staging_(kMaxWriteBytes) {}

Writer::~Writer() {
  stopping_.store(true);
  doorbell_.ring();
}

void Writer::restart_at(const Pause& /*pause*/, Lsn end, Lsn erase_to) {
  for (Segments* copy : {mirror_, segments_}) {
    if (copy != nullptr) {
      erase(*copy, erase_to, erase_to + kSealReachBytes);  // Or it would call a torn cut damage.
      erase(*copy, end, erase_to);
    }
  }
  sealed_ = segments_ != nullptr && segments_->has(end) ? Lsn{} : end;
  ring_.reset(end, segments_ != nullptr ? read_last_block(*segments_, end) : "");
  taken_.store(end);
  batched_.store(end);
  durable_.store(end);
  if (segments_ != nullptr && !thread_.joinable()) {
    thread_ = io::start_thread("log writer", [this] { run(); }, runtime::Priority::kCommits);
  }
}

void Writer::run() {
  while (!stopping_.load()) {
    // Either this sees an appender's bytes, or the appender sees asleep_.
    asleep_.store(true);
    if (ring_.reserved() == durable()) {
      sleep();
    }
    asleep_.store(false);

    const Deadline due = after(delay_.load());
    while (!urgent_.load() && !stopping_.load() && Clock::now() < due) {
      doorbell_.wait_until(due);
    }
    std::this_thread::sleep_until(pace_.next_start(runtime::leisure_between_batches()));
    if (!stopping_.load()) {
      flush(urgent_.exchange(false) ? Awaited::kYes : Awaited::kNo);
    }
  }
}

// No later batch will vouch for the last one, so its seal is written again. That needs no sync: if
// it is lost, less is proved.
void Writer::sleep() {
  for (const Deadline due = after(kIdleBeforeSeal); Clock::now() < due;) {
    doorbell_.wait_until(due);
    if (!asleep_.load() || urgent_.load() || stopping_.load()) {
      return;
    }
  }
  {
    const std::scoped_lock lock(write_mutex_);
    if (sealed_ != durable()) {
      Parity block{.first = Lsn{io::round_down_to_block(raw(durable()))}};
      write(*segments_, block.first, durable(), Segments::Sync::kNo, block);
    }
  }
  doorbell_.wait_until(kNever);
}

void Writer::flush(Awaited awaited) {
  schedule_point("log.before_batch");
  const std::scoped_lock lock(write_mutex_);
  const Lsn target = ring_.reserved();
  taken_.store(target);
  for (runtime::Backoff backoff; durable() < target;) {
    const Lsn end = ring_.filled();
    if (end <= durable()) {
      backoff.pause();  // An appender is still copying.
      continue;
    }
    taken_.store(std::max(target, end));
    batched_.store(end);
    pace_.note_started(end, Clock::now());
    events_.batch_started();
    if (segments_ != nullptr) {
      io::stop_node_on_failure([&]() REQUIRES_LOCK(write_mutex_) { write_batch(end, awaited); });
    }
    events_.synced(end);
    {
      const std::scoped_lock waiters(durable_mutex_);
      durable_.store(end);
    }
    if (segments_ != nullptr) {
      ring_.release_before(Lsn{io::round_down_to_block(raw(end))});
    }
    events_.durable_moved();
    durable_moved_.notify_all();
  }
}

void Writer::write_batch(Lsn end, Awaited awaited) {
  const runtime::Waiting waiting(kLogSync);
  schedule_point("log.before_write");
  const Deadline began = Clock::now();
  write_steps(*segments_, end);
  const Deadline now = Clock::now();
  const Duration time =
      (now - began) / static_cast<Duration::rep>(1 + (end - durable()) / kLongBatchBytes);
  quickest_sync_.note(time);
  time_in_syncs_.note(time);
  // The time that a long batch takes says little of how busy the disk is.
  if (awaited == Awaited::kYes && end - durable() < kUnpromptedBytes) {
    io::DiskBudget::of_this_node().note_sync(now - began, now);
  }
  if (end - durable() < kLongBatchBytes) {
    io::DiskBudget::of_this_node().note_any_sync(now - began, now);
  }
  thread_local std::minstd_rand random(std::random_device{}());
  unprompted_bytes_ = kUnpromptedBytes / 2 + random() % kUnpromptedBytes;
  if (mirror_ != nullptr) {
    schedule_point("log.before_mirror");
    write_steps(*mirror_, end);
  }
  schedule_point("log.after_write");
}

// The last block is written again with more in it. Whichever of its sectors a power cut leaves old,
// the bytes that were durable are the same in both.
void Writer::write_steps(Segments& to, Lsn end) {
  constexpr std::size_t kStepBytes = kMaxWriteBytes - io::kBlockBytes;  // Leaves room for the seal.
  Parity batch{.first = Lsn{io::round_down_to_block(raw(durable()))}};
  for (Lsn from = batch.first; from < end; from = from + kStepBytes) {
    write(to, from, std::min(end, from + kStepBytes), Segments::Sync::kYes, batch);
  }
}

void Writer::write(Segments& to, Lsn first, Lsn end, Segments::Sync sync, Parity& batch) {
  CHECK(ring_.copy(first, staging_.first(end - first)), "unwritten log was overwritten");
  sealed_ = durable();
  to.write(first, seal(staging_.first(staging_.size()), first, end, sealed_, batch), sync);
}

bool Writer::wait(Lsn position, Deadline deadline) {
  if (durable() >= position) {
    return true;
  }
  request(position);
  std::unique_lock lock(durable_mutex_);
  while (durable() < position && Clock::now() < deadline) {
    durable_moved_.wait_until(lock, deadline);
  }
  return durable() >= position;
}

}  // namespace baton::log
