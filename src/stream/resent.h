// Reads the part of a stream that the subscriber has already applied, to see that the publisher
// still has the same history. Nothing is confirmed meanwhile, so an attempt that fails leaves the
// evidence.
#pragma once

#include <map>

#include "stream/pginput.h"
#include "stream/remote_slot.h"

namespace baton::stream {

// Keeps a stream alive, and confirms none of it.
class UnconfirmedFrames {
 public:
  explicit UnconfirmedFrames(Publisher& publisher) : publisher_(publisher) {}

  input::Frame next();

 private:
  static constexpr Duration kPauseBetweenReplies = std::chrono::milliseconds(250);

  Publisher& publisher_;
  Deadline reply_at_ = after(kPauseBetweenReplies);
};

using DescribedRelations = std::map<catalog::Oid, input::Relation>;

// For a stream that started at StreamFrom::kBeforeLastApplied. Returns just after the last
// transaction that was applied, with what later ones may rely on. Throws LostCommits if the
// publisher lacks that one.
DescribedRelations pass_resent(Publisher& publisher, const catalog::Subscription& subscription,
                               const Progress& progress);

}  // namespace baton::stream
