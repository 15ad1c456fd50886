#include "cluster/protocol/rules.h"

#include "base/check.h"

namespace baton::cluster {

void check_succession(const Record& last, const Record& next) {
  CHECK(next.generation == last.generation ? next.epoch >= last.epoch
                                           : last_used(next) >= last_used(last),
        "rule 1: a fence is lowered");
}

void check_victory(const Beacon& own, const std::vector<Vote>& votes) {
  const Record& record = own.record;
  CHECK(record.primary == own.from && record.incarnation == own.incarnation,
        "rule 1: a process leads in an epoch that etcd has not given it");
  CHECK(own.fenced && 2 * votes.size() > record.voters.size(),
        "rule 3: a candidate leads before a majority is fenced");
  for (const Vote& vote : votes) {
    CHECK(contains(record.voters, vote.name) && vote.tip <= own.tip,
          "rule 3: a candidate counts a stranger, or a better log than its own");
  }
  const auto has_lost_nothing = [](const Vote& vote) { return vote.trusted || vote.intact; };
  CHECK(votes.size() == record.voters.size() || !record.vouched.empty() ||
            std::ranges::all_of(votes, has_lost_nothing),
        "rule 2: a bare majority has a voter whose disk may have gone back");
  const auto holder = own.holders.find(own.from);
  CHECK(holder == own.holders.end() || own.serial >= holder->second,
        "rule 5: a process leads under a name that it has lost");
}

void check_orders(const std::string& name, const Record& record, const Facts& facts,
                  const Orders& orders) {
  CHECK(record.revision != 0 || (orders.duty == Duty{} && !orders.beacon && !orders.serve),
        "rule 1: a node acts before it has read etcd");
  CHECK(!orders.serve || facts.readable, "rule 2: a node serves before it has caught up");
  const bool proposes = orders.request && orders.request->record;
  const Record& next = proposes ? *orders.request->record : record;
  for (const std::string& voter : orders.counted) {
    CHECK(orders.duty.lead && voter != name && contains(record.voters, voter) &&
              contains(next.voters, voter),
          "rule 4: a commit may be saved on a node that etcd does not name");
  }
  CHECK(!orders.duty.lead || record.region.part != Part::kStandby, "a standby has a primary");
  CHECK(!orders.duty.lead || next.region.part != Part::kStandby || orders.counted.empty(),
        "a primary saves commits while it hands over");
  CHECK(next.region.turn >= record.region.turn, "a record lowers the region's turn");
  CHECK(next.id_lead >= record.id_lead, "a record lowers the lead of transaction IDs");
  CHECK(next.id_mark >= record.id_mark, "a record lowers the mark of transaction IDs");
  CHECK(next.version >= record.version, "a record lowers the cluster version");
  CHECK(record.version <= facts.newest_version || (orders.duty == Duty{} && !orders.beacon),
        "a node acts in a cluster version that it does not know");
}

}  // namespace baton::cluster
