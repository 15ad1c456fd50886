#pragma once

#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "cluster/status.h"
#include "replication/relay_tree.h"
#include "txn/store.h"

namespace baton::cluster {

// How a node lets clients at its store. It starts out refusing them.
class Door {
 public:
  virtual ~Door() = default;

  // Every known node's name, role and SQL address, for clients to look up.
  virtual void list_nodes(const std::vector<NodeStatus>& nodes) = 0;

  // The first superuser's, in place of the one in the settings.
  virtual void set_password(const std::string& verifier) = 0;

  // Comes before attach(). Sessions call `list` to see who takes log from whom.
  using Replicas = std::vector<replication::RelayTree::Entry>;
  virtual void show_replicas(std::function<Replicas()> list) = 0;

  // Fills in what its clients are doing.
  virtual void describe(NodeStatus& status) = 0;

  // From a fiber. Runs a share of another node's query, for as long as `is_wanted` says so. Gives
  // no answer if it cannot.
  virtual std::optional<std::string> run_share(std::string_view request,
                                               const std::function<bool()>& is_wanted) = 0;

  virtual void attach(txn::Store& store) = 0;
  // Only the part of that which needs no clients, for a page server.
  virtual void start_archiving(txn::Store& store) = 0;
  // Turns new clients away and ends every session, without waiting.
  virtual void refuse(const std::string& reason) = 0;
  // The same, but they end with a conflict error, since their snapshots go with the old data.
  virtual void refuse_for_new_data(const std::string& reason) = 0;
  // After refuse(): waits until no session touches the store.
  virtual void detach() = 0;
};

}  // namespace baton::cluster
