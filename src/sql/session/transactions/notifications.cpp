#include "sql/session/transactions/notifications.h"

#include <absl/strings/str_join.h>

#include "sql/session/environment.h"

namespace baton::sql {
namespace {

constexpr std::size_t kPayloadLimit = 8000;
constexpr std::size_t kChannelBytes = 256;  // Here and in the hub.
constexpr std::size_t kMostChannels = 10'000;
constexpr std::size_t kMostPendingBytes = 16 << 20;

std::size_t pending_bytes_of(const std::string& packed) {
  return sizeof(stream::Notification) + packed.size();
}

}  // namespace

Notifications::Pending& Notifications::pending() {
  if (!pending_) {
    pending_ = std::make_unique<Pending>();
  }
  return *pending_;
}

void Notifications::notify(std::string_view channel, std::string_view payload) {
  if (channel.empty() || channel.size() > catalog::kMaxNameBytes ||
      payload.size() >= kPayloadLimit) {
    throw SqlError(sqlstate::kInvalidParameterValue, "{}",
                   channel.empty()                  ? "channel name cannot be empty"
                   : payload.size() < kPayloadLimit ? "channel name too long"
                                                    : "payload string too long");
  }
  if (!env_.engine.store.is_primary()) {
    throw SqlError(sqlstate::kReadOnlySqlTransaction, "cannot execute NOTIFY during recovery");
  }
  std::string packed;
  stream::Notification{env_.activity.report().pid, std::string(channel), std::string(payload)}.pack(
      packed);
  Pending& own = pending();
  if (own.distinct.contains(packed)) {
    return;
  }
  if (own.bytes + pending_bytes_of(packed) > kMostPendingBytes) {
    throw SqlError(sqlstate::kProgramLimitExceeded, "too many notifications in one transaction");
  }
  own.bytes += pending_bytes_of(packed);
  own.distinct.insert(own.packed.emplace_back(std::move(packed)));
}

void Notifications::count_change() {
  runtime::heap::require_room_to_keep(kChannelBytes);
  kept_.resize(kept_.bytes() + kChannelBytes);
}

void Notifications::listen(const std::string& channel) {
  env_.refuse_in_upkeep("execute LISTEN");
  Pending& own = pending();
  if (channels_.size() + own.changes.size() >= kMostChannels) {
    throw SqlError(sqlstate::kProgramLimitExceeded, "cannot listen on more than {} channels",
                   kMostChannels);
  }
  count_change();
  if (!listener_) {
    listener_ = std::make_unique<stream::NotificationHub::Listener>(env_.engine.notifications);
  }
  listener_->add(*own.added.insert(channel).first);
  own.changes.push_back({true, channel});
}

void Notifications::unlisten(const std::string& channel) {
  env_.refuse_in_upkeep("execute UNLISTEN");
  if (listener_) {
    if (pending().changes.size() > kMostChannels) {  // Until then, it may be making room.
      count_change();
    }
    pending().changes.push_back({false, channel});
  }
}

void Notifications::take(absl::FunctionRef<void(const stream::Notification&)> send) {
  for (std::size_t left = listener_->waiting(); left > 0; --left) {
    const stream::NotificationPtr next = listener_->take();
    if (const auto channel = next ? channels_.find(next->channel) : channels_.end();
        channel != channels_.end() && next->commit > channel->second) {
      send(*next);
    }
  }
}

void Notifications::log_pending() {
  pending_->listened_from = env_.engine.store.published();
  if (!pending_->packed.empty()) {
    env_.transaction.log_notifications(absl::StrJoin(pending_->packed, ""));
  }
}

void Notifications::rollback_to(Mark mark) {
  if (!pending_) {
    return;
  }
  for (auto& packed = pending_->packed; packed.size() > mark.first; packed.pop_back()) {
    pending_->bytes -= pending_bytes_of(packed.back());
    pending_->distinct.erase(packed.back());
  }
  pending_->changes.resize(mark.second);
}

void Notifications::settle(bool committed) {
  const std::unique_ptr<Pending> own = std::move(pending_);
  std::set<std::string>& doubtful = own->added;
  // The changes take effect together, so a channel that is left and entered again has had no gap.
  std::map<std::string, Lsn> left;
  for (const auto& [listens, channel] : committed ? own->changes : std::vector<Change>()) {
    if (listens) {
      const auto earlier = left.find(channel);
      channels_.try_emplace(channel, earlier != left.end() ? earlier->second : own->listened_from);
      continue;
    }
    const auto [first, end] = channel.empty() ? std::pair(channels_.begin(), channels_.end())
                                              : channels_.equal_range(channel);
    std::for_each(first, end, [&](const auto& each) { doubtful.insert(each.first); });
    left.insert(first, end);
    channels_.erase(first, end);
  }
  for (const std::string& channel : doubtful) {
    if (!channels_.contains(channel)) {
      listener_->remove(channel);
    }
  }
  kept_.resize(channels_.size() * kChannelBytes);
  if (channels_.empty()) {
    listener_.reset();
  }
}

}  // namespace baton::sql
