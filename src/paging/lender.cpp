#include "paging/lender.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "io/background.h"
#include "txn/core.h"

namespace baton::paging {
namespace {

using namespace std::chrono_literals;
using replication::Channel;

constexpr std::size_t kMostReaders = 32;
constexpr std::size_t kMostUnanswered = 512;  // On one connection.
constexpr std::size_t kMessageBytes = 256 << 10;
constexpr std::size_t kAnswersWorthSending = 16;
constexpr Duration kLongestGathering = 300us;
constexpr Duration kPatience = 30s;
constexpr Duration kLongestWait = 1s;
constexpr Duration kWaitStep = 2ms;

}  // namespace

// One connection's answers on their way out. A borrower that stops reading fills it, and then its
// questions are not read either.
class Lender::Outbox {
 public:
  // Returns false once closed.
  bool make_room() {
    std::unique_lock lock(mutex_);
    drained_.wait(lock, [this] { return closed_ || unanswered_ < kMostUnanswered; });
    ++unanswered_;
    return !closed_;
  }

  void put(const Answer& answer) {
    std::string bytes;
    ByteWriter out(bytes);
    answer.write(out);
    const std::scoped_lock lock(mutex_);
    answers_.push_back(std::move(bytes));
    if (answers_.size() == 1 || is_worth_sending()) {
      filled_.notify_one();
    }
  }

  // Says whether more questions of one message are about to come.
  void set_reading(bool reading) {
    const std::scoped_lock lock(mutex_);
    reading_ = reading;
    if (!answers_.empty() && is_worth_sending()) {
      filled_.notify_one();
    }
  }

  void ask_for_report() {
    const std::scoped_lock lock(mutex_);
    report_due_ = true;
    filled_.notify_one();
  }

  // Waits for something to send. Nothing means closed.
  std::optional<std::vector<std::string>> take() {
    std::unique_lock lock(mutex_);
    filled_.wait(lock, [this] { return closed_ || report_due_ || !answers_.empty(); });
    filled_.wait_for(lock, kLongestGathering, [this] { return closed_ || is_worth_sending(); });
    std::vector<std::string> taken;
    for (std::size_t bytes = 0; !answers_.empty() && bytes < kMessageBytes; answers_.pop_front()) {
      bytes += taken.emplace_back(std::move(answers_.front())).size();
    }
    report_due_ = false;
    unanswered_ -= taken.size();
    drained_.notify_one();
    return closed_ ? std::nullopt : std::optional(std::move(taken));
  }

  log::Mark last_proof() {
    const std::scoped_lock lock(mutex_);
    return last_proof_;
  }
  void set_last_proof(log::Mark proof) {
    const std::scoped_lock lock(mutex_);
    last_proof_ = proof;
  }

  void close() {
    const std::scoped_lock lock(mutex_);
    closed_ = true;
    filled_.notify_one();
    drained_.notify_one();
  }

 private:
  // A packet costs more than a page, so an answer waits a moment for others that are on their way.
  bool is_worth_sending() const {
    return answers_.size() >= kAnswersWorthSending || (!reading_ && answers_.size() == unanswered_);
  }

