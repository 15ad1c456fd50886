// Answers other nodes' questions for pages, for the life of one Store. Thread-safe.
//
// Invariant: a page that it gives reflects every record up to the position asked for, and says how
// far the borrower must have replayed to use it, which is never past what is saved.
//
// A connection's own thread answers from memory. Questions that need the disk go to a shared set of
// readers, and those that are ahead of replay wait in a list, so that neither holds up the others.
#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include "paging/messages.h"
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
  class Outbox;
  struct Job {
    std::shared_ptr<Outbox> outbox;
    Question question;
    Deadline expires;
  };
  enum class Source : bool { kMemory, kAnywhere };

  void read_questions(replication::Channel& channel, const std::shared_ptr<Outbox>& outbox);
  void send_answers(replication::Channel& channel, Outbox& outbox);
  Lsn position_for(const Question& question) const;
  log::Mark prove(const Job& job, Lsn reflects) const;
  bool try_answer(const Job& job, Source source);
  void defer(Job job);
  void queue_for_reader(Job job);  // Needs mutex_.
  void run_reader();
  void run_waiter();

  txn::Store& store_;
  const std::function<void(Report&)> complete_;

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
