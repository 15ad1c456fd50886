#include "cluster/peers/older_peers.h"

#include <fmt/format.h>

#include <thread>

#include "base/error.h"
#include "cluster/peers/peers.h"
#include "cluster/recovery/memory.h"
#include "log/control.h"
#include "pages/folder.h"

namespace baton::cluster {
namespace {

enum class Presence : std::uint8_t { kNoObstacle, kSilent, kTooOld };

bool speaks(const Member& peer, const replication::Secret& secret, Deadline deadline,
            replication::Protocols protocols) try {
  Peers::connect(peer).authenticate(replication::Channel::Side::kDialer, secret, deadline,
                                    protocols);
  return true;
} catch (const replication::NoCommonProtocol&) {
  return false;
}

// A release serves at the cluster versions whose protocols it speaks. A paused process still takes
// connections.
Presence presence_of(const Member& peer, const replication::Secret& secret, bool is_old_cluster) {
  const Deadline deadline = after(kSilenceLimit);
  try {
    if (!speaks(peer, secret, deadline, {}) ||
        (is_old_cluster && speaks(peer, secret, deadline, {0, raw(kThisRelease.oldest) - 1U}))) {
      return Presence::kTooOld;
    }
  } catch (const runtime::NetworkError&) {
    return Clock::now() >= deadline ? Presence::kSilent : Presence::kNoObstacle;
  }
  return Presence::kNoObstacle;
}

SqlError conversion_refused(const std::string& why) {
  return {sqlstate::kObjectNotInPrerequisiteState,
          "this release would convert the data folder for good, but {}. Nothing was changed. Stop "
          "every node before you start any on this release, or start the earlier one here again",
          why};
}

}  // namespace

void require_no_older_peer(const Settings& settings, const std::string& name,
                           const std::filesystem::path& dir) {
  using namespace std::chrono_literals;
  // A new folder has nothing to lose, so it is kept back by no doubt.
  const bool is_new = pages::inspect_folder({.dir = dir}) == pages::FolderState::kEmpty;
  const bool has_old_log = log::ControlFile::is_of_earlier_release(io::system_disk(), dir / "log");
  if (!is_new && !has_old_log && !Memory::is_of_earlier_release(dir)) {
    return;
  }
  std::string doubt;
  for (const Deadline end = after(15s); Clock::now() < end; std::this_thread::sleep_for(200ms)) {
    std::vector<Member> others;
    bool is_old_cluster = false;
    try {
      const RegistryContents contents = EtcdRegistry(settings).read();
      const RegistryState& state = contents.state;
      // A record that an operator has made again starts at the first version, whatever the log's.
      is_old_cluster = state.record.version < kThisRelease.oldest &&
                       (has_old_log || !is_remade(state.record, state.note));
      for (const auto& [other, member] : contents.members) {
        if (other != name) {
          others.push_back(member);
        }
      }
    } catch (const RegistryError& error) {
      if (is_new) {
        return;
      }
      doubt = fmt::format("etcd does not say who its peers are: {}", error.what());
      continue;
    }
    const std::vector<Presence> found = ask_each(others, [&](const Member& peer) {
      return presence_of(peer, settings.secret, is_old_cluster);
    });
    const auto worst = std::ranges::max_element(found);
    if (worst == found.end() || *worst <= (is_new ? Presence::kSilent : Presence::kNoObstacle)) {
      return;
    }
    const std::string& peer = others[worst - found.begin()].name;
    if (*worst == Presence::kTooOld) {
      throw conversion_refused(
          fmt::format("{} runs a release that it cannot talk to at this cluster version", peer));
    }
    doubt = fmt::format("{} is running and does not say on which release", peer);
  }
  throw conversion_refused(doubt);
}

}  // namespace baton::cluster
