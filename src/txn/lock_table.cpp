#include "txn/lock_table.h"

#include <absl/cleanup/cleanup.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <mutex>
#include <ranges>
#include <vector>

#include "base/check.h"
#include "base/error.h"
#include "runtime/lock_holders.h"
#include "runtime/wait_event.h"
#include "txn/patience.h"

namespace baton::txn {
namespace {

using namespace std::chrono_literals;

constexpr Duration kFirstDeadlockCheck = 200ms;
constexpr Duration kLaterDeadlockChecks = 1s;
constexpr Duration kChecksOfOneThatGivesWay = 10ms;
// So many turns ahead is time enough to read a few pages, and too little to lose them again.
constexpr std::size_t kTurnsOfNotice = 32;
constexpr std::uint32_t kGrantsBetweenNotices = 8;
// After a shorter turn, waking the next waiter early would only cost a system call.
constexpr Duration kShortestTurnWorthWarning = 100us;

enum class Blockers : bool { kHolders, kHoldersAndQueue };

// Whether a waiter in the mode `ahead` itself waits for all that one behind it would.
bool stands_for_farther(LockMode ahead, LockMode behind) {
  return barred_by(ahead).includes(barred_by(behind));
}

}  // namespace

// Guarded by its shard's lock.
struct Lock {
  using Queue = boost::intrusive::list<Locker>;
  struct Holder {
    Locker* locker;
    LockMode mode;
    std::uint64_t serial;                 // Rises with each grant.
    bool offered;                         // The locker has been woken, and has yet to claim it.
    std::shared_ptr<runtime::Task> task;  // That asked for it. Null if another entered it.
    bool is_awaited = false;

    void set_awaited(bool now) {
      if (std::exchange(is_awaited, now) != now) {
        *locker->awaited_holds += now ? 1 : -1;
      }
    }
  };

  LockTable::Shard& shard;
  TreeId tree;
  std::string key;
  TxnId writer;
  absl::InlinedVector<Holder, 2> holders;
  Queue waiters;
  std::uint64_t next_serial = 0;
  std::uint32_t grants_to_waiters = 0;
  Deadline last_grant{};    // To a waiter that had others behind it.
  LockModes awaited_modes;  // At any time in this lock's life.

  LockName name() const { return {tree, key, writer}; }
  void add_holder(Locker& locker, LockMode mode, runtime::Task* task, bool offered = false) {
    holders.push_back({&locker, mode, next_serial++, offered,
                       task != nullptr ? task->shared_from_this() : nullptr});
    holders.back().set_awaited(!waiters.empty());
  }
  void remove_holder(const Locker& locker, LockMode mode) {
    Holder* holder = find_holder(locker, mode);
    holder->set_awaited(false);
    holders.erase(holder);
  }
  void tell_holders_of_queue() {
    for (Holder& holder : holders) {
      holder.set_awaited(!waiters.empty());
    }
  }
  // An offer comes before a hold of the same mode.
  Holder* find_holder(const Locker& locker, LockMode mode) {
    Holder* found = nullptr;
    for (Holder& holder : holders) {
      if (holder.locker == &locker && holder.mode == mode && (found == nullptr || holder.offered)) {
        found = &holder;
      }
    }
    CHECK(found != nullptr, "a lock is not held by its owner");
    return found;
  }
  LockModes barred_by_holds_of(const Locker& locker) const {
    LockModes barred;
    for (const Holder& holder : holders) {
      if (holder.locker == &locker && !holder.offered) {
        barred.add(barred_by(holder.mode));
      }
    }
    return barred;
  }
  bool is_held_against(const Locker& locker, LockMode mode) const {
    return std::ranges::any_of(holders, [&](const Holder& holder) {
      return holder.locker != &locker && conflict(holder.mode, mode);
    });
  }
  bool is_used_against(const Locker& locker, LockMode mode) const {
    return std::ranges::any_of(holders, [&](const Holder& holder) {
      return holder.locker != &locker && !holder.offered && conflict(holder.mode, mode);
    });
  }
  bool has_sleeper_against(const Locker& locker, LockMode mode) const {
    return std::ranges::any_of(holders, [&](const Holder& holder) {
      return holder.locker != &locker && conflict(holder.mode, mode) && holder.task &&
             holder.task->is_parked();
    });
  }
  bool is_awaited_against(LockMode mode, const Queue::const_iterator& place) const {
    return std::any_of(waiters.cbegin(), place, [&](const Locker& waiter) {
      return !waiter.standing_aside && conflict(waiter.awaited_mode, mode);
    });
  }

