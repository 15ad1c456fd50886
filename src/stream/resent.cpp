#include "stream/resent.h"

#include "log/frame.h"
#include "runtime/task.h"

namespace baton::stream {
namespace {

// The last connection's confirmation may have arrived only after the slot was looked at.
[[noreturn]] void throw_not_resent(const Publisher& publisher, const std::string& slot,
                                   Lsn applied) {
  if (position_of_held_slot(publisher, slot) >= applied) {
    throw SqlError(sqlstate::kObjectInUse, "replication slot \"{}\" was still in use", slot);
  }
  throw LostCommits(fmt::format("the publisher has lost the transaction that was applied up to {}",
                                log::format_position(applied)));
}

}  // namespace

input::Frame UnconfirmedFrames::next() {
  runtime::yield_point();
  const input::Frame frame = input::decode_frame(publisher_.receive_frame(kNever).value());
  if (frame.wants_reply || Clock::now() > reply_at_) {
    publisher_.send(input::encode_feedback({}, {}, false));
    reply_at_ = after(kPauseBetweenReplies);
  }
  return frame;
}

DescribedRelations pass_resent(Publisher& publisher, const catalog::Subscription& subscription,
                               const Progress& progress) {
  DescribedRelations relations;
  UnconfirmedFrames frames(publisher);
  for (Lsn reached{}; reached < progress.applied;) {
    const input::Frame frame = frames.next();
    if (frame.message.empty()) {
      reached = frame.sent_through;
      continue;
    }
    const input::Message message = input::decode_message(frame.message);
    if (const auto* relation = std::get_if<input::Relation>(&message)) {
      relations[relation->oid] = *relation;
    } else if (const auto* begin = std::get_if<input::Begin>(&message)) {
      reached = begin->commit;
    } else if (const auto* end = std::get_if<input::End>(&message)) {
      if (end->position == progress.applied && end->time == progress.applied_time) {
        return relations;
      }
      reached = end->position;
    }
  }
  throw_not_resent(publisher, subscription.slot, progress.applied);
}

}  // namespace baton::stream
