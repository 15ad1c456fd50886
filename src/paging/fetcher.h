// Gets pages from whichever nodes hold them. Thread-safe.
//
// A question goes to its page's usual copy, unless another should answer much sooner. If it takes a
// few times longer than that copy usually does, it goes to the next copy as well, and the first
// answer counts. The other question is then withdrawn, and a copy that has many such still to clear
// is spared more. A loan fails once no copy has been within reach for a few seconds: with XX001 if
// all that are within reach are damaged, and then at once the next time, so that whoever passes
// over the page is not held up.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <atomic>
#include <condition_variable>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <thread>
#include <vector>

#include "base/spinning_mutex.h"
#include "pages/page_source.h"
#include "paging/line.h"
#include "paging/sighting.h"
#include "runtime/task.h"

namespace baton::paging {

// Any but a usual lender is a reserve. That is asked only for a page that the others cannot give,
// or have not given for a while, and the last only after the other reserves.
enum class Resort : std::uint8_t { kUsual, kReserve, kLast };

struct Contact {
  std::string name;
  std::uint64_t process = 0;  // Changes when the node restarts.
  Dial dial;
  Resort resort = Resort::kUsual;
};

class Fetcher final : public pages::PageSource {
 public:
  // `needs_lenders` runs, on any thread, when a page is asked for and there is nobody to ask.
  explicit Fetcher(std::function<void()> needs_lenders);
  ~Fetcher() override;

  // For one thread at a time.
  void set_lenders(const std::vector<Contact>& contacts);
  Sightings sightings() const;
  bool is_idle() const;
  std::uint64_t hedges() const { return hedges_; }
  // When a loan last waited long enough to go to a reserve, or did go to one.
  Deadline last_need_of_reserve() const { return needed_reserve_; }
  // With the saved log up to here, every loan that has been answered can be used.
  Lsn log_for_loans() const { return log_for_loans_; }

  void set_oldest_needed_log(Lsn position) { oldest_needed_log_ = position; }
  void set_saved(Lsn position) { saved_ = position; }
  void set_urgent(bool urgent) { urgent_ = urgent; }
  void set_pace_limit(Lsn position) { pace_limit_ = position; }

  void ask(std::span<const std::shared_ptr<pages::Loan>> loans) override;
  bool is_coming(const pages::Loan& loan) const override;
  Lsn oldest_needed_log() const override { return oldest_needed_log_; }
  Lsn pace_limit() const override { return pace_limit_; }

 private:
  struct Job;
  struct Batch;
  struct Peer;

  // These need mutex_. Questions that are dispatched leave together, at flush().
  void note_asker(const runtime::Task& task);
  Duration choose_pause() const;
  void flush(runtime::WakeBatch& wakes);
  void dispatch(const std::shared_ptr<Job>& job, Deadline now);
  bool is_damaged_everywhere(const Job& job) const;
  const Peer* usual_copy_of(PageId page) const;
  Peer* choose(Job& job, Deadline now) const;
  void look_again_at(const std::shared_ptr<Job>& job, Deadline time);
  std::shared_ptr<pages::Loan> end(Job& job);
  void look_again(const std::shared_ptr<Job>& job, Deadline now);
  void look_again(const std::shared_ptr<Batch>& batch, Deadline now);
  std::shared_ptr<pages::Loan> take_answer(Peer& peer, const Answer& answer, Deadline now);

  void hear(Peer& peer, const Report& report, std::span<const Answer> answers);
  void lose_line(Peer& peer);
  void run_timers(const std::stop_token& stop);

  const std::function<void()> needs_lenders_;
  std::atomic<Lsn> oldest_needed_log_{};
  std::atomic<Lsn> saved_{};
  std::atomic<Lsn> log_for_loans_{};
  std::atomic<Lsn> pace_limit_{Lsn{UINT64_MAX}};
  std::atomic<bool> urgent_ = false;
  std::atomic<Deadline> needed_reserve_{};
  std::atomic<std::uint64_t> hedges_ = 0;

  mutable SpinningMutex mutex_;
  std::vector<std::unique_ptr<Peer>> peers_;
  std::uint64_t tickets_ = 0;
  std::array<const runtime::Task*, 8> last_askers_{};  // Only to compare.
  int asks_by_those_ = 0;
  std::set<PageId> damaged_;  // Some of those whose last loan failed with XX001.
  std::multimap<Deadline, std::shared_ptr<Batch>> timers_;  // Each with an unanswered job, once.
  Deadline next_timer_ = kNever;                            // When the timers' thread will wake.
  std::condition_variable_any timers_changed_;
  std::jthread timer_thread_;
};

}  // namespace baton::paging
