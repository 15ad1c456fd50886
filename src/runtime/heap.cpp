// Well below the limit, tasks take what they like. Near it they take turns, oldest first, and
// only as many run as leave each other room to grow. journal/memory-limit.md has the reasons.
#include "runtime/heap.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <boost/intrusive/list.hpp>
#include <limits>
#include <mutex>

#include "runtime/fiber.h"
#include "runtime/heap_growth.h"
#include "runtime/heap_sizes.h"
#include "runtime/residence.h"
#include "runtime/task.h"
#include "runtime/wait_event.h"

namespace baton::runtime::heap {

struct Claim : boost::intrusive::list_base_hook<> {
  enum class Answer { kNone, kGranted, kRefused };

  bool is_waiting() const { return answer == Answer::kNone; }

  Task& task = Task::current();
  const WaitSlot& wait_slot = own_wait_slot();
  const AwaitedLocks awaited_locks = awaited_locks_of_caller();
  std::int64_t held = 0;  // When it last asked.
  std::int64_t wanted = 0;
  std::int64_t loan = 0;  // Its part of the reserve for holders of awaited locks.
  bool is_favoured = false;
  bool is_helper = false;
  bool has_turn = false;
  bool is_admitted = false;  // There are only so many of these (begin_costly_work).
  bool had_turn = false;     // In this request.
  Deadline asked;
  Answer answer = Answer::kGranted;
};

namespace {

using namespace std::chrono_literals;
using detail::tally;

constexpr WaitEvent kQueryMemory{"IPC", "QueryMemory"};

// The least that a connection costs, and the part of it that is not its stack.
constexpr std::int64_t kConnectionBytes = 16 << 10;
constexpr std::int64_t kConnectionHeapBytes = 8 << 10;
// A task that holds no more is never held up.
constexpr std::int64_t kAllowanceBytes = 32 << 10;
// One that holds no more has little besides its plan, and is the last to be turned away.
constexpr std::int64_t kBarelyBegunBytes = 256 << 10;
// What a costly statement may take before it first asks.
constexpr std::int64_t kFirstStepBytes = kLargeBytes;
// A task is expected to grow by twice what it has, and by this much at least.
constexpr std::int64_t kLeastGrowthBytes = 3 << 20;
// Beyond the limit, for one task to finish when waiters hold the rest. There is as much again for
// the favoured, and for the holders of awaited locks.
constexpr std::int64_t kReserveBytes = 8 << 20;

// So many modest requests at once need no turn, so that a crowd of large ones does not stop them.
constexpr int kPasses = 48;

// A task loses its turn once it has not asked for this long: sooner if it waits for somebody else.
constexpr Duration kTurn = 2s;
constexpr Duration kTurnWhileWaiting = 100ms;
// Memory is freed without notice, so the first waiter looks this often.
constexpr Duration kLookInterval = 2ms;
// How long a request that does not fit waits: while nobody is running, and if it is large.
constexpr Duration kPatienceWhenStuck = 3s;
constexpr Duration kPatience = 20s;

alignas(kCacheLineBytes) std::atomic<std::int64_t> used = 0;
std::atomic<std::int64_t> limit = std::numeric_limits<std::int64_t>::max() / 2;
std::atomic<std::int64_t> budget = limit.load();  // The part of the limit that is for queries.
std::atomic<std::int64_t> admitted = 0;           // Costly statements that are under way.
std::atomic<int> passes_out = 0;
std::atomic<Deadline> last_fetch_time{};
std::atomic<std::size_t> most_kept = SIZE_MAX / 2;
std::atomic<std::size_t> worker_share = SIZE_MAX / 2;

std::int64_t room() {
  return limit.load(std::memory_order_relaxed) - used.load(std::memory_order_relaxed);
}
std::int64_t room_for_turns() {
  constexpr std::int64_t kAmpleBytes = 128 << 20;
  const std::int64_t all = budget.load(std::memory_order_relaxed);
  return std::clamp(kAmpleBytes, all / 4, all / 2);
}
// What is left before tasks must take turns.
std::int64_t spare_room() { return room() - room_for_turns(); }
// Whether those that only parse, plan or grow a little must too.
bool is_pressing() { return is_tight() && room() < room_for_turns() / 2; }

void add_used(std::int64_t bytes) {
  used.fetch_add(bytes, std::memory_order_relaxed);
  if (const bool tight = spare_room() < 0; tight != is_tight()) {
    detail::tight.store(tight, std::memory_order_relaxed);
  }
}

std::int64_t held_by(const Account& account) { return account.held + tally.net; }
std::int64_t held_by_caller() {
  return tally.account != nullptr ? held_by(*tally.account) : tally.net;
}

// Only fibers have accounts.
std::int64_t stack_of_caller() {
  return tally.account != nullptr ? static_cast<Fiber&>(Task::current()).count_depth() : 0;
}

SqlError out_of_memory(std::int64_t held, std::int64_t wanted) {
  return SqlError(sqlstate::kOutOfMemory, "out of memory")
      .with_detail(fmt::format("The statement needs at least {} bytes. All statements on this node "
                               "share {}, of which {} are free.",
                               std::max<std::int64_t>(held, 0) + wanted, budget.load(),
                               std::max<std::int64_t>(room(), 0)))
      .with_hint("Give the node more memory, or run fewer large statements at once.");
}

enum class Asking {
  kInPlace,
  kWithoutWaiting,
  kHavingGivenWay,
};

class Queue {
 public:
  // Returns whether the bytes were granted, and then they count as used.
  bool ask(Claim& claim, std::int64_t held, std::int64_t wanted, const Account& account,
           Asking asking) {
    const Deadline now = Clock::now();
    std::unique_lock lock(lock_);
    if (!claim.is_linked()) {
      // One that has built something is older than those who wait to, and will free it.
      claims_.insert(account.is_helper || account.has_built ? claims_.begin() : claims_.end(),
                     claim);
    }
    // Turning away one that holds only its message would free next to nothing.
    claim.is_admitted = account.is_admitted || account.has_built ||
                        (asking == Asking::kHavingGivenWay && held <= 2 * kAllowanceBytes);
    claim.is_helper = account.is_helper;
    claim.has_turn |= account.is_helper;
    claim.had_turn |= account.is_helper;
    claim.held = std::max<std::int64_t>(held, 0);
    claim.wanted = wanted;
    claim.is_favoured = account.is_favoured;
    claim.asked = now;
    const bool fits = wanted <= room() || (&claim == leader_ && may_lead(claim, last_load_));
    if ((claim.has_turn && fits) || lend_if_awaited(claim)) {
      add_used(wanted);
      return true;
    }
    claim.answer = Claim::Answer::kNone;
    ++waiting_;
    const Load load = answer_those_who_can_be(now);
    if (claim.is_waiting() && asking == Asking::kWithoutWaiting) {
      claim.answer = Claim::Answer::kRefused;
      --waiting_;
    }
    if (claim.is_waiting() && !is_worth_waiting(claim, load)) {
      answer(claim, Claim::Answer::kRefused);
    }
    if (claim.is_waiting()) {
      wait(claim, lock);
    }
    return claim.answer == Claim::Answer::kGranted;
  }

