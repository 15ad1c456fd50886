// `baton recover`, as admin.h describes it.
#include <fmt/format.h>

#include <algorithm>
#include <optional>
#include <random>
#include <set>
#include <thread>

#include "base/forms.h"
#include "cluster/folder.h"
#include "cluster/protocol/quorum.h"
#include "cluster/protocol/region.h"
#include "cluster/protocol/unproven_starts.h"
#include "cluster/recovery/known_past.h"
#include "server/admin.h"
#include "server/admin_calls.h"
#include "server/hearing.h"
#include "txn/id_jumps.h"

namespace baton::server {
namespace {

using cluster::contains;
using cluster::KnownPast;
using cluster::Names;
using cluster::Purpose;
using cluster::RegistryContents;
using namespace std::chrono_literals;

constexpr Duration kPollInterval = 50ms;
constexpr Duration kEnrolmentLimit = 5s;
constexpr Duration kElectionLimit = 10s;
// Longer than a node stays a candidate.
constexpr Duration kAftermath = 5s;

const KnownPast* find(const std::vector<KnownPast>& nodes, const std::string& name) {
  const auto found = std::ranges::find(nodes, name, &KnownPast::name);
  return found == nodes.end() ? nullptr : &*found;
}

// Of two that have the same turn, a standby has seen more.
cluster::Region latest_region(cluster::Region region, const std::vector<KnownPast>& nodes) {
  const auto age = [](const cluster::Region& of) {
    return std::tuple(of.turn, of.part == cluster::Part::kStandby, !of.partner.name.empty(),
                      of.part == cluster::Part::kInCharge, of.is_leased, of.partners_epoch);
  };
  for (const KnownPast& node : nodes) {
    region = age(node.record.region) > age(region) ? node.record.region : region;
  }
  return region;
}

}  // namespace

// ---- Making the record again ----

// A node that is down may have known later epochs. The step is random, since it may also have known
// the result of an earlier try. It may have known of a skip of transaction IDs too, so those go
// on from the calendar's.
cluster::Record record_after(const cluster::Record& in_etcd, const std::vector<KnownPast>& nodes,
                             const Names& voters) {
  Epoch last = std::max(last_used(in_etcd), in_etcd.region.partners_epoch);
  std::uint64_t lead = in_etcd.id_lead;
  TxnId mark = in_etcd.id_mark;
  ClusterVersion version = in_etcd.version;
  cluster::Record next{.primary = voters.front(), .voters = voters, .unproven = in_etcd.unproven};
  bool a_voter_remembers = false;
  for (const KnownPast& node : nodes) {
    last = std::max({last, last_used(node.record), node.tip().epoch});
    lead = std::max(lead, node.record.id_lead);
    mark = std::max(mark, node.record.id_mark);
    version = std::max(version, node.record.version);
    a_voter_remembers |= contains(voters, node.name) && node.record.revision != 0;
    for (const cluster::UnprovenStart& start : node.record.unproven) {
      add_unproven_start(next.unproven, start);
    }
  }
  // A cluster's first record has no version yet, and a node may remember none at all.
  version = version < kThisRelease.oldest ? kThisRelease.newest : version;
  const txn::WallTime now = txn::WallTime::clock::now();
  const bool has_mark = admits(version, NewForm::kIdMark);
  std::random_device random;
  next.spent =
      Epoch{raw(last) + std::uniform_int_distribution(cluster::kFewestEpochsSkipped,
                                                      cluster::kMostEpochsSkipped)(random)};
  next.id_lead = txn::lead_of_new_record(lead, last, txn::HasMark{has_mark}, now);
  next.id_mark = has_mark ? std::max(mark, txn::calendar_id(now)) : mark;
  // Then they may have opened on any log since the other nodes last heard from them.
  if (!a_voter_remembers && admits(version, NewForm::kUnprovenStarts)) {
    add_unproven_start(next.unproven, {.epoch = next.spent});
  }
  next.region = latest_region(in_etcd.region, nodes);
  return next;
}

namespace {

// Returns those whose logs now count as empty.
Names pass_over_given_up(const cluster::Record& record, std::vector<KnownPast>& nodes) {
  Names given_up = given_up_by(record, nodes);
  for (KnownPast& node : nodes) {
    if (contains(given_up, node.name)) {
      node = {.name = node.name, .fetching = node.fetching};
    }
  }
  return given_up;
}

// The least note says that the cluster has opened before, so that an empty disk counts as one. Log
// that no voter can offer goes in too, since the new record ends the node that has it, and the
// election may come before that is back.
cluster::Tip note_after(const std::vector<KnownPast>& nodes, const Names& voters) {
  cluster::Tip saved;
  cluster::Tip offered;
  for (const KnownPast& node : nodes) {
    saved = std::max(saved, node.on_disk().saved_tip());
    offered = contains(voters, node.name) ? std::max(offered, node.tip()) : offered;
  }
  return std::max({.epoch = Epoch{1}}, saved > offered ? saved : cluster::Tip{});
}

void require_last_voters(const Config& config, const Names& named,
                         const std::vector<KnownPast>& nodes) {
  const KnownPast* newest = nullptr;
  for (const KnownPast& node : nodes) {
    if (node.record.revision != 0 &&
        (newest == nullptr || is_behind(newest->record, node.record))) {
      newest = &node;
    }
  }
  const std::string remembered =
      newest == nullptr
          ? ""
          : fmt::format("; {} remembers {}", newest->name, fmt::join(newest->record.voters, ","));
  const std::size_t wanted = config.cluster->first_voters.size();
  if (std::set(named.begin(), named.end()).size() != wanted || named.size() != wanted) {
    throw refusal("etcd has lost the record of cluster \"{}\": name all {} of its last voters{}",
                  config.cluster->name, wanted, remembered);
  }
  for (const std::string& voter : newest == nullptr ? Names{} : newest->record.voters) {
    if (!contains(named, voter)) {
      throw refusal("{} was one of the last voters, so it must be among those named{}", voter,
                    remembered);
    }
  }
}

void recreate_record(const Config& config, const Names& voters, const cluster::Record& in_etcd) {
  const std::string id = cluster::Folder::read_cluster_id(config.data_dir, config.cluster->name);
  if (id.empty()) {
    throw refusal(
        "etcd has lost the record of cluster \"{}\", and {} is new: use a node that has data",
        config.cluster->name, config.data_dir.string());
  }
  Hearing hearing(config, id);
  std::vector<KnownPast> nodes = hearing.hear_all();
  const auto has_enrolled = [&](const std::string& name) { return find(nodes, name) != nullptr; };
  for (const Deadline end = after(kEnrolmentLimit);
       !std::ranges::all_of(voters, has_enrolled) && Clock::now() < end;) {
    std::this_thread::sleep_for(kPollInterval);
    nodes = hearing.hear_all();
  }
  require_last_voters(config, voters, nodes);
  hearing.name_those_down();
  cluster::Record record = record_after(in_etcd, nodes, voters);
  if (record.region == cluster::Region{}) {
    record.region = config.cluster->first_region();
  }
  // A standby, or a region that is shut, has no primary to put the version back.
  if (!record.region.partner.name.empty()) {
    record.version = std::max(in_etcd.version, version_of(NewForm::kRegions));
    for (const KnownPast& node : nodes) {
      record.version = std::max(record.version, node.record.version);
    }
  }
  StandbyHearing(config, record).hear_all(nodes);
  pass_over_given_up(record, nodes);
  registry_of(config).recreate(id, record, note_after(nodes, voters), in_etcd.revision);
}

// To say who the voters were is not to vouch for their disks.
void await_election_or_doubt(const Config& config) {
  for (const Deadline end = after(kOpeningLimit); Clock::now() < end;) {
    const RegistryContents contents = read_registry(config);
    if (contents.state.record.epoch != Epoch{}) {
      return;
    }
    const std::string why = status_of_primary(config, contents).detail;
    if (why == cluster::kTwoDisksLost || why == cluster::kSavedLogMissing) {
      throw refusal("{}", why);
    }
    std::this_thread::sleep_for(kPollInterval);
  }
}

// Returns the primary, or nothing if the cluster turns out to be a standby.
std::string open_with_new_record(const Config& config) {
  try {
    await_election_or_doubt(config);
    return read_registry(config).state.record.region.part == cluster::Part::kStandby
               ? ""
               : await_primary_after(config, Epoch{}, kAnswerLimit);
  } catch (const std::exception& error) {
    throw refusal("the record is made again, but {}", error.what());
  }
}

// ---- Vouching for disks ----

class Recovery {
 public:
  Recovery(const Config& config, RegistryContents contents)
      : config_(config),
        contents_(std::move(contents)),
        hearing_(config, contents_.cluster_id),
        standby_(config, contents_.state.record) {
    hear();
    // One that has just started on an empty disk counts only once it has enrolled.
    for (const Deadline end = after(kEnrolmentLimit); voters_.size() < 2 && Clock::now() < end;
         hear()) {
      std::this_thread::sleep_for(kPollInterval);
    }
  }

