#include "paging/lender.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <utility>

#include "io/background.h"
#include "io/disk_budget.h"
#include "paging/answerer.h"
#include "paging/urgency.h"
#include "runtime/wait_event.h"

namespace baton::paging {
namespace {

using namespace std::chrono_literals;
using replication::Channel;

constexpr std::size_t kPagesInGroup = 16;  // Whose memory is fetched together.
constexpr std::size_t kMostDeferredAtOnce = 32;
constexpr Duration kPatience = 30s;
constexpr Duration kWaitStep = 2ms;
constexpr runtime::WaitEvent kAheadOfReplay{"IPC", "LenderReplay"};

Outbox::Owed owed_for(std::span<const Job> jobs) {
  Outbox::Owed owed;
  for (const Job& job : jobs) {
    owed.add(job.question);
  }
  return owed;
}

}  // namespace

// Puts a report before each message of answers. Thread-safe.
class Lender::Sender {
 public:
  Sender(Lender& lender, Channel& channel) : lender_(lender), channel_(channel) {}

  void send(std::string_view answers) {
    txn::Store& store = lender_.store_;
    const std::scoped_lock lock(mutex_);
    Report report{.held = store.storage().holdings().held(),
                  .replayed = store.published(),
                  .durable = store.log().durable(),
                  .room = store.storage().room().report(),
                  .with_holes = store.storage().holdings().with_holes()};
    report.strains_commits = channel_.protocol() >= kProtocolWithAskers &&
                             io::DiskBudget::of_this_node().strains_commits(Clock::now());
    lender_.complete_(report);
    ByteWriter out(channel_.draft());
    report.write(out);
    out.bytes(answers);
    channel_.send_draft(after(kPatience));
  }

