// The first superuser's password, which is one for the whole cluster. Not thread-safe.
//
// Each node has a verifier in its settings. One that starts with another than it had last time has
// been given a new password, which then replaces every node's, unless the cluster has had that
// verifier before and the folder may be older than that. It travels through etcd, sealed with
// the cluster's secret, and each folder remembers it in case etcd forgets. A node that etcd does
// not answer asks the voters.
#pragma once

#include <optional>
#include <string>

#include "cluster/recovery/memory.h"
#include "replication/secret.h"

namespace baton::cluster {

class SharedPassword {
 public:
  SharedPassword(std::string configured, const replication::Secret& secret, Memory& memory);

  // Takes what etcd holds, which may be nothing. Returns what it should hold, if that differs.
  std::optional<std::string> reconcile(const std::string& sealed);
  const std::string& verifier() const { return current_.verifier; }
  std::string sealed() const;

 private:
  const std::string configured_;
  const std::string key_;
  Memory& memory_;
  Password current_;
  bool changed_;  // By an operator, and the change has no number yet.
};

}  // namespace baton::cluster
