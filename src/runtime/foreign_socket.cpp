#include "runtime/foreign_socket.h"

#include <absl/cleanup/cleanup.h>
#include <poll.h>

#include "runtime/descriptor.h"
#include "runtime/worker.h"

namespace baton::runtime {

// The library may close it at any other time, so it is watched only during the wait.
bool await_foreign_socket(int descriptor, bool or_room, Deadline deadline) {
  Worker* worker = Worker::current();
  if (worker == nullptr) {
    pollfd request{.fd = descriptor,
                   .events = static_cast<short>(POLLIN | (or_room ? POLLOUT : 0))};
    const timespec timeout = to_timespec(std::max(deadline - Clock::now(), Duration::zero()));
    return ppoll(&request, 1, deadline == kNever ? nullptr : &timeout, nullptr) != 0;
  }
  Task& task = Task::current();
  Watch watch{.in = {false, &task}, .out = {false, or_room ? &task : nullptr}};
  if (!worker->watch(descriptor, watch)) {
    throw SqlError(sqlstate::kConnectionFailure, "cannot watch a socket");
  }
  const absl::Cleanup unwatch = [&] { worker->unwatch(descriptor); };
  while (!watch.in.ready && !(or_room && watch.out.ready)) {
    task.check_interrupt();
    if (deadline != kNever && Clock::now() >= deadline) {
      return false;
    }
    task.park_until(deadline);
  }
  return true;
}

}  // namespace baton::runtime