  Queue::iterator place_of_newcomer(LockModes barred) {
    const auto is_barred = [&](const Locker& waiter) { return barred.has(waiter.awaited_mode); };
    return barred.empty() ? waiters.end() : std::ranges::find_if(waiters, is_barred);
  }
  // The only way into the queue. Whoever is in the locker's way ends up before it.
  void enqueue(Locker& locker, Queue::iterator place) {
    locker.awaited = this;
    const auto position = waiters.insert(place, locker);
    while (place != waiters.end()) {
      if (const auto behind = place++; behind->barred.has(locker.awaited_mode)) {
        waiters.splice(position, waiters, behind);
      }
    }
    locker.is_next = waiters.size() == 1;
    if (waiters.size() == 1) {
      tell_holders_of_queue();
    }
  }
  // The only way out. The caller clears `awaited`.
  void dequeue(Locker& locker) {
    waiters.erase(waiters.iterator_to(locker));
    if (waiters.empty()) {
      tell_holders_of_queue();
    }
  }

  void grant(Locker& waiter, runtime::WakeBatch& wakes) {
    dequeue(waiter);
    add_holder(waiter, waiter.awaited_mode, waiter.task, !waiter.insists);
    wakes.unpark(*waiter.task, runtime::Turn::kNext);
    waiter.awaited = nullptr;
    warn_next(wakes);
    if (++grants_to_waiters % kGrantsBetweenNotices == 0) {
      give_notice(wakes);
    }
  }
  // Its core then wakes during this turn, and not between the two.
  void warn_next(runtime::WakeBatch& wakes) {
    if (waiters.empty()) {
      return;
    }
    const Deadline now = Clock::now();
    if (const Duration turn = now - std::exchange(last_grant, now);
        turn > kShortestTurnWorthWarning && turn < 2 * runtime::kLongestForTurn) {
      waiters.front().is_next = true;
      wakes.unpark(*waiters.front().task);
    }
  }
  void give_notice(runtime::WakeBatch& wakes) {
    for (Locker& waiter : waiters | std::views::take(kTurnsOfNotice)) {
      if (std::exchange(waiter.wants_notice, false)) {
        waiter.turn_is_near = true;
        wakes.unpark(*waiter.task);
      }
    }
  }

  // Needs every shard's lock. Whether its holders' waits lead back to it, as they do if one of its
  // waiters is in a cycle. This walks no queue.
  bool leads_to_itself() const {
    absl::flat_hash_set<const Lock*> reached;
    for (std::vector<const Lock*> pending{this}; !pending.empty();) {
      const Lock& lock = *pending.back();
      pending.pop_back();
      for (const Holder& holder : lock.holders) {
        if (const Lock* next = holder.locker->awaited;
            next != nullptr && reached.insert(next).second) {
          pending.push_back(next);
        }
      }
    }
    return reached.contains(this);
  }

