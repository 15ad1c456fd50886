// How one node has others run shares of a query. What a share is, only the door knows.
//
// The caller sends one request at a time. Each gets any number of empty messages, which show
// whether the caller is still there, and then a byte and the answer. A node that cannot run the
// share hangs up, and is then left out of every query for a second.
#pragma once

#include <absl/functional/any_invocable.h>

#include <atomic>
#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/thread_mutex.h"
#include "cluster/door.h"
#include "cluster/peers/peers.h"

namespace baton::cluster {

// Thread-safe.
class ShareCalls {
 public:
  explicit ShareCalls(Peers& peers) : peers_(peers) {}

  void set_roles(const std::string& primary, const Names& voters);

  // As in sql::exec::OtherReplicas.
  std::vector<std::string> list(std::size_t most);
  absl::AnyInvocable<std::string(std::string_view)> call(const std::string& name);

  // Some replicas in the caller's zone, from its name on. Only a voter knows them all.
  std::vector<Member> readers_near(const Member& caller);
  static void serve(replication::Channel& channel, Door& door);

 private:
  void refresh();

  Peers& peers_;
  ThreadMutex mutex_;
  std::string primary_ GUARDED_BY_LOCK(mutex_);
  Names voters_ GUARDED_BY_LOCK(mutex_);
  std::size_t failed_refreshes_ GUARDED_BY_LOCK(mutex_) = 0;
  Deadline next_refresh_ GUARDED_BY_LOCK(mutex_);
  std::vector<Member> readers_ GUARDED_BY_LOCK(mutex_);
  // By name. Each is shared with calls, which may outlive this.
  std::map<std::string, std::shared_ptr<std::atomic<Deadline>>> left_out_until_
      GUARDED_BY_LOCK(mutex_);
};

}  // namespace baton::cluster
