#include "io/background.h"

#include <spdlog/spdlog.h>

#include <cstdlib>

#include "base/check.h"

namespace baton::io {
namespace {

std::atomic<bool> exits_on_failure = false;

}  // namespace

void Doorbell::wake() {
  // The waiter is either before its check of rung_ or inside its wait, never between the two.
  mutex_.lock();
  mutex_.unlock();
  changed_.notify_one();
}

void Doorbell::wait_until(Deadline deadline) {
  std::unique_lock lock(mutex_);
  changed_.wait_until(lock, deadline, [this] { return rung_.load(); });
  rung_.store(false);
}

void stop_node_on_failure(const std::function<void()>& work) {
  try {
    work();
  } catch (const GaveUpOnRoom& error) {
    spdlog::info("ending without waiting for room: {}", error.message);
    std::_Exit(EXIT_SUCCESS);
  } catch (const std::exception& error) {
    if (exits_on_failure) {
      fmt::print(stderr, "baton: {}\n", error.what());
      std::_Exit(EXIT_FAILURE);
    }
    FATAL("storage failed: {}", error.what());
  }
}

void exit_on_failure() { exits_on_failure = true; }

std::jthread start_thread(const char* name, std::function<void()> work,
                          runtime::Priority priority) {
  return std::jthread([name, priority, work = std::move(work)] {
    runtime::describe_thread(name, priority);
    stop_node_on_failure(work);
  });
}

}  // namespace baton::io