  Names running_voters() const {
    Names names(voters_.size());
    std::ranges::transform(voters_, names.begin(), &KnownPast::name);
    return names;
  }

  void require_enough(const Names& vouched) const {
    const auto voters = fmt::format("{}", fmt::join(contents_.state.record.voters, ", "));
    const auto runs = [&](const std::string& name) { return find(voters_, name) != nullptr; };
    if (vouched.empty() || !std::ranges::all_of(vouched, runs)) {
      throw refusal("name one or more running voters; the voters are {}", voters);
    }
    if (voters_.size() < 2) {
      throw refusal("a commit needs two voters: start another of {}, if only on an empty disk",
                    voters);
    }
  }

  // Returns the primary. Voters that have been told anything may open the cluster without this
  // command, so a failure is one only if they have not, once they have been called off.
  std::string open(const Names& vouched) {
    // One that has been elected, and waits to compare its pages, opens in the epoch that it has.
    const cluster::NodeStatus elected = status_of_primary(config_, contents_);
    const bool awaits_a_voter = elected.role == "primary" && !elected.cleared;
    const Epoch epoch{raw(contents_.state.record.epoch) - (awaits_a_voter ? 1 : 0)};
    try {
      require_nothing_hidden(nodes_);
      gather_saved_log();
      require_nothing_hidden({voters_.front()});
      hearing_.name_those_down();
      standby_.name_those_down();
      vouch(vouched);
      return await_primary_after(config_, epoch, kElectionLimit);
    } catch (const std::exception& error) {
      if (!has_fetched_ && told_.empty()) {
        throw;
      }
      const Names unreached = call_off();
      const bool proposals_void = told_.empty() || void_proposals();
      if (std::optional<std::string> primary = await_late_primary()) {
        return std::move(*primary);
      }
      SqlError failure = as_failure(error);
      failure.detail += (failure.detail.empty() ? "" : "\n") + aftermath(unreached, proposals_void);
      throw SqlError(failure);
    }
  }

