// Runs many coroutines on one thread, so that a few cores can drive thousands of sessions.
#pragma once

#include <coroutine>
#include <cstddef>
#include <exception>
#include <functional>
#include <map>

#include "base/clock.h"

namespace baton::bench {

// Not thread-safe.
class Loop {
 public:
  // The result of a coroutine whose first parameter is its Loop. It starts at once.
  struct Task {
    struct Promise {
      template <typename... Others>
      explicit Promise(Loop& owner, Others&...) : loop(owner) {
        ++loop.tasks_;
      }
      Task get_return_object() { return {}; }
      std::suspend_never initial_suspend() { return {}; }
      std::suspend_never final_suspend() noexcept { return {}; }
      void return_void() { --loop.tasks_; }
      void unhandled_exception() { loop.failure_ = std::current_exception(); }

      Loop& loop;
    };
    using promise_type = Promise;
  };

  struct Sleep {
    bool await_ready() const { return until <= Clock::now(); }
    void await_suspend(std::coroutine_handle<> task) { loop.sleepers_.emplace(until, task); }
    void await_resume() const {}

    Loop& loop;
    Deadline until;
  };

  Loop();
  Loop(const Loop&) = delete;
  Loop& operator=(const Loop&) = delete;
  ~Loop();

  // Calls `on_input` whenever the socket has some. It must live as long as the socket is open.
  void watch(int socket, std::function<void()>& on_input) const;
  // Wakes up to a millisecond late.
  Sleep sleep_until(Deadline until) { return {*this, until}; }
  // Returns when every task has. Throws what a task threw, or if some are left at `give_up`.
  void run(Deadline give_up);

 private:
  int epoll_;
  std::size_t tasks_ = 0;
  std::exception_ptr failure_;
  std::multimap<Deadline, std::coroutine_handle<>> sleepers_;
};

}  // namespace baton::bench