  void end_turn(Claim& claim, Keeps keeps, std::int64_t held = 0) {
    const std::scoped_lock lock(lock_);
    set_loan(claim, keeps == Keeps::kNothing ? 0 : std::clamp<std::int64_t>(held, 0, claim.loan));
    claim.has_turn = claim.had_turn = false;
    leader_ = leader_ == &claim ? nullptr : leader_;
    if (keeps == Keeps::kNothing && claim.is_linked()) {
      debtor_ = debtor_ == &claim ? nullptr : debtor_;
      claims_.erase(claims_.iterator_to(claim));
    }
  }

  bool had_turn(const Claim& claim) {
    const std::scoped_lock lock(lock_);
    return claim.had_turn;
  }

  Usage usage() {
    const std::scoped_lock lock(lock_);
    return {used.load(), limit.load(), waiting_, refusals_};
  }

  bool is_short() {
    const std::scoped_lock lock(lock_);
    return waiting_ != 0 || Clock::now() < last_refusal_ + kPatienceWhenStuck;
  }

 private:
  struct Load {
    std::int64_t held = 0;
    std::int64_t held_by_favoured = 0;
    std::int64_t held_by_waiters = 0;
    std::int64_t growth = 0;  // Expected of those who have a turn.
    bool somebody_runs = false;
  };

  static std::int64_t growth_of(const Claim& claim) {
    return std::clamp(2 * (claim.held + claim.wanted), kLeastGrowthBytes,
                      std::max(budget.load() / 2, kLeastGrowthBytes));
  }

