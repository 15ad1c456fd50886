#include "paging/fetcher.h"

#include <pthread.h>
#include <xxhash.h>

#include <algorithm>
#include <tuple>

#include "io/background.h"
#include "pages/lent_page.h"
#include "runtime/wait_event.h"
#include "tree/excerpt.h"

namespace baton::paging {
namespace {

using namespace std::chrono_literals;
using pages::Loan;

// A copy with this many questions counts as twice as slow. Fewer would split every batch.
constexpr int kQueueThatDoubles = 32;
// Any copy but a page's usual one counts as so many times slower.
constexpr int kFactorForOtherCopies = 3;
constexpr int kHedgeFactor = 4;
constexpr Duration kSoonestHedge = 3ms;
constexpr Duration kLatestHedge = 100ms;
// Scans wait long at a disk that is only busy, and asking twice would make it busier.
constexpr Duration kLatestHedgeOfScan = 1s;
constexpr Duration kLongestWaitForProven = 1s;  // Before a hedge to one that has not caught up.
constexpr Duration kWaitBeforeReserve = 500ms;
// Two copies that are both slow, and still report, are most likely busy. If a replica asked more,
// each question would soon go to every lender, and then to those that commits wait for.
constexpr Duration kWaitForBusyCopies = 5s;
constexpr Duration kLongestQuietOfBusyCopy = 1s;
constexpr Duration kRetryInterval = 20ms;
constexpr Duration kLongestAbsence = 5s;
constexpr Duration kLongestLoan = 60s;  // While a copy is there, but behind.
// A copy whose last report is further behind a question than this is asked last.
constexpr std::uint64_t kFarBehindBytes = 16 << 20;
// Of questions that are no longer needed, and that a copy has yet to answer. With the first many it
// gets no question that another is at work on, and with the second none at all.
constexpr std::size_t kMootThatStopHedges = 64;
constexpr std::size_t kMostMoot = 8192;
constexpr std::size_t kMostRemembered = 4096;
constexpr int kAsksWithoutCrowd = 16;
// A message costs both ends about ten times what one more row in it does. So the more questions
// are on their way, the longer the next ones gather.
constexpr Duration kBetweenUrgentMessages = 200us;
constexpr Duration kBetweenMessages = 1ms;
constexpr std::size_t kQuestionsForEachPause = 12;
constexpr std::size_t kMostPauses = 6;
// A primary's cores and network are what limit writes, and each lender gets messages of its own. So
// with more lenders it pauses longer, and sends no more in all than to two. With eight, that gave
// 15% more commits (journal/the-ceiling-on-separate-machines.md).
constexpr std::size_t kMostUrgentPauses = 12;

// From a question's dispatch to its answer.
constexpr std::array<runtime::WaitEvent, io::kAskers> kLoanOf{
    {{"IO", "LoanOfLookup"}, {"IO", "LoanOfScan"}, {"IO", "LoanOfDump"}}};

// A whole page is taken for a scan's if it is asked for next to another of its run.
io::Asker asker_of(std::span<const std::shared_ptr<Loan>> loans, std::size_t index) {
  const Loan& loan = *loans[index];
  const auto is_in_run = [&](std::size_t other) {
    return other < loans.size() &&
           raw(loans[other]->page) / pages::kPagesInRun == raw(loan.page) / pages::kPagesInRun;
  };
  const bool is_lookup = loan.wish.empty()
                             ? !is_in_run(index - 1) && !is_in_run(index + 1)
                             : loan.more_pages.empty() && (pages::key_wished_by(loan.wish) ||
                                                           tree::Wish::decode(loan.wish).key);
  return io::asker_of_loan(is_lookup ? io::Sought::kLookup : io::Sought::kRun);
}

SqlError damaged(PageId page) {
  return SqlError(sqlstate::kDataCorrupted, "page {} is damaged on every node within reach",
                  raw(page))
      .with_hint("Start any node that \"baton status\" shows as down, since it may have a copy.");
}

SqlError unavailable(PageId page, bool behind) {
  const unsigned shard = pages::shard_of(page);
  return SqlError(sqlstate::kIoError, "page {} is not available", raw(page))
      .with_detail(behind ? fmt::format("Every copy of shard {} is too far behind the log.", shard)
                          : fmt::format("No node that has a good copy of it, in shard {}, can be "
                                        "reached.",
                                        shard))
      .with_hint("Start the nodes that \"baton status\" shows as down, and try again.");
}

}  // namespace

// A loan that has no answer yet. Guarded by the fetcher's mutex.
struct Fetcher::Job {
  struct Ask {
    Peer* peer;
    std::uint64_t ticket;
  };