  std::mutex mutex_;
  std::condition_variable filled_;
  std::condition_variable drained_;
  std::deque<std::string> answers_;
  log::Mark last_proof_;
  std::size_t unanswered_ = 0;
  bool reading_ = false;
  bool report_due_ = false;
  bool closed_ = false;
};

Lender::Lender(txn::Store& store, std::function<void(Report&)> complete)
    : store_(store), complete_(std::move(complete)) {}

Lender::~Lender() { close(); }

void Lender::close() {
  std::unique_lock lock(mutex_);
  closed_ = true;
  waiting_changed_.notify_all();
  to_read_changed_.notify_all();
  for (const auto& [channel, outbox] : connections_) {
    channel->shutdown();
    outbox->close();
  }
  channel_left_.wait(lock, [this] { return connections_.empty(); });
  lock.unlock();
  waiter_ = {};
  readers_.clear();
}

void Lender::serve(Channel& channel) {
  const auto outbox = std::make_shared<Outbox>();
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
  const std::jthread sender([&] { send_answers(channel, *outbox); });
  const absl::Cleanup ends = [&] {
    outbox->close();
    channel.shutdown();
  };
  read_questions(channel, outbox);
}

void Lender::read_questions(Channel& channel, const std::shared_ptr<Outbox>& outbox) {
  while (true) {
    ByteReader in(channel.receive(after(kPatience)));
    if (in.done()) {
      outbox->ask_for_report();
    }
    outbox->set_reading(true);
    while (!in.done()) {
      if (!outbox->make_room()) {
        return;
      }
      Job job{outbox, Question::read(in), after(kLongestWait)};
      if (store_.published() < position_for(job.question) || !try_answer(job, Source::kMemory)) {
        defer(std::move(job));
      }
    }
    outbox->set_reading(false);
  }
}

void Lender::send_answers(Channel& channel, Outbox& outbox) {
  try {
    while (const auto answers = outbox.take()) {
      Report report{.held = store_.storage().holdings().held(),
                    .replayed = store_.published(),
                    .durable = store_.log().durable(),
                    .room = store_.storage().room().report(),
                    .with_holes = store_.storage().holdings().with_holes()};
      complete_(report);
      ByteWriter out(channel.draft());
      report.write(out);
      std::ranges::for_each(*answers, [&](const std::string& answer) { out.bytes(answer); });
      channel.send_draft(after(kPatience));
    }
  } catch (const runtime::NetworkError&) {
    outbox.close();
    channel.shutdown();
  }
}

// Recovery can rebuild part of a version page that was dropped, until it has replayed the drop.
Lsn Lender::position_for(const Question& question) const {
  return std::max(question.needed.position, store_.recovered_at());
}

// At the newest position that both logs have, where neither need read its disk. The last proof
// goes on serving a borrower that is cut off, after this node has let that log go.
log::Mark Lender::prove(const Job& job, Lsn reflects) const {
  log::Log& log = store_.log();
  const Lsn in_both = std::min(job.question.saved, log.saved());
  const Lsn position = std::max({reflects, job.question.needed.position, in_both});
  log::Mark proof = job.outbox->last_proof();
  if (proof.position != position) {
    proof = log.mark_from(position);
    if (proof.position == in_both) {
      job.outbox->set_last_proof(proof);
    }
  }
  return proof;
}

// Replay must have reached the question's position.
bool Lender::try_answer(const Job& job, Source source) {
  const auto& [ticket, page, needed, urgent, saved] = job.question;
  pages::Storage& storage = store_.storage();
  const auto refuse = [&] {
    const bool is_damaged = storage.holdings().is_lost(job.question.page);
    job.outbox->put(
        {job.question.ticket, is_damaged ? Answer::Kind::kDamaged : Answer::Kind::kRefused});
    return true;
  };
  if (!covers(storage.holdings().held(), page) || store_.log().numbering().is_stranded() ||
      pages::point_at(store_.log(), needed.position) != needed) {
    return refuse();
  }
  std::array<char, pages::kPageBytes> copy;
  for (bool copied = false; !copied;) {
    const std::optional<pages::ReadGuard> guard = source == Source::kMemory
                                                      ? storage.pool().read_if_cached(page)
                                                      : storage.pool().read_if_kept(page);
    if (!guard) {
      return source == Source::kAnywhere && refuse();
    }
    const pages::RacyReads racy;
    std::memcpy(copy.data(), guard->data(), copy.size());
    copied = guard->valid();
  }
  // A blank page may have been dropped or freed by any record so far.
  Lsn reflects = pages::page_lsn(copy.data());
  if (reflects == Lsn{} || store_.core().forest.versions.is_dropped(page)) {
    reflects = store_.log().saved();
  }
  if (reflects > store_.log().saved()) {  // Only on a primary.
    if (source == Source::kMemory) {
      return false;
    }
    if (!store_.log().wait_saved(reflects, after(kLongestWait), runtime::Interruptible::kNo)) {
      return refuse();
    }
  }
  if (!covers(storage.holdings().held(), page)) {
    return refuse();
  }
  job.outbox->put({ticket, Answer::Kind::kPage, pages::point_at(store_.log(), reflects),
                   pages::pack_for_peer(storage.holdings().format(), page, copy.data()),
                   prove(job, reflects)});
  return true;
}

void Lender::defer(Job job) {
  const Lsn position = position_for(job.question);
  const bool ahead = store_.published() < position;
  const std::scoped_lock lock(mutex_);
  if (closed_) {
    return;
  }
  if (!ahead) {
    return queue_for_reader(std::move(job));
  }
  waiting_.emplace(position, std::move(job));
  waiting_changed_.notify_one();
  if (!waiter_.joinable()) {
    waiter_ = io::start_thread("page waiter", [this] { run_waiter(); });
  }
}

void Lender::queue_for_reader(Job job) {
  (job.question.urgent ? urgent_ : to_read_).push_back(std::move(job));
  if (urgent_.size() + to_read_.size() > idle_readers_ && readers_.size() < kMostReaders &&
      !closed_) {
    readers_.push_back(io::start_thread("page reader", [this] { run_reader(); }));
  }
  to_read_changed_.notify_one();
}

void Lender::run_reader() {
  std::unique_lock lock(mutex_);
  for (unsigned turns = 0;;) {
    ++idle_readers_;
    to_read_changed_.wait(lock,
                          [this] { return closed_ || !urgent_.empty() || !to_read_.empty(); });
    --idle_readers_;
    if (closed_) {
      return;
    }
    // The others get a turn in four, however many are urgent.
    std::deque<Job>& queue =
        urgent_.empty() || (!to_read_.empty() && ++turns % 4 == 0) ? to_read_ : urgent_;
    const Job job = std::move(queue.front());
    queue.pop_front();
    lock.unlock();
    try_answer(job, Source::kAnywhere);
    lock.lock();
  }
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
    while (!waiting_.empty() && waiting_.begin()->first <= reached) {
      queue_for_reader(std::move(waiting_.extract(waiting_.begin()).mapped()));
    }
    if (const Deadline now = Clock::now(); now >= next_expiry) {
      std::erase_if(waiting_, [&](const auto& entry) {
        const Job& job = entry.second;
        if (job.expires < now) {
          job.outbox->put({job.question.ticket, Answer::Kind::kBehind});
        }
        return job.expires < now;
      });
      next_expiry = now + kLongestWait / 4;
    }
  }
}

}  // namespace baton::paging
