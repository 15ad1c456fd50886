#include "stream/heartbeat.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "runtime/idle_workers.h"
#include "stream/pginput.h"

namespace baton::stream {

Heartbeat::Heartbeat(Publisher& publisher) : publisher_(publisher) {
  runtime::spawn_on(0, [this] { beat(); });
}

Heartbeat::~Heartbeat() {
  std::unique_lock lock(mutex_);
  must_end_ = true;
  changed_.notify_all();
  while (!has_ended_) {
    changed_.wait_until(lock, kNever);
  }
}

void Heartbeat::report(Lsn received, Lsn saved, bool wants_reply) {
  publisher_.send(input::encode_feedback(received, saved, wants_reply));
  const std::scoped_lock lock(mutex_);
  saved_ = saved;
}

void Heartbeat::set_busy(bool is_busy) {
  const std::scoped_lock lock(mutex_);
  is_busy_ = is_busy;
}

void Heartbeat::beat_during(absl::FunctionRef<void()> work) {
  set_busy(true);
  const absl::Cleanup end = [this] { set_busy(false); };
  work();
}

void Heartbeat::beat() {
  constexpr Duration kPause = std::chrono::milliseconds(250);
  std::unique_lock lock(mutex_);
  try {
    while (!must_end_) {
      if (is_busy_) {
        publisher_.send(input::encode_feedback(saved_, saved_, false));
      }
      changed_.wait_until(lock, after(kPause));
    }
  } catch (const std::exception& error) {  // The owner meets it too, when it next reads.
    spdlog::debug("a subscription's heartbeat has ended: {}", error.what());
  }
  has_ended_ = true;
  changed_.notify_all();
}

}  // namespace baton::stream