  // Waiters hold memory too, and must leave enough for some of them to finish.
  static bool is_worth_waiting(const Claim& claim, const Load& load) {
    const std::int64_t all = budget.load();
    const bool is_crowded =
        claim.held <= kBarelyBegunBytes
            ? room() < -all / 4
            : room() < -all / 8 || (room() < 0 && load.held_by_waiters > all / 4);
    return claim.held + claim.wanted <= all &&
           (claim.had_turn || claim.is_admitted || claim.held <= kAllowanceBytes || !is_crowded);
  }

  static bool may_go(const Claim& claim, const Load& load) {
    if (claim.is_favoured && claim.wanted + load.held_by_favoured <= kReserveBytes) {
      return true;
    }
    return claim.wanted + (claim.has_turn ? 0 : load.growth + growth_of(claim)) <= room();
  }

  // Small queries still run if the heap is full of waiters, or of something else such as locks.
  // Waiters that began together may hold any amount. Then one at a time goes on to its end, since
  // several that each grew and waited again would only add to that.
  bool may_lead(const Claim& claim, const Load& load) const REQUIRES_LOCK(lock_) {
    const bool is_small = claim.held + claim.wanted <= kReserveBytes;
    const bool may_owe = claim.is_helper || debtor_ == nullptr || debtor_ == &claim;
    const std::int64_t most = may_owe ? load.held_by_waiters : budget.load() / 4;
    const std::int64_t excused = is_small ? std::min(load.held_by_waiters, most) : 0;
    return claim.wanted <= room() + kReserveBytes + excused ||
           claim.wanted + std::max(load.held, claim.held) <= kReserveBytes;  // The load may be old.
  }

  void set_loan(Claim& claim, std::int64_t loan) REQUIRES_LOCK(lock_) {
    lent_ += loan - std::exchange(claim.loan, loan);
  }

  // A loan is no turn, or a hot row's holders could keep the rest from ever having one.
  bool lend_if_awaited(Claim& claim) REQUIRES_LOCK(lock_) {
    const std::int64_t loan = std::max(claim.held + claim.wanted, kBarelyBegunBytes);
    if (*claim.awaited_locks == 0 || lent_ - claim.loan + loan > kReserveBytes) {
      return false;
    }
    set_loan(claim, loan);
    return true;
  }

  Load measure(Deadline now) REQUIRES_LOCK(lock_) {
    Load load;
    for (Claim& claim : claims_) {
      const WaitEvent* event = claim.wait_slot.load(std::memory_order_relaxed);
      const bool is_busy = event == nullptr || event == &kQueryMemory || event->type == "IO" ||
                           event->name == "ParallelFinish";
      claim.has_turn &=
          claim.is_waiting() || now < claim.asked + (is_busy ? kTurn : kTurnWhileWaiting);
      const std::int64_t held = claim.held + (claim.is_waiting() ? 0 : claim.wanted);
      load.held += held;
      load.held_by_favoured += claim.is_favoured ? held : 0;
      load.held_by_waiters += claim.is_waiting() ? held : 0;
      load.growth += claim.has_turn ? growth_of(claim) : 0;
      load.somebody_runs |= claim.has_turn && !claim.is_favoured && !claim.is_waiting();
    }
    leader_ = leader_ != nullptr && leader_->has_turn ? leader_ : nullptr;
    return load;
  }

  // Refuses only the youngest, since what that frees may be enough for the rest.
  Load answer_those_who_can_be(Deadline now) REQUIRES_LOCK(lock_) {
    Load load = measure(now);
    for (Claim& claim : claims_) {
      if (!claim.is_waiting()) {
        continue;
      }
      // One that has not begun would only add to the crowd, while others can finish.
      const bool leads = (leader_ == nullptr || leader_ == &claim) && may_lead(claim, load) &&
                         (claim.has_turn || load.growth == 0 || debtor_ == &claim);
      if (leads || may_go(claim, load)) {
        leader_ = leads ? &claim : leader_;
        if (leads && !claim.is_helper && debtor_ == nullptr && room() < -budget.load() / 4) {
          debtor_ = &claim;
        }
        load.growth += std::exchange(claim.has_turn, true) ? 0 : growth_of(claim);
        load.held += claim.wanted;
        load.held_by_favoured += claim.is_favoured ? claim.wanted : 0;
        load.somebody_runs |= !claim.is_favoured;
        claim.had_turn = true;
      } else if (!lend_if_awaited(claim)) {
        continue;
      }
      claim.asked = now;
      add_used(claim.wanted);
      answer(claim, Claim::Answer::kGranted);
    }
    last_load_ = load;
    last_ran_ = load.somebody_runs ? now : last_ran_;
    const auto hopeless = std::find_if(
        claims_.rbegin(), claims_.rend(), [&](const Claim& claim) REQUIRES_LOCK(lock_) {
          const Deadline fetched = std::min(last_fetch(), claim.asked + kPatience);
          const bool is_stuck =
              now > std::max({claim.asked, last_ran_, fetched}) + kPatienceWhenStuck;
          const bool is_starved = claim.wanted > kReserveBytes && now > claim.asked + kPatience;
          return claim.is_waiting() && claim.wanted > room() && (is_stuck || is_starved);
        });
    if (hopeless != claims_.rend()) {
      answer(*hopeless, Claim::Answer::kRefused);
    }
    return load;
  }