 private:
  static SqlError as_failure(const std::exception& error) {
    const auto* own = dynamic_cast<const SqlError*>(&error);
    return own != nullptr ? *own : refusal("{}", error.what());
  }

  // Whatever is in a folder that does not open must be in one of those logs.
  void require_nothing_hidden(const std::vector<KnownPast>& others) const {
    for (const KnownPast& node : nodes_) {
      if (std::ranges::all_of(others, [&](const KnownPast& other) {
            return node.may_hide_more_than(other.history);
          })) {
        throw refusal("{}'s data folder does not open, and may have commits that the others lack",
                      node.name)
            .with_hint(
                "Bring back a disk that has them. To give them up, stop that node, move its data "
                "folder to a safe place, and start it again.");
      }
    }
  }

  // A copy replaces a voter's folder, so it is the last resort, and goes to the worst.
  bool bring_best_voter_further() {
    const cluster::Tip before = voters_.front().tip();
    const auto worst = [&] {
      const auto found = std::ranges::find_if(voters_.rbegin(), voters_.rend(), [&](auto& voter) {
        return !contains(given_up_, voter.name);
      });
      return found == voters_.rend() ? voters_.back().name : found->name;
    };
    for (const bool copies : {false, true}) {
      for (const std::string& donor : ahead()) {
        if (contains(ahead(), donor) && (!copies || (!contents_.members.at(donor).page_server &&
                                                     !contents_.members.at(donor).borrows))) {
          fetch(copies ? worst() : voters_.front().name, donor, copies);
        }
        if (voters_.front().tip() > before) {
          return true;
        }
      }
    }
    return false;
  }