  std::shared_ptr<Loan> loan;  // Null once it is answered.
  io::Asker asker;
  Deadline began;
  Deadline last_hope;
  Batch* batch;
  Deadline next_look{};
  absl::InlinedVector<Ask, 2> asked;            // And still to answer.
  absl::InlinedVector<const Peer*, 2> refused;  // Since the last look.
  absl::InlinedVector<const Peer*, 2> damaged;  // By their last answer.
};

// The jobs of one call to ask(). They share their memory, which a pointer to any of them keeps, and
// a timer, which is due no later than any of their next looks. Guarded by the fetcher's mutex.
struct Fetcher::Batch {
  absl::InlinedVector<Job, 2> jobs;
  std::size_t unanswered = 0;
  std::optional<decltype(timers_)::iterator> timer;
};

// Guarded by the fetcher's mutex.
struct Fetcher::Peer {
  struct Asked {
    std::shared_ptr<Job> job;
    Deadline at;
  };

  // A lender has a line for each asker, and they move at their own speeds.
  struct Service {
    Duration latency = 1ms;  // A moving average.
    int unanswered = 0;
  };

  bool can_lend(PageId page) const { return connected && covers(report->held, page); }
  bool is_reserve() const { return resort != Resort::kUsual; }

  std::string name;
  std::uint64_t hash_of_name = 0;
  std::uint64_t process = 0;
  Resort resort = Resort::kUsual;
  std::optional<Report> report;
  bool connected = false;
  bool is_dropped = false;  // Its line is closing.
  std::size_t unsent = 0;   // Questions and withdrawals.
  std::size_t moot = 0;     // Among the unanswered: their jobs have ended.
  Deadline heard = Clock::now();
  Deadline moved = Clock::now();
  Deadline advanced{};  // When its replay last did.
  const Deadline began = Clock::now();
  bool proven = false;                    // It has been level with the log, or has lasted.
  std::optional<Deadline> failing_since;  // When the first of the unproven before it began.
  Deadline owed_since;                    // Of answers: when it last gave one, or had none to give.
  std::array<Service, io::kAskers> services;
  absl::flat_hash_map<std::uint64_t, Asked> unanswered;
  std::optional<Line> line;  // Last, because its thread uses the rest.
};

Fetcher::Fetcher(std::function<void()> needs_lenders)
    : needs_lenders_(std::move(needs_lenders)),
      timer_thread_([this](const std::stop_token& stop) { run_timers(stop); }) {}

Fetcher::~Fetcher() { set_lenders({}); }

void Fetcher::set_lenders(const std::vector<Contact>& contacts) {
  std::vector<std::unique_ptr<Peer>> old;  // Destroyed unlocked, since their lines call back.
  const std::scoped_lock lock(mutex_);
  old.swap(peers_);
  for (const Contact& contact : contacts) {
    const auto known = std::ranges::find_if(old, [&](const auto& peer) {
      return peer && peer->name == contact.name && peer->process == contact.process;
    });
    if (known != old.end()) {
      peers_.emplace_back(std::move(*known))->resort = contact.resort;
      continue;
    }
    Peer& peer = *peers_.emplace_back(std::make_unique<Peer>());
    peer.name = contact.name;
    peer.hash_of_name = XXH3_64bits(contact.name.data(), contact.name.size());
    peer.process = contact.process;
    peer.resort = contact.resort;
    for (const auto& earlier : old) {
      if (earlier && earlier->name == contact.name && !earlier->proven) {
        peer.failing_since = earlier->failing_since.value_or(earlier->began);
      }
    }
    const auto heard = [this, &peer](const Report& report, std::span<const Answer> answers) {
      hear(peer, report, answers);
    };
    peer.line.emplace(contact.dial, Line::Callbacks{heard, [this, &peer] { lose_line(peer); }});
  }
  for (const auto& peer : old) {
    if (peer) {
      peer->is_dropped = true;
    }
  }
}

Sightings Fetcher::sightings() const {
  const std::scoped_lock lock(mutex_);
  const Deadline now = Clock::now();
  Sightings all;
  for (const auto& peer : peers_) {
    const Deadline moved = peer->proven ? peer->moved : peer->failing_since.value_or(peer->moved);
    all[peer->name] = {peer->report, peer->connected, now - peer->heard, now - moved};
  }
  return all;
}

bool Fetcher::is_idle() const {
  const std::scoped_lock lock(mutex_);
  return timers_.empty();
}

bool Fetcher::is_coming(const Loan& loan) const {
  const std::scoped_lock lock(mutex_);
  const Deadline lately = Clock::now() - kSilenceLimit;
  return std::ranges::any_of(peers_, [&](const auto& peer) {
    return peer->can_lend(loan.page) &&
           (peer->report->replayed < loan.needed.position ? peer->advanced : peer->owed_since) >
               lately;
  });
}

void Fetcher::ask(std::span<const std::shared_ptr<Loan>> loans) {
  const Deadline now = Clock::now();
  const auto batch = std::make_shared<Batch>();
  batch->jobs.reserve(batch->unanswered = loans.size());
  for (std::size_t each = 0; each < loans.size(); ++each) {
    batch->jobs.push_back({loans[each], asker_of(loans, each), now, now, batch.get()});
  }
  runtime::WakeBatch wakes;
  std::unique_lock lock(mutex_);
  note_asker(runtime::Task::current());
  for (Job& job : batch->jobs) {
    dispatch({batch, &job}, now);
  }
  flush(wakes);
  const bool alone = peers_.empty();
  lock.unlock();
  if (alone) {
    needs_lenders_();
  }
}

// A few tasks that ask again and again each wait for their last answer, so a pause gathers nothing.
void Fetcher::note_asker(const runtime::Task& task) {
  if (std::ranges::count(last_askers_, &task) == 0) {
    std::shift_right(last_askers_.begin(), last_askers_.end(), 1);
    last_askers_.front() = &task;
    asks_by_those_ = 0;
  }
  asks_by_those_ = std::min(asks_by_those_ + 1, kAsksWithoutCrowd);
}

Duration Fetcher::choose_pause() const {
  std::size_t earlier = 0;
  for (const auto& peer : peers_) {
    earlier += peer->unanswered.size() - std::min(peer->unanswered.size(), peer->unsent);
  }
  if (earlier == 0 || asks_by_those_ == kAsksWithoutCrowd) {
    return Duration::zero();
  }
  const bool is_urgent = urgent_;
  const std::size_t most =
      is_urgent ? std::clamp(kMostPauses * peers_.size() / 2, kMostPauses, kMostUrgentPauses)
                : kMostPauses;
  return (is_urgent ? kBetweenUrgentMessages : kBetweenMessages) *
         static_cast<int>(std::min(1 + earlier / kQuestionsForEachPause, most));
}

void Fetcher::flush(runtime::WakeBatch& wakes) {
  const Duration pause = choose_pause();
  for (const auto& peer : peers_) {
    if (std::exchange(peer->unsent, 0) > 0) {
      peer->line->flush(pause, wakes);
    }
  }
}

// Every borrower comes to the same one, so a page is cached once and not on each server that has
// it. When a server goes, only its runs move, and they spread evenly over the other copies.
const Fetcher::Peer* Fetcher::usual_copy_of(PageId page) const {
  const std::uint64_t run = raw(page) / pages::kPagesInRun;
  const Peer* usual = nullptr;
  std::uint64_t highest = 0;
  for (const auto& peer : peers_) {
    if (peer->can_lend(page) && !peer->is_reserve()) {
      const std::array both{run, peer->hash_of_name};
      if (const std::uint64_t score = XXH3_64bits(both.data(), sizeof both); score >= highest) {
        usual = peer.get();
        highest = score;
      }
    }
  }
  return usual;
}

Fetcher::Peer* Fetcher::choose(Job& job, Deadline now) const {
  const Peer* const usual = usual_copy_of(job.loan->page);
  const bool awaits_proven =
      now < job.began + kLongestWaitForProven &&
      std::ranges::any_of(job.asked, [](Job::Ask ask) { return ask.peer->report->caught_up; });
  const bool is_under_way = std::ranges::any_of(
      job.asked, [&](Job::Ask ask) { return now < ask.peer->owed_since + kLatestHedge; });
  const bool awaits_others = !job.asked.empty() && now < job.began + kWaitBeforeReserve;
  Peer* best = nullptr;
  std::tuple<bool, bool, Resort, Duration> best_cost;
  for (const auto& peer : peers_) {
    if (!peer->can_lend(job.loan->page) ||
        std::ranges::count(job.asked, peer.get(), &Job::Ask::peer) +
                std::ranges::count(job.refused, peer.get()) >
            0) {
      continue;
    }
    if (peer->moot >= (is_under_way ? kMootThatStopHedges : kMostMoot)) {
      job.last_hope = now;
      continue;
    }
    // One that has yet to hear from a primary may be of another history, and then fails the read.
    const bool is_unproven = !peer->report->caught_up;
    if ((is_unproven && awaits_proven) || (peer->is_reserve() && awaits_others)) {
      continue;
    }
    const auto [latency, queued] = peer->services[raw(job.asker)];
    const Duration stuck = peer->unanswered.empty() ? Duration::zero() : now - peer->owed_since;
    const std::tuple cost(is_unproven,
                          peer->report->replayed + kFarBehindBytes < job.loan->needed.position,
                          peer->resort,
                          std::max(latency, stuck) * (queued + kQueueThatDoubles) *
                              (peer.get() == usual ? 1 : kFactorForOtherCopies));
    if (best == nullptr || cost < best_cost) {
      best = peer.get();
      best_cost = cost;
    }
  }
  return best;
}

bool Fetcher::is_damaged_everywhere(const Job& job) const {
  return !job.damaged.empty() && std::ranges::all_of(peers_, [&](const auto& peer) {
    return !peer->can_lend(job.loan->page) || std::ranges::count(job.damaged, peer.get()) > 0;
  });
}

void Fetcher::dispatch(const std::shared_ptr<Job>& job, Deadline now) {
  const auto awake = std::ranges::count_if(
      job->asked, [&](Job::Ask ask) { return now < ask.peer->heard + kLongestQuietOfBusyCopy; });
  if (!urgent_ && awake >= 2 && now < job->began + (awake - 1) * kWaitForBusyCopies) {
    return look_again_at(job, now + kLatestHedge);
  }
  Peer* peer = choose(*job, now);
  if (now >= job->began + kWaitBeforeReserve || (peer != nullptr && peer->is_reserve())) {
    needed_reserve_ = now;
  }
  if (peer == nullptr) {
    return look_again_at(job, now + kRetryInterval);
  }
  hedges_ += job->asked.empty() ? 0 : 1;
  job->asked.push_back({peer, ++tickets_});
  if (peer->unanswered.empty()) {
    peer->owed_since = now;
  }
  peer->unanswered[tickets_] = {job, now};
  const Loan& loan = *job->loan;
  peer->line->ask({tickets_, loan.page, loan.needed, urgent_, loan.saved, loan.wish,
                   loan.more_pages, job->asker});
  ++peer->unsent;
  Peer::Service& service = peer->services[raw(job->asker)];
  ++service.unanswered;
  const auto copies =
      std::ranges::count_if(peers_, [&](const auto& any) { return any->can_lend(loan.page); });
  const Duration latest = job->asker == io::Asker::kShortWork ? kLatestHedge : kLatestHedgeOfScan;
  look_again_at(job, now + std::clamp(kHedgeFactor * service.latency,
                                      copies > 1 ? kSoonestHedge : kLatestHedge, latest));
}

void Fetcher::look_again_at(const std::shared_ptr<Job>& job, Deadline time) {
  job->next_look = time;
  Batch& batch = *job->batch;
  if (batch.timer && (*batch.timer)->first <= time) {
    return;
  }
  if (batch.timer) {
    timers_.erase(*batch.timer);
  }
  batch.timer = timers_.emplace_hint(timers_.end(), time, std::shared_ptr<Batch>(job, &batch));
  if (time < next_timer_) {
    next_timer_ = time;
    timers_changed_.notify_one();
  }
}

// Gives the loan, for the caller to settle.
std::shared_ptr<Loan> Fetcher::end(Job& job) {
  if (Batch& batch = *job.batch; --batch.unanswered == 0 && batch.timer) {
    timers_.erase(*std::exchange(batch.timer, std::nullopt));
  }
  for (const auto [peer, ticket] : job.asked) {
    ++peer->moot;
    if (!peer->is_dropped) {
      peer->line->withdraw(ticket);
      ++peer->unsent;
    }
  }
  return std::exchange(job.loan, nullptr);
}

void Fetcher::look_again(const std::shared_ptr<Batch>& batch, Deadline now) {
  batch->timer.reset();
  for (Job& each : batch->jobs) {
    if (const std::shared_ptr<Job> job(batch, &each); job->loan) {
      job->next_look <= now ? look_again(job, now) : look_again_at(job, job->next_look);
    }
  }
}

void Fetcher::look_again(const std::shared_ptr<Job>& job, Deadline now) {
  if (job->loan.use_count() == 1) {  // Whoever asked for it has gone.
    end(*job);
    return;
  }
  const bool behind = now - job->began > kLongestLoan;
  const PageId page = job->loan->page;
  const bool is_damaged = is_damaged_everywhere(*job);
  if (behind || (is_damaged && damaged_.contains(page)) ||
      (job->asked.empty() && now - job->last_hope > kLongestAbsence)) {
    if (is_damaged && damaged_.insert(page).second && damaged_.size() > kMostRemembered) {
      damaged_.clear();
    }
    job->loan->error = is_damaged ? damaged(page) : unavailable(page, behind);
    end(*job)->answered.advance(1);
    return;
  }
  job->refused.clear();
  dispatch(job, now);
}

void Fetcher::run_timers(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "page timers");
  std::unique_lock lock(mutex_);
  while (!stop.stop_requested()) {
    const Deadline now = Clock::now();
    while (!timers_.empty() && timers_.begin()->first <= now) {
      const std::shared_ptr<Batch> batch = std::move(timers_.extract(timers_.begin()).mapped());
      look_again(batch, now);
    }
    {
      runtime::WakeBatch wakes;
      flush(wakes);
    }
    const Deadline wake = timers_.empty() ? now + 1h : timers_.begin()->first;
    next_timer_ = wake;
    timers_changed_.wait_until(lock, stop, wake, [&] { return next_timer_ < wake; });
  }
}