  void answer(Claim& claim, Claim::Answer given) REQUIRES_LOCK(lock_) {
    claim.answer = given;
    --waiting_;
    if (given == Claim::Answer::kRefused) {
      // Nobody is in the way of a request that an idle node would refuse too.
      if (claim.held + claim.wanted <= budget.load()) {
        last_refusal_ = Clock::now();
      }
      claim.has_turn = false;
      claim.wanted = 0;
      ++refusals_;
    }
    claim.task.unpark();
  }

  void wait(Claim& claim, std::unique_lock<SpinLock>& lock) WITHOUT_LOCK_CHECKS {
    const Waiting waiting(kQueryMemory);
    try {
      while (claim.is_waiting()) {
        lookout_ = lookout_ != nullptr ? lookout_ : &claim;
        const bool looks = lookout_ == &claim;
        lock.unlock();
        claim.task.check_interrupt();
        claim.task.park_until(looks ? after(kLookInterval) : kNever);
        lock.lock();
        if (looks) {
          answer_those_who_can_be(Clock::now());
        }
      }
    } catch (...) {
      lock.lock();
      waiting_ -= claim.is_waiting() ? 1 : 0;
      add_used(claim.answer == Claim::Answer::kGranted ? -claim.wanted : 0);
      claim.answer = Claim::Answer::kRefused;
      claim.has_turn = false;
      claim.wanted = 0;
      relieve(claim);
      throw;
    }
    relieve(claim);
  }

  void relieve(const Claim& claim) REQUIRES_LOCK(lock_) {
    if (lookout_ == &claim) {
      const auto next = std::find_if(claims_.rbegin(), claims_.rend(),
                                     [](const Claim& each) { return each.is_waiting(); });
      lookout_ = next != claims_.rend() ? &*next : nullptr;
      if (lookout_ != nullptr) {
        lookout_->task.unpark();
      }
    }
  }

