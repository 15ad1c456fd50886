// Socket reads and writes through io_uring, which a worker submits together. Private to this layer.
#pragma once

#include <liburing.h>
#include <sys/epoll.h>

#include <absl/functional/function_ref.h>

#include <optional>

#include "runtime/task.h"

namespace baton::runtime {

class Ring {
 public:
  // From the thread that will use it. `epoll` is watched along with the operations.
  explicit Ring(int epoll) : epoll_(epoll) {
    open_ = io_uring_queue_init(kEntries, &ring_,
                                IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN) == 0;
  }
  Ring(const Ring&) = delete;
  Ring& operator=(const Ring&) = delete;
  ~Ring() {
    if (open_) {
      io_uring_queue_exit(&ring_);
    }
  }

  // False where io_uring is forbidden.
  bool is_open() const { return open_; }

  // Returns the result, or nothing at the deadline.
  std::optional<int> run(absl::FunctionRef<void(io_uring_sqe*)> prepare, Deadline deadline,
                         Interruptible interruptible) {
    Operation operation;
    io_uring_sqe* entry = next_entry();
    prepare(entry);
    io_uring_sqe_set_data(entry, &operation);
    std::optional<SqlError> interrupt;
    while (!operation.result && !interrupt && (deadline == kNever || Clock::now() < deadline)) {
      try {
        if (interruptible == Interruptible::kYes) {
          operation.task.check_interrupt();
        }
        operation.task.park_until(deadline);
      } catch (const SqlError& error) {
        interrupt = error;
      }
    }
    if (!operation.result) {
      entry = next_entry();
      io_uring_prep_cancel(entry, &operation, 0);
      io_uring_sqe_set_data(entry, nullptr);
      while (!operation.result) {
        operation.task.park_until(kNever);
      }
    }
    if (*operation.result != -ECANCELED) {
      if (interrupt) {
        operation.task.interrupt(*interrupt);
      }
      return operation.result;
    }
    if (interrupt) {
      throw SqlError(*interrupt);
    }
    return std::nullopt;
  }

  // Submits, and wakes those whose operations have ended. Returns whether epoll has events.
  bool turn(bool wait) {
    if (!std::exchange(watching_, true)) {
      io_uring_sqe* entry = next_entry();
      io_uring_prep_poll_add(entry, epoll_, EPOLLIN);
      io_uring_sqe_set_data(entry, this);
    }
    wait ? io_uring_submit_and_wait(&ring_, 1) : io_uring_submit_and_get_events(&ring_);
    for (io_uring_cqe* done = nullptr; io_uring_peek_cqe(&ring_, &done) == 0;
         io_uring_cqe_seen(&ring_, done)) {
      if (void* data = io_uring_cqe_get_data(done); data == this) {
        watching_ = false;
      } else if (auto* operation = static_cast<Operation*>(data)) {
        operation->result = done->res;
        operation->task.unpark();
      }
    }
    return !watching_;
  }

 private:
  static constexpr unsigned kEntries = 1024;

  struct Operation {
    Task& task = Task::current();
    std::optional<int> result;
  };

  io_uring_sqe* next_entry() {
    if (io_uring_sq_space_left(&ring_) == 0) {
      io_uring_submit(&ring_);
    }
    return io_uring_get_sqe(&ring_);
  }

  io_uring ring_{};
  int epoll_;
  bool open_;
  bool watching_ = false;
};

}  // namespace baton::runtime
