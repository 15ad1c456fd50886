#include "stream/notification_hub.h"

#include <algorithm>

#include "log/log.h"
#include "runtime/thread.h"
#include "txn/records.h"

namespace baton::stream {
namespace {

constexpr std::size_t kMostQueuedBytes = 32 << 20;
constexpr std::size_t kBytesInQueue = sizeof(NotificationPtr);

using PackedByWriter = absl::flat_hash_map<TxnId, std::string>;

void add_if_notifications(const log::Record& record, PackedByWriter& packed) {
  if (record.type == log::RecordType::kNotifications) {
    ByteReader in(record.payload);
    std::string& so_far = packed[in.varint<TxnId>()];
    so_far += in.rest();
  }
}

// For a commit that was under way when reading began.
std::string read_again(log::Log& log, const txn::Ending& commit) {
  PackedByWriter packed;
  log::Reader reader(log, commit.notified_from);
  for (std::span<const log::Record> records; !(records = reader.next(commit.position)).empty();) {
    for (const log::Record& record : records) {
      add_if_notifications(record, packed);
    }
  }
  return std::move(packed[commit.id]);
}

}  // namespace

NotificationHub::Listener::Listener(NotificationHub& hub) : hub_(hub) {
  const std::scoped_lock lock(hub.mutex_);
  if (!hub.thread_.joinable()) {
    hub.thread_ = std::jthread([&hub](const std::stop_token& stop) { hub.run(stop); });
  }
  if (!hub.start_) {
    hub.start_at(hub.store_.published());
  }
  hub.listeners_.insert(this);
  hub.changed_.notify_all();
}

NotificationHub::Listener::~Listener() {
  const std::scoped_lock lock(hub_.mutex_);
  hub_.clear_queue(*this);
  hub_.listeners_.erase(this);
  for (auto& [channel, listeners] : hub_.channels_) {
    listeners.erase(this);
  }
  std::erase_if(hub_.channels_, [](const auto& channel) { return channel.second.empty(); });
}

void NotificationHub::Listener::add(const std::string& channel) {
  const std::scoped_lock lock(hub_.mutex_);
  hub_.channels_[channel].insert(this);
}

void NotificationHub::Listener::remove(const std::string& channel) {
  const std::scoped_lock lock(hub_.mutex_);
  std::set<Listener*>& listeners = hub_.channels_[channel];
  listeners.erase(this);
  if (listeners.empty()) {
    hub_.channels_.erase(channel);
  }
}

void NotificationHub::Listener::catch_up() {
  hub_.delivered_.wait(raw(hub_.store_.published()), after(std::chrono::seconds(5)),
                       runtime::Interruptible::kNo);
}

std::size_t NotificationHub::Listener::waiting() {
  const std::scoped_lock lock(hub_.mutex_);
  return queue_.size();
}

NotificationPtr NotificationHub::Listener::take() {
  const std::scoped_lock lock(hub_.mutex_);
  if (queue_.empty()) {
    return nullptr;
  }
  NotificationPtr oldest = std::move(queue_.front());
  queue_.pop_front();
  hub_.queued_bytes_ -= kBytesInQueue;
  return oldest;
}

bool NotificationHub::Listener::start_interrupting() {
  const std::scoped_lock lock(hub_.mutex_);
  return wants_interrupt_ = queue_.empty();
}

void NotificationHub::Listener::stop_interrupting() {
  const std::scoped_lock lock(hub_.mutex_);
  wants_interrupt_ = false;
}

NotificationHub::~NotificationHub() {
  const std::scoped_lock lock(mutex_);
  thread_.request_stop();
  changed_.notify_all();
}

double NotificationHub::share_used() const {
  return static_cast<double>(queued_bytes_) / kMostQueuedBytes;
}

void NotificationHub::clear_queue(Listener& listener) {
  queued_bytes_ -= listener.queue_.size() * kBytesInQueue;
  listener.queue_.clear();
}

void NotificationHub::end(Listener& listener, const SqlError& cause) {
  clear_queue(listener);
  listener.has_missed_ = true;
  listener.task_.interrupt(
      SqlError(cause.state, "terminating connection because it has missed notifications")
          .with_detail(cause.message)
          .fatal());
}

void NotificationHub::run(const std::stop_token& stop) {
  runtime::describe_thread("notifications");
  for (std::unique_lock lock(mutex_); !stop.stop_requested();) {
    if (!start_) {
      changed_.wait_until(lock, kNever);
      continue;
    }
    const Lsn start = *start_;
    lock.unlock();
    try {
      follow(start, stop);
      lock.lock();
    } catch (const SqlError& error) {
      lock.lock();
      std::ranges::for_each(listeners_, [&](Listener* each) { end(*each, error); });
      start_at(std::nullopt);
    }
  }
  store_.log().note_listened(std::nullopt);
}

// A log in memory would otherwise overrun this reader while replay catches up.
void NotificationHub::start_at(std::optional<Lsn> position) {
  start_ = position;
  store_.log().note_listened(position);
}

bool NotificationHub::has_listeners() {
  const std::scoped_lock lock(mutex_);
  if (listeners_.empty()) {
    start_at(std::nullopt);
  }
  return start_.has_value();
}

void NotificationHub::follow(Lsn start, const std::stop_token& stop) {
  constexpr Duration kBetweenLooks = std::chrono::milliseconds(100);
  PackedByWriter packed;
  log::Reader reader(store_.log(), start);
  for (Lsn position = start; !stop.stop_requested() && has_listeners();) {
    delivered_.advance(raw(position));
    store_.log().note_listened(position);
    if (!store_.wait_published(position + 1, after(kBetweenLooks))) {
      continue;
    }
    for (const log::Record& record : reader.next(store_.published())) {
      position = record.end;
      add_if_notifications(record, packed);
      if (record.type == log::RecordType::kEpoch) {
        packed.clear();  // Their writers will never commit, and others may get their IDs.
      } else if (record.type == log::RecordType::kCommit ||
                 record.type == log::RecordType::kAbort) {
        const txn::Ending ending = txn::decode_ending(record);
        if (ending.notified_from != Lsn{}) {
          deliver(ending.notified_from < start ? read_again(store_.log(), ending)
                                               : std::move(packed[ending.id]),
                  position);
        }
        packed.erase(ending.id);
      }
    }
  }
}

void NotificationHub::deliver(std::string_view packed, Lsn commit) {
  for (ByteReader in(packed); !in.done();) {
    Notification read{in.fixed<std::int32_t>(), std::string(in.sized()), std::string(in.sized()),
                      commit};
    const std::scoped_lock lock(mutex_);
    const auto channel = channels_.find(read.channel);
    if (channel == channels_.end()) {
      continue;
    }
    const std::size_t bytes = sizeof read + read.channel.size() + read.payload.size();
    queued_bytes_ += bytes;
    const std::shared_ptr<const Notification> shared(new Notification(std::move(read)),
                                                     [this, bytes](const Notification* taken) {
                                                       queued_bytes_ -= bytes;
                                                       delete taken;
                                                     });
    for (Listener* listener : channel->second) {
      if (!listener->has_missed_) {
        listener->queue_.push_back(shared);
        queued_bytes_ += kBytesInQueue;
        if (std::exchange(listener->wants_interrupt_, false)) {
          listener->task_.interrupt(SqlError(sqlstate::kQueryCanceled, "a notification has come"));
        }
      }
    }
    if (queued_bytes_ > kMostQueuedBytes) {
      const auto oldest = [](const Listener* each) {
        return each->queue_.empty() ? Lsn{UINT64_MAX} : each->queue_.front()->commit;
      };
      end(*std::ranges::min(listeners_, {}, oldest),
          SqlError(sqlstate::kProgramLimitExceeded,
                   "Too many were waiting for it to end its transaction, or to read them."));
    }
  }
}

}  // namespace baton::stream
