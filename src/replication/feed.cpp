#include "replication/feed.h"

#include <absl/cleanup/cleanup.h>
#include <pthread.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <thread>

#include "pages/folder_copy.h"

namespace baton::replication {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kMaxBatchBytes = 512 << 10;
// Followers that no commit waits for get their log this often, in fewer and larger writes.
constexpr Duration kLazyInterval = 5ms;

}  // namespace

Feed::Feed(txn::Store& store, const std::vector<std::string>& replicas)
    : store_(store), log_(store.log()), leases_(std::in_place, store) {
  for (const std::string& replica : replicas) {
    leases_->reserve(replica, Clock::now());
  }
  log_.set_listener([this] { wake_senders(); });
}

Feed::~Feed() { close(); }

void Feed::close() {
  std::unique_lock lock(mutex_);
  if (std::exchange(closed_, true)) {
    return;
  }
  for (const auto& [name, stream] : streams_) {
    end(*stream);
  }
  stream_left_.wait(lock, [this] { return streams_.empty(); });
  log_.set_listener(nullptr);
  leases_.reset();
}

void Feed::set_voters(const std::vector<std::string>& counted,
                      const std::vector<std::string>& fed) {
  const std::scoped_lock lock(mutex_);
  if (counted == counted_ && fed == fed_) {
    return;
  }
  counted_ = counted;
  fed_ = fed;
  for (const auto& [name, stream] : streams_) {
    assign(*stream);
  }
  wake_senders();
}

std::map<std::string, Lsn> Feed::followers() {
  const std::scoped_lock lock(mutex_);
  std::map<std::string, Lsn> positions;
  for (const auto& [name, stream] : streams_) {
    if (stream->durable != Lsn{}) {
      positions.emplace(name, stream->durable);
    }
  }
  return positions;
}

void Feed::expire_leases(Deadline now) { leases_->expire(now); }

void Feed::serve(const std::string& follower, Channel& channel) {
  Stream stream{.name = follower, .channel = channel};
  if (!enter(stream)) {
    return;
  }
  const absl::Cleanup leaves = [&] { leave(stream); };
  try {
    auto [from, hold] = agree_on_start(stream);
    spdlog::info("{} follows from position {}", follower, raw(from));
    const std::jthread sender(&Feed::send_log, this, std::ref(stream), from, std::move(hold));
    const absl::Cleanup ends = [&] { end(stream); };
    read_reports(stream);
  } catch (const std::exception& error) {
    spdlog::info("{} stopped following: {}", follower, error.what());
  }
}

// Waiting for the earlier connection keeps its last report from overtaking this one's first.
bool Feed::enter(Stream& stream) {
  std::unique_lock lock(mutex_);
  while (!closed_ && !streams_.try_emplace(stream.name, &stream).second) {
    end(*streams_.at(stream.name));
    stream_left_.wait(lock);
  }
  if (!closed_) {
    assign(stream);
  }
  return !closed_;
}

void Feed::leave(Stream& stream) {
  const std::scoped_lock lock(mutex_);
  streams_.erase(stream.name);
  stream_left_.notify_all();
}

void Feed::assign(Stream& stream) {
  stream.fed = std::ranges::count(fed_, stream.name) != 0;
  stream.counted = std::ranges::count(counted_, stream.name) != 0;
  if (stream.counted) {
    log_.acknowledge(stream.durable);
  }
}

void Feed::end(Stream& stream) {
  stream.ended = true;
  stream.channel.shutdown();
  wake_senders();
}

void Feed::wake_senders() { changes_.advance(++change_count_); }

std::pair<Lsn, log::Hold> Feed::agree_on_start(Stream& stream) {
  std::optional<pages::FolderSource> copied;  // Keeps the log that comes after the copy.
  while (true) {
    const Request request = Request::read(stream.channel.receive(after(kPatience)));
    const log::History ours = log_.history();
    const Lsn shared = log::shared_prefix(ours, request.history);
    const bool can_stream = request.has_folder && shared >= request.saved &&
                            (copied || ours.end - shared < kLongestCatchUpBytes);
    if (auto hold = can_stream ? log_.hold(shared) : std::nullopt) {
      send(stream.channel, Answer{.from = shared, .appended = ours.end});
      return {shared, std::move(*hold)};
    }
    spdlog::info("{} cannot catch up from the log, and copies pages", stream.name);
    send(stream.channel, Answer{.copy = true});
    copied.emplace(store_.storage());
    for (std::string chunk; copied->next(chunk);) {
      stream.channel.send(chunk, after(kPatience));
    }
  }
}

void Feed::read_reports(Stream& stream) {
  while (true) {
    const Report report = Report::read(stream.channel.receive(after(kPatience)));
    {
      const std::scoped_lock lock(mutex_);
      stream.durable = report.durable;
      if (stream.counted) {
        log_.acknowledge(report.durable);
      }
    }
    if (report.xmin != TxnId{}) {
      stream.held = leases_->renew(stream.name, report.xmin, report.durable, Clock::now());
      if (stream.ticket.exchange(report.ticket) != report.ticket) {
        wake_senders();
      }
    }
  }
}

void Feed::send_log(Stream& stream, Lsn from, log::Hold hold) {
  pthread_setname_np(pthread_self(), "log sender");
  Batch last;
  Deadline heartbeat{};
  const Lsn give_up_at = std::max(log_.appended(), from + kLongestCatchUpBytes);
  try {
    for (std::uint64_t seen = changes_.value(); !stream.ended; seen = changes_.value()) {
      const Batch batch{.synchronous = stream.fed,
                        .saved = log_.saved(),
                        .ticket = stream.ticket,
                        .held = stream.held,
                        .from = from};
      const Lsn limit = batch.synchronous ? log_.appended() : batch.saved;
      if (limit > std::max(give_up_at, from) + kLongestCatchUpBytes) {
        throw runtime::NetworkError("it has fallen too far behind");
      }
      std::string& out = stream.channel.draft();
      batch.write(out);
      const std::size_t bytes =
          from < limit ? log_.read_bytes(from, limit, kMaxBatchBytes, out) : 0;
      const bool news = bytes != 0 || batch.saved != last.saved || batch.ticket != last.ticket ||
                        batch.synchronous != last.synchronous;
      const Deadline now = Clock::now();
      if (news || now >= heartbeat) {
        stream.channel.send_draft(now + kPatience);
        from = from + bytes;
        hold.advance(from);
        last = batch;
        heartbeat = now + kHeartbeat;
      }
      if (bytes != 0 && from < limit) {
        continue;
      }
      if (!batch.synchronous) {
        std::this_thread::sleep_until(now + kLazyInterval);
      }
      changes_.wait(seen + 1, heartbeat, runtime::Interruptible::kNo);
    }
  } catch (const std::exception& error) {
    spdlog::info("cannot send log to {}: {}", stream.name, error.what());
    stream.channel.shutdown();
  }
}

}  // namespace baton::replication
