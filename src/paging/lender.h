// Answers other nodes' questions for pages, for the life of one Store. Thread-safe.
//
// A connection's own thread answers from memory (answerer.h), and sends those answers itself.
// Questions that need the disk go to readers (readers.h), and those that are ahead of replay wait
// in a list. So neither kind holds up the others.
#pragma once

#include <condition_variable>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <span>
#include <thread>
#include <vector>

#include "paging/messages.h"
#include "paging/outbox.h"
#include "paging/readers.h"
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
  // The furthest position that a question is waiting for, or zero.
  Lsn awaited();
  // Ends every serve(), now and later. After this the store is not touched.
  void close();

 private:
  class Sender;

  void read_questions(replication::Channel& channel, Sender& sender,
                      const std::shared_ptr<Outbox>& outbox);
  Lsn position_for(const Question& question) const;
  void defer(std::vector<Job>& jobs);
  void hand_to_readers(std::span<Job> jobs);
  void read_and_answer(const Turn& turn);
  void run_waiter();

  txn::Store& store_;
  const std::function<void(Report&)> complete_;
  pages::LogPoints points_{store_.log()};

  // Apart, so that a writer never waits for a lock that a less urgent thread holds.
  Readers for_writers_{Readers::Of::kWriters, std::bind_front(&Lender::read_and_answer, this)};
  Readers for_others_{Readers::Of::kOthers, std::bind_front(&Lender::read_and_answer, this)};

  std::mutex mutex_;
  bool closed_ = false;
  std::map<replication::Channel*, Outbox*> connections_;
  std::condition_variable channel_left_;
  std::multimap<Lsn, Job> waiting_;
  std::condition_variable waiting_changed_;
  std::jthread waiter_;
};

}  // namespace baton::paging
