// A task with its own stack, which stays on one worker for life. Private to this layer.
#pragma once

#include <absl/functional/any_invocable.h>

#include <algorithm>
#include <boost/intrusive/list_hook.hpp>
#include <boost/intrusive/set_hook.hpp>
#include <memory>

#include "runtime/context.h"
#include "runtime/heap.h"
#include "runtime/task.h"
#include "runtime/wait_event.h"

namespace baton::runtime {

class Worker;

inline constexpr Duration kTimeSlice = std::chrono::microseconds(200);

// A request passes through the first three as it works. The last is for one that says so.
enum class Work { kFresh, kMiddle, kLong, kBulk };
inline constexpr Duration kMiddleWork = std::chrono::microseconds(300);
inline constexpr Duration kLongWork = std::chrono::milliseconds(5);
inline constexpr Duration kBulkWork = Duration::max() / 2;

class Fiber final : public Task,
                    public boost::intrusive::list_base_hook<>,  // In a run queue.
                    public boost::intrusive::set_base_hook<> {  // Among the timers.
 public:
  Fiber(std::shared_ptr<Worker> worker, absl::AnyInvocable<void()> body);

  // Null on a plain thread.
  static Fiber* running() { return running_; }

  Worker& worker() const { return *worker_; }

  // From the worker's loop. Returns false once the body has ended.
  bool resume();
  void prefetch() const { context_.prefetch(); }
  void suspend() { context_.suspend(); }
  std::int64_t count_depth() { return context_.count_depth(); }

  Work kind() const {
    if (worked >= kLongWork) {
      return worked >= kBulkWork ? Work::kBulk : Work::kLong;
    }
    return worked >= kMiddleWork || costliness_ > kCostlyRequest ? Work::kMiddle : Work::kFresh;
  }

  // A fiber whose requests are often costly starts each in the middle. If its cheap ones went
  // first, then on a saturated worker its costly ones would do all the waiting.
  void begin_request() {
    const int change = worked >= kMiddleWork ? kCostlyRequest : -1;
    costliness_ = std::clamp(costliness_ + change, 0, 4 * kCostlyRequest);
    worked = keeps_place_until = {};
  }

  bool holds_awaited_locks() const { return holds_locks && *heap_account.awaited_locks > 0; }

  heap::Account heap_account;
  WaitSlot wait_slot = nullptr;
  int latches = 0;  // That it holds (delay.h).

  // These belong to the worker.
  std::shared_ptr<Fiber> keep_alive;
  Fiber* next_in_inbox = nullptr;
  Deadline woken_at = kNever;  // Until it runs.
  Turn turn = Turn::kInOrder;
  Duration run_time{};
  Deadline request_began = kNever;
  Duration worked{};               // On its present request.
  Duration keeps_place_until{};    // A value of `worked`.
  bool waited_for_batch = false;   // In its present request.
  std::uint32_t committed_in = 0;  // See Leisure::note_commit().
  bool is_unhurried = false;
  int uncancellable = 0;  // Counts its Uncancellables.
  bool holds_locks = false;
  bool expects_turn = false;  // During its next wait.
  Deadline timer = kNever;
  Deadline admitted_at{};      // Its last request.
  bool may_read = true;        // It has waited for a page since then, or is new.
  int left_in_turn = 0;        // Requests.
  std::uint64_t tried_in = 0;  // The shortage in which it was let in on trial (admission_queue.h).

 private:
  // So many cheap requests make up for a costly one. One alone changes nothing.
  static constexpr int kCostlyRequest = 24;

  void block(Deadline deadline) override;
  bool make_runnable(Turn new_turn) override;
  void signal() override;

  static inline thread_local constinit Fiber* running_ = nullptr;

  std::shared_ptr<Worker> worker_;
  absl::AnyInvocable<void()> body_;
  Context context_;
  int costliness_ = 0;
  bool waits_briefly_ = true;  // When it last did so with a lock that others waited for.
};

}  // namespace baton::runtime