  // Calls `visit` with those that `waiter` waits for. Nearer waiters stand for farther ones.
  template <typename Visit>
  void for_each_blocker(const Locker& waiter, Blockers which, const Visit& visit) const {
    const LockMode mode = waiter.awaited_mode;
    for (const Holder& holder : holders) {
      if (holder.locker != &waiter && conflict(holder.mode, mode)) {
        visit(*holder.locker);
      }
    }
    if (which == Blockers::kHolders) {
      return;
    }
    for (auto ahead = waiters.iterator_to(waiter); ahead != waiters.begin();) {
      --ahead;
      if (!ahead->standing_aside && conflict(ahead->awaited_mode, mode)) {
        visit(*ahead);
        if (stands_for_farther(ahead->awaited_mode, mode)) {
          return;
        }
      }
    }
  }
};

// A request for a whole table holds up every new writer. So it waits in turns: when holders outlast
// a turn, it stands aside until those have gone, and then takes a longer turn. If it has had to do
// so twice, slow holders are the rule, and its turns become long enough for them.
class LockTable::Courtesy {
 public:
  Deadline next_step() const { return next_step_; }

  void step(Locker& locker, Lock& lock) {
    runtime::WakeBatch wakes;
    const std::scoped_lock guard(lock.shard.lock);
    if (locker.awaited == nullptr) {
      return;
    }
    if (!locker.standing_aside) {
      slow_before_ = lock.next_serial;
      ++turns_;
    }
    locker.standing_aside = std::ranges::any_of(lock.holders, [&](const Lock::Holder& holder) {
      return holder.locker != &locker && holder.serial < slow_before_ &&
             conflict(holder.mode, locker.awaited_mode);
    });
    if (locker.standing_aside) {
      next_step_ = after(kFirstTurn);
    } else {
      const Deadline now = Clock::now();
      const Duration slowest = now - std::exchange(turn_began_, now);
      next_step_ = now + 2 * (turns_ < 2 ? kFirstTurn : slowest);
    }
    settle(lock, wakes);
  }

 private:
  static constexpr Duration kFirstTurn = 3ms;

