// Keeps the process's heap within a limit, by measuring it and making the tasks that grow it wait
// or fail. Thread-safe. Nothing is measured unless the program links cli/allocator.cpp, and nothing
// waits until set_limit() is called, or on a plain thread.
//
// A task is only ever held up where its own code says that it may be: in make_room(), inside
// a Refusable scope, and by the rule of heap_growth.h. Commits and replay have none of those.
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <utility>

#include "base/clock.h"
#include "base/cpu.h"

namespace baton::runtime::heap {

struct Claim;

// How many of a task's locks others wait for. While any, its small requests pass the queue, since
// those others keep their memory and their places until it ends.
using AwaitedLocks = std::shared_ptr<std::atomic<int>>;
AwaitedLocks awaited_locks_of_caller();

// One fiber's part of the heap.
struct Account {
  Account();
  ~Account();

  std::int64_t held = 0;  // Since settle(). While the fiber runs, less its thread's `net`.
  bool is_favoured = false;
  bool is_refusable = false;
  bool is_helper = false;
  bool is_admitted = false;
  int mutexes = 0;  // That it holds.

  // For heap_growth.h.
  bool is_watched = false;
  bool may_give_way = false;
  bool has_built = false;  // Something large, in this request.
  bool has_pass = false;
  std::int64_t request_start = 0;  // What it held after its last request.
  std::int64_t let_through = 0;    // What it held when it was last looked at.
  std::int64_t build_start = 0;    // What it held when build() began.

  std::unique_ptr<Claim> claim;                     // Once it has had to ask for room.
  std::shared_ptr<std::atomic<std::int64_t>> kept;  // See heap_kept.h.
  const AwaitedLocks awaited_locks = std::make_shared<std::atomic<int>>();
};

namespace detail {

// A thread tells the others of its allocations only once they add up to this much.
inline constexpr std::int64_t kStepBytes = 64 << 10;

struct Tally {
  std::int64_t net = 0;                 // Allocated less freed.
  std::int64_t told = -2 * kStepBytes;  // So that a new thread calls tell() at once.
  bool is_known = false;
  Account* account = nullptr;
};
inline thread_local constinit Tally tally;
alignas(kCacheLineBytes) inline std::atomic<bool> tight = false;

void tell();

}  // namespace detail

// For the allocator.
inline constexpr std::size_t kLargeBytes = 1 << 20;
std::size_t most_kept_by_a_thread();  // Of memory that is free.
inline void count(std::int64_t bytes) {
  detail::Tally& tally = detail::tally;
  tally.net += bytes;
  if (tally.net - tally.told > detail::kStepBytes || tally.told - tally.net > detail::kStepBytes)
      [[unlikely]] {
    detail::tell();
  }
}

// For the scheduler.
inline void enter(Account& account) {
  account.held -= detail::tally.net;
  detail::tally.account = &account;
}
inline void leave() { std::exchange(detail::tally.account, nullptr)->held += detail::tally.net; }

// For Mutex.
inline void count_mutexes(int change) {
  if (Account* const account = detail::tally.account) {
    account->mutexes += change;
  }
}

// The heap may grow to this much beyond what it holds now.
void set_limit(std::size_t bytes, unsigned workers);
// Raises the limit by what an idle connection costs, or lowers it again.
void add_connections(int count);

struct Usage {
  std::int64_t used = 0;
  std::int64_t limit = 0;
  std::size_t waiting = 0;
  std::uint64_t refusals = 0;
};
Usage usage();

// Whether tasks are taking turns. Whatever can spill to disk should.
inline bool is_tight() { return detail::tight.load(std::memory_order_relaxed); }

// Call before allocating about this much, holding no latch. It may wait, interruptibly, and throws
// 53200 if the room will not come.
void make_room(std::size_t bytes);
// The same for work that grows by a little at a time.
inline void make_room() {
  if (is_tight()) [[unlikely]] {
    make_room(0);
  }
}
// For the allocator, which does not know what its caller holds.
void make_room_if_refusable(std::size_t bytes);
// Waits for a turn if they are being taken or very many have begun, while the statement still holds
// next to nothing.
void begin_costly_work();
// For what would outlast its statement. Throws 53200 at once if the heap is tight.
void require_ease();
// Call as a cursor is read while the heap is filling. It will end and make room, though it asks for
// none meanwhile, so those who wait are given longer.
void note_fetch();
// When that was last called.
Deadline last_fetch();

// While it lives, any allocation of kLargeBytes and any yield_point() calls make_room(). So the
// code inside must be able to throw and to wait there: it holds no lock, and is changing nothing
// that other tasks use. With `false` it is for users' functions, which build() may not drop either.
class [[nodiscard]] Refusable {
 public:
  explicit Refusable(bool refusable = true)
      : before_(account_ != nullptr && std::exchange(account_->is_refusable, refusable)),
        has_stopped_giving_way_(!refusable && account_ != nullptr &&
                                std::exchange(account_->may_give_way, false)) {}
  Refusable(const Refusable&) = delete;
  Refusable& operator=(const Refusable&) = delete;
  ~Refusable() {
    if (account_ != nullptr) {
      account_->is_refusable = before_;
      account_->may_give_way |= has_stopped_giving_way_;
    }
  }

 private:
  Account* const account_ = detail::tally.account;
  const bool before_;
  const bool has_stopped_giving_way_;
};

// Makes room for memory that is not measured, such as a C library's, and counts it while it lives.
class [[nodiscard]] Unmeasured {
 public:
  explicit Unmeasured(std::size_t bytes) : bytes_(static_cast<std::int64_t>(bytes)) {
    make_room(bytes);
    count(bytes_);
  }
  Unmeasured(const Unmeasured&) = delete;
  Unmeasured& operator=(const Unmeasured&) = delete;
  ~Unmeasured() { count(-bytes_); }

 private:
  const std::int64_t bytes_;
};

// Lets this request use a reserve, so that an operator can still see what fills the memory.
void favour();

// For a task that does part of another's statement. It goes first, since that one waits for it.
void begin_helping();

// Whether the calling task holds much, while others are short of room.
bool is_in_the_way();

// Ends the calling task's turn. With Keeps::kNothing, what it still holds no longer counts as its
// own.
enum class Keeps : bool { kNothing, kItsMemory };
void settle(Keeps keeps);

}  // namespace baton::runtime::heap
