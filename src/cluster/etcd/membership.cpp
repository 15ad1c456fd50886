#include "cluster/etcd/membership.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/error.h"
#include "base/forms.h"
#include "cluster/protocol/region.h"

namespace baton::cluster {

namespace {

// Running nodes ask etcd every second, and a call to an endpoint that is gone can take two.
constexpr Duration kFoundingDelay = std::chrono::seconds(3);
constexpr std::size_t kMostForgotten = 2048;

// Serials need no clock while etcd or the folder remembers the last. If neither does, running peers
// still might, and the time of day is then the best guess at a higher one.
Serial serial_after(Serial last) {
  const auto now = std::chrono::system_clock::now().time_since_epoch();
  return std::max<std::int64_t>(static_cast<std::int64_t>(last) + 1,
                                now / std::chrono::milliseconds(1));
}

std::uint64_t revision_of_entry(const RegistryContents& contents, const std::string& name) {
  return contents.enrolled_at.contains(name) ? contents.enrolled_at.at(name) : 0;
}

Member entry_of(const RegistryContents& contents, const std::string& name) {
  return contents.members.contains(name) ? contents.members.at(name) : Member{};
}

}  // namespace

Membership::Membership(const Settings& settings, Folder& folder, Memory& memory, Peers& peers,
                       SharedPassword& password, ReceiptBook& receipts)
    : first_voters_(settings.first_voters),
      standby_of_(settings.standby_of.name),
      folder_(folder),
      memory_(memory),
      peers_(peers),
      password_(password),
      receipts_(receipts),
      registry_(settings) {
  registry_.narrow(peers.self().name);
}

RegistryState Membership::consult(const RegistryRequest& request, bool hurry) {
  registry_.set_hurry(hurry);
  while (serial_ == 0) {
    const RegistryContents contents = registry_.read();
    require_same_cluster(contents);
    require_fit_for_role(contents.state.record);
    take_name(contents);
  }
  if (request.note && !request.record) {  // Before the new note hides it.
    require_own_note(registry_.read().state);
  }
  noted_ = std::max(noted_, request.note.value_or(Tip{}));
  RegistryContents contents = registry_.perform(request, generation_);
  require_own_note(contents.state);
  const bool may_lack_members = contents.cluster_id.empty() || !contents.objector.empty() ||
                                is_behind(contents.state.record, request.known) ||
                                is_remade(contents.state.record, contents.state.note);
  // It may lose them again before it has a working record, along with this node's own entry.
  const bool is_enrolled =
      entry_of(contents, peers_.self().name).incarnation == peers_.self().incarnation;
  if (may_lack_members && !(has_brought_members_back_ && is_enrolled)) {
    require_same_cluster(contents);
    bring_members_back();
  }
  has_brought_members_back_ = may_lack_members;
  if (may_lack_members && !forgotten_.empty()) {
    require_same_cluster(contents);
    strike_forgotten_off(registry_.read_all_members());
  }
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
  RegistryState& state = contents.state;
  if (!contents.objector.empty() || is_behind(state.record, request.known)) {
    return object_to(contents);
  }
  if (!generation_.empty() && generation_ != state.record.generation) {
    throw SqlError(sqlstate::kObjectNotInPrerequisiteState,
                   "the cluster's record in etcd was made anew; start this node again");
  }
  require_fit_for_role(state.record);
  generation_ = state.record.generation;
  memory_.keep(state.record);
  if (const std::optional<std::string> newer = password_.reconcile(contents.password)) {
    registry_.set_password(*newer);
  }
  peers_.learn(contents);
  if (!may_lack_members) {
    strike_forgotten_off(contents);
    remember_members(state.record.voters);
  }
  state.serial = serial_;
  for (const std::string& name : state.record.voters) {
    state.holders[name] = entry_of(contents, name).serial;
  }
  return state;
}

// Only a voter reads every change to the list, so any other might bring forgotten members back. The
// entries name no process, and have a serial below the last one's. So whichever runs takes its name
// at once, and inherits no receipt.
void Membership::remember_members(const Names& voters) {
  const std::map<std::string, Member> members = peers_.members();
  const bool votes = contains(voters, peers_.self().name);
  for (const Member& member : std::exchange(voteless_, {})) {
    if (votes && !members.contains(member.name)) {
      forgotten_[member.name] = member.serial;
    }
  }
  for (auto [name, member] : members) {
    if (is_forgotten(member)) {
      continue;
    }
    forgotten_.erase(name);
    if (votes && !contains(voters, name)) {
      member.serial -= std::exchange(member.incarnation, {}) != Incarnation{} ? 1 : 0;
      voteless_.push_back(std::move(member));
    }
  }
  while (forgotten_.size() > kMostForgotten) {
    forgotten_.erase(std::ranges::min_element(forgotten_, {}, &Holders::value_type::second));
  }
  memory_.keep_members(voteless_, forgotten_);
}

bool Membership::is_forgotten(const Member& member) const {
  const auto forgotten = forgotten_.find(member.name);
  return member.incarnation == Incarnation{} && forgotten != forgotten_.end() &&
         member.serial <= forgotten->second;
}

// A voter that was down for `baton forget` brings those back too.
void Membership::strike_forgotten_off(const RegistryContents& contents) {
  for (const auto& [name, member] : contents.members) {
    if (is_forgotten(member)) {
      registry_.strike_off(name, revision_of_entry(contents, name));
    }
  }
}

// One that is down may have the only copy of some commits, and needs log kept for it.
void Membership::bring_members_back() {
  for (const Member& member : voteless_) {
    registry_.enrol(member, 0);
  }
}

// Only an epoch's primary writes notes of that epoch.
void Membership::require_own_note(const RegistryState& state) const {
  if (state.record.incarnation == peers_.self().incarnation &&
      state.note.epoch == state.record.epoch && state.note > noted_) {
    throw SqlError(sqlstate::kObjectNotInPrerequisiteState,
                   "this primary has saved commits that it no longer has, as when a machine is put "
                   "back with its memory; start it again, and see baton status");
  }
}

// The objection stops nodes that know no better from joining or electing by that record.
RegistryState Membership::object_to(const RegistryContents& contents) {
  roster_ = {};  // Its members were not learnt.
  if (contents.objector.empty()) {
    registry_.set_objector(peers_.self().name, contents.state.record.revision);
  }
  return {.went_back = true};
}

void Membership::require_same_cluster(const RegistryContents& contents) {
  if (contents.cluster_id.empty()) {
    return;
  }
  if (!generation_.empty() && contents.cluster_id != folder_.cluster_id()) {
    roster_ = {};
    throw RegistryError("etcd has lost this cluster, and holds another of the same name");
  }
  // Any election that it took no part in has made another history. A page server's
  // folder has none of its own.
  if (folder_.is_restored() && !peers_.self().page_server &&
      (contents.state.record.epoch != Epoch{} || contents.state.note.epoch != Epoch{} ||
       !contains(contents.state.record.voters, peers_.self().name))) {
    throw SqlError(sqlstate::kObjectNotInPrerequisiteState,
                   "a restored data folder is only for one of the first voters of a new cluster")
        .with_hint("Give the cluster a new name, and start its other nodes on empty folders.");
  }
  folder_.bind(contents.cluster_id);
}

void Membership::require_fit_for_role(const Record& record) const {
  require_supported(record.version);
  // An earlier release would have other nodes copy it, and could not start it without a copy.
  if (peers_.self().borrows && record.revision != 0 &&
      !admits(record.version, NewForm::kBorrowingReplicas)) {
    throw SqlError(sqlstate::kFeatureNotSupported,
                   "a borrowing replica needs cluster version {}, and this cluster has {}; finish "
                   "its upgrade first",
                   raw(version_of(NewForm::kBorrowingReplicas)), raw(record.version));
  }
  if (peers_.self().never_votes && contains(record.voters, peers_.self().name)) {
    throw SqlError(
        sqlstate::kConfigFileError,
        "{} is a voter, but has {}; leave it stopped until a replica has taken its place",
        peers_.self().name, peers_.self().borrows ? "borrowing" : "never_votes");
  }
  if (peers_.self().page_server && contains(record.voters, peers_.self().name)) {
    throw SqlError(sqlstate::kConfigFileError,
                   "{} is a voter, which a page server cannot be; give it another name, or wait "
                   "until a replica has taken its place",
                   peers_.self().name);
  }
}

// A new folder takes the name, and so does any on the holder's own address. One that has been
// succeeded elsewhere is that of a machine which was replaced.
void Membership::take_name(const RegistryContents& contents) {
  Member self = peers_.self();
  const Recollection& past = memory_.at_start();
  Member holder = entry_of(contents, self.name);
  if (holder.incarnation != self.incarnation) {
    const bool elsewhere =
        holder.host != self.host || holder.port != self.port || holder.machine != self.machine;
    if (past.serial != 0 && holder.serial > past.serial && holder.folder != past.folder &&
        elsewhere) {
      yield_to(holder);
    }
    self.serial = serial_after(std::max(holder.serial, past.serial));
    memory_.keep(self.serial);
    receipts_.succeed(holder);
    holder = entry_of(registry_.enrol(self, revision_of_entry(contents, self.name)), self.name);
  }
  if (holder.incarnation == self.incarnation) {
    serial_ = holder.serial;
    peers_.set_serial(serial_);
  }
}

// An entry with a lower serial is what an etcd that was restored remembers of an earlier process.
void Membership::stay_enrolled(const RegistryContents& contents) {
  const Member self = peers_.enrolled_self();
  const Member holder = entry_of(contents, self.name);
  if (holder.incarnation == self.incarnation) {
    return;
  }
  if (holder.serial >= serial_) {
    yield_to(holder);
  }
  registry_.enrol(self, revision_of_entry(contents, self.name));
}

void Membership::yield_to(const Member& holder) {
  memory_.give_up_name(holder.serial,
                       fmt::format("a newer node, at {}:{}, has taken the name \"{}\"", holder.host,
                                   holder.port, holder.name));
}

RegistryContents Membership::found_if_agreed(RegistryContents contents) {
  const std::string& name = peers_.self().name;
  const Deadline due = std::exchange(founding_at_, std::nullopt).value_or(after(kFoundingDelay));
  const bool has_data = !folder_.cluster_id().empty();
  if (has_data && (contents.objector.empty() || is_abroad(contents.objector))) {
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
  if (is_abroad(contents.objector)) {
    if (const std::string partner = cluster_of(contents.objector); partner != standby_of_) {
      throw RegistryError(fmt::format(
          "etcd does not know this cluster, and its partner, {}, has its data; it can be made anew "
          "only as that one's standby, with cluster.standby_of",
          partner));
    }
  } else if (!contents.objector.empty()) {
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
  if (Clock::now() < due) {
    founding_at_ = due;
    throw RegistryError("etcd does not know this cluster, and a new one is about to be founded");
  }
  return registry_.create();
}

}  // namespace baton::cluster