// Returns the loan if this answer is the one that settles it.
std::shared_ptr<Loan> Fetcher::take_answer(Peer& peer, const Answer& answer, Deadline now) {
  const auto asked = peer.unanswered.extract(answer.ticket);
  if (!asked) {
    return nullptr;
  }
  const std::shared_ptr<Job>& job = asked.mapped().job;
  peer.owed_since = now;
  Peer::Service& service = peer.services[raw(job->asker)];
  service.latency += (now - asked.mapped().at - service.latency) / 16;
  --service.unanswered;
  runtime::note_wait(kLoanOf[raw(job->asker)], now - asked.mapped().at);
  job->asked.erase(std::ranges::find(job->asked, &peer, &Job::Ask::peer));
  if (!job->loan) {
    --peer.moot;
    return nullptr;
  }
  if (answer.kind == Answer::Kind::kPage) {
    damaged_.erase(job->loan->page);
    return end(*job);
  }
  if (answer.kind == Answer::Kind::kBehind) {
    job->last_hope = now;
  }
  job->damaged.erase(std::ranges::remove(job->damaged, &peer).begin(), job->damaged.end());
  if (answer.kind == Answer::Kind::kDamaged) {
    job->damaged.push_back(&peer);
  }
  job->refused.push_back(&peer);
  dispatch(job, now);
  return nullptr;
}

