#include "cluster/recovery/known_past.h"

#include <algorithm>

#include "cluster/peers/call.h"
#include "cluster/protocol/region.h"

namespace baton::cluster {

bool KnownPast::goes_beyond(const log::History& log) const {
  return log::shared_prefix(log, history) < saved && !was_given_up_by(log);
}

// A voter learns late what is saved, and after a crash may have forgotten the last second of that.
bool KnownPast::was_given_up_by(const log::History& log) const {
  const Lsn shared = log::shared_prefix(log, history);
  return std::ranges::any_of(log.losses, [&](const log::EpochStart& loss) {
    return shared < saved
               ? loss.epoch > saved_tip().epoch
               : shared < history.end && loss.start <= shared && loss.epoch > history.last_epoch();
  });
}

KnownPast KnownPast::on_disk() const {
  return is_shut() ? KnownPast{.name = name, .history = shut.history, .saved = shut.saved} : *this;
}

// A tail that it does not know to be saved counts too, unless an election has passed over that.
bool KnownPast::may_hide_more_than(const log::History& log) const {
  if (shut.state != ShutFolder::State::kSurveyed) {
    return is_shut();
  }
  return on_disk().goes_beyond(log) || on_disk().tip() > Tip{log.last_epoch(), log.end};
}

std::vector<KnownPast> canvass(const std::vector<Member>& members, const std::string& cluster_id,
                               const replication::Secret& secret) {
  std::vector<KnownPast> known_pasts = ask_each(members, [&](const Member& member) -> KnownPast {
    try {
      const KnownPast known_past = ask({member.host, member.peer_port}, secret,
                                       {.purpose = Purpose::kKnownPast}, after(kSilenceLimit));
      return known_past.is_of(member, cluster_id) ? known_past : KnownPast{};
    } catch (const runtime::NetworkError&) {
      return {};
    }
  });
  std::erase_if(known_pasts, [](const KnownPast& each) { return each.name.empty(); });
  return known_pasts;
}

// Several elections may have tried to open one promotion. Their logs go by their epochs, as do all
// the logs of a region that has led since. So do all if the last primary's own log lacks the
// promotion, as it may after `baton recover`.
Names given_up_by(const Record& record, const std::vector<KnownPast>& nodes) {
  const Region& region = record.region;
  const bool leads = region.part == Part::kInCharge;
  const Epoch forced_in =
      region.part == Part::kForced ? region.forcing.previous : region.forcing.epoch;
  const Epoch last_led = leads ? record.epoch : region.partners_epoch;
  const auto has_it = [&](const KnownPast& node) {
    return opening_of(forced_in, node.on_disk().history).has_value();
  };
  if (region.handed != Tip{} || std::ranges::none_of(nodes, has_it)) {
    return {};
  }
  Names names;
  for (const KnownPast& node : nodes) {
    const Epoch last = node.on_disk().history.last_epoch();
    if (has_it(node) || last <= forced_in || (leads && !is_abroad(node.name)) ||
        (region.part == Part::kForced && last > region.forcing.epoch)) {
      continue;
    }
    if (are_of_one_run(last, last_led)) {
      return {};
    }
    names.push_back(node.name);
  }
  return names;
}

Findings findings_of(const std::vector<KnownPast>& known_pasts, std::size_t asked) {
  Findings findings{.all_answered = known_pasts.size() == asked};
  for (const KnownPast& each : known_pasts) {
    const bool is_known = !each.opening || each.shut.ends_cleanly();
    findings.witnesses.push_back(
        {each.record, is_known ? std::optional(each.on_disk().saved_tip()) : std::nullopt});
  }
  return findings;
}

}  // namespace baton::cluster
