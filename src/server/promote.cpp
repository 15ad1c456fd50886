// `baton promote`, `baton reopen` and forgetting a standby, as admin.h describes them.
#include <thread>

#include "server/admin.h"
#include "server/partner_calls.h"

namespace baton::server {

using cluster::NodeStatus;
using cluster::Part;
using cluster::Purpose;
using cluster::Record;
using cluster::RegistryContents;
using namespace std::chrono_literals;

std::string promote(const Config& config, Force by_force, Duration longest_warming) {
  partner_in(config, read_registry(config).state.record);
  return by_force == Force::kYes ? force_promotion(config)
                                 : switch_regions(config, longest_warming);
}

std::vector<NodeStatus> query_partner(const Config& config) try {
  return query_cluster(Abroad(config, read_registry(config).state.record).config());
} catch (const cluster::RegistryError&) {
  return {};
}

std::string reopen(const Config& config) {
  const RegistryContents contents = read_registry(config);
  const Record& record = contents.state.record;
  const std::string& partner = partner_in(config, record).name;
  if (record.region.part != Part::kInCharge) {
    throw refusal("this cluster is the standby of {}; see baton promote", partner);
  }
  cluster::ask_each(members_of(contents), [&](const cluster::Member& node) {
    if (cluster::contains(record.voters, node.name) && status_of(config, node).role != "down") {
      ask(config, node, {.purpose = Purpose::kReopen});
    }
    return node.name;
  });
  try {
    return await_primary_after(config, Epoch{}, kOpeningLimit);
  } catch (SqlError& error) {
    error.hint = "The voters that are running no longer wait for the standby, until they restart.";
    throw;
  }
}

void forget_standby(const Config& config) {
  const RegistryContents contents = read_registry(config);
  const Record& record = contents.state.record;
  const std::string partner = partner_in(config, record).name;
  const NodeStatus primary = status_of_primary(config, contents);
  if (record.region.part != Part::kInCharge || !takes_writes(primary)) {
    throw refusal("only a cluster that takes writes can forget its standby; see baton status");
  }
  if (const auto theirs = Abroad(config, record).try_read();
      theirs && theirs->state.record.region.partner.name == config.cluster->name) {
    throw refusal("{} is running; stop it first, with its etcd", partner);
  }
  // The primary refuses while a node of the standby takes log, which may just have ended.
  for (const Deadline end = after(5s);; std::this_thread::sleep_for(25 * kBetweenLooks)) {
    try {
      ask(config, contents.members.at(primary.name), {.purpose = Purpose::kForgetStandby});
      break;
    } catch (const SqlError&) {
      if (Clock::now() > end) {
        throw;
      }
    }
  }
  for (const Deadline end = after(5s);
       read_registry(config).state.record.region.partner == record.region.partner;
       std::this_thread::sleep_for(kBetweenLooks)) {
    if (Clock::now() > end) {
      throw refusal("the primary has not changed the record; try again");
    }
  }
}

}  // namespace baton::server
