#include "base/parallel.h"

#include <algorithm>
#include <atomic>
#include <exception>
#include <thread>
#include <vector>

namespace baton {

void run_workers(std::size_t workers, absl::FunctionRef<void(std::size_t, std::stop_token)> work) {
  std::stop_source stop;
  std::exception_ptr failure;  // Written only by the thread whose request_stop() came first.
  std::vector<std::jthread> threads;
  threads.reserve(workers);
  for (std::size_t worker = 0; worker < workers; ++worker) {
    threads.emplace_back([&, worker] {
      try {
        work(worker, stop.get_token());
      } catch (...) {
        if (stop.request_stop()) {
          failure = std::current_exception();
        }
      }
    });
  }
  threads.clear();
  if (failure) {
    std::rethrow_exception(failure);
  }
}

void run_tasks(std::size_t workers, std::size_t tasks,
               absl::FunctionRef<void(std::size_t, std::size_t)> work) {
  std::atomic<std::size_t> next = 0;
  run_workers(std::min(workers, tasks), [&](std::size_t worker, const std::stop_token& stop) {
    for (std::size_t task = next++; task < tasks && !stop.stop_requested(); task = next++) {
      work(worker, task);
    }
  });
}

}  // namespace baton
