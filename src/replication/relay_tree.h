// The primary's picture of who feeds whom, and its choice of a parent for each replica that asks.
// It does no I/O and reads no clock. Not thread-safe.
//
// Nothing but speed depends on the picture being right. A replica whose parent fails it asks again,
// a relay refuses more children than it may have, and a loop starves of pulses and falls apart.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/clock.h"
#include "replication/messages.h"

namespace baton::replication {

// The primary feeds its voters and this many roots, which are also the candidates for a dead
// voter's place. So replicas that cannot vote get root places of their own. While roots lag, there
// may be up to twice as many, and one that has not lagged there takes the place of one that does.
// With several zones each has one root, so the log enters it once.
inline constexpr std::size_t kRoots = 2;
inline constexpr std::size_t kFanOut = 8;
// The primary keeps pace with its page servers, so the busiest machine on the way to one sets the
// speed of a load. Those links are spread this thinly.
inline constexpr std::size_t kPageServerFanOut = 2;
// Beyond its children, a node feeds this many that copy its pages or catch up on old log.
inline constexpr std::size_t kGuests = 2;
// A replica that says nothing for this long has lost its place.
inline constexpr Duration kQuietLimit = std::chrono::milliseconds(1500);
// A relay that is cut off or behind for this long sends its children away. That is longer than it
// takes to notice a silent parent and find another, so that a subtree can move whole.
inline constexpr Duration kStaleLimit = std::chrono::milliseconds(3500);
// A replica is ready for this long after a batch that made it level.
inline constexpr Duration kLevelLifetime = std::chrono::seconds(1);

class RelayTree {
 public:
  struct Place {
    std::uint64_t placement = 0;
    Peer relay;  // It has no name if the parent is the primary.
    bool copy = false;
    bool guest = false;
  };
  struct Primary {
    Lsn oldest{};
    std::size_t guests = 0;
  };
  struct Entry {
    Peer peer;
    std::string relay;  // Empty for the primary.
    bool voter = false;
    Standing standing;
  };

  explicit RelayTree(Deadline now) : born_(now) {}

  // These take log from the primary itself, and feed nobody but guests.
  void set_voters(std::vector<std::string> voters) { voters_ = std::move(voters); }

  // `from` is where the replica needs log from, or nothing if no log can help it. Returns nothing
  // if it must wait.
  std::optional<Place> place(const Peer& replica, std::optional<Lsn> from, const Primary& primary,
                             Deadline now);
  // Returns false if it is a root too many, and should be sent to ask again.
  bool hear(const Standing& standing, Deadline now);
  // The primary's own stream to that replica has ended.
  void lose(const std::string& name, std::uint64_t placement);

  // How long a replica without a place should wait, so that all together ask at a bounded rate.
  Duration pause(const std::string& name, Deadline now) const;
  // Replicas whose round trips have become long, though their parents' have not. They keep up, but
  // all below them lag, so they are told to count as behind. None, if there is no better way.
  std::vector<std::string> slow(Deadline now) const;
  // How many have asked for a place.
  std::size_t size() const { return nodes_.size(); }
  // The replicas that are reporting, by name.
  std::vector<Entry> entries(Deadline now) const;

 private:
  struct Node {
    Peer peer;
    std::size_t host = 0;    // The same number for the same address.
    Node* parent = nullptr;  // Null for the primary.
    std::uint64_t placement = 0;
    bool guest = false;
    Deadline placed{};
    Deadline present_until{};
    Deadline healthy_until{};
    std::optional<Standing> standing;  // Since it was placed.
    // A child has left it since it last reported, so it may be dead.
    bool doubted = false;
    bool lagged_as_root = false;  // And has not been ready since.
    std::size_t guests_sent = 0;  // Since it last reported.
    std::deque<const Node*> failed_parents;
    Duration best_round_trip = std::chrono::hours(1);
    std::optional<Deadline> slow_since;
    // Worked out afresh for each choice.
    std::size_t children = 0;
  };
  struct Path {
    std::size_t depth = 0;
    bool lags = false;
  };
  struct Roots {
    std::size_t all = 0;
    std::size_t healthy = 0;
    std::size_t wanted = kRoots;
  };
  struct Choice {
    Node* parent = nullptr;
    bool copy = false;
    bool guest = false;
  };

  bool is_voter(const Node& node) const;
  static void note_round_trip(Node& node, Duration time, Deadline now);
  void take_out(Node& node);
  std::optional<Choice> choose(const Node& node, std::optional<Lsn> from, const Primary& primary,
                               Deadline now);
  std::optional<Choice> choose_source(const Node& node, bool primary_has_room, Deadline now);
  Node* choose_host(const Node& node, Lsn from, Deadline now);
  bool is_root(const Node& node, Deadline now) const;
  // Those of that replica's kind and zone.
  Roots count_roots(const Peer& like, Deadline now) const;
  static std::optional<Path> path_to(const Node& node, Deadline now);
  Node* best_parent(const Node& node, Lsn from, Deadline now);
  bool neighbour_is_arriving(const Node& node, Deadline now) const;
  bool may_feed(const Node& parent, const Node& child) const;
  // The log crosses to a standby once, so the tree of its borrowers begins below its own nodes.
  static bool can_be_root_below(const Node& parent, const Node& child);
  bool anyone_keeps(const Node& node, Lsn from, Deadline now) const;

  const Deadline born_;
  std::vector<std::string> voters_;
  std::map<std::string, Node> nodes_;  // Never erased, since they point at each other.
  std::map<std::string, std::size_t> hosts_;
  std::uint64_t placements_ = 0;
};

}  // namespace baton::replication
