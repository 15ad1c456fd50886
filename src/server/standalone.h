#pragma once

#include <memory>
#include <optional>

#include "cluster/door.h"
#include "cluster/folder.h"
#include "cluster/status.h"
#include "replication/acceptor.h"
#include "server/config.h"
#include "txn/store.h"

namespace baton::server {

// A primary with no replicas and no etcd, whose commits are saved once they are on its own disk.
class Standalone {
 public:
  // Returns once it has recovered and takes clients.
  Standalone(const Config& config, const txn::StoreOptions& options, cluster::Door& door);
  ~Standalone();

  cluster::NodeStatus status();

 private:
  void answer(replication::Channel& channel);

  cluster::Door& door_;
  cluster::Folder folder_;
  cluster::NodeStatus identity_;
  std::unique_ptr<txn::Store> store_;
  replication::ThreadQuota status_threads_{2};
  std::optional<replication::Acceptor> operators_;
};

}  // namespace baton::server
