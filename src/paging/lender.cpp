#include "paging/lender.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <utility>

#include "io/background.h"
#include "pages/lent_page.h"
#include "paging/urgency.h"
#include "tree/excerpt.h"
#include "tree/forest.h"
#include "tree/leaf_part.h"
#include "txn/store.h"

namespace baton::paging {
namespace {

using namespace std::chrono_literals;
using replication::Channel;

constexpr std::size_t kMostReaders = 16;
constexpr std::size_t kMostInBatch = 32;  // Pages, but for the last question's.
// Packing a page takes as long as lending ten, so the readers share that work, as after a load.
constexpr int kMostPackedInline = 4;
constexpr Duration kPatience = 30s;
constexpr Duration kLongestWait = 1s;
constexpr Duration kWaitStep = 2ms;

// Questions have their room before they are passed on to be answered.
static_assert(kMostInBatch * pages::Loan::kMostPages <= Outbox::kMostUnanswered);

std::size_t count_pages(const Question& question) { return 1 + question.more_pages.size(); }

absl::InlinedVector<PageId, pages::Loan::kMostPages> pages_of(const Question& question) {
  absl::InlinedVector<PageId, pages::Loan::kMostPages> all{question.page};
  all.insert(all.end(), question.more_pages.begin(), question.more_pages.end());
  return all;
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

// Answers a few questions that came together. Replay must have reached their positions.
class Lender::Answerer {
 public:
  enum class Source : bool { kMemory, kAnywhere };

  Answerer(Lender& lender, Source source)
      : store_(lender.store_), points_(lender.points_), source_(source) {}

  // Appends the answer. From memory alone it may not be able to, and then returns false.
  bool try_answer(const Job& job, std::string& answers) {
    const std::optional<Answer> answer = make_answer(job);
    if (answer) {
      ByteWriter out(answers);
      answer->write(out);
    }
    return answer.has_value();
  }

 private:
  std::optional<Answer> make_answer(const Job& job) {
    const PageId page = job.question.page;
    pages::Holdings& holdings = store_.storage().holdings();
    log::Log& log = store_.log();
    const auto refusal = [&] {
      return Answer{job.question.ticket,
                    holdings.is_lost(page) ? Answer::Kind::kDamaged : Answer::Kind::kRefused};
    };
    if (!covers(holdings.held(), page) || log.numbering().is_stranded() ||
        points_.at(job.question.needed.position) != job.question.needed) {
      return refusal();
    }
    const pages::OnlyKey key = pages::key_wished_by(job.question.wish);
    std::optional<Lsn> reflects =
        key || job.question.wish.empty() ? copy(page, key) : copy_excerpts(job.question);
    if (!reflects) {
      return source_ == Source::kMemory ? std::nullopt : std::optional(refusal());
    }
    // A blank page may have been dropped or freed by any record so far.
    if (*reflects == Lsn{} || store_.forest().versions.is_dropped(page)) {
      reflects = log.saved();
    }
    if (*reflects > log.saved()) {  // Only on a primary.
      if (source_ == Source::kMemory) {
        return std::nullopt;
      }
      if (!log.wait_saved(*reflects, give_up_, runtime::Interruptible::kNo)) {
        return refusal();
      }
    }
    if (!covers(holdings.held(), page)) {
      return refusal();
    }
    return Answer{job.question.ticket, Answer::Kind::kPage, points_.at(*reflects), packed_,
                  prove(job, *reflects)};
  }

  // These two give the last position that shows in packed_.
  std::optional<Lsn> copy(PageId page, const pages::OnlyKey& key) {
    return with_page(page, key ? Packs::kNo : Packs::kYes, [&](const pages::ReadGuard& guard) {
      return tree::lend_page(guard, key, packed_);
    });
  }

  std::optional<Lsn> copy_excerpts(const Question& question) {
    const auto all = pages_of(question);
    const auto prefetch = [this](PageId page) {
      const auto guard = store_.storage().pool().read_if_cached(page, pages::Form::kAny);
      if (guard) {
        prefetch_bytes(guard->data(), 2 * kCacheLineBytes);
        tree::prefetch_packed(*guard);
      }
      return guard.has_value();
    };
    if (source_ == Source::kMemory && !std::ranges::all_of(all, prefetch)) {
      return std::nullopt;
    }
    const tree::Wish wish = tree::Wish::decode(question.wish);
    const auto append = [&](const pages::ReadGuard& guard) {
      return tree::append_excerpt(guard, wish, packed_);
    };
    packed_.clear();
    Lsn newest{};
    for (const PageId page : all) {
      if (const auto position = with_page(page, wish.key ? Packs::kNo : Packs::kYes, append)) {
        newest = std::max(newest, *position);
      } else if (source_ == Source::kMemory) {
        return std::nullopt;
      } else {
        tree::append_no_excerpt(page, packed_);
      }
    }
    return newest;
  }

  // Calls `use` until the page has stayed the same throughout, and it gives a position.
  enum class Packs : bool { kNo, kYes };
  template <typename Use>
  std::optional<Lsn> with_page(PageId page, Packs packs, const Use& use) {
    pages::BufferPool& pool = store_.storage().pool();
    while (true) {
      const std::optional<pages::ReadGuard> guard =
          source_ == Source::kMemory ? pool.read_if_cached(page, pages::Form::kAny)
                                     : pool.read_if_kept(page, pages::Form::kAny);
      if (!guard) {
        return std::nullopt;
      }
      if (!guard->is_packed() && std::exchange(packs, Packs::kNo) == Packs::kYes) {
        if (source_ == Source::kMemory && ++whole_pages_ > kMostPackedInline) {
          return std::nullopt;
        }
        if (pool.pack_for_lending(*guard)) {
          continue;
        }
      }
      if (const std::optional<Lsn> position = use(*guard)) {
        return position;
      }
    }
  }

  // At the newest position that both logs have, where neither need read its disk. The last proof
  // goes on serving a borrower that is cut off, after this node has let that log go.
  log::Mark prove(const Job& job, Lsn reflects) {
    const Lsn in_both = std::min(job.question.saved, saved_);
    const Lsn position = std::max({reflects, job.question.needed.position, in_both});
    log::Mark proof = job.outbox->last_proof();
    if (proof.position != position) {
      proof = store_.log().mark_from(position);
      if (proof.position == in_both) {
        job.outbox->set_last_proof(proof);
      }
    }
    return proof;
  }

  txn::Store& store_;
  pages::LogPoints& points_;
  const Source source_;
  const Deadline give_up_ = after(kLongestWait);
  const Lsn saved_ = store_.log().saved();
  std::string packed_;
  int whole_pages_ = 0;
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
  Sender sender(*this, channel);
  const auto end = [&] {
    outbox->close();
    channel.shutdown();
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
  std::vector<Job> later;
  Urgency urgency("page lender");
  while (true) {
    ByteReader in(channel.receive(after(kPatience)));
    if (in.done()) {
      sender.send({});
    }
    Answerer answerer(*this, Answerer::Source::kMemory);
    for (const Deadline expires = after(kLongestWait); !in.done();) {
      Job job{outbox, Question::read(in), expires};
      urgency.set(job.question.urgent);
      if (store_.published() < position_for(job.question) || !answerer.try_answer(job, answers)) {
        if (!outbox->make_room(count_pages(job.question))) {
          return;
        }
        later.push_back(std::move(job));
      }
      const bool sends = answers.size() >= kMessageBytes || (in.done() && !answers.empty());
      if (!later.empty() && (sends || in.done() || later.size() == kMostInBatch)) {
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

void Lender::defer(std::vector<Job>& jobs) {
  const Lsn reached = store_.published();
  const std::scoped_lock lock(mutex_);
  for (Job& job : std::exchange(jobs, {})) {
    const Lsn position = position_for(job.question);
    if (closed_) {
      return;
    }
    if (position <= reached) {
      queue_for_reader(std::move(job));
      continue;
    }
    waiting_.emplace(position, std::move(job));
    waiting_changed_.notify_one();
    if (!waiter_.joinable()) {
      waiter_ = io::start_thread("page waiter", [this] { run_waiter(); });
    }
  }
  wake_reader();
}

void Lender::queue_for_reader(Job job) {
  (job.question.urgent ? urgent_ : to_read_).push_back(std::move(job));
}

// It wakes the next in turn if it leaves any.
void Lender::wake_reader() {
  if (closed_ || (urgent_.empty() && to_read_.empty())) {
    return;
  }
  if (idle_readers_ == 0 && readers_.size() < kMostReaders) {
    readers_.push_back(io::start_thread("page reader", [this] { run_reader(); }));
  }
  to_read_changed_.notify_one();
}

// Urgent questions share no batch with the others, which get a turn in four.
std::vector<Lender::Job> Lender::take_batch(unsigned turn) {
  std::deque<Job>& queue =
      urgent_.empty() || (!to_read_.empty() && turn % 4 == 0) ? to_read_ : urgent_;
  std::vector<Job> jobs;
  for (std::size_t pages = 0; !queue.empty() && pages < kMostInBatch; queue.pop_front()) {
    pages += count_pages(queue.front().question);
    jobs.push_back(std::move(queue.front()));
  }
  return jobs;
}

void Lender::run_reader() {
  for (unsigned turn = 1;; ++turn) {
    std::unique_lock lock(mutex_);
    ++idle_readers_;
    to_read_changed_.wait(lock,
                          [this] { return closed_ || !urgent_.empty() || !to_read_.empty(); });
    --idle_readers_;
    if (closed_) {
      return;
    }
    const std::vector<Job> jobs = take_batch(turn);
    wake_reader();
    lock.unlock();
    read_and_answer(jobs);
  }
}

void Lender::read_and_answer(std::span<const Job> jobs) {
  std::vector<PageId> wanted;
  for (const Job& job : jobs) {
    for (const PageId page : pages_of(job.question)) {
      if (!store_.storage().holdings().lacks(page)) {  // Or a peer would be asked.
        wanted.push_back(page);
      }
    }
  }
  store_.storage().pool().fetch(wanted);
  Answerer answerer(*this, Answerer::Source::kAnywhere);
  for (auto job = jobs.begin(); job != jobs.end();) {
    const auto first = job;
    std::string answers;
    std::size_t pages = 0;
    for (; job != jobs.end() && job->outbox == first->outbox; ++job) {
      answerer.try_answer(*job, answers);
      pages += count_pages(job->question);
    }
    first->outbox->put(std::move(answers), pages);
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
    wake_reader();
    if (const Deadline now = Clock::now(); now >= next_expiry) {
      std::erase_if(waiting_, [&](const auto& entry) {
        const Job& job = entry.second;
        if (job.expires < now) {
          std::string answer;
          ByteWriter out(answer);
          Answer{job.question.ticket, Answer::Kind::kBehind}.write(out);
          job.outbox->put(std::move(answer), count_pages(job.question));
        }
        return job.expires < now;
      });
      next_expiry = now + kLongestWait / 4;
    }
  }
}

}  // namespace baton::paging
