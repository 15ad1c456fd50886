#include "cluster/recovery/fresh_start.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <condition_variable>

#include "cluster/peers/call.h"
#include "io/devices.h"
#include "io/waiting_disk.h"
#include "replication/leases.h"
#include "runtime/restart.h"
#include "runtime/thread.h"

namespace baton::cluster {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kMarginBytes = io::WaitingDisk::kMarginBytes;
constexpr Duration kLookInterval = 1s;
// Room may come back by itself. While a snapshot is open, it is given as long as a lease.
constexpr Duration kShortestWait = 5s;

}  // namespace

bool is_copy_smaller(const Inventory& own, std::uint64_t room, const std::vector<Inventory>& peers,
                     std::optional<std::uint64_t> log_room) {
  if (std::ranges::none_of(peers, &Inventory::leads)) {
    return false;
  }
  std::uint64_t folder = 0;  // Any voter may be the one to send it.
  std::uint64_t lodged = 0;
  std::uint64_t shards = 0;
  for (const Inventory& peer : peers) {
    if (peer.sound && peer.shards != pages::ShardSet::kNone) {
      shards = std::max(shards, peer.page_bytes / count(peer.shards) * count(own.shards));
    } else if (peer.leads || (peer.sound && !peer.page_server)) {
      folder = std::max(folder, peer.page_bytes + (log_room ? 0 : peer.log_bytes));
      lodged = std::max(lodged, log_room ? peer.log_bytes : 0);
    }
  }
  const std::uint64_t copy = folder + shards;
  return copy + lodged + kMarginBytes <= own.page_bytes + own.log_bytes &&
         copy + 2 * kMarginBytes <= room && (!log_room || lodged + 2 * kMarginBytes <= *log_room);
}

// A better log has every commit that this node may have helped to save.
bool is_log_on_two_voters(const KnownPast& own, const std::vector<Inventory>& peers) {
  return std::ranges::count_if(peers, [&](const Inventory& peer) {
           return peer.sound && !peer.page_server &&
                  Tip{peer.durable.last_epoch(), peer.durable.end} >= own.tip() &&
                  !own.goes_beyond(peer.durable) && !own.was_given_up_by(peer.durable);
         }) >= 2;
}

bool are_shards_on_two_others(pages::ShardSet own, const std::vector<Inventory>& peers) {
  pages::ShardSet once{};
  pages::ShardSet twice{};
  for (const Inventory& peer : peers) {
    if (peer.sound) {
      twice = twice | (once & peer.shards);
      once = once | peer.shards;
    }
  }
  return own - twice == pages::ShardSet::kNone;
}

FreshStart::FreshStart(RoleState& role_state, StoreKeeper& keeper, Following& following,
                       Peers& peers, PageService& pages)
    : role_state_(role_state),
      keeper_(keeper),
      following_(following),
      peers_(peers),
      pages_(pages),
      thread_([this](const std::stop_token& stop) { watch(stop); }) {}

Inventory FreshStart::take_inventory() {
  const pages::FolderBytes files = pages::measure_folder(keeper_.storage_options().dir);
  Inventory inventory{
      .page_server = peers_.self().page_server, .page_bytes = files.pages, .log_bytes = files.log};
  keeper_.with_store([&](txn::Store& store) {
    log::Log& log = store.log();
    const Lsn redo = store.storage().last_checkpoint().redo;
    const Lsn needed = std::min(redo, log.kept_for_consumers().value_or(redo));
    inventory.log_bytes = log.appended() - std::max(needed, log.oldest());
    const pages::Holdings& holdings = store.storage().holdings();
    inventory.shards = inventory.page_server ? holdings.held() : pages::ShardSet::kNone;
    const bool is_damaged = keeper_.is_damaged() || !holdings.lost_pages().empty();
    const RoleLock lock(role_state_);
    inventory.sound =
        role_state_.trusted && !is_damaged && !keeper_.storage_options().disk->is_out_of_room();
    inventory.leads = role_state_.duty.lead || (inventory.sound && following_.connected() &&
                                                is_abroad(role_state_.duty.follow));
    const Lsn durable = log.durable();
    inventory.durable = log.history().before(durable);
  });
  return inventory;
}

