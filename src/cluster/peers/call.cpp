#include "cluster/peers/call.h"

#include "base/error.h"
#include "cluster/json.h"
#include "replication/messages.h"

namespace baton::cluster {

using nlohmann::json;
using replication::Channel;
using replication::kPatience;

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Call, purpose, to, generation, from, epoch, votes,
                                                names, may_copy, version, stays, cluster, given_up)

void place_call(Channel& channel, const replication::Secret& secret, const Call& call,
                Deadline deadline) {
  channel.authenticate(Channel::Side::kDialer, secret, deadline);
  channel.send(to_text(call), deadline);
}

Call receive_call(Channel& channel) { return json::parse(channel.receive(after(kPatience))); }

void answer_call(Channel& channel, const std::function<json()>& work) {
  json answer;
  try {
    answer["result"] = work();
  } catch (const SqlError& error) {
    answer = {{"error", error.message}};
  }
  channel.send(to_text(answer), after(kPatience));
}

json ask(const runtime::Address& node, const replication::Secret& secret, const Call& call,
         Deadline deadline, Lines* kept) {
  const Deadline began = Clock::now();
  Lines own;
  Channel& channel =
      (kept != nullptr ? *kept : own).emplace_back(runtime::Socket::connect(node, deadline));
  constexpr int kRoundTrips = 5;  // A node that is far away is not slow to answer.
  deadline += kRoundTrips * (Clock::now() - began);
  place_call(channel, secret, call, deadline);
  return receive_answer(channel, deadline);
}

json receive_answer(Channel& channel, Deadline deadline) {
  const json answer = json::parse(channel.receive(deadline));
  if (answer.contains("error")) {
    throw SqlError(sqlstate::kObjectNotInPrerequisiteState, "{}",
                   answer.at("error").get<std::string>());
  }
  return answer.at("result");
}

}  // namespace baton::cluster
