// Brings pages that this node lacks into the pool from its peers. Thread-safe.
//
// Invariant: a borrowed page enters the pool exactly as it would be had it been there all along.
//
// - A page's arrival is registered before it is asked for, and replay queues its records there.
//   Otherwise those between the peer's copy and its entry into the pool would be lost.
// - A copy that is ahead of this node waits outside the pool until replay has caught up with it.
//   Otherwise a scan could follow an old parent to a child that has already split, or miss a
//   version whose removal has not yet revoked its snapshot.
// - No page enters while replay is in the middle of a record that it queued for that page, or the
//   page would show a split that the record's other pages do not.
// - An arrival is void if its page enters the pool in any other way, since it may then change and
//   be evicted again unseen.
// - One that is to complete a part is void if the part leaves, for the same reason. No other part
//   can take its place meanwhile, since a page has one arrival at a time.
// - A blank copy may be of a page that was freed before the lender copied its shard. So it takes
//   the position that it reflects, unless it is of a page that the log changes without making it.
//
// An arrival outlives its waiters, and comes to an end under any steady lag of either node.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <array>
#include <atomic>
#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <span>
#include <string>
#include <vector>

#include "base/spinning_mutex.h"
#include "log/record.h"
#include "pages/evictor.h"
#include "pages/guards.h"
#include "pages/holdings.h"
#include "pages/recent_misses.h"
#include "runtime/wait_event.h"

namespace baton::pages {

inline constexpr runtime::WaitEvent kPageRead{"IO", "DataFileRead"};

SqlError damaged_on_the_way(PageId page);

struct Sought {
  PageId page;
  OnlyKey key;
};

class Borrower {
 public:
  // What the layers above know of replay.
  struct Replayer {
    // Applies the record's part for this one page, unless the page has it.
    std::function<void(const log::Record&, WriteGuard&)> redo;
    // Whether every record up to a position has been applied by the deadline. Not interruptible.
    std::function<bool(Lsn, Deadline)> wait;
    // Whether records change the page while it is still blank. No such page is ever freed.
    std::function<bool(PageId)> starts_blank;
  };
  struct Arrival;

  // Without `peers`, nothing is ever lacking.
  Borrower(Frames& frames, Evictor& evictor, Holdings& holdings, log::Log& log, PageSource* peers,
           Tally& tally);

  // Call before any page is borrowed.
  void set_replayer(Replayer replayer) { replayer_ = std::move(replayer); }
  // Makes borrow() fail, now and from now on.
  void stop() { stopped_ = true; }

  Holdings& holdings() const { return holdings_; }

  // Returns the page's frame, latched, or null if the caller should look in the pool again. Throws
  // SqlError if no peer can give it. The frame may have a part, even one for another task's key.
  Frame* borrow(const Sought& sought, Form form, runtime::Interruptible interruptible);
  // Asks for the pages without waiting. One enters the pool only if borrow() follows soon.
  void expect(std::span<const Sought> pages);
  // Brings in the pages that are ready, and whose waiters have gone or are slow. Call it now and
  // then, with no latch.
  void finish_lingering();
  // The same for replay, between its batches. If the queues are too long, it waits for a lender
  // that is on its way, or else gives arrivals up. Interruptible.
  void keep_pace();

  // Replay has ended for good. From now on a node that keeps nothing borrows only a part
  // (tree/leaf_part.h) of a leaf that is seldom wanted, and for one key.
  void allow_parts() { takes_parts_ = keeps_nothing_; }
  bool takes_parts() const { return takes_parts_.load(std::memory_order_relaxed); }

  // The pool calls these with the page's frame latched. The first returns whether the page now
  // counts as lacking. The second is for a page that enters the pool without being borrowed.
  bool take_over(PageId page, const SqlError& failed_read);
  void note_admitted(PageId page);
  // Takes a lost page back if the disk gives it after all. Blocks on the disk.
  void look_again(PageId page);

  // Replay passes over the record's part for a page that is lacking, or for a fresh one that is not
  // wanted. Returns false if that is not so, if the page is in the pool, or if keep_missed() does.
  // The page stays out of the pool until end_skip() for whatever this adds to `held`. `list` is for
  // keep_missed().
  enum class Part : bool { kChange, kFresh };
  using Held = absl::InlinedVector<std::shared_ptr<Arrival>, 2>;
  bool skip(PageId page, const log::Record& record, Part part,
            absl::FunctionRef<std::string()> list, Held& held);
  static void end_skip(Arrival& held);