void Fetcher::hear(Peer& peer, const Report& report, std::span<const Answer> answers) {
  std::vector<std::shared_ptr<Loan>> loans;
  loans.reserve(answers.size());
  runtime::WakeBatch wakes;
  {
    const std::scoped_lock lock(mutex_);
    const Deadline now = Clock::now();
    const bool level = report.replayed >= saved_.load();
    const bool advances = !peer.report || peer.report->replayed != report.replayed;
    peer.advanced = advances ? now : peer.advanced;
    peer.moved = advances || level ? now : peer.moved;
    peer.proven = peer.proven || level || now - peer.began > kAbsenceLimit;
    peer.report = report;
    peer.connected = true;
    peer.heard = now;
    for (auto& [latency, unanswered] : peer.services) {
      if (answers.empty() && unanswered == 0) {
        latency -= latency / 8;  // A copy that was slow gets another chance in time.
      }
    }
    for (const Answer& answer : answers) {
      loans.push_back(take_answer(peer, answer, now));
    }
    flush(wakes);
  }
  for (std::size_t each = 0; each < loans.size(); ++each) {
    if (Loan* loan = loans[each].get()) {
      loan->packed = answers[each].packed;
      loan->reflects = answers[each].reflects;
      loan->proof = answers[each].proof;
      io::raise(log_for_loans_, std::max(loan->reflects.position, loan->proof.position));
      loan->answered.advance(1, wakes);
    }
  }
}

void Fetcher::lose_line(Peer& peer) {
  runtime::WakeBatch wakes;
  const std::scoped_lock lock(mutex_);
  peer.connected = false;
  peer.moot = 0;
  for (const auto& [ticket, asked] : std::exchange(peer.unanswered, {})) {
    --peer.services[raw(asked.job->asker)].unanswered;
    asked.job->asked.erase(std::ranges::find(asked.job->asked, &peer, &Job::Ask::peer));
    if (asked.job->loan) {
      asked.job->last_hope = std::max(asked.job->last_hope, peer.heard);
      dispatch(asked.job, Clock::now());
    }
  }
  flush(wakes);
}

}  // namespace baton::paging
