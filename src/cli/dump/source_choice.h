// Which node one of a dump's workers reads from. It keeps to the first replica in its own order
// that serves the snapshot, and takes a primary only if none does.
//
// Invariant: it gives up a working session only for one that has imported the snapshot, since that
// session may be the last to hold it.
#pragma once

#include <optional>
#include <vector>

#include "base/clock.h"
#include "cli/dump/part_copier.h"

namespace baton::cli {

class SourceChoice {
 public:
  // Each `worker` starts with another of the sources. All the arguments must outlive this.
  SourceChoice(const DumpOptions& options, const Reading& reading, std::size_t worker,
               Progress& progress);

  // A session in the snapshot, for the next part. Null once every node has failed with no part
  // finished since.
  Connection* session();
  // The node of that session.
  const Address& node() const { return nodes_[current_].address; }

  void note_finished_part();
  // Ends the session. The longer its node was `silent`, the later the worker returns there.
  void note_failure(Duration silent);

 private:
  struct Node {
    Address address;
    bool has_failed = false;  // Since the last finished part.
    Duration pause{};
    Deadline next_look{};
  };

  void enter_snapshot(Connection& connection) const;
  // Nothing for a primary, or for a node that does not serve the snapshot at once.
  std::optional<Connection> open_if_replica(const Address& address) const;
  bool is_replica(Connection& connection) const;
  void take_any_node();
  void look_for_better_node();
  static void put_off(Node& node, Duration time_lost);

  const DumpOptions& options_;
  const Reading& reading_;
  Progress& progress_;
  const std::chrono::seconds patience_;
  std::vector<Node> nodes_;  // The exporter is the last.
  std::size_t current_ = 0;
  std::optional<Connection> session_;
};

}  // namespace baton::cli