  // For replay on a node that stores nothing, before it makes that version page. Readers mostly
  // want the newest, so in a full pool an older one that none has used gives it its place.
  void drop_older_versions(PageId newest);

  std::uint64_t pages_borrowed() const { return borrowed_; }
  std::uint64_t pages_repaired() const { return repaired_; }

 private:
  // It has the contracts of these six.
  friend class Bypass;
  void prefetch(PageId page) const {
    frames_.prefetch_bucket(page);
    holdings_.prefetch_change(page);
    recent_misses_.prefetch(page);
  }
  bool prefers_excerpt(PageId page) { return can_take_excerpt(page) && !recent_misses_.note(page); }
  bool can_take_excerpt(PageId page);
  void ask_for_excerpts(std::span<const std::shared_ptr<Loan>> loans);
  void await(Loan& loan, runtime::Interruptible interruptible);
  bool is_still_newest(const Loan& loan) const;

  enum class Need : bool { kSoon, kNow };

  using Loans = absl::InlinedVector<std::shared_ptr<Loan>, 2>;

  // Adds the page's loan to `to_ask`, if it is a new one.
  std::shared_ptr<Arrival> request(const Sought& sought, Need need, Loans& to_ask);
  Frame* wait_and_install(const std::shared_ptr<Arrival>& arrival, Form form,
                          runtime::Interruptible interruptible);
  void await_answer(Loan& loan, runtime::Interruptible interruptible);
  bool await_log(const Loan& loan, runtime::Interruptible interruptible);
  bool has_log_for(const Loan& loan, Deadline deadline);
  void check_running(runtime::Interruptible interruptible) const;
  void check_history(const Loan& loan);
  bool agrees_with(log::Mark proof);
  Frame* install(Arrival& arrival, Form form);
  bool enter_pool(Arrival& arrival, Frame& frame);
  Frame* complete(Arrival& arrival, Frame& copy);
  void drop(Frame& frame);
  void leave(const std::shared_ptr<Arrival>& arrival);
  void give_up(Arrival& arrival);
  std::shared_ptr<Arrival> find_overlong(std::size_t room);
  bool is_worth_waiting_for(const Arrival& arrival);
  std::size_t most_expected() const;
  // These need mutex_.
  bool prefers_part(PageId page);
  bool try_drop_part(Frame& frame, PageId page);
  bool make_room_to_expect();
  void cancel(Arrival& arrival);
  void note_answer(Arrival& arrival) const;
  void enqueue(const std::shared_ptr<Arrival>& arrival, const log::Record& record);
  void let_linger(const std::shared_ptr<Arrival>& arrival);

  Frames& frames_;
  Evictor& evictor_;
  Holdings& holdings_;
  log::Log& log_;
  PageSource* const peers_;
  Tally& tally_;
  const bool keeps_nothing_ = holdings_.keeping() == Keeping::kNothing;
  RecentMisses recent_misses_{keeps_nothing_ ? 2 * frames_.capacity() : 0};
  LogPoints points_{log_};
  Replayer replayer_;
  std::atomic<bool> stopped_ = false;
  std::atomic<bool> takes_parts_ = false;
  std::atomic<std::uint64_t> borrowed_ = 0;
  std::atomic<std::uint64_t> repaired_ = 0;

  // Some that matched saved log. Replay needs the other lock, and must not wait for a reader.
  SpinningMutex proofs_mutex_;
  std::array<log::Mark, 61> proofs_;

  SpinningMutex mutex_;  // Never held across a wait.
  absl::flat_hash_map<PageId, std::shared_ptr<Arrival>> arrivals_;
  std::deque<std::weak_ptr<Arrival>> expected_;  // Oldest first.
  const std::shared_ptr<Arrival> from_disk_;     // Stands for every lost page's own copy.
  std::atomic<bool> ever_asked_ = false;
  std::vector<std::shared_ptr<Arrival>> lingering_;
  std::atomic<std::size_t> lingering_bytes_ = 0;  // No less than their queues take.
  std::atomic<bool> any_lingers_ = false;
  Deadline next_look_{};  // Replay's own.
};

}  // namespace baton::pages
