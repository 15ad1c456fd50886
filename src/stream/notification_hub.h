// Takes the notifications of each commit from a node's log to the sessions that listen there. It
// reads the log only while there are any. Thread-safe.
//
// Invariant: a listener gets every notification on its channels, in the order of their commits, and
// each only once new snapshots on this node see its commit. One that cannot is ended.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <condition_variable>
#include <deque>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <thread>
#include <vector>

#include "base/bytes.h"
#include "runtime/sync.h"
#include "txn/store.h"

namespace baton::stream {

struct Notification {
  void pack(std::string& out) const { ByteWriter(out).fixed(sender).sized(channel).sized(payload); }

  std::int32_t sender;
  std::string channel;
  std::string payload;
  Lsn commit{};
};
using NotificationPtr = std::shared_ptr<const Notification>;

class NotificationHub {
 public:
  // It belongs to the task that made it.
  class Listener {
   public:
    explicit Listener(NotificationHub& hub);
    Listener(const Listener&) = delete;
    Listener& operator=(const Listener&) = delete;
    ~Listener();

    void add(const std::string& channel);
    void remove(const std::string& channel);
    // Waits a little for those of all the commits that can be read by now.
    void catch_up();
    std::size_t waiting();
    // The oldest, or null. The rest stay in its queue, which shows how far behind it is.
    NotificationPtr take();
    // Makes the next to come interrupt the task, with an error that it should ignore. False, and no
    // effect, if there are some already.
    bool start_interrupting();
    void stop_interrupting();

   private:
    friend class NotificationHub;

    NotificationHub& hub_;
    runtime::Task& task_ = runtime::Task::current();
    // Guarded by the hub's mutex.
    std::deque<NotificationPtr> queue_;
    bool wants_interrupt_ = false;
    bool has_missed_ = false;
  };

  explicit NotificationHub(txn::Store& store) : store_(store) {}
  ~NotificationHub();

  double share_used() const;  // Of the room for those that listeners have yet to take.

 private:
  void run(const std::stop_token& stop);
  void follow(Lsn start, const std::stop_token& stop);
  bool has_listeners();
  void start_at(std::optional<Lsn> position) REQUIRES_LOCK(mutex_);
  void deliver(std::string_view packed, Lsn commit);
  void end(Listener& listener, const SqlError& cause);
  void clear_queue(Listener& listener);

  txn::Store& store_;
  std::atomic<std::size_t> queued_bytes_ = 0;
  runtime::Watermark delivered_;
  runtime::Mutex mutex_;
  runtime::ConditionVariable changed_;
  std::optional<Lsn> start_ GUARDED_BY_LOCK(mutex_);  // Set while the log is being followed.
  std::set<Listener*> listeners_ GUARDED_BY_LOCK(mutex_);
  std::map<std::string, std::set<Listener*>> channels_ GUARDED_BY_LOCK(mutex_);
  std::jthread thread_ GUARDED_BY_LOCK(mutex_);
};

}  // namespace baton::stream