  // What one node gives may be what it takes to continue another's log.
  void gather_saved_log() {
    while (bring_best_voter_further()) {
    }
    if (const Names donors = ahead(); !donors.empty()) {
      throw refusal("these nodes have saved commits that no voter could take from them: {}",
                    fmt::join(donors, ", "))
          .with_detail(
              fmt::format("Their logs part from {}'s at position {}, and are saved up to {}.",
                          voters_.front().name,
                          raw(shared_prefix(voters_.front().history, first_of(donors).history)),
                          raw(first_of(donors).saved)))
          .with_hint(
              "Bring back a voter's disk that has them, or start a voter on an empty folder. To "
              "give them up, stop those nodes first: a "
              "replica then sets its data aside, and a page server cannot rejoin.");
    }
  }

  // The best log must take part in the election, whoever is named.
  void vouch(Names disks) {
    if (!contains(disks, voters_.front().name)) {
      disks.push_back(voters_.front().name);
    }
    for (const KnownPast& voter : voters_) {
      if (tell(voter.name, disks) != Reply::kGone) {
        told_.push_back(voter.name);
      } else if (contains(disks, voter.name)) {
        throw refusal("{} has stopped; start it, and try again", voter.name);
      }
    }
  }

  // Returns the voters that may still hold the operator's word.
  Names call_off() {
    Names unreached = told_;
    std::erase_if(unreached, [&](const auto& voter) { return tell(voter, {}) != Reply::kNone; });
    return unreached;
  }

  // A proposal carries the operator's word, and may reach etcd long after its sender has been
  // called off. It names the revision that it replaces, so the same record under a new one defeats
  // it. Returns whether that is certain. A record that has gone back must not be made to look
  // newer.
  bool void_proposals() const {
    const cluster::Record& began = contents_.state.record;
    try {
      const cluster::Record now = read_registry(config_).state.record;
      if (now.generation != began.generation || now.epoch != began.epoch || is_behind(now, began)) {
        return false;
      }
      const RegistryContents written =
          registry_of(config_).perform({.revision = now.revision, .record = now}, now.generation);
      return written.state.record.revision > now.revision;
    } catch (const std::exception& error) {
      fmt::print(stderr, "{}\n", error.what());
      return false;
    }
  }

  enum class Reply : std::uint8_t { kHeard, kGone, kNone };
  Reply tell(const std::string& voter, const Names& disks) {
    try {
      ask(config_, contents_.members.at(voter),
          {.purpose = Purpose::kVouch, .names = disks, .stays = true, .given_up = given_up_},
          &lines_);
      return Reply::kHeard;
    } catch (const runtime::NetworkError& error) {
      return error.error_number == ECONNREFUSED ? Reply::kGone : Reply::kNone;
    }
  }

  std::optional<std::string> await_late_primary() const {
    const Epoch epoch = contents_.state.record.epoch;
    try {
      for (const Deadline end = after(kAftermath); Clock::now() < end;
           std::this_thread::sleep_for(kPollInterval)) {
        const auto node = status_of_primary(config_, read_registry(config_));
        if (node.epoch > epoch && node.role == "primary") {
          return await_primary_after(config_, epoch, kAftermath);
        }
      }
    } catch (const std::exception& error) {
      fmt::print(stderr, "{}\n", error.what());
    }
    return std::nullopt;
  }

  std::string aftermath(const Names& unreached, bool proposals_void) const {
    try {
      const cluster::Record now = read_registry(config_).state.record;
      if (now.epoch > contents_.state.record.epoch) {
        return "An election has been held, which may have given commits up; see baton status.";
      }
    } catch (const std::exception&) {
      return "etcd cannot say whether an election has begun, so the cluster may yet open.";
    }
    if (!proposals_void) {
      return "A request for an election may still reach etcd, so the cluster may yet open.";
    }
    return unreached.empty()
               ? "No commit has been given up."
               : fmt::format("{} could not be called off, so the cluster may yet open.",
                             fmt::join(unreached, " and "));
  }

  void hear() {
    nodes_ = hearing_.hear_all();
    contents_.members = read_registry(config_).members;  // Some may have enrolled meanwhile.
    standby_.hear_all(nodes_, &contents_.members);
    given_up_ = pass_over_given_up(contents_.state.record, nodes_);
    std::ranges::stable_partition(nodes_,
                                  [&](auto& node) { return !contains(given_up_, node.name); });
    std::ranges::stable_sort(nodes_, std::greater(), &KnownPast::saved_tip);
    voters_ = nodes_;
    std::erase_if(voters_, [&](const KnownPast& node) {
      return !contains(contents_.state.record.voters, node.name);
    });
    std::ranges::stable_sort(voters_, std::greater(), &KnownPast::tip);
  }

