// A follower that has run out of room cannot replay as far as the drop that would give it some. So
// once a copy would be much smaller than what it must keep, and would fit, it gives its folder up.
//
// Invariant: it does so only while two others have all its log, and two each of its pages. One is
// not enough, since that may have damage which nobody has read yet.
#pragma once

#include <cstdint>
#include <optional>
#include <thread>
#include <vector>

#include "cluster/roles/following.h"
#include "cluster/roles/role_state.h"
#include "cluster/roles/store_keeper.h"
#include "pages/shards.h"

namespace baton::cluster {

// What a node's disk holds.
struct Inventory {
  // Trusted, with no known damage and not out of room, so it is not about to give its own data up.
  bool sound = false;
  bool leads = false;  // In a standby: it is sound, and takes the other region's log.
  bool page_server = false;
  log::History durable;
  std::uint64_t page_bytes = 0;
  pages::ShardSet shards{};     // Of a page server.
  std::uint64_t log_bytes = 0;  // That a start, or a slot, needs.
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Inventory, sound, leads, page_server, durable, page_bytes,
                                   shards, log_bytes)

// Whether a node that has `own`, and `room` bytes with an empty folder, would do better with a
// copy. `log_room` is that of a device for the log, if it has one.
bool is_copy_smaller(const Inventory& own, std::uint64_t room, const std::vector<Inventory>& peers,
                     std::optional<std::uint64_t> log_room = {});
bool is_log_on_two_voters(const KnownPast& own, const std::vector<Inventory>& peers);
bool are_shards_on_two_others(pages::ShardSet own, const std::vector<Inventory>& peers);

// Has a thread of its own, since the role runner's may be waiting for room.
class FreshStart {
 public:
  FreshStart(RoleState& role_state, StoreKeeper& keeper, Following& following, Peers& peers,
             PageService& pages);

  // For any thread.
  Inventory take_inventory();

 private:
  void watch(const std::stop_token& stop);
  bool has_readers();
  std::vector<Inventory> ask_peers();
  void consider();

  RoleState& role_state_;
  StoreKeeper& keeper_;
  Following& following_;
  Peers& peers_;
  PageService& pages_;
  std::jthread thread_;
};

}  // namespace baton::cluster
