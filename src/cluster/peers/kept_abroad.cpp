#include "cluster/peers/kept_abroad.h"

#include "cluster/recovery/known_past.h"

namespace baton::cluster {

void KeptAbroad::add_facts(Facts& facts, bool is_voter) {
  if (answer_.valid() && answer_.wait_for(Duration::zero()) == std::future_status::ready) {
    const std::optional<Lsn> oldest = answer_.get();
    oldest_ = oldest ? oldest : oldest_;
  }
  if (!is_voter || !is_abroad(facts.duty.follow)) {
    oldest_.reset();
    return;
  }
  facts.oldest_log_abroad = oldest_ == Lsn{} ? facts.replayed : oldest_;
  if (answer_.valid() || !facts.connected || Clock::now() < next_question_) {
    return;
  }
  next_question_ = after(kSilenceLimit);
  answer_ = std::async(std::launch::async, [&peers = peers_, name = facts.duty.follow] {
    try {
      const Member primary = peers.find(name);
      const KnownPast past =
          ask({primary.host, primary.peer_port}, peers.secret(),
              {.purpose = Purpose::kKnownPast, .to = name}, after(kSilenceLimit));
      return std::optional(past.oldest_log);
    } catch (const runtime::NetworkError&) {
      return std::optional<Lsn>();
    }
  });
}

}  // namespace baton::cluster
