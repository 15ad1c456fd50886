#include "cluster/peers/slot_calls.h"

#include "txn/slots.h"

namespace baton::cluster {

constexpr Duration kSlotAnswerLimit = std::chrono::seconds(2);

std::string ask_primary(Peers& peers, const std::string& primary, Purpose purpose,
                        const std::string& request) {
  bool is_sent = false;
  try {
    replication::Channel channel = Peers::connect(peers.find(primary));
    channel.set_interruptible(runtime::Interruptible::kYes);
    peers.introduce(channel, purpose, primary);
    channel.set_interruptible(runtime::Interruptible::kNo);
    is_sent = true;
    channel.send(request, after(kSlotAnswerLimit));
    return std::string(channel.receive(after(kSlotAnswerLimit)));
  } catch (const runtime::NetworkError& error) {
    throw(is_sent ? txn::slot_outcome_unknown() : txn::primary_unavailable())
        .with_detail(error.what());
  }
}

}  // namespace baton::cluster