  const KnownPast& first_of(const Names& donors) const { return *find(nodes_, donors.front()); }

  // Those with saved log that the best voter lacks, the furthest first.
  Names ahead() const {
    Names names;
    for (const KnownPast& node : nodes_) {
      if (node.goes_beyond(voters_.front().history)) {
        names.push_back(node.name);
      }
    }
    return names;
  }

  // By value, since hear() replaces the known pasts.
  void fetch(std::string voter, std::string donor, bool may_copy) {
    ask(config_, contents_.members.at(voter),
        {.purpose = Purpose::kFetch, .names = {donor}, .may_copy = may_copy});
    fmt::print(stderr, "{} has saved commits that the voters lack; {} is taking {}\n", donor, voter,
               may_copy ? "a copy of its data" : "its log");
    has_fetched_ = true;
    do {
      std::this_thread::sleep_for(kPollInterval);
      hear();
      if (find(voters_, voter) == nullptr || find(nodes_, donor) == nullptr) {
        throw refusal("{} or {} has stopped answering; try again", voter, donor);
      }
    } while (find(voters_, voter)->fetching);
  }

  const Config& config_;
  RegistryContents contents_;
  Hearing hearing_;
  StandbyHearing standby_;
  Names given_up_;                 // Their logs are of a turn that has been given up.
  std::vector<KnownPast> nodes_;   // The furthest saved log first.
  std::vector<KnownPast> voters_;  // Those of them that vote, the best log first.
  bool has_fetched_ = false;
  Names told_;            // That disks are vouched for.
  cluster::Lines lines_;  // To those, so that the word ends with this process.
};

void list_other_histories(const Config& config, const std::string& primary) {
  const RegistryContents contents = read_registry(config);
  const std::vector<KnownPast> nodes =
      cluster::canvass(members_of(contents), contents.cluster_id, peer_secret(config));
  const KnownPast* chosen = find(nodes, primary);
  for (const KnownPast& node : nodes) {
    if (chosen != nullptr && &node != chosen && node.goes_beyond(chosen->history) &&
        shared_prefix(node.history, chosen->history) < chosen->history.end) {
      fmt::print(stderr, "{} has saved commits that {} lacks, and keeps them; see the runbook\n",
                 node.name, primary);
    }
  }
}

// Returns `primary`. The cluster is open, so nothing here may fail the command.
std::string report_other_histories(const Config& config, std::string primary) {
  try {
    list_other_histories(config, primary);
  } catch (const std::exception& error) {
    fmt::print(stderr, "cannot tell which nodes have other commits: {}\n", error.what());
  }
  return primary;
}

}  // namespace

std::string open_from_running_voters(const Config& config, const RegistryContents& contents) {
  Recovery recovery(config, contents);
  const Names vouched = recovery.running_voters();
  recovery.require_enough(vouched);
  return report_other_histories(config, recovery.open(vouched));
}

std::string recover(const Config& config, const std::vector<std::string>& vouched) {
  const RegistryContents found = registry_of(config).read();
  const cluster::Record& record = found.state.record;
  if (record.revision == 0 || !found.objector.empty() ||
      std::ranges::any_of(query_cluster(config), &cluster::NodeStatus::record_went_back)) {
    recreate_record(config, vouched, record);
    return read_registry(config).state.record.region.part == cluster::Part::kInCharge
               ? report_other_histories(config, open_with_new_record(config))
               : "";
  }
  if (record.region.part != cluster::Part::kInCharge) {
    throw refusal("this cluster is the standby of {}; see baton promote",
                  record.region.partner.name);
  }
  const RegistryContents contents = read_registry(config);
  if (const auto primary = status_of_primary(config, contents); takes_writes(primary)) {
    throw refusal("there is nothing to recover: {} is a working primary", primary.name);
  }
  Recovery recovery(config, contents);
  recovery.require_enough(vouched);
  return report_other_histories(config, recovery.open(vouched));
}

}  // namespace baton::server
