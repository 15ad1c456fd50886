// A session's side of LISTEN and NOTIFY. Both take effect when their transaction commits.
#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include <deque>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "runtime/heap_kept.h"
#include "stream/notification_hub.h"

namespace baton::sql {

class Environment;

class Notifications {
 public:
  explicit Notifications(Environment& env) : env_(env) {}

  void notify(std::string_view channel, std::string_view payload);
  void listen(const std::string& channel);
  void unlisten(const std::string& channel);  // All of them, if it is empty.
  // Each with the position that it has been listened to from.
  const std::map<std::string, Lsn>& channels() const { return channels_; }

  // Null unless it has a channel, or is about to.
  stream::NotificationHub::Listener* listener() { return listener_.get(); }
  // Takes those that the listener has by now, one at a time. Call between transactions.
  void take(absl::FunctionRef<void(const stream::Notification&)> send);

  // Nothing but the commit or a whole rollback may follow.
  void prepare_to_commit() {
    if (pending_) [[unlikely]] {
      log_pending();
    }
  }

  // As a TransactionPart.
  using Mark = std::pair<std::size_t, std::size_t>;
  Mark mark() const {
    return pending_ ? Mark(pending_->packed.size(), pending_->changes.size()) : Mark();
  }
  void rollback_to(Mark mark);
  void end_transaction(bool committed) {
    if (pending_) [[unlikely]] {
      settle(committed);
    }
  }

 private:
  struct Change {
    bool listens;
    std::string channel;
  };
  struct Pending {
    std::deque<std::string> packed;
    absl::flat_hash_set<std::string_view> distinct;
    std::size_t bytes = 0;
    std::vector<Change> changes;
    std::set<std::string> added;  // To the listener, so that it misses nothing after the commit.
    Lsn listened_from{};
  };

  Pending& pending();
  void count_change();
  void log_pending();
  void settle(bool committed);

  Environment& env_;
  std::unique_ptr<Pending> pending_;
  std::map<std::string, Lsn> channels_;
  runtime::heap::Kept kept_;  // For those, and pending changes to them.
  std::unique_ptr<stream::NotificationHub::Listener> listener_;
};

}  // namespace baton::sql
