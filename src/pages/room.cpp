#include "pages/room.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <chrono>

#include "base/error.h"
#include "io/devices.h"
#include "io/long_wait.h"
#include "io/reserve.h"
#include "io/waiting_disk.h"
#include "runtime/task.h"

namespace baton::pages {
namespace {

using namespace std::chrono_literals;
using runtime::Delay;

constexpr std::uint64_t kMarginBytes = io::WaitingDisk::kMarginBytes;
// Debt may take a quarter of the margin, or of what is left of it, and is never allowed less than:
constexpr std::uint64_t kLeastAllowedBytes = 1 << 20;
// However full a peer is, this much more log may be sent once it has replayed all that it has.
constexpr std::uint64_t kLeastLeadBytes = kMarginBytes / 8;
// Far less than the log's smallest buffer. Whoever found that full would wait holding latches.
constexpr std::uint64_t kMostUnwrittenBytes = 256 << 10;

// Peers are heard from about this often. Writers may slow down once they allow so little more log.
constexpr Duration kBetweenReports = 200ms;
constexpr std::uint64_t kShortLeadBytes = 128 << 20;
constexpr Duration kDelayToleratedWithLocks = Throttle::kLongestDelay / 2;
constexpr Duration kBetweenWarnings = 10s;

constexpr Duration kLookInterval = 20ms;
constexpr Duration kPause = 5ms;
constexpr Duration kLongestWaitOnFullDisk = 2s;
constexpr Duration kLongestWaitForPageServers = 1s;

std::uint64_t excess(std::uint64_t bytes, std::uint64_t over) {
  return bytes - std::min(bytes, over);
}

}  // namespace

Room::Room(const StorageOptions& options, const Frames& frames, Evictor& evictor,
           const ChunkPool& chunks, const log::Log& log, Tally& tally, Lsn checkpoint)
    : disk_(*options.disk),
      dir_(options.dir),
      keeps_pages_(options.keeping != Keeping::kNothing),
      frames_(frames),
      evictor_(evictor),
      chunks_(chunks),
      log_(log),
      lenders_(keeps_pages_ ? nullptr : options.peers),
      tally_(tally),
      checkpoint_(checkpoint),
      recovery_end_(log.appended()) {
  measure();
}

// Unlike appended(), batched() seldom changes, so it is cheap to read.
Lsn Room::applied() const {
  return std::min(log_.batched(), replayed_.load(std::memory_order_relaxed));
}

std::uint64_t Room::debt() const {
  if (log_.is_in_memory()) {
    return 0;
  }
  constexpr auto kRelaxed = std::memory_order_relaxed;
  const std::uint64_t clean = committed_pages_.load(kRelaxed) + other_clean_pages_.load(kRelaxed);
  return (keeps_pages_ ? excess(frames_.dirtied(), clean) * kPageBytes : 0) +
         excess(raw(applied()), raw(checkpoint_.load(kRelaxed)));
}

void Room::note_committed(std::uint64_t pages) {
  const bool was_hurried = wants_checkpoint();
  measure();
  io::raise(committed_pages_, pages);
  const Deadline now = Clock::now();
  const Duration since = now - relieved_at_.exchange(now);
  between_reliefs_ = was_hurried ? since : 0s;
}

void Room::settle(Mark pages, Lsn checkpoint) {
  io::raise(other_clean_pages_, excess(raw(pages), committed_pages_));
  // A start cannot draw on the reserve's first megabyte, so with little more it keeps the room.
  constexpr std::uint64_t kReserveToStartOn = 1280 << 10;
  const bool is_past_start = io::raise(checkpoint_, checkpoint) < checkpoint &&
                             (is_leading() || applied() >= log_.saved());
  if ((is_past_start || free_ >= kReserveToStartOn) && !disk_.allows(io::DiskUse::kNewData)) {
    io::regain_reserve(dir_);
  }
  keep_room_for_replay();
}

// Replay holds the same changes in other forms, so only a part of the pool is sure to fit again. It
// needs no more room than the pool has, since what was stored before the crash has its own.
void Room::keep_room_for_replay() const {
  if (keeps_pages_) {
    const std::uint64_t pool = frames_.capacity() * kPageBytes;
    const auto room_for = [&](std::uint64_t owed) {
      return std::min(excess(owed, pool / 4), pool);
    };
    const std::uint64_t owed = debt();
    io::keep_replays_room(dir_, room_for(owed), room_for(2 * owed));
  }
}

void Room::look() {
  if (Clock::now() >= next_look_.load()) {
    measure();
    keep_room_for_replay();
    if (!wants_checkpoint()) {
      relieved_at_ = Clock::now();
    }
  }
}

void Room::measure() {
  next_look_ = after(kLookInterval);
  const std::uint64_t owed = promised();
  const std::uint64_t free = disk_.measure_free(promised_ + 2 * chunks_.used_bytes());
  free_ = free;
  available_ = excess(free, owed);
  const auto room_at = [&](const std::filesystem::path& folder) {
    const auto space = io::space_at(folder);
    return space ? DeviceRoom{space->capacity, excess(space->available, owed)} : DeviceRoom{};
  };
  const std::vector<std::filesystem::path> folders = io::devices_of(dir_);
  const DeviceRoom data = room_at(folders.front());
  const auto devices =
      folders.size() > 1 ? std::array{data, room_at(folders.back())} : std::array<DeviceRoom, 2>{};
  capacity_ = data.capacity;
  // Recovery adds nothing to the log's device, so it need not wait for room there.
  if (folders.size() > 1 && (is_leading() ? checkpoint_ : replayed_) < recovery_end_.load() &&
      data.available > 2 * kMarginBytes) {
    allowed_ = data.available - kMarginBytes;
  } else if (disk_.is_out_of_room()) {
    allowed_ = kLeastAllowedBytes;
  } else {
    allowed_ = excess(available_, kMarginBytes) +
               std::max(std::min(free, kMarginBytes) / 4, kLeastAllowedBytes);
  }
  const std::scoped_lock lock(mutex_);
  devices_ = devices;
}

bool Room::is_short() const {
  return !disk_.allows(io::DiskUse::kNewData) ||
         (inherited_.load(std::memory_order_relaxed) != 0 && free_ < promised() + kMarginBytes);
}

Lsn Room::peers_limit() const {
  return std::min(group(Peers::kVoters).log_limit.load(std::memory_order_relaxed),
                  group(Peers::kPageServers).log_limit.load(std::memory_order_relaxed));
}

std::optional<Delay> Room::reason_to_wait() {
  const std::uint64_t owed = debt();
  const std::uint64_t allowed = allowed_.load(std::memory_order_relaxed);
  if (owed > allowed / 2) [[unlikely]] {
    doorbell.ring();
  }
  if (disk_.is_out_of_room()) [[unlikely]] {
    if ((is_leading() && log_.appended() > log_.durable() + kMostUnwrittenBytes) ||
        (keeps_pages_ && !evictor_.can_spare_frame())) {
      return Delay::kOwnDisk;
    }
    return outruns_peers() ? std::optional(Delay::kPeersDisks) : std::nullopt;
  }
  if (owed <= allowed && !outruns_peers()) [[likely]] {
    return std::nullopt;
  }
  const Delay reason = owed > allowed ? Delay::kOwnDisk : Delay::kPeersDisks;
  note_delay(reason, kPause);
  return reason;
}

// A throttle lets every writer through now and then, which is too much when there are thousands.
void Room::await_page_servers() {
  const runtime::Delayed delayed(Delay::kPageServerReplay);
  const Deadline began = Clock::now();
  while (applied() > lenders_->pace_limit() && !stopped_ &&
         Clock::now() < began + kLongestWaitForPageServers) {
    runtime::sleep_for(kPause, runtime::Interruptible::kYes);
  }
  note_delay(Delay::kPageServerReplay, Clock::now() - began);
}

void Room::slow_down(Holds holds) {
  runtime::check_may_be_delayed();
  if (lenders_ != nullptr && applied() > lenders_->pace_limit()) [[unlikely]] {
    await_page_servers();
  }
  const std::uint64_t owed = debt();
  const std::uint64_t allowed = allowed_.load(std::memory_order_relaxed);
  const Lsn end = applied();
  const Lsn limit =
      lenders_ != nullptr ? std::min(peers_limit(), lenders_->pace_limit()) : peers_limit();
  const std::uint64_t lead = excess(raw(limit), raw(end));
  if ((owed <= allowed / 2 && lead >= kShortLeadBytes) || disk_.is_out_of_room()) [[likely]] {
    return;
  }
  const Deadline now = Clock::now();
  Duration for_disk{};
  if (owed > allowed / 2) {
    const std::uint64_t spent = (keeps_pages_ ? frames_.dirtied() * kPageBytes : 0) + raw(end);
    const Duration horizon = std::max(between_reliefs_.load(), now - relieved_at_.load());
    for_disk = for_disk_.delay({spent, excess(allowed, owed), horizon}, now);
  }
  const Duration for_peers =
      lead < kShortLeadBytes ? for_peers_.delay({raw(end), lead, kBetweenReports}, now) : 0s;
  const Duration delay =
      std::max(for_disk, for_peers) - (holds == Holds::kLocks ? kDelayToleratedWithLocks : 0s);
  if (delay > 0s) {
    const Delay reason = for_disk > for_peers    ? Delay::kOwnDisk
                         : limit < peers_limit() ? Delay::kPageServerReplay
                                                 : Delay::kPeersDisks;
    note_delay(reason, delay);
    runtime::delay_for(reason, delay, runtime::Interruptible::kYes);
  }
}

void Room::note_delay(Delay reason, Duration delay) {
  (reason == Delay::kOwnDisk ? tally_.disk_delay_microseconds : tally_.peer_delay_microseconds) +=
      delay / 1us;
  const Deadline now = Clock::now();
  Deadline due = next_warning_.load();
  if (now < due || !next_warning_.compare_exchange_strong(due, now + kBetweenWarnings)) {
    return;
  }
  const char* who = is_leading() ? "writers are" : "replay is";
  if (reason == Delay::kOwnDisk) {
    spdlog::warn(
        "{} slowed to the pace of checkpoints: {} MiB of pages and log await one, and the "
        "disk can spare {} MiB",
        who, debt() >> 20, allowed_.load() >> 20);
  } else if (reason == Delay::kPageServerReplay) {
    spdlog::warn("{} slowed, because the page servers' replay is behind", who);
  } else {
    const bool is_voters = group(Peers::kVoters).log_limit.load() == peers_limit();
    spdlog::warn("{} slowed, because the {}' disks have little room", who,
                 is_voters ? "synchronous replicas" : "page servers");
  }
}

bool Room::pause_if_due() {
  runtime::check_may_be_delayed();
  const std::optional<Delay> reason = reason_to_wait();
  if (reason) [[unlikely]] {
    runtime::delay_for(*reason, kPause, runtime::Interruptible::kYes);
  }
  return reason.has_value();
}

void Room::await() {
  runtime::check_may_be_delayed();
  const std::optional<Delay> reason = reason_to_wait();
  if (!reason) [[likely]] {
    return;
  }
  const Deadline give_up = after(kLongestWaitOnFullDisk);
  io::LongWait wait;
  const runtime::Delayed delayed(*reason);
  do {
    if (stopped_) {
      throw SqlError(sqlstate::kAdminShutdown, "this node is closing its data");
    }
    if (Clock::now() > give_up && refuses_writes()) {
      throw SqlError(sqlstate::kDiskFull, "could not write: a disk is full");
    }
    wait.check_interrupt();
    runtime::sleep_for(kPause);
  } while (must_wait());
}

// New log takes room once as log, and about once more as pages. The lead is used up by the time
// that replay slows down, so that from then on the limit rises steadily with it.
RoomReport Room::report() const {
  const std::uint64_t available = available_;
  const std::uint64_t lead = excess(available, kMarginBytes + 2 * debt()) / 2 + kLeastLeadBytes;
  const bool full = !disk_.allows(io::DiskUse::kNewData);
  const std::scoped_lock lock(mutex_);
  return {capacity_, available, full, applied() + lead, devices_.front(), devices_.back()};
}

void Room::set_peers(Peers kind, std::vector<PeerRoom> peers) {
  std::erase_if(peers, [](const PeerRoom& peer) { return peer.disk.capacity == 0; });
  std::int64_t spare = INT64_MAX;
  Lsn log_limit = kAnyPosition;
  for (unsigned shard = 0; shard < kShards; ++shard) {
    std::int64_t best_spare = -1;
    Lsn best_limit{};
    for (const auto& [disk, shards, replayed] : peers) {
      if (has_shard(shards, shard)) {
        const auto own = static_cast<std::int64_t>(excess(disk.available, kMarginBytes));
        best_spare = std::max(best_spare, disk.full ? -1 : own);
        best_limit = std::max(best_limit, disk.log_limit);
      }
    }
    if (best_limit != Lsn{}) {
      spare = std::min(spare, best_spare);
      log_limit = std::min(log_limit, best_limit);
    }
  }
  const std::scoped_lock lock(mutex_);
  Group& changed = groups_[raw(kind)];
  changed.peers = std::move(peers);
  changed.spare = spare;
  changed.log_limit = log_limit;
}

bool Room::has_a_voter_free(std::uint64_t bytes) const {
  const std::scoped_lock lock(mutex_);
  const std::vector<PeerRoom>& voters = group(Peers::kVoters).peers;
  return voters.empty() || std::ranges::any_of(voters, [&](const PeerRoom& voter) {
           return voter.disk.available >= bytes;
         });
}

std::vector<PeerRoom> Room::peers_to_fit() const {
  std::vector<PeerRoom> found;
  const std::scoped_lock lock(mutex_);
  for (const Peers kind : {Peers::kVoters, Peers::kPageServers}) {
    for (PeerRoom peer : group(kind).peers) {
      if (!peer.disk.full || group(kind).spare < 0) {
        peer.shards = kind == Peers::kVoters && !keeps_pages_ ? ShardSet::kNone : peer.shards;
        RoomReport& disk = peer.disk;
        for (auto* bytes :
             {&disk.available, &disk.data_device.available, &disk.log_device.available}) {
          *bytes = excess(*bytes, rollback_bytes());
        }
        found.push_back(peer);
      }
    }
  }
  return found;
}

}  // namespace baton::pages
