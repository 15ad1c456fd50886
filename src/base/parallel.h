// Runs blocking work on several threads, and brings the first failure back to the caller.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstddef>
#include <stop_token>

namespace baton {

// Calls `work(worker, stop)` on `workers` threads and waits for all of them. The first exception
// requests `stop`, and is rethrown once every thread has returned.
void run_workers(std::size_t workers, absl::FunctionRef<void(std::size_t, std::stop_token)> work);

// Calls `work(worker, task)` once for each task, in order, on at most `workers` threads. No task
// starts after one has thrown.
void run_tasks(std::size_t workers, std::size_t tasks,
               absl::FunctionRef<void(std::size_t, std::size_t)> work);

}  // namespace baton
