// A primary's end of replication, for one epoch. Thread-safe.
//
// Each follower has a thread that sends and a thread that reads its reports, so a slow one holds up
// nobody else. Commits reach a sender only through the log's listener, which never waits for it.
#pragma once

#include <atomic>
#include <condition_variable>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "replication/channel.h"
#include "replication/leases.h"
#include "replication/messages.h"
#include "runtime/sync.h"
#include "txn/store.h"

namespace baton::replication {

class Feed {
 public:
  // The store's log must already lead. Cleanup waits for `replicas` until each has reported or its
  // lease has run out, so construct this before promoting the store.
  Feed(txn::Store& store, const std::vector<std::string>& replicas);
  ~Feed();

  // Serves one follower until its connection ends, replacing any earlier connection of that name.
  void serve(const std::string& follower, Channel& channel);
  // Ends every serve(), now and later. After this the store is not touched.
  void close();

  // `fed` get log before it is saved. From the moment this returns, only `counted` can save log.
  void set_voters(const std::vector<std::string>& counted, const std::vector<std::string>& fed);
  // How far each follower that takes log holds it durably.
  std::map<std::string, Lsn> followers();
  void expire_leases(Deadline now);

 private:
  struct Stream {
    std::string name;
    Channel& channel;
    std::atomic<bool> fed = false;
    std::atomic<bool> ended = false;
    std::atomic<std::uint64_t> ticket = 0;  // Stored after `held`.
    std::atomic<TxnId> held{};
    bool counted = false;  // Guarded by mutex_.
    Lsn durable{};         // Guarded by mutex_. Zero until it reports.
  };

  bool enter(Stream& stream);
  void leave(Stream& stream);
  void assign(Stream& stream);
  void end(Stream& stream);
  void wake_senders();

  std::pair<Lsn, log::Hold> agree_on_start(Stream& stream);
  void read_reports(Stream& stream);
  void send_log(Stream& stream, Lsn from, log::Hold hold);

  txn::Store& store_;
  log::Log& log_;
  std::optional<Leases> leases_;  // Until close().
  runtime::Watermark changes_;    // Rises whenever a sender may have something new to send.
  std::atomic<std::uint64_t> change_count_ = 0;

  std::mutex mutex_;
  std::condition_variable stream_left_;
  std::map<std::string, Stream*> streams_;
  std::vector<std::string> counted_;
  std::vector<std::string> fed_;
  bool closed_ = false;
};

}  // namespace baton::replication
