#include "cluster/recovery/testimony.h"

#include <algorithm>

#include "cluster/peers/call.h"

namespace baton::cluster {

bool Testimony::goes_beyond(const log::History& log) const {
  return log::shared_prefix(log, history) < saved && !was_given_up_by(log);
}

// A voter learns late what is saved, and after a crash may have forgotten the last second of that.
bool Testimony::was_given_up_by(const log::History& log) const {
  const Lsn shared = log::shared_prefix(log, history);
  return std::ranges::any_of(log.losses, [&](const log::EpochStart& loss) {
    return shared < saved
               ? loss.epoch > saved_tip().epoch
               : shared < history.end && loss.start <= shared && loss.epoch > history.last_epoch();
  });
}

std::vector<Testimony> canvass(const std::vector<Member>& members, const std::string& cluster_id,
                               const replication::Secret& secret) {
  std::vector<Testimony> testimonies = ask_each(members, [&](const Member& member) -> Testimony {
    try {
      const Testimony testimony = ask({member.host, member.peer_port}, secret,
                                      {.purpose = Purpose::kTestify}, after(kSilenceLimit));
      const bool ours = testimony.cluster_id == cluster_id || testimony.cluster_id.empty();
      return ours && testimony.name == member.name ? testimony : Testimony{};
    } catch (const runtime::NetworkError&) {
      return {};
    }
  });
  std::erase_if(testimonies, [](const Testimony& each) { return each.name.empty(); });
  return testimonies;
}

Findings findings_of(const std::vector<Testimony>& testimonies, std::size_t asked) {
  Findings findings{.all_answered = testimonies.size() == asked};
  for (const Testimony& each : testimonies) {
    findings.witnesses.push_back(
        {each.record, each.opening ? std::nullopt : std::optional(each.saved_tip())});
  }
  return findings;
}

}  // namespace baton::cluster