  int turns_ = 0;  // That holders have outlasted.
  Deadline turn_began_ = Clock::now();
  Deadline next_step_ = after(kFirstTurn);
  std::uint64_t slow_before_ = 0;
};

LockTable::LockTable() = default;
LockTable::~LockTable() = default;

LockTable::Shard& LockTable::shard_of(const LockName& name) {
  // The shard's own map uses the hash's low bits.
  return shards_[(absl::Hash<LockName>{}(name) >> 40) % shards_.size()];
}

Lock& LockTable::find_or_add(Shard& shard, const LockName& name) {
  if (const auto found = shard.locks.find(name); found != shard.locks.end()) {
    return *found->second;
  }
  std::unique_ptr<Lock> added(new Lock{shard, name.tree, std::string(name.key), name.writer});
  Lock& lock = *added;
  shard.locks.emplace(lock.name(), std::move(added));
  shard.count.store(shard.locks.size(), std::memory_order_release);
  return lock;
}

LockTable::Result LockTable::request(Locker& locker, const Request& request, Grant& grant) {
  Shard& shard = shard_of(request.name);
  if (request.will_stamp && shard.count == 0) {
    shard.pass_dependencies_to(locker, request.mode);
    return Result::kNotNeeded;
  }
  runtime::WakeBatch wakes;
  const std::scoped_lock guard(shard.lock);
  if (request.will_stamp && !shard.locks.contains(request.name)) {
    shard.pass_dependencies_to(locker, request.mode);
    return Result::kNotNeeded;
  }
  Lock& lock = find_or_add(shard, request.name);
  const LockModes barred = lock.barred_by_holds_of(locker);
  const bool has_it = barred.includes(barred_by(request.mode));
  const bool is_used = lock.is_used_against(locker, request.mode);
  if (!request.outlasts_others && has_it && !is_used) {
    return Result::kNotNeeded;
  }
  grant = {&lock, request.mode};
  const auto place = request.had_turn ? lock.waiters.begin() : lock.place_of_newcomer(barred);
  // If it is held against the locker and not used, it is on offer.
  if (!is_used && (has_it || lock.is_held_against(locker, request.mode) ||
                   !lock.is_awaited_against(request.mode, place))) {
    lock.add_holder(locker, request.mode, &runtime::Task::current());
    shard.pass_dependencies_to(locker, request.mode);
    return Result::kGranted;
  }
  if (!request.may_wait) {
    return Result::kBusy;
  }
  lock.awaited_modes.add({request.mode});
  locker.awaited_mode = request.mode;
  locker.barred = barred;
  locker.standing_aside = false;
  locker.insists =
      request.had_turn || request.name.tree == TreeId{};  // Tables are not held briefly.
  locker.task = &runtime::Task::current();
  locker.wants_notice = locker.before_turn && lock.waiters.size() > 2 * kTurnsOfNotice;
  locker.turn_is_near.store(false, std::memory_order_relaxed);
  const bool is_last = place == lock.waiters.end();
  lock.enqueue(locker, place);
  if (!is_last) {
    settle(lock, wakes);
  }
  return Result::kQueued;
}

std::optional<Grant> LockTable::enter_holder(Locker& holder, const LockName& name, LockMode mode) {
  Shard& shard = shard_of(name);
  const std::scoped_lock guard(shard.lock);
  Lock& lock = find_or_add(shard, name);
  // The hold that covers it may go first. A row's waiters then look again, but a table's do not.
  if (name.tree != TreeId{} && lock.barred_by_holds_of(holder).includes(barred_by(mode))) {
    return std::nullopt;
  }
  lock.add_holder(holder, mode, nullptr);
  return Grant{&lock, mode};
}

bool LockTable::holds(const Locker& locker, const LockName& name, LockMode mode) {
  Shard& shard = shard_of(name);
  const std::scoped_lock guard(shard.lock);
  const auto found = shard.locks.find(name);
  return found != shard.locks.end() &&
         found->second->barred_by_holds_of(locker).includes(barred_by(mode));
}

bool LockTable::is_held_asleep(const Locker& locker, const LockName& name, LockMode mode) {
  Shard& shard = shard_of(name);
  const std::scoped_lock guard(shard.lock);
  const auto found = shard.locks.find(name);
  return found != shard.locks.end() && found->second->has_sleeper_against(locker, mode);
}

// Grants what can be granted, and removes a lock that nobody needs.
void LockTable::settle(Lock& lock, runtime::WakeBatch& wakes) {
  LockModes barred_ahead;
  for (auto next = lock.waiters.begin(); next != lock.waiters.end();) {
    Locker& waiter = *next++;
    const LockMode mode = waiter.awaited_mode;
    if (!barred_ahead.has(mode) && !lock.is_held_against(waiter, mode)) {
      lock.grant(waiter, wakes);
    } else if (!waiter.standing_aside) {
      barred_ahead.add(barred_by(mode));
    }
    if (barred_ahead.includes(lock.awaited_modes)) {
      break;  // Everyone further back conflicts, and a hot row's queue is long.
    }
  }
  if (lock.holders.empty()) {
    Shard& shard = lock.shard;
    shard.locks.erase(shard.locks.find(lock.name()));
    shard.count.store(shard.locks.size(), std::memory_order_release);
  }
}

void LockTable::release(Locker& locker, const Grant& grant, runtime::WakeBatch& wakes) {
  Lock& lock = *grant.lock;
  const std::scoped_lock guard(lock.shard.lock);
  lock.remove_holder(locker, grant.mode);
  lock.shard.left_by(grant.mode).leave(locker.dependencies);
  settle(lock, wakes);
}

void LockTable::leave_dependencies_everywhere(const Locker& holder, LockMode mode) {
  for (Shard& shard : shards_) {
    shard.left_by(mode).leave(holder.dependencies);
  }
}

// Returns whether the lock is now the locker's. If not, the locker is in its queue.
bool LockTable::claim(Locker& locker, const Grant& grant) {
  Lock& lock = *grant.lock;
  for (BriefSpin spin;;) {
    std::unique_lock guard(lock.shard.lock);
    if (locker.awaited != nullptr) {
      return false;
    }
    if (!lock.is_used_against(locker, grant.mode)) {
      lock.find_holder(locker, grant.mode)->offered = false;
      lock.shard.pass_dependencies_to(locker, grant.mode);
      return true;
    }
    const bool is_held_asleep = lock.has_sleeper_against(locker, grant.mode);
    guard.unlock();
    if (is_held_asleep || !spin.pause()) {
      break;
    }
  }
  runtime::WakeBatch wakes;
  const std::scoped_lock guard(lock.shard.lock);
  lock.remove_holder(locker, grant.mode);
  locker.insists = true;
  lock.enqueue(locker, lock.waiters.begin());
  settle(lock, wakes);
  return false;
}

void LockTable::withdraw(Locker& locker, const Grant& grant) {
  Lock& lock = *grant.lock;
  runtime::WakeBatch wakes;
  {
    const std::scoped_lock guard(lock.shard.lock);
    if (locker.awaited != nullptr) {
      lock.dequeue(locker);
      locker.awaited = nullptr;
      settle(lock, wakes);
      return;
    }
  }
  release(locker, grant, wakes);
}

void LockTable::wait(Locker& locker, const Grant& grant, const Limits& limits) {
  absl::Cleanup on_error = [&] { withdraw(locker, grant); };
  runtime::Task& task = runtime::Task::current();
  task.resume_interrupts();
  task.check_interrupt();
  const Deadline began = Clock::now();
  const absl::Cleanup timed = [&] {
    static constexpr runtime::WaitEvent kWait{"Lock", "AnyLock"};
    runtime::note_wait(kWait, Clock::now() - began);
  };
  Deadline deadlock_check =
      began + (locker.gives_way ? kChecksOfOneThatGivesWay : kFirstDeadlockCheck);
  Courtesy courtesy;
  while (true) {
    const Deadline courtesy_step = limits.considerate ? courtesy.next_step() : kNever;
    if (locker.is_next.exchange(false)) {
      runtime::expect_turn();
    }
    task.park_until(std::min({limits.deadline, deadlock_check, courtesy_step}));
    if (locker.turn_is_near.exchange(false)) {
      runtime::note_holding_locks(true);  // Or its reads could outlast the notice.
      runtime::Timeout timeout(lock_timed_out);
      timeout.start(limits.deadline != kNever ? std::optional(limits.deadline - Clock::now())
                                              : std::nullopt);
      locker.before_turn();
    }
    if (claim(locker, grant)) {
      break;
    }
    task.check_interrupt();
    const Deadline now = Clock::now();
    if (now >= limits.deadline) {
      throw lock_timed_out();
    }
    if (now >= courtesy_step) {
      courtesy.step(locker, *grant.lock);
    }
    if (now >= deadlock_check) {
      if (!waits_only_for_runners(locker, grant) && is_deadlocked(locker)) {
        std::move(on_error).Cancel();
        throw SqlError(sqlstate::kDeadlockDetected, "deadlock detected")
            .with_hint("Retry the transaction. Locking rows in one order avoids deadlocks.");
      }
      deadlock_check = now + (locker.gives_way ? kChecksOfOneThatGivesWay : kLaterDeadlockChecks);
    }
  }
  std::move(on_error).Cancel();
}

bool LockTable::is_in_the_way(const Locker& holder) {
  const auto waits_for_it = [&](const auto& entry) {
    const Lock& lock = *entry.second;
    return std::ranges::any_of(lock.waiters, [&](const Locker& waiter) {
      return std::ranges::any_of(lock.holders, [&](const Lock::Holder& held) {
        return held.locker == &holder && conflict(held.mode, waiter.awaited_mode);
      });
    });
  };
  return std::ranges::any_of(shards_, [&](Shard& shard) {
    const std::scoped_lock guard(shard.lock);
    return std::ranges::any_of(shard.locks, waits_for_it);
  });
}

// Then it is in no cycle. The search for one stops every shard, which a queue of thousands would
// do all the time.
bool LockTable::waits_only_for_runners(const Locker& locker, const Grant& grant) {
  const Lock& lock = *grant.lock;
  const std::scoped_lock guard(lock.shard.lock);
  // One that waits only for its place may be behind one that waits for what it holds already.
  const bool waits_for_place = !lock.is_held_against(locker, grant.mode);
  return std::ranges::none_of(lock.holders, [&](const Lock::Holder& holder) {
    return holder.locker == &locker ? waits_for_place : holder.locker->awaited != nullptr;
  });
}

// Withdraws the request if it returns true, before anyone else in the cycle can check.
//
// Only a cycle of waits for holders is a deadlock. Any other cycle has a member that waits only for
// its place in a queue, and that one passes the queue when it checks.
bool LockTable::is_deadlocked(Locker& locker) {
  runtime::WakeBatch wakes;
  for (Shard& shard : shards_) {
    shard.lock.lock();
  }
  const absl::Cleanup unlock = [&] {
    for (Shard& shard : shards_) {
      shard.lock.unlock();
    }
  };
  if (locker.awaited == nullptr) {
    return false;
  }
  Lock& lock = *locker.awaited;
  if (!lock.leads_to_itself()) {
    return false;
  }
  const Blockers which = lock.is_held_against(locker, locker.awaited_mode)
                             ? Blockers::kHolders
                             : Blockers::kHoldersAndQueue;
  absl::flat_hash_set<const Locker*> reached;
  for (std::vector<const Locker*> pending{&locker}; !pending.empty();) {
    const Locker& waiter = *pending.back();
    pending.pop_back();
    const bool will_give_way = which == Blockers::kHolders && waiter.gives_way && !locker.gives_way;
    if (const Lock* awaited = waiter.awaited; awaited != nullptr && !will_give_way) {
      awaited->for_each_blocker(waiter, which, [&](const Locker& blocker) {
        if (reached.insert(&blocker).second) {
          pending.push_back(&blocker);
        }
      });
    }
  }
  if (!reached.contains(&locker)) {
    return false;
  }
  if (which == Blockers::kHoldersAndQueue) {
    locker.insists = true;
    lock.grant(locker, wakes);
    return false;
  }
  lock.dequeue(locker);
  locker.awaited = nullptr;
  settle(lock, wakes);
  return true;
}

std::vector<LockWait> LockTable::list_waits() {
  std::vector<LockWait> waits;
  for (Shard& shard : shards_) {
    const std::scoped_lock guard(shard.lock);
    for (const auto& [name, lock] : shard.locks) {
      if (lock->waiters.empty()) {
        continue;
      }
      std::vector<bool> is_listed(lock->holders.size());
      // A waiter leaves out its own holds, so the first two of a mode list all that any would.
      std::array<int, kBarredModes.size()> waiters_of_mode{};
      for (const Locker& waiter : lock->waiters) {
        LockWait& wait = waits.emplace_back(&waiter, lock->tree, lock->key, waiter.awaited_mode);
        if (++waiters_of_mode[raw(wait.mode)] > 2) {
          continue;
        }
        for (std::size_t index = 0; const Lock::Holder& holder : lock->holders) {
          if (!is_listed[index] && holder.locker != &waiter && conflict(holder.mode, wait.mode)) {
            is_listed[index] = true;
            wait.holders.emplace_back(holder.locker, holder.mode);
          }
          ++index;
        }
      }
    }
  }
  return waits;
}

std::vector<const Locker*> LockTable::list_blockers(const Locker* waiter) {
  std::vector<const Locker*> blockers;
  for (Shard& shard : shards_) {
    const std::scoped_lock guard(shard.lock);
    for (const auto& [name, lock] : shard.locks) {
      if (std::ranges::any_of(lock->waiters, [&](const Locker& each) { return &each == waiter; })) {
        lock->for_each_blocker(*waiter, Blockers::kHoldersAndQueue,
                               [&](const Locker& other) { blockers.push_back(&other); });
      }
    }
  }
  absl::flat_hash_set<const Locker*> listed;  // One may have several holds.
  listed.reserve(blockers.size());
  std::erase_if(blockers, [&](const Locker* each) { return !listed.insert(each).second; });
  return blockers;
}

}  // namespace baton::txn
