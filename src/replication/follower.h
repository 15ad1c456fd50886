// A replica's end of replication, for the life of one Store and through any number of primaries.
//
// The thread that receives log also syncs and acknowledges it, and waits for neither replay nor
// queries.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <mutex>

#include "replication/channel.h"
#include "replication/messages.h"
#include "runtime/sync.h"
#include "txn/store.h"

namespace baton::replication {

class Follower {
 public:
  // Becomes the store's pin confirmer. Must outlive the store's sessions.
  explicit Follower(txn::Store& store);

  // Cuts whatever the primary does not share. Unless the answer is to copy, follow() comes next.
  Answer request(Channel& channel);

  // Takes log until the connection fails or is silent for `silence`, which it throws. Calls
  // `caught_up` once the log is durable as far as `answer.appended`.
  void follow(Channel& channel, const Answer& answer, Duration silence,
              const std::function<void()>& caught_up);

  // This node is the primary now, and its own pins hold the floor.
  void stop_confirming();

 private:
  void report(bool with_xmin);
  bool confirm_pin(TxnId xmin);

  txn::Store& store_;
  log::Log& log_;

  // Held while a report is made and sent, or an old xmin could overtake a newer, lower one.
  std::mutex mutex_;
  Channel* channel_ = nullptr;

  std::atomic<std::uint64_t> tickets_ = 0;
  runtime::Watermark answered_;
  std::atomic<TxnId> held_{};  // Stored before answered_ rises.
};

// Asks for a copy, for a node whose folder cannot be opened.
Answer request_copy(Channel& channel);

// After an answer to copy: replaces the folder, which must be closed, with the primary's.
void receive_copy(Channel& channel, const pages::StorageOptions& folder);

}  // namespace baton::replication
