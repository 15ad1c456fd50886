// One cluster's keys in etcd, under /baton/<name>/. Not thread-safe.
//
//   id               random, and copied into every data folder
//   generation       random, and new whenever these keys are made again after etcd lost them
//   record           the epoch, the primary and the voters
//   note             a position that was saved
//   placement        which page server keeps which shards, if there are any
//   password         the first superuser's verifier, sealed (password.h)
//   enrolment        random, and new whenever a node enrols
//   members/<name>   the process that holds the name, and where it listens
//   objector         a node that knows of a record, or of a newer one, which etcd lacks;
//                    or "partner/", which has the data and lets only its standby be founded
//   founders/<name>  while there is no record: a first voter that has come with a new folder
#pragma once

#include <cstdint>
#include <map>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "cluster/etcd/etcd_client.h"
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
  Serial serial = 0;
  std::string folder;   // Tells its data folder from any other but a copy.
  std::string machine;  // See machine_behind().
  std::string zone;
  bool never_votes = false;
  ClusterVersion newest_version = kFirstClusterVersion;  // That its release works in.
  bool borrows = false;  // It keeps neither pages nor log, and never votes.

  bool may_vote() const { return !page_server && !never_votes; }
  bool operator==(const Member&) const = default;
};

struct RegistryContents {
  std::string cluster_id;  // Empty if the cluster has not been created.
  RegistryState state;
  std::map<std::string, Member> members;  // Only some, after EtcdRegistry::narrow().
  std::size_t member_count = 0;
  std::map<std::string, std::uint64_t> enrolled_at;  // The revision of each of those.
  std::string last_enrolment;
  Names founders;
  std::string objector;
  std::string password;
  std::map<std::string, std::uint64_t> revisions;  // Of the keys that are not members'.
};

// Each call is one etcd transaction, and returns what etcd holds after it.
//
// Invariant: each write depends on the revision of a key that it changes, so one that arrives twice
// or late undoes no other. If the caller gives none, it is that of this object's last answer.
class EtcdRegistry {
 public:
  explicit EtcdRegistry(const Settings& settings);

  // From now on, of the members only `name` and the voters are read.
  void narrow(std::string name) { narrowed_to_ = std::move(name); }
  void set_hurry(bool hurry) { client_.set_hurry(hurry); }
  void set_persistence(Duration persistence) { client_.set_persistence(persistence); }

  RegistryContents read();
  RegistryContents read_all_members();
  // These two do nothing if the cluster exists, nor does the second while there is an objector.
  RegistryContents add_founder(const std::string& name);
  RegistryContents create();
  // Objects to the record of that revision, or to there being none. An empty name is no objector.
  RegistryContents set_objector(const std::string& name, std::uint64_t revision = 0);
  // For a cluster that has disks already. Replaces the record of that revision, or none for zero.
  RegistryContents recreate(const std::string& cluster_id, const Record& record, Tip note,
                            std::uint64_t revision);
  // Replaces the name's entry of that revision, or none for zero.
  RegistryContents enrol(const Member& member, std::uint64_t revision);
  // Removes the name's entry of that revision.
  RegistryContents strike_off(const std::string& name, std::uint64_t revision);
  RegistryContents set_password(const std::string& sealed);
  // Changes nothing in another generation, and swaps no record while there is an objector.
  RegistryContents perform(const RegistryRequest& request, const std::string& generation);

  // The smallest read, which throws unless etcd has a quorum.
  void probe();

  // One key on its own. A missing one has revision zero. The swap writes only if the key still has
  // that revision. Both throw unless etcd holds the cluster with that id.
  struct Entry {
    std::string value;
    std::uint64_t revision = 0;
  };
  Entry read_key(const std::string& cluster_id, const std::string& name) {
    return swap_key(cluster_id, name, std::nullopt);
  }
  Entry swap_key(const std::string& cluster_id, const std::string& name,
                 const std::optional<Entry>& change);

 private:
  using Writes = std::map<std::string, nlohmann::json>;    // A null deletes its key.
  using Revisions = std::map<std::string, std::uint64_t>;  // Zero for a key that is missing.

  RegistryContents found(const std::string& cluster_id, const Record& record, Tip note,
                         const Revisions& expected);
  // Writes only if those keys have those revisions, and only in `generation` if there is one.
  RegistryContents transact(const Writes& writes, Revisions expected,
                            const std::string& generation = "");
  nlohmann::json reads() const;

  Settings settings_;
  std::string prefix_;
  std::string narrowed_to_;
  Names voters_;         // As last read.
  Revisions revisions_;  // The same.
  EtcdClient client_;
};

}  // namespace baton::cluster
