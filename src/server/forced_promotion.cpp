// `baton promote --force`, as admin.h describes it.
#include <absl/time/time.h>
#include <fmt/format.h>

#include <algorithm>
#include <thread>

#include "cluster/protocol/region.h"
#include "server/partner_calls.h"

namespace baton::server {
namespace {

using cluster::KnownPast;
using cluster::NodeStatus;
using cluster::Part;
using cluster::Record;
using cluster::RegistryContents;
using namespace std::chrono_literals;

// Returns once the running nodes take no more of the partner's log.
std::vector<NodeStatus> await_nodes(const Config& config, const RegistryContents& contents) {
  const auto is_late = [&](const NodeStatus& node) {
    return node.role != "down" &&
           (node.epoch < contents.state.record.epoch || !node.upstream.empty());
  };
  for (const Deadline end = after(5s);; std::this_thread::sleep_for(kBetweenLooks)) {
    std::vector<NodeStatus> nodes = ask_all(config, contents);
    if (std::ranges::none_of(nodes, is_late) || Clock::now() > end) {
      return nodes;
    }
  }
}

// The record to force, or nothing if the region is in charge and has missed no promotion. Only the
// partner's record shows that: a region with no lease takes writes whatever it has missed.
std::optional<Record> record_to_force(const Config& config, const RegistryContents& contents) {
  const Record& own = contents.state.record;
  if (own.region.part == Part::kStandby) {
    return own;
  }
  if (const std::optional<RegistryContents> theirs = Abroad(config, own).try_read()) {
    const Record& partners = theirs->state.record;
    const cluster::Region& region = partners.region;
    const cluster::Rival rival{region.turn, last_used(partners), region.forcing,
                               theirs->cluster_id};
    if (region.part == Part::kStandby && region.turn <= own.region.turn) {
      return std::nullopt;
    }
    if (region.part != Part::kStandby) {
      return is_superseded(own.region, rival) ? std::optional(stood_down(own, rival))
                                              : std::nullopt;
    }
  }
  return own;
}

Record record_after_forcing(const Config& config, const RegistryContents& contents,
                            const Record& own) {
  std::vector<KnownPast> nodes =
      cluster::canvass(members_of(contents), contents.cluster_id, peer_secret(config));
  const auto holds_commits = [&](const KnownPast& node) {
    return node.opening || !node.history.has_only_epochs();
  };
  const auto votes = [&](const auto& node) { return cluster::contains(own.voters, node.name); };
  if (std::ranges::count_if(nodes, votes) < 2 || std::ranges::none_of(nodes, holds_commits)) {
    throw refusal("two of {} must be running, and some node must have the data",
                  fmt::join(own.voters, ", "));
  }
  const Record remade = record_after(own, nodes, own.voters);
  const cluster::Names given_up = given_up_by(own, nodes);
  std::erase_if(nodes, [&](const auto& node) { return cluster::contains(given_up, node.name); });
  const KnownPast& best = *std::ranges::max_element(nodes, {}, &KnownPast::tip);
  const NodeStatus status = status_of(config, contents.members.at(best.name));
  Record next = forced(own, remade.spent, {best.history, status.last_commit_time, status.losses});
  next.id_lead = std::max(own.id_lead, remade.id_lead);
  next.id_mark = remade.id_mark;
  return next;
}

void say_what_is_given_up(const Config& config, const RegistryContents& contents) {
  const cluster::Region& region = contents.state.record.region;
  const std::int64_t last =
      std::ranges::max(await_nodes(config, contents), {}, &NodeStatus::last_commit_time)
          .last_commit_time;
  const std::int64_t since = region.forcing.since != 0 ? region.forcing.since : last;
  fmt::print(stderr, "commits that {} acknowledged {} may be given up\n", region.partner.name,
             since == 0 ? "at any time"
                        : absl::FormatTime("after %Y-%m-%d %H:%M:%E6S+00",
                                           absl::FromUnixMicros(since), absl::UTCTimeZone()));
}

}  // namespace

std::string force_promotion(const Config& config) {
  RegistryContents contents = read_registry(config);
  const cluster::Region before = contents.state.record.region;
  for (; contents.state.record.region.part != Part::kForced; contents = read_registry(config)) {
    const std::optional<Record> own = record_to_force(config, contents);
    if (!own) {
      return switch_regions(config, {});
    }
    swap_record(config, contents.state.record, record_after_forcing(config, contents, *own));
  }
  const Deadline lease_end = after(wait_for_lease(before));
  const std::string& partner = before.partner.name;
  say_what_is_given_up(config, contents);
  if (!before.is_leased || before.part != Part::kStandby) {
    fmt::print(stderr,
               "if {} is running but cut off, it goes on taking writes until it can reach this "
               "cluster's etcd; keep clients from it\n",
               partner);
  }
  if (before.lease_ms != 0) {
    fmt::print(stderr, "waiting {:.1f} s for the lease of {} to run out\n",
               std::chrono::duration<double>(wait_for_lease(before)).count(), partner);
    std::this_thread::sleep_until(lease_end);
  }
  contents = read_registry(config);
  cluster::Region& region = contents.state.record.region;
  if (region.part == Part::kStandby) {
    throw refusal("{} has been forced in a later turn, and is in charge", partner)
        .with_hint("To give that up too, run this again.");
  }
  // The record cannot say so before cluster version 7.
  if (region.forcing.previous == Epoch{} && before.part == Part::kStandby &&
      before.handed == cluster::Tip{}) {
    region.forcing.previous = before.forcing.epoch;
  }
  return status_of_primary(config, contents).role == "primary"
             ? await_primary_after(config, Epoch{}, kOpeningLimit)
             : open_from_running_voters(config, contents);
}

}  // namespace baton::server