void FreshStart::watch(const std::stop_token& stop) {
  runtime::describe_thread("fresh start");
  const io::Disk& disk = *keeper_.storage_options().disk;
  std::mutex mutex;
  std::condition_variable_any stopped;
  std::unique_lock lock(mutex);
  for (Deadline had_room = Clock::now();
       !stopped.wait_for(lock, stop, kLookInterval, [&] { return stop.stop_requested(); });) {
    if (!disk.is_out_of_room()) {
      had_room = Clock::now();
      continue;
    }
    try {
      if (Clock::now() > had_room + (has_readers() ? replication::kLeaseLength : kShortestWait)) {
        consider();
      }
    } catch (const std::exception& error) {
      spdlog::debug("this node keeps its data for now: {}", error.what());
    }
  }
}

bool FreshStart::has_readers() {
  bool found = false;
  keeper_.with_store([&](txn::Store& store) {
    found = !store.horizon_holders(txn::Store::Count::kRough).empty();
  });
  return found;
}

std::vector<Inventory> FreshStart::ask_peers() {
  RoleLock lock(role_state_);
  const Names voters = role_state_.voters;
  lock.unlock();
  std::vector<Member> asked = peers_.find_others(peers_.other_members());
  std::erase_if(asked, [&](const Member& peer) {
    return !contains(voters, peer.name) && !(peer.page_server && peers_.self().page_server);
  });
  return ask_each(asked, [this](const Member& peer) -> Inventory {
    try {
      return ask({peer.host, peer.peer_port}, peers_.secret(),
                 {.purpose = Purpose::kInventory, .to = peer.name}, after(kSilenceLimit));
    } catch (const runtime::NetworkError&) {
      return {};
    }
  });
}

void FreshStart::consider() {
  const pages::StorageOptions& folder = keeper_.storage_options();
  const std::vector<Inventory> peers = ask_peers();
  const auto [page_bytes, log_bytes] = pages::measure_folder(folder.dir);
  const Inventory own = take_inventory();
  const std::vector<std::filesystem::path> devices = io::devices_of(folder.dir);
  const auto log_room = devices.size() > 1
                            ? std::optional(io::free_bytes_at(devices.back()) + log_bytes)
                            : std::nullopt;
  const std::uint64_t room =
      io::free_bytes_at(folder.dir) + page_bytes + (log_room ? 0 : log_bytes);
  if (!is_copy_smaller(own, room, peers, log_room) ||
      !are_shards_on_two_others(own.shards, peers)) {
    return;
  }
  // It may have all the log and only lack room to replay it. Then none is ahead until the next
  // write. Those two others are sound, so they are not counting on this node.
  const txn::Store* spared = nullptr;
  keeper_.with_store([&](txn::Store& store) {
    spared = pages_.may_discard(&store, PageService::Holders::kLevel) ? &store : nullptr;
  });
  role_state_.update([&]() REQUIRES_ROLE_LOCK {
    const auto may_give_up = [&]() REQUIRES_ROLE_LOCK {
      return keeper_.store() == nullptr
                 ? pages::inspect_folder(folder) == pages::FolderState::kPartialCopy
                 : keeper_.store() == spared && is_log_on_two_voters(following_.tell_past(), peers);
    };
    if (role_state_.stopping || role_state_.duty.follow.empty() ||
        role_state_.orders->duty.follow.empty() || !folder.disk->is_out_of_room() ||
        !may_give_up()) {
      return;
    }
    following_.hang_up();
    if (may_give_up()) {  // Only now can it acknowledge no more.
      spdlog::warn("this node has no room to catch up, so it restarts and takes a smaller copy");
      pages::give_up_folder(folder);
      runtime::restart_process();  // The store cannot close while its writes wait for room.
    }
  });
}

}  // namespace baton::cluster
