// Answers other nodes' questions for pages, for the life of one Store. Thread-safe.
//
// Invariant: a page that it gives reflects every record up to the position asked for, and says how
// far the borrower must have replayed to use it, which is never past what is saved.
//
// A connection's own thread answers from memory, and sends those answers itself. Questions that
// need the disk go to a shared set of readers, each of which has a batch at the disk at once. Those
// that are ahead of replay wait in a list. So neither kind holds up the others.
#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <span>
#include <thread>
#include <vector>

#include "paging/messages.h"
#include "paging/outbox.h"
#include "replication/channel.h"
#include "txn/store.h"

namespace baton::paging {

class Lender {
 public:
  // `complete` fills in the parts of a report that the store does not know.
  Lender(txn::Store& store, std::function<void(Report&)> complete);
  ~Lender();

  // Serves one borrower until its connection ends.
  void serve(replication::Channel& channel);
  // Ends every serve(), now and later. After this the store is not touched.
  void close();

 private:
  class Answerer;
  class Sender;
  struct Job {
    std::shared_ptr<Outbox> outbox;
    Question question;
    Deadline expires;
  };

  void read_questions(replication::Channel& channel, Sender& sender,
                      const std::shared_ptr<Outbox>& outbox);
  Lsn position_for(const Question& question) const;
  void defer(std::vector<Job>& jobs);
  // These three need mutex_.
  void queue_for_reader(Job job);
  void wake_reader();
  std::vector<Job> take_batch(unsigned turn);
  void read_and_answer(std::span<const Job> jobs);
  void run_reader();
  void run_waiter();

  txn::Store& store_;
  const std::function<void(Report&)> complete_;
  pages::LogPoints points_{store_.log()};

  std::mutex mutex_;
  bool closed_ = false;
  std::map<replication::Channel*, Outbox*> connections_;
  std::condition_variable channel_left_;
  std::multimap<Lsn, Job> waiting_;
  std::condition_variable waiting_changed_;
  std::deque<Job> urgent_;
  std::deque<Job> to_read_;
  std::condition_variable to_read_changed_;
  std::size_t idle_readers_ = 0;
  std::vector<std::jthread> readers_;
  std::jthread waiter_;
};

}  // namespace baton::paging
