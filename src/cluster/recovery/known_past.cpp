#include "cluster/recovery/known_past.h"

#include <algorithm>

#include "cluster/peers/call.h"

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

std::vector<KnownPast> canvass(const std::vector<Member>& members, const std::string& cluster_id,
                               const replication::Secret& secret) {
  std::vector<KnownPast> known_pasts = ask_each(members, [&](const Member& member) -> KnownPast {
    try {
      const KnownPast known_past = ask({member.host, member.peer_port}, secret,
                                       {.purpose = Purpose::kKnownPast}, after(kSilenceLimit));
      const bool ours = known_past.cluster_id == cluster_id || known_past.cluster_id.empty();
      return ours && known_past.name == member.name ? known_past : KnownPast{};
    } catch (const runtime::NetworkError&) {
      return {};
    }
  });
  std::erase_if(known_pasts, [](const KnownPast& each) { return each.name.empty(); });
  return known_pasts;
}

Findings findings_of(const std::vector<KnownPast>& known_pasts, std::size_t asked) {
  Findings findings{.all_answered = known_pasts.size() == asked};
  for (const KnownPast& each : known_pasts) {
    findings.witnesses.push_back(
        {each.record, each.opening ? std::nullopt : std::optional(each.saved_tip())});
  }
  return findings;
}

}  // namespace baton::cluster