  SpinLock lock_;  // Guards the rest, and every listed claim.
  boost::intrusive::list<Claim> claims_ GUARDED_BY_LOCK(lock_);  // Oldest first.
  Claim* leader_ GUARDED_BY_LOCK(lock_) = nullptr;               // May use the reserve.
  Claim* debtor_ GUARDED_BY_LOCK(lock_) =
      nullptr;  // Led while the heap was overfull, and has not ended.
  Claim* lookout_ GUARDED_BY_LOCK(lock_) = nullptr;
  std::int64_t lent_ GUARDED_BY_LOCK(lock_) = 0;
  std::size_t waiting_ GUARDED_BY_LOCK(lock_) = 0;
  std::uint64_t refusals_ GUARDED_BY_LOCK(lock_) = 0;
  Deadline last_refusal_ GUARDED_BY_LOCK(lock_);
  Deadline last_ran_ GUARDED_BY_LOCK(lock_);
  Load last_load_ GUARDED_BY_LOCK(lock_);
};

Queue queue;

void return_pass(Account& account) {
  if (std::exchange(account.has_pass, false)) {
    --passes_out;
  }
}

bool ask(Account& account, std::int64_t wanted, Asking asking) {
  if (!account.claim) {
    account.claim = std::make_unique<Claim>();
  }
  detail::tell();
  account.let_through = held_by(account) + wanted;
  const bool is_granted =
      queue.ask(*account.claim, held_by(account) + stack_of_caller(), wanted, account, asking);
  if (is_granted) {
    return_pass(account);
  }
  return is_granted;
}

// For a turn in which to take so much, which is counted only as it is taken.
void await_turn(Account& account, std::int64_t bytes) {
  if (!ask(account, bytes, Asking::kHavingGivenWay)) {
    throw out_of_memory(held_by(account), bytes);
  }
  add_used(-bytes);
}

// One that holds much already is none of a crowd, and its own code says where it can be refused.
bool may_be_held_up(const Account& account) {
  const Fiber& fiber = *Fiber::running();
  const std::int64_t held_before = account.may_give_way ? account.build_start : held_by(account);
  return account.mutexes == 0 && fiber.latches == 0 && fiber.uncancellable == 0 &&
         held_before + kLeastGrowthBytes <= kReserveBytes;
}

// One that outgrows its pass keeps it for as long as it keeps what it took with that. Otherwise any
// number could pass in turn, and then wait.
bool try_pass(Account& account, std::int64_t wanted) {
  if (held_by(account) + wanted - account.request_start > kBarelyBegunBytes) {
    return false;
  }
  if (!std::exchange(account.has_pass, true) && ++passes_out > kPasses) {
    return_pass(account);
  }
  return account.has_pass;
}

bool has_grown(const Account& account) {
  return held_by(account) - account.let_through >
         std::clamp<std::int64_t>(account.let_through / 2, kAllowanceBytes, kLargeBytes);
}

// Returns if build() has made too little to be worth dropping, or has a turn.
void give_way_unless_in_turn(Account& account) {
  const std::int64_t made = held_by(account) - account.build_start;
  if (account.may_give_way && made > kAllowanceBytes / 2 && held_by(account) > kAllowanceBytes &&
      !(account.claim && queue.had_turn(*account.claim)) &&
      !ask(account, 0, Asking::kWithoutWaiting)) {
    throw detail::GiveWay{made};
  }
}

void take_turn_if_grown(Account& account) {
  if (account.is_watched && is_pressing() && has_grown(account) && may_be_held_up(account) &&
      !try_pass(account, 0)) {
    give_way_unless_in_turn(account);
    make_room(0);
  }
}

void end_admission(Account& account) {
  return_pass(account);
  if (std::exchange(account.is_admitted, false)) {
    --admitted;
  }
}

}  // namespace

Account::Account() = default;

Account::~Account() {
  end_admission(*this);
  if (claim) {
    queue.end_turn(*claim, Keeps::kNothing);
  }
}

AwaitedLocks awaited_locks_of_caller() {
  return tally.account != nullptr ? tally.account->awaited_locks
                                  : std::make_shared<std::atomic<int>>();
}

void detail::tell() {
  if (!std::exchange(tally.is_known, true)) {
    tally.told = 0;
    // Or every thread that ends would leave an error behind.
    static thread_local const absl::Cleanup at_the_end = [] { tell(); };
  }
  add_used(tally.net - std::exchange(tally.told, tally.net));
}

void make_room_if_refusable(std::size_t bytes) {
  if (tally.account != nullptr && tally.account->is_refusable) {
    make_room(bytes);
  }
}

std::size_t most_kept_by_a_thread() { return most_kept.load(std::memory_order_relaxed); }

void set_limit(std::size_t bytes, unsigned workers) {
  constexpr std::size_t kSegmentBytes = 32 << 20;  // The allocator itself keeps no more.
  const std::size_t share = bytes / 5 / workers;
  most_kept = share < kSegmentBytes ? share : SIZE_MAX / 2;
  worker_share = share;
  budget = static_cast<std::int64_t>(bytes);
  limit = used + budget;
}

std::size_t share_of_a_worker() { return worker_share.load(std::memory_order_relaxed); }
std::size_t share_of_the_catalog() { return budget.load() / 5 * 2; }
std::size_t share_for_reading_ahead() { return budget.load(std::memory_order_relaxed) / 8; }

void count_stack(std::int64_t bytes) { add_used(bytes); }
bool has_deep_stack() { return stack_of_caller() != 0; }

bool has_plenty() { return spare_room() > budget.load(std::memory_order_relaxed) / 8; }

bool is_nearly_filled_by(std::int64_t bytes) {
  return room() < budget.load() / 4 && bytes > budget.load() / 4;
}

Growth::Growth() : before_(held_by_caller()) {}
std::size_t Growth::bytes() const { return std::max<std::int64_t>(held_by_caller() - before_, 0); }

void add_connections(int count) {
  limit += count * kConnectionHeapBytes;
  residence::adjust_ordinary(count * kConnectionBytes);
}

Usage usage() { return queue.usage(); }

void make_room(std::size_t bytes) {
  Account* const account = tally.account;
  const auto wanted = static_cast<std::int64_t>(std::min<std::size_t>(bytes, 1ULL << 48));
  const std::int64_t stack = stack_of_caller();
  if (account == nullptr || held_by(*account) + stack + wanted <= kAllowanceBytes ||
      (bytes < kLargeBytes && wanted <= spare_room())) {
    return;
  }
  if (account->is_helper && held_by(*account) + wanted <= kLeastGrowthBytes &&
      room() > -budget.load() / 4) {
    return;
  }
  if (!ask(*account, wanted, Asking::kInPlace)) {
    throw out_of_memory(held_by(*account) + stack, wanted);
  }
  tally.told += wanted;  // The allocation that follows has been counted already.
}

void take_turn_if_due() {
  Account* const account = tally.account;
  if (account == nullptr) {
    return;
  }
  if (account->is_refusable) {
    give_way_unless_in_turn(*account);
    make_room(0);
  } else {
    take_turn_if_grown(*account);
  }
}

detail::Attempt::Attempt() : is_outermost_(account_ != nullptr && !account_->may_give_way) {
  if (is_outermost_) {
    account_->may_give_way = true;
    outer_start_ = std::exchange(account_->build_start, held_by(*account_));
  }
}

detail::Attempt::~Attempt() {
  if (is_outermost_) {
    account_->may_give_way = false;
    account_->build_start = outer_start_;
  }
}

void detail::Attempt::finish() {
  if (!is_outermost_) {
    return;
  }
  take_turn_if_grown(*account_);
  if (held_by(*account_) - account_->build_start > kAllowanceBytes) [[unlikely]] {
    account_->has_built = true;
    account_->let_through = held_by(*account_);
  }
}

void detail::await_another_attempt(GiveWay given) {
  if (tally.account->may_give_way) {
    throw given;
  }
  Account& account = *tally.account;
  if (held_by(account) - account.request_start <= kAllowanceBytes) {
    return_pass(account);
  }
  await_turn(account, given.bytes);
  account.let_through = held_by(account);
}

void before_building(std::size_t bytes) {
  Account* const account = tally.account;
  const auto wanted = static_cast<std::int64_t>(bytes);
  if (account == nullptr || wanted <= kAllowanceBytes) {
    return;
  }
  if (is_pressing() && may_be_held_up(*account) && !try_pass(*account, wanted)) {
    // It is only an estimate, which must not refuse what would fit.
    await_turn(*account, std::min(wanted, kLeastGrowthBytes));
  }
  account->has_built = true;
  account->let_through = held_by(*account) + wanted;
}

// Whoever begins is never turned away for a crowd, so a crowd may not all begin.
void begin_costly_work() {
  Account* const account = tally.account;
  if (account == nullptr) {
    return;
  }
  if (is_tight()) {
    make_room(kBarelyBegunBytes);
  } else if (!account->is_admitted && admitted * kFirstStepBytes > spare_room()) {
    make_room(kFirstStepBytes);
  }
  admitted += std::exchange(account->is_admitted, true) ? 0 : 1;
}

void note_fetch() { last_fetch_time.store(Clock::now(), std::memory_order_relaxed); }

Deadline last_fetch() { return last_fetch_time.load(std::memory_order_relaxed); }

void require_ease() {
  if (is_tight()) {
    throw out_of_memory(0, kAllowanceBytes);
  }
}

void favour() {
  if (tally.account != nullptr) {
    tally.account->is_favoured = true;
  }
}

void begin_helping() { tally.account->is_helper = true; }

bool is_in_the_way() {
  return tally.account != nullptr && held_by(*tally.account) > kLeastGrowthBytes &&
         queue.is_short();
}

void settle(Keeps keeps) {
  Account* const account = tally.account;
  if (account == nullptr) {
    return;
  }
  account->is_favoured = false;
  end_admission(*account);
  if (account->claim) [[unlikely]] {
    queue.end_turn(*account->claim, keeps, held_by(*account));
    detail::tell();
  }
  if (keeps == Keeps::kNothing) {
    account->claim.reset();
    account->held = -tally.net;
  }
  account->has_built = false;
  account->request_start = account->let_through = held_by(*account);
}

}  // namespace baton::runtime::heap
