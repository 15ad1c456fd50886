#include "cluster/peers/fresh_asker.h"

#include <spdlog/spdlog.h>

#include "base/bytes.h"
#include "replication/messages.h"
#include "runtime/thread.h"

namespace baton::cluster {
namespace {

constexpr Duration kPauseAfterNoAnswer = std::chrono::milliseconds(20);
constexpr Duration kLongestIdleLine = replication::kPatience / 2;

}  // namespace

FreshAsker::FreshAsker(txn::FreshReads& reads, Peers& peers, std::function<std::string()> primary)
    : reads_(reads),
      peers_(peers),
      primary_(std::move(primary)),
      thread_([this](const std::stop_token& stop) { run(stop); }) {}

void FreshAsker::run(const std::stop_token& stop) {
  runtime::describe_thread("fresh reads", runtime::Priority::kCommits);
  const std::stop_callback wakes(stop, [&] { reads_.release_asker(); });
  for (auto round = reads_.begin_round(kNever); round && !stop.stop_requested();
       round = reads_.begin_round(kNever)) {
    try {
      ask(*round, stop);
    } catch (const runtime::NetworkError& error) {
      spdlog::debug("the primary does not answer for fresh reads: {}", error.what());
    }
    std::this_thread::sleep_for(kPauseAfterNoAnswer);
  }
}

void FreshAsker::ask(txn::FreshReads::Round round, const std::stop_token& stop) {
  const std::string primary = primary_();
  if (primary.empty()) {
    return;
  }
  replication::Channel channel = Peers::connect(peers_.find(primary));
  const std::stop_callback hangs_up(stop, [&] { channel.shutdown(); });
  peers_.introduce(channel, Purpose::kFreshReads, primary);
  for (std::optional next = round; next && !stop.stop_requested();
       next = reads_.begin_round(after(kLongestIdleLine))) {
    channel.send({}, after(kSilenceLimit));
    const std::string_view answer = channel.receive(after(kSilenceLimit));
    // After a promotion, the other region's primary may still have its own voters' word.
    if (answer.size() != sizeof(Lsn) || primary_() != primary) {
      return;
    }
    reads_.answer(*next, load<Lsn>(answer.data()));
  }
}

void answer_fresh_reads(replication::Channel& channel,
                        const std::function<std::optional<Lsn>(Deadline)>& tell) {
  for (bool can_tell = true; can_tell;) {
    channel.receive(after(replication::kPatience));
    std::string answer;
    const std::optional<Lsn> number = tell(after(kSilenceLimit / 2));
    can_tell = number.has_value();
    if (can_tell) {
      ByteWriter(answer).fixed(*number);
    }
    channel.send(answer, after(kSilenceLimit));
  }
}

}  // namespace baton::cluster