 private:
  Lender& lender_;
  Channel& channel_;
  std::mutex mutex_;
};

Lender::Lender(txn::Store& store, std::function<void(Report&)> complete)
    : store_(store), complete_(std::move(complete)) {}

Lender::~Lender() { close(); }

void Lender::close() {
  std::unique_lock lock(mutex_);
  closed_ = true;
  waiting_changed_.notify_all();
  for (const auto& [channel, outbox] : connections_) {
    channel->shutdown();
    outbox->close();
  }
  channel_left_.wait(lock, [this] { return connections_.empty(); });
  lock.unlock();
  waiter_ = {};
  for_writers_.close();
  for_others_.close();
}

Lsn Lender::awaited() {
  const std::scoped_lock lock(mutex_);
  return waiting_.empty() ? Lsn{} : waiting_.rbegin()->first;
}

void Lender::serve(Channel& channel) {
  const auto look_again = [this] {
    for_writers_.look_again();
    for_others_.look_again();
  };
  const auto outbox = std::make_shared<Outbox>(look_again);
  {
    const std::scoped_lock lock(mutex_);
    if (closed_) {
      return;
    }
    connections_.emplace(&channel, outbox.get());
  }
  const absl::Cleanup leaves = [&] {
    const std::scoped_lock lock(mutex_);
    connections_.erase(&channel);
    channel_left_.notify_all();
  };
  Sender sender(*this, channel);
  const auto end = [&] {
    outbox->close();
    channel.shutdown();
    look_again();
  };
  const std::jthread sends_late_answers([&] {
    try {
      while (const std::optional<std::string> answers = outbox->take()) {
        sender.send(*answers);
      }
    } catch (const runtime::NetworkError&) {
      end();
    }
  });
  const absl::Cleanup ends = end;
  read_questions(channel, sender, outbox);
}

void Lender::read_questions(Channel& channel, Sender& sender,
                            const std::shared_ptr<Outbox>& outbox) {
  std::string answers;
  std::vector<Job> group;
  std::vector<Job> later;
  pages::LogPoints points(store_.log());  // Its own, or all connections would share one lock.
  Urgency urgency("page lender");
  while (!outbox->is_closed()) {
    if (!outbox->await_room_for_questions(after(kReportInterval))) {
      sender.send({});  // The borrower's calls for a report are among those left unread.
      continue;
    }
    ByteReader in(channel.receive(after(kPatience)));
    if (in.done()) {
      sender.send({});
    }
    Answerer answerer(store_, points, Answerer::Source::kMemory);
    for (const Deadline now = Clock::now(); !in.done(); group.clear()) {
      for (std::size_t pages = 0; !in.done() && pages < kPagesInGroup;) {
        if (Question question = Question::read(in); question.is_withdrawal) {
          outbox->withdraw(question.ticket);
        } else {
          pages += group.emplace_back(Job{outbox, std::move(question), now}).question.count_pages();
        }
      }
      if (!group.empty()) {
        urgency.set(group.front().question.is_from_primary);
      }
      answerer.prefetch(group);
      const Lsn reached = store_.published();
      for (Job& job : group) {
        if (reached < position_for(job.question) || !answerer.try_answer(job, answers)) {
          later.push_back(std::move(job));
        }
      }
      const bool sends = answers.size() >= kMessageBytes || (in.done() && !answers.empty());
      if (!later.empty() && (sends || in.done() || later.size() >= kMostDeferredAtOnce)) {
        outbox->expect(owed_for(later));
        defer(later);
      }
      if (sends) {
        sender.send(answers);
        answers.clear();
      }
    }
  }
}

// Recovery can rebuild part of a version page that was dropped, until it has replayed the drop.
Lsn Lender::position_for(const Question& question) const {
  return std::max(question.needed.position, store_.recovered_at());
}

// Leaves `jobs` empty.
void Lender::defer(std::vector<Job>& jobs) {
  const Lsn reached = store_.published();
  std::vector<Job> replayed;
  replayed.reserve(jobs.size());
  for (Job& job : jobs) {
    const Lsn position = position_for(job.question);
    if (position <= reached) {
      replayed.push_back(std::move(job));
    } else if (const std::scoped_lock lock(mutex_); !closed_) {
      waiting_.emplace(position, std::move(job));
      waiting_changed_.notify_one();
      if (!waiter_.joinable()) {
        waiter_ = io::start_thread("page waiter", [this] { run_waiter(); });
      }
    }
  }
  jobs.clear();
  hand_to_readers(replayed);
}

void Lender::hand_to_readers(std::span<Job> jobs) {
  const auto is_urgent = [](const Job& job) { return job.question.is_urgent(); };
  while (!jobs.empty()) {
    const bool are_urgent = is_urgent(jobs.front());
    const std::size_t alike = std::ranges::find(jobs, !are_urgent, is_urgent) - jobs.begin();
    (are_urgent ? for_writers_ : for_others_).add(jobs.first(alike));
    jobs = jobs.subspan(alike);
  }
}

void Lender::read_and_answer(const Turn& turn) {
  Answerer answerer(store_, points_, Answerer::Source::kAnywhere);
  answerer.fetch(turn);
  std::string answers;
  for (const Job& job : turn.jobs) {
    answerer.try_answer(job, answers);
  }
  turn.jobs.front().outbox->put(std::move(answers), owed_for(turn.jobs));
}

void Lender::run_waiter() {
  std::unique_lock lock(mutex_);
  for (Deadline next_expiry{};;) {
    waiting_changed_.wait(lock, [this] { return closed_ || !waiting_.empty(); });
    if (closed_) {
      return;
    }
    const Lsn first = waiting_.begin()->first;
    lock.unlock();
    store_.wait_published(first, after(kWaitStep));
    const Lsn reached = store_.published();
    lock.lock();
    std::vector<Job> replayed;
    const Deadline now = Clock::now();
    while (!waiting_.empty() && waiting_.begin()->first <= reached) {
      Job& job = replayed.emplace_back(std::move(waiting_.extract(waiting_.begin()).mapped()));
      runtime::note_wait(kAheadOfReplay, now - std::exchange(job.waits_since, now));
    }
    if (now >= next_expiry) {
      std::erase_if(waiting_, [&](const auto& entry) {
        const Job& job = entry.second;
        const bool has_expired = job.waits_since + kLongestWait < now;
        if (has_expired) {
          std::string answer;
          ByteWriter out(answer);
          Answer{job.question.ticket, Answer::Kind::kBehind}.write(out);
          job.outbox->put(std::move(answer), owed_for({&job, 1}));
        }
        return has_expired;
      });
      next_expiry = now + kLongestWait / 4;
    }
    lock.unlock();
    hand_to_readers(replayed);
    lock.lock();
  }
}

}  // namespace baton::paging
