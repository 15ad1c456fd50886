// Stores one backup's pages, from a node that has them all or from several page servers at once. If
// a server fails or lets a shard go, those that have its shards by then go on from the same slice.
#pragma once

#include <atomic>
#include <set>

#include "base/thread_mutex.h"
#include "server/backup/taking.h"

namespace baton::server {

class PageGatherer {
 public:
  using Holders = std::map<std::string, pages::ShardSet>;

  // Throws SqlError if nobody has some shard. `source` serves if there are no page servers.
  PageGatherer(const Config& any_node, const Vault& vault, const BackupOrder& order,
               const std::string& source);

  // Blocks.
  PageLayer gather(const std::string& copy, Lsn since, Lsn redo);
  // From another thread: makes that throw soon.
  void give_up() { is_given_up_ = true; }
  // From any thread: of the logs of those that have finished sending pages since the last call.
  std::vector<replication::LogProof> take_proofs();

 private:
  using Shares = std::vector<std::pair<std::string, pages::ShardSet>>;
  using TakeBatch = absl::FunctionRef<void(std::string_view)>;

  // What has gone wrong since a share last got a slice further.
  struct Failures {
    std::set<std::string> nodes;
    int count = 0;
  };

  void fetch(const std::string& node, pages::PageSelection selection, Failures failures,
             TakeBatch take);
  std::optional<Holders> deal_again(pages::ShardSet shards, const Failures& failures,
                                    bool may_pass);
  Holders current_holders() const;

  const Config& any_node_;
  const Vault& vault_;
  const BackupOrder& order_;
  const Holders holders_;
  Shares shares_;
  std::atomic<bool> is_given_up_ = false;
  ThreadMutex mutex_;
  std::vector<replication::LogProof> proofs_ GUARDED_BY_LOCK(mutex_);
};

}  // namespace baton::server
