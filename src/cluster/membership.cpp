#include "cluster/membership.h"

#include <fmt/format.h>

#include "base/error.h"

namespace baton::cluster {

Membership::Membership(const Settings& settings, Folder& folder, Peers& peers)
    : first_voters_(settings.first_voters), folder_(folder), peers_(peers), registry_(settings) {
  registry_.narrow(peers.self().name);
}

RegistryState Membership::consult(const RegistryRequest& request, bool hurry) {
  registry_.set_hurry(hurry);
  if (enrolled_at_ == 0) {
    require_same_cluster(registry_.read());
    enrol();
  }
  RegistryContents contents = registry_.perform(request);
  if (contents.cluster_id.empty()) {
    stay_enrolled(contents);
    contents = found_if_agreed(std::move(contents));
  }
  const bool voter = contains(contents.state.record.voters, peers_.self().name);
  if (roster_.should_read(contents, voter, Clock::now())) {
    contents = registry_.read_all_members();
    roster_.note_read(contents);
  }
  if (contents.cluster_id.empty()) {
    throw RegistryError("etcd does not know this cluster");
  }
  require_same_cluster(contents);
  stay_enrolled(contents);
  peers_.learn(contents);
  return contents.state;
}

void Membership::require_same_cluster(const RegistryContents& contents) {
  if (contents.cluster_id.empty()) {
    return;
  }
  if (contents.generation != registry_.generation()) {
    throw SqlError(sqlstate::kObjectNotInPrerequisiteState,
                   "the cluster's record in etcd was made anew; start this node again");
  }
  // Any election that it took no part in has made another history.
  if (folder_.is_restored() &&
      (contents.state.record.epoch != Epoch{} || contents.state.note.epoch != Epoch{} ||
       !contains(contents.state.record.voters, peers_.self().name))) {
    throw SqlError(sqlstate::kObjectNotInPrerequisiteState,
                   "a restored data folder is only for one of the first voters of a new cluster")
        .with_hint("Give the cluster a new name, and start its other nodes on empty folders.");
  }
  folder_.bind(contents.cluster_id);
}

void Membership::enrol() {
  enrolled_at_ = registry_.enrol(peers_.self()).enrolled_at.at(peers_.self().name);
}

// An entry from before ours is what an etcd that was restored remembers of an earlier process.
void Membership::stay_enrolled(const RegistryContents& contents) {
  const Member& self = peers_.self();
  const auto entry = contents.members.find(self.name);
  if (entry != contents.members.end() && entry->second.incarnation == self.incarnation) {
    return;
  }
  if (entry != contents.members.end() && contents.enrolled_at.at(self.name) > enrolled_at_) {
    throw SqlError(sqlstate::kObjectInUse, "a newer node, at {}:{}, has taken the name \"{}\"",
                   entry->second.host, entry->second.port, self.name);
  }
  enrol();
}

RegistryContents Membership::found_if_agreed(RegistryContents contents) {
  const std::string& name = peers_.self().name;
  const bool has_data = !folder_.cluster_id().empty();
  if (has_data && contents.objector.empty()) {
    contents = registry_.set_objector(name);
  } else if (!has_data && contents.objector == name) {
    contents = registry_.set_objector("");
  }
  if (!has_data && contains(first_voters_, name) && !contains(contents.founders, name)) {
    contents = registry_.add_founder(name);
  }
  if (!contents.cluster_id.empty()) {
    return contents;
  }
  if (!contents.objector.empty()) {
    throw RegistryError(fmt::format(
        "etcd does not know this cluster, though {} does; if it lost its data, run baton recover",
        contents.objector));
  }
  Names awaited = first_voters_;
  std::erase_if(awaited, [&](const auto& voter) { return contains(contents.founders, voter); });
  if (!awaited.empty()) {
    throw RegistryError(
        fmt::format("etcd does not know this cluster, and a new one is waiting for {}",
                    fmt::join(awaited, " and ")));
  }
  return registry_.create();
}

}  // namespace baton::cluster
