// One cluster's keys in etcd, under /baton/<name>/. Not thread-safe.
//
//   id               random, and copied into every data folder
//   generation       random, and new whenever these keys are made again after etcd lost them
//   record           the epoch, the primary and the voters
//   note             a position that was saved
//   placement        which page server keeps which shards, if there are any
//   enrolment        random, and new whenever a node enrols
//   members/<name>   where a node's newest process listens
//
// and while there is no record:
//
//   founders/<name>  a first voter that has come with a new folder
//   objector         a node that has come with data
#pragma once

#include <cstdint>
#include <map>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "cluster/etcd_client.h"
#include "cluster/protocol/types.h"
#include "cluster/settings.h"

namespace baton::cluster {

struct Member {
  std::string name;
  Incarnation incarnation{};
  std::string host;
  std::uint16_t port = 0;
  std::uint16_t peer_port = 0;
  bool page_server = false;
};

struct RegistryContents {
  std::string cluster_id;  // Empty if the cluster has not been created.
  std::string generation;
  RegistryState state;
  std::map<std::string, Member> members;  // Only some, after Registry::narrow().
  std::size_t member_count = 0;
  std::map<std::string, std::uint64_t> enrolled_at;  // The revision of each of those.
  std::string last_enrolment;
  Names founders;
  std::string objector;
};

// Each call is one etcd transaction that is safe to repeat, and returns what etcd holds after it.
class Registry {
 public:
  explicit Registry(const Settings& settings);

  // The first that this object saw.
  const std::string& generation() const { return generation_; }

  // From now on, of the members only `name` and the voters are read.
  void narrow(std::string name) { narrowed_to_ = std::move(name); }
  void set_hurry(bool hurry) { client_.set_hurry(hurry); }

  RegistryContents read();
  RegistryContents read_all_members();
  // These three do nothing if the cluster exists. An empty name is no objector.
  RegistryContents add_founder(const std::string& name);
  RegistryContents set_objector(const std::string& name);
  RegistryContents create();
  // For a cluster that has disks already. Replaces the record of that revision, or none for zero.
  RegistryContents recreate(const std::string& cluster_id, const Names& voters,
                            std::uint64_t revision);
  RegistryContents enrol(const Member& member);
  RegistryContents strike_off(const std::string& name);
  // Changes nothing in a generation other than the first that this object saw.
  RegistryContents perform(const RegistryRequest& request);

  // One key on its own. A missing one has revision zero. The swap writes only if the key still has
  // that revision. Both throw if the key has gone back since this object last saw it.
  struct Entry {
    std::string value;
    std::uint64_t revision = 0;
  };
  Entry read_key(const std::string& name) { return swap_key(name, std::nullopt); }
  Entry swap_key(const std::string& name, const std::optional<Entry>& change);

 private:
  using Writes = std::map<std::string, nlohmann::json>;  // A null deletes its key.

  RegistryContents found(const std::string& cluster_id, const Names& voters, Tip note,
                         std::uint64_t revision);
  // With a `revision`, writes only if the record has it.
  RegistryContents transact(const Writes& writes, std::optional<std::uint64_t> revision);
  nlohmann::json reads() const;

  Settings settings_;
  std::string prefix_;
  std::string generation_;
  std::string narrowed_to_;
  Names voters_;                                    // As last read.
  std::map<std::string, std::uint64_t> revisions_;  // Of single keys, as last read.
  EtcdClient client_;
};

}  // namespace baton::cluster
