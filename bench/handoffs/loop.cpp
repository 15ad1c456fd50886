#include "loop.h"

#include <fmt/core.h>
#include <sys/epoll.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <system_error>

namespace baton::bench {

Loop::Loop() : epoll_(epoll_create1(EPOLL_CLOEXEC)) {
  if (epoll_ < 0) {
    throw std::system_error(errno, std::generic_category(), "epoll_create1");
  }
}

Loop::~Loop() { close(epoll_); }

void Loop::watch(int socket, std::function<void()>& on_input) const {
  epoll_event event{.events = EPOLLIN, .data = {.ptr = &on_input}};
  if (epoll_ctl(epoll_, EPOLL_CTL_ADD, socket, &event) != 0) {
    throw std::system_error(errno, std::generic_category(), "epoll_ctl");
  }
}

void Loop::run(Deadline give_up) {
  std::array<epoll_event, 64> events{};
  while (tasks_ > 0 && !failure_) {
    if (Clock::now() > give_up) {
      throw std::runtime_error(fmt::format("{} sessions were never answered", tasks_));
    }
    const Deadline next = sleepers_.empty() ? give_up : sleepers_.begin()->first;
    const auto wait = std::chrono::ceil<std::chrono::milliseconds>(next - Clock::now());
    const int ready = epoll_wait(epoll_, events.data(), events.size(), std::max(0L, wait.count()));
    for (int i = 0; i < ready; ++i) {
      (*static_cast<std::function<void()>*>(events[i].data.ptr))();
    }
    const Deadline now = Clock::now();
    while (!sleepers_.empty() && sleepers_.begin()->first <= now) {
      sleepers_.extract(sleepers_.begin()).mapped().resume();
    }
  }
  if (failure_) {
    std::rethrow_exception(failure_);
  }
}

}  // namespace baton::bench
