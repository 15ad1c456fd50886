#include "replication/streams.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <thread>

#include "base/schedule_point.h"
#include "replication/kept_log.h"
#include "replication/relay_tree.h"
#include "runtime/thread.h"
#include "txn/read_lease.h"

namespace baton::replication {
namespace {

using namespace std::chrono_literals;

// The same moment for every sender, so that they share a parcel.
Deadline next_tick(Deadline now, Duration interval) {
  return now + interval - now.time_since_epoch() % interval;
}

runtime::Priority priority(bool fed) {
  return fed ? runtime::Priority::kCommits : runtime::Priority::kReplay;
}

bool contains(const std::vector<std::string>& names, const std::string& name) {
  return std::ranges::find(names, name) != names.end();
}

}  // namespace

void Streams::serve(const std::string& follower, Channel& channel,
                    const std::function<std::optional<Start>()>& agree) {
  Stream stream{.name = follower, .channel = channel};
  if (!enter(stream)) {
    return;
  }
  const absl::Cleanup leaves = [&] { leave(stream); };
  try {
    std::optional<Start> start = agree();
    if (!start) {
      return;
    }
    spdlog::info("{} follows from position {}", follower, raw(start->from));
    const std::jthread sender(&Streams::send_log, this, std::ref(stream), std::move(*start));
    const absl::Cleanup ends = [&] { end(stream); };
    read_reports(stream);
  } catch (const std::exception& error) {
    spdlog::info("{} stopped following: {}", follower, error.what());
  }
}

bool Streams::seat(const std::string& follower, Seat seat, std::size_t most) {
  const ThreadLock lock(mutex_);
  if (contains(voters_, follower)) {
    seat = Seat::kVoter;
  } else if (count_locked(seat) >= most) {
    return false;
  }
  streams_.at(follower)->seat = seat;
  return true;
}

void Streams::set_least_interval(const std::string& follower, Duration interval) {
  const ThreadLock lock(mutex_);
  streams_.at(follower)->least_interval = interval;
}

std::size_t Streams::count(Seat seat) {
  const ThreadLock lock(mutex_);
  return count_locked(seat);
}

std::size_t Streams::count_locked(Seat seat) const {
  return std::ranges::count_if(streams_,
                               [seat](const auto& entry) { return entry.second->seat == seat; });
}

void Streams::dismiss(Seat seat) {
  const ThreadLock lock(mutex_);
  for (const auto& [name, stream] : streams_) {
    if (stream->seat == seat) {
      end(*stream);
    }
  }
}

void Streams::dismiss(const std::string& follower) {
  const ThreadLock lock(mutex_);
  if (const auto found = streams_.find(follower); found != streams_.end()) {
    end(*found->second);
  }
}

void Streams::close() {
  ThreadLock lock(mutex_);
  closed_ = true;
  for (const auto& [name, stream] : streams_) {
    end(*stream);
  }
  stream_left_.wait(lock, [this]() REQUIRES_LOCK(mutex_) { return streams_.empty(); });
}

bool Streams::set_voters(const std::vector<std::string>& counted,
                         const std::vector<std::string>& fed,
                         const std::vector<std::string>& voters) {
  const ThreadLock lock(mutex_);
  if (counted == counted_ && fed == fed_ && voters == voters_) {
    return false;
  }
  counted_ = counted;
  fed_ = fed;
  voters_ = voters;
  for (const auto& [name, stream] : streams_) {
    assign(*stream);
    if (stream->seat == Seat::kVoter && !contains(voters, name)) {
      end(*stream);
    } else if (stream->seat != Seat::kNone && contains(voters, name)) {
      stream->seat = Seat::kVoter;
    }
  }
  wake();
  return true;
}

std::map<std::string, Lsn> Streams::followers() {
  const ThreadLock lock(mutex_);
  std::map<std::string, Lsn> positions;
  for (const auto& [name, stream] : streams_) {
    if (stream->durable != Lsn{}) {
      positions.emplace(name, stream->durable);
    }
  }
  return positions;
}

bool Streams::can_spare(const std::string& follower) {
  const ThreadLock lock(mutex_);
  return !contains(counted_, follower) || std::ranges::any_of(streams_, [&](const auto& entry) {
    const Stream& other = *entry.second;
    return other.name != follower && other.counted && !other.ended && other.durable >= log_.saved();
  });
}

void Streams::confirm(const Confirmation& confirmation) {
  const ThreadLock lock(mutex_);
  for (const auto& [name, stream] : streams_) {
    const auto awaited = stream->awaited.find(confirmation.name);
    if (awaited == stream->awaited.end()) {
      continue;
    }
    if (awaited->second <= confirmation.ticket) {
      stream->awaited.erase(awaited);
    }
    stream->confirmations[confirmation.name] = confirmation;
    stream->has_confirmations = true;
    wake();
  }
}

// Waiting for the earlier connection keeps its last acknowledgement from arriving after this
// one's first.
bool Streams::enter(Stream& stream) {
  ThreadLock lock(mutex_);
  while (!closed_ && !streams_.try_emplace(stream.name, &stream).second) {
    end(*streams_.at(stream.name));
    stream_left_.wait(lock);
  }
  if (!closed_) {
    assign(stream);
  }
  return !closed_;
}

void Streams::leave(Stream& stream) {
  const ThreadLock lock(mutex_);
  streams_.erase(stream.name);
  stream_left_.notify_all();
}

void Streams::assign(Stream& stream) {
  stream.fed = contains(fed_, stream.name);
  stream.counted = contains(counted_, stream.name);
  acknowledge_if_counted(stream);
}

void Streams::acknowledge_if_counted(const Stream& stream) {
  if (const Deadline until = counts_until_;
      stream.counted && (until == kNever || txn::ReadLease::now() < until)) {
    acknowledged_ = std::max(acknowledged_.load(), stream.durable);
    log_.acknowledge(stream.durable);
  }
}

void Streams::end(Stream& stream) {
  stream.ended = true;
  stream.channel.shutdown();
  wake();
}

void Streams::read_reports(Stream& stream) {
  for (bool fed = false;;) {
    if (stream.fed != fed) {
      fed = !fed;
      runtime::describe_thread("peer", priority(fed));
    }
    const Duration patience = stream.seat == Seat::kChild ? kQuietLimit : kPatience;
    Report report =
        Report::read(stream.channel.receive(after(patience)), stream.channel.protocol());
    {
      const ThreadLock lock(mutex_);
      stream.durable = report.durable;
      acknowledge_if_counted(stream);
      for (const Standing& standing : report.standings) {
        if (standing.ticket != 0) {
          stream.awaited[standing.name] = standing.ticket;
        }
      }
    }
    if (!report.standings.empty()) {
      source_.hear(std::move(report.standings));
    }
  }
}

void Streams::send_log(Stream& stream, Start start) {
  runtime::describe_thread("log sender", priority(false));
  auto& [from, hold, to_compare] = start;
  Batch last;
  const Deadline started = Clock::now();
  Deadline heartbeat{};
  const Lsn give_up_at = std::max(log_.appended(), from + kLeastCatchUpBytes);
  try {
    for (std::uint64_t seen = changes_.value(); !stream.ended; seen = changes_.value()) {
      const Deadline now = Clock::now();
      Batch batch = next_batch(stream, from, started, now);
      if (batch.pulse != last.pulse) {
        source_.describe_pulse(batch, now);
      }
      if (batch.saved > std::max(give_up_at, from) + kLeastCatchUpBytes) {
        throw runtime::NetworkError("it has fallen too far behind");
      }
      if (to_compare != log::Checksum::kUnknown && batch.saved < from) {
        batch.saved = {};
      }
      if (batch.synchronous != last.synchronous) {
        runtime::describe_thread("log sender", priority(batch.synchronous));
      }
      std::string& out = stream.channel.draft();
      const Draft draft = batch.synchronous ? draft_unsaved(batch, out) : draft_saved(batch, out);
      if (to_compare != log::Checksum::kUnknown && batch.saved != Lsn{} &&
          log_.contradicts({from, std::exchange(to_compare, log::Checksum::kUnknown)})) {
        throw runtime::NetworkError("its log differs from this node's");
      }
      const bool news = draft.log_bytes != 0 || batch.saved != last.saved ||
                        batch.pulse != last.pulse || batch.level != last.level ||
                        !batch.confirmations.empty() || batch.synchronous != last.synchronous;
      if (news || now >= heartbeat) {
        stream.channel.send_draft(now + kPatience);
        from = from + draft.log_bytes;
        hold.advance(from);
        last = std::move(batch);
        heartbeat = now + kHeartbeat + (draft.paced || last.synchronous ? 0ms : kHeartbeat);
      }
      if (draft.more) {
        continue;
      }
      if (draft.paced) {
        std::this_thread::sleep_until(
            next_tick(now, std::max(interval_.load(), stream.least_interval)));
      }
      changes_.wait(seen + 1, heartbeat, runtime::Interruptible::kNo);
    }
  } catch (const std::exception& error) {
    spdlog::info("cannot send log to {}: {}", stream.name, error.what());
    stream.channel.shutdown();
  }
}

// Throws if the follower might do better elsewhere. If every relay is behind it is sent back to
// one.
Batch Streams::next_batch(Stream& stream, Lsn from, Deadline started, Deadline now) {
  const Source::Health health = source_.health(now);
  if (now > health.pulse_rose + kStaleLimit) {
    throw runtime::NetworkError("this relay is cut off from the primary");
  }
  if (stream.seat == Seat::kChild && now > std::max(health.was_level, started) + kStaleLimit) {
    throw runtime::NetworkError("this relay is not keeping up with the primary");
  }
  return {.synchronous = stream.fed,
          .saved = log_.saved(),
          .pulse = health.pulse,
          .level = now < health.was_level + kLevelLifetime,
          .in_office = health.in_office,
          .confirmations = take_confirmations(stream),
          .from = from};
}

std::vector<Confirmation> Streams::take_confirmations(Stream& stream) {
  std::vector<Confirmation> taken;
  if (stream.has_confirmations) {
    const ThreadLock lock(mutex_);
    for (auto& [name, confirmation] : std::exchange(stream.confirmations, {})) {
      taken.push_back(std::move(confirmation));
    }
    stream.has_confirmations = false;
  }
  return taken;
}

// A commit waits for these bytes, so they are compressed only if the link is what it waits for.
Streams::Draft Streams::draft_unsaved(Batch& batch, std::string& out) {
  const Lsn limit = log_.batched();
  batch.level &= batch.from + kMaxBatchBytes >= limit;
  if (batch.from + 2 * kMaxBatchBytes < limit) {
    schedule_point("streams.packs_for_voter");
    const std::shared_ptr<const Parcel> parcel = parcels_.pack(batch.from, limit);
    batch.unpacked_bytes = parcel->end - parcel->from;
    batch.write(out);
    out += parcel->packed;
    return {.log_bytes = batch.unpacked_bytes, .more = true};
  }
  batch.write(out);
  const std::size_t bytes =
      batch.from < limit ? log_.read_bytes(batch.from, limit, kMaxBatchBytes, out) : 0;
  return {.log_bytes = bytes, .more = bytes != 0 && batch.from + bytes < limit};
}

// Only the node that packs parcels paces them. A relay passes each on as it comes.
Streams::Draft Streams::draft_saved(Batch& batch, std::string& out) {
  const Parcels::Next next = parcels_.starting_at(batch.from);
  if (next.parcel) {
    batch.saved = log_.saved();
    batch.unpacked_bytes = next.parcel->end - next.parcel->from;
  }
  batch.level &= !next.more;
  batch.write(out);
  if (next.parcel) {
    out += next.parcel->packed;
  }
  return {.log_bytes = batch.unpacked_bytes, .more = next.more, .paced = !next.relayed};
}

}  // namespace baton::replication
