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
  if (thread_.joinable()) {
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
  while (running_.valid() && running_.wait_for(kPollInterval) != std::future_status::ready) {
    limit_ = stop_.stop_requested() ? std::min(limit_, after(kLimitAfterStop)) : limit_;
    if (Clock::now() > limit_) {
      throw SqlError(sqlstate::kIoError, "{} does not answer", vault_->dir().string());
    }
  }
  if (thread_.joinable()) {
    thread_.join();
  }
}

}  // namespace baton::server
