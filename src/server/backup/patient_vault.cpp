#include "server/backup/patient_vault.h"

#include "runtime/thread.h"

namespace baton::server {
namespace {

using namespace std::chrono_literals;

constexpr Duration kCallLimit = 10s;
constexpr Duration kLimitAfterStop = 500ms;
constexpr Duration kPollInterval = 50ms;

}  // namespace

PatientVault::~PatientVault() {
  ending_.request_stop();
  if (thread_.joinable()) {
    running_.wait_for(kLimitAfterStop);
    thread_.detach();
  }
}

void PatientVault::run(std::function<void()> work) {
  await_call();
  std::promise<void> ended;
  running_ = ended.get_future();
  limit_ = after(kCallLimit);
  thread_ = std::thread([work = std::move(work), ended = std::move(ended)]() mutable {
    runtime::describe_thread("archive-files");
    std::exchange(work, nullptr)();
    ended.set_value();
  });
  await_call();
}

void PatientVault::await_call() {
  Deadline next_action = after(1s);
  while (running_.valid() && running_.wait_for(kPollInterval) != std::future_status::ready) {
    if (const std::uint64_t progress = vault_->depot().progress();
        std::exchange(progress_, progress) != progress && !stop_.stop_requested()) {
      if (Clock::now() >= next_action) {
        while_moving_();
        next_action = after(1s);
      }
      limit_ = after(kCallLimit);
    }
    limit_ = stop_.stop_requested() ? std::min(limit_, after(kLimitAfterStop)) : limit_;
    if (Clock::now() > limit_) {
      throw SqlError(sqlstate::kIoError, "{} does not answer", vault_->name());
    }
  }
  if (thread_.joinable()) {
    thread_.join();
  }
}

}  // namespace baton::server
