#include "txn/worker_lines.h"

#include <algorithm>
#include <utility>

#include "runtime/idle_workers.h"
#include "runtime/lock_holders.h"

namespace baton::txn {
namespace {

using namespace std::chrono_literals;

// A worker is busy if it asks so often in one such period.
constexpr Duration kAskingPeriod = 100ms;
constexpr int kQuestionsForLine = 20;

struct Asking {
  WorkerLines::Line* line = nullptr;
  Deadline period_end{};
  int questions = 0;
};
thread_local constinit Asking asking;

}  // namespace

// If opening took so long that the worker has got another, this one is never asked.
WorkerLines::Line::Line(WorkerLines& lines) : lines_(lines) {
  asking.line = asking.line != nullptr ? asking.line : this;
}

WorkerLines::Line::~Line() {
  asking.line = asking.line == this ? nullptr : asking.line;
  set_late(true);
}

bool WorkerLines::Line::await_question(const runtime::Watermark& confirmed, Deadline deadline) {
  is_waiting_ = true;
  bool is_asked = false;
  while (!(is_asked = wanted_ > confirmed.value()) && !is_closed_ && Clock::now() < deadline) {
    task_.park_until(deadline);
  }
  is_waiting_ = false;
  return is_asked;
}

void WorkerLines::Line::close() {
  is_closed_ = true;
  task_.unpark();
}

void WorkerLines::Line::set_late(bool is_late) {
  is_late_ = is_late;
  if (is_late) {
    lines_.passed_on_.advance(wanted_);
  }
}

void WorkerLines::ask_for(std::uint64_t round) {
  Line* const line = asking.line;
  if (line == nullptr || &line->lines_ != this || line->is_late_) {
    passed_on_.advance(round);
    return line == nullptr ? open_if_busy() : void();
  }
  line->wanted_ = std::max(line->wanted_, round);
  if (line->is_waiting_) {
    line->task_.unpark();
    if (runtime::holds_awaited_locks()) {
      runtime::let_holders_pass();
    }
  }
}

void WorkerLines::open_if_busy() {
  if (const Deadline now = Clock::now(); now >= asking.period_end) {
    asking = {.period_end = now + kAskingPeriod};
  }
  if (++asking.questions == kQuestionsForLine && runtime::is_on_worker()) {
    const ThreadLock lock(mutex_);
    if (open_) {
      open_();
    }
  }
}

void WorkerLines::set_opener(std::function<void()> open) {
  const ThreadLock lock(mutex_);
  open_ = std::move(open);
}

}  // namespace baton::txn
