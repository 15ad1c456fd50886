#include "log/log.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <chrono>

#include "base/bytes.h"
#include "base/check.h"
#include "base/crypto.h"
#include "base/error.h"
#include "base/schedule_point.h"
#include "log/frame.h"
#include "log/tail.h"
#include "runtime/delay.h"
#include "runtime/wait_event.h"

namespace baton::log {
namespace {

using namespace std::chrono_literals;

// How long log that nobody waits for may stay unwritten.
constexpr Duration kPrimaryDelay = 5ms;
constexpr Duration kFollowerDelay = 100ms;

Control new_control(const LogOptions& options, const History& history, Checksum checksum,
                    ClusterVersion version) {
  CHECK(options.segment_bytes >= io::kBlockBytes && options.segment_bytes % io::kBlockBytes == 0,
        "a log segment must be a whole number of blocks");
  return {.segment_bytes = options.segment_bytes,
          .oldest = history.end,
          .saved = history.end,
          .epochs = history.epochs,
          .losses = history.losses,
          .checksum = checksum,
          .version = version};
}

}  // namespace

Log::Log(const LogOptions& options, Lsn known_saved)
    : is_in_memory_(options.is_in_memory),
      on_damage_(options.on_damage),
      control_(*options.disk, options.dir,
               new_control(options, {}, Checksum::kUnknown, kThisRelease.oldest),
               options.mirror_dir),
      segments_(
          *options.disk, options.dir, control_.get().segment_bytes,
          [this](Lsn end) { note_file(end); },
          options.lives_on_its_files ? Segments::Awaits::kRoomOrOldFile : Segments::Awaits::kRoom),
      mirror_(options.mirror_dir.empty()
                  ? std::nullopt
                  : std::make_optional<Mirror>(*options.disk, options.mirror_dir, segments_)),
      holds_(control_.get().oldest),
      first_hold_(options.holds_all_at_first ? holds_.add(holds_.oldest()) : std::nullopt),
      checksums_(control_.get().segment_bytes, control_.get().marks,
                 {control_.get().saved, control_.get().checksum}),
      housekeeper_(control_, segments_, mirror_ ? &*mirror_ : nullptr, holds_, checksums_,
                   options.keep_bytes, options.limits),
      ring_(options.buffer_bytes),
      saved_(raw(std::max(known_saved, control_.get().saved))),
      replayed_(raw(known_saved)),
      writer_(ring_, is_in_memory_ ? nullptr : &segments_, mirror_ ? &mirror_->segments() : nullptr,
              {.batch_started = [this] { notify_listener(); },
               .synced =
                   [this](Lsn end) {
                     extend_checksums(end);
                     witness_(last_nonce_, end);
                   },
               .durable_moved = [this] { on_durable(); }}) {
  const Lsn end = is_in_memory_ ? known_saved : recover(known_saved, options.kept_for_replay_bytes);
  if (mirror_) {
    mirror_->catch_up(known_saved, end);
  }
  writer_.set_delay(kFollowerDelay);
  writer_.restart_at(writer_.pause(), end, end + kTornBytes);
  forget_epochs_from(end);
  extend_checksums(end);
  is_all_saved_ = control_.get().is_all_saved;
  if (is_all_saved_) {
    saved_.advance(raw(end));
  }
  control_.mend();
  version_ = control_.get().version;
  if (is_in_memory_) {
    return;
  }
  housekeeper_.start(
      oldest() + 1,
      [this] { return Housekeeper::Positions{durable(), saved(), kept_for_consumers()}; },
      [this](Lsn position) { return mark_at(position).checksum; });
}

Log::~Log() {
  if (!is_in_memory_) {
    housekeeper_.stop();
  }
}

void Log::create_after(const LogOptions& options, const History& history, Checksum checksum,
                       std::vector<Mark> earlier) {
  CHECK(!ControlFile::is_in(*options.disk, options.dir), "a log is already there");
  Control control = new_control(options, history, checksum, kFirstClusterVersion);
  earlier.push_back({history.end, checksum});
  control.marks = std::make_shared<const std::vector<Mark>>(std::move(earlier));
  const ControlFile created(*options.disk, options.dir, control);
}

Lsn Log::recover(Lsn known_saved, std::size_t kept_bytes) {
  const Lsn last_known{raw(known_saved) - 1};
  const bool lacks_start = known_saved > oldest() && !segments_.has(last_known) &&
                           !(mirror_ && mirror_->segments().has(last_known));
  // Whatever a peer has of these epochs is the same as what was here.
  const History history{control_.get().epochs, Lsn{UINT64_MAX}};
  if (known_saved < oldest() || (lacks_start && mend(known_saved, history, history.end).empty())) {
    throw_missing_log(known_saved);
  }
  // A log that was put back from an image stops short of the pages, and may lack their epochs.
  if (const Lsn noted = std::max(control_.get().saved, oldest());
      !mirror_ && noted < known_saved &&
      find_end(segments_, noted, known_saved, known_saved) < known_saved) {
    throw_missing_log(known_saved);
  }
  Lsn end = known_saved;
  {
    ReadAhead ahead(segments_, end, saved());
    ahead.keep_first(kept_bytes);
    end = find_end(segments_, end, ahead);
    const std::scoped_lock lock(checked_mutex_);
    checked_ = end >= saved() ? ahead.take_kept() : ReadAhead::Parts();  // Mending outdates them.
  }
  while (true) {
    end = find_end(segments_, end, saved());
    if (mirror_ && !read_records(mirror_->segments(), end).empty()) {
      end = end + mend(end, history, history.end).size();
      continue;
    }
    const Beyond beyond = end < saved() ? Beyond{saved()} : look_beyond(segments_, end);
    if (beyond.synced == end && !may_hide_more(end, beyond)) {
      if (beyond.sealed > end && rebuild_sector(segments_, end, beyond.sealed)) {
        spdlog::warn("a sector of the log's last write, at {}, was torn or damaged, and is rebuilt",
                     format_position(end));
        continue;
      }
      if (mirror_ && mirror_->goes_past(end)) {
        throw_damaged_log(end);
      }
      if (beyond.written > end) {
        spdlog::warn(
            "the log's last write is incomplete, as after a power cut: it ends at {}, and "
            "whatever is left of it up to {} is dropped",
            format_position(end), format_position(beyond.written));
      }
      segments_.sync(Lsn{raw(end) - std::min(raw(end), kMaxWriteBytes)}, end + kTornBytes);
      return end;
    }
    if (const std::size_t bytes = mend(end, history, history.end).size();
        bytes == 0 || find_end(segments_, end, end) < end + bytes) {
      throw_damaged_log(end);
    }
  }
}

// Only the next write removes the last one's seal, so with it in place nothing else is needed.
bool Log::may_hide_more(Lsn end, const Beyond& beyond) const {
  const bool is_incomplete = beyond.has_hole || segments_.lacks_part_of(end, end + kMaxRecordBytes,
                                                                        control_.get().files_end);
  return beyond.sealed != end && is_incomplete && !(mirror_ && mirror_->ends_by(end, saved()));
}

void Log::note_file(Lsn end) {
  if (control_.get().files_end < end) {
    control_.change(
        [end](Control& control) { control.files_end = std::max(control.files_end, end); });
  }
}

std::vector<std::string> Log::check(Lsn known_saved) {
  std::vector<std::string> findings;
  if (control_.mend()) {
    findings.emplace_back("the log's control file was damaged, and has been written again");
  }
  const Lsn end = std::min(saved(), durable());
  const auto note = [&](std::string_view what) {
    findings.push_back(fmt::format("{}, and a start needs it until the next checkpoint", what));
  };
  const auto count_unreadable = [&] {
    return mirror_ ? segments_.blocks_from_twin() + mirror_->segments().blocks_from_twin() : 0;
  };
  if (const std::optional<Hold> held = is_in_memory_ ? std::nullopt : holds_.add(known_saved)) {
    const std::uint64_t unreadable = count_unreadable();
    if (const Lsn sound = find_end(segments_, known_saved, end, end); sound < end) {
      note(fmt::format("the log is damaged on disk at position {}", format_position(sound)));
    }
    if (const auto damage = mirror_ ? mirror_->find_damage(known_saved, end) : std::nullopt) {
      note(fmt::format("the log's mirror is damaged on disk at position {}",
                       format_position(*damage)));
    }
    if (count_unreadable() > unreadable) {
      note("a block of the log or its mirror cannot be read");
    }
  }
  return findings;
}

void Log::keep_for_consumers(std::optional<Lsn> from) {
  const std::scoped_lock lock(consumers_mutex_);
  std::optional<Hold> kept;
  while (from && !kept) {
    kept = hold(std::max(*from, oldest()));
  }
  consumers_hold_ = std::move(kept);
  consumers_from_ = from;
}

std::optional<Lsn> Log::kept_for_consumers() {
  const std::scoped_lock lock(consumers_mutex_);
  return consumers_from_;
}

// ---- Epochs ----

History Log::history() const {
  const Lsn end = appended();  // First, since an epoch is added before its record.
  return control_.get().history_to(end);
}

Epoch Log::last_epoch() const { return history().last_epoch(); }

void Log::raise_version(ClusterVersion version) {
  require_supported(version);
  control_.change([&](Control& control) { control.version = std::max(control.version, version); });
  version_ = control_.get().version;
}

// See kEpochPayloadBytes.
void Log::add_epoch(Lsn start, std::string_view payload) {
  ByteReader in(payload);
  const auto epoch = in.fixed<Epoch>();
  const std::uint8_t version_and_past = in.done() ? 0 : in.fixed<std::uint8_t>();
  const auto past = static_cast<Past>(version_and_past % 2 != 0);
  raise_version(static_cast<ClusterVersion>(raw(kFirstClusterVersion) + version_and_past / 2));
  const Lsn doubt = in.done() ? start : in.fixed<Lsn>();
  const Nonce nonce = in.done() ? Nonce{} : in.fixed<Nonce>();
  io::stop_node_on_failure([&] {
    control_.change([&](Control& control) {
      control.epochs.push_back({epoch, start, nonce});
      if (doubt != start) {
        control.losses.push_back({epoch, doubt});
      }
      if (past == Past::kInDoubt) {
        control.losses.push_back({epoch, start});
      }
    });
  });
  last_nonce_ = nonce;
  numbering_.learn(control_.get().losses);
}

void Log::forget_epochs_from(Lsn end) {
  control_.change([end](Control& control) {
    History kept = control.history_to(end);
    control.epochs = std::move(kept.epochs);
    control.losses = std::move(kept.losses);
  });
  last_nonce_ = control_.get().history_to(end).writer_of(end).nonce;
  numbering_.learn(control_.get().losses);
}

// ---- Appending ----

template <typename TryAppend>
Lsn Log::append_when_room(TryAppend try_append) {
  for (runtime::Backoff backoff;; backoff.pause()) {
    if (const std::optional<Lsn> end = try_append()) [[likely]] {
      writer_.note_appended(*end);
      return *end;
    }
    static constexpr runtime::WaitEvent kWait{"LWLock", "WALBufMapping"};
    const runtime::Waiting waiting(kWait);
    writer_.wait(appended(), kNever);
  }
}

Lsn Log::lead(Epoch epoch, Replicas replicas, Past past, Lsn parted_at) {
  CHECK(role_.load() == Role::kFollower, "the log already has a primary");
  CHECK(!is_in_memory_, "a log in memory cannot save commits");
  CHECK(epoch > last_epoch(), "epoch {} is not new", raw(epoch));
  const Lsn start = appended();
  // An epoch in between may have cut our unsaved tail, and put its own commits there.
  if (epoch > successor(last_epoch()) && !history().has_only_epochs()) {
    parted_at = std::min(parted_at, saved());
  }
  const Lsn doubt =
      past == Past::kWhole ? start : std::min(start, std::max(parted_at, numbering_.last_loss()));
  const Nonce nonce{load<std::uint64_t>(random_bytes(sizeof(Nonce)).data()) | 1};
  std::string payload;
  // A cluster that is too old to roll has stopped every node, so it has no way back to keep open.
  const ClusterVersion version = replicas == Replicas::kNone || version_ < kThisRelease.oldest
                                     ? kThisRelease.newest
                                     : version_.load();
  const std::uint8_t version_and_past =
      (raw(version) - raw(kFirstClusterVersion)) * 2 + (past == Past::kInDoubt ? 1 : 0);
  ByteWriter(payload).fixed(epoch).fixed(version_and_past).fixed(doubt).fixed(nonce);
  note_whether_all_is_saved(false);
  add_epoch(start, payload);

  elsewhere_.store(Lsn{});
  epoch_record_.store(start + sizeof(Frame) + payload.size());
  role_.store(replicas == Replicas::kNone ? Role::kAlone : Role::kPrimary);
  housekeeper_.expect_waited_syncs();
  writer_.set_delay(kPrimaryDelay);
  const Lsn end = append(RecordType::kEpoch, payload);
  request_flush();
  return end;
}

Lsn Log::append_within(Lsn latest, RecordType type, std::string_view payload) {
  CHECK(payload.size() <= kMaxPayloadBytes, "a log record of {} bytes", payload.size());
  CHECK(role_.load(std::memory_order_relaxed) != Role::kFollower, "a follower cannot append");
  return append_when_room([&] {
    const std::optional<Lsn> end = ring_.try_append(type, payload, latest);
    return end || appended() + sizeof(Frame) + payload.size() <= latest ? end : Lsn{};
  });
}

void Log::note_whether_all_is_saved(bool is_all_saved) {
  if (std::exchange(is_all_saved_, is_all_saved) != is_all_saved) {
    io::stop_node_on_failure(
        [&] { control_.change([&](Control& control) { control.is_all_saved = is_all_saved; }); });
  }
}

void Log::append_bytes(Lsn from, std::string_view bytes, Bytes kind) {
  CHECK(role_.load() == Role::kFollower, "a primary cannot take another's log");
  if (from == appended()) {
    held_back_.clear();
  } else if (from != appended() + held_back_.size()) {
    throw SqlError(sqlstate::kDataCorrupted, "received log from {}, but this log ends at {}",
                   format_position(from), format_position(appended()));
  }
  if (is_in_memory_ && kind != Bytes::kSaved) {
    throw SqlError(sqlstate::kDataCorrupted, "this node takes only saved log");
  }
  note_whether_all_is_saved(kind == Bytes::kSaved);
  // In pieces, so that the whole records in each fit in the smallest ring.
  for (std::size_t done = 0; done < bytes.size(); done += kMaxPayloadBytes) {
    held_back_.append(bytes.substr(done, kMaxPayloadBytes));
    append_held_back();
  }
}

void Log::append_held_back() {
  const Parsed parsed = parse_records(held_back_, appended(), received_);
  if (parsed.damaged) {
    held_back_.clear();
    throw_damaged_log(appended() + parsed.bytes);
  }
  // A file is freed by a checkpoint, which waits until all the log that has come is durable.
  segments_.await_file(appended() + parsed.bytes + kSealReachBytes);
  for (const Record& record : received_) {
    if (record.type == RecordType::kEpoch) {
      add_epoch(start_of(record), record.payload);
    }
  }
  const std::string_view records(held_back_.data(), parsed.bytes);
  if (is_in_memory_) {
    append_in_memory(records);
  } else {
    append_when_room([&] { return ring_.try_append_framed(records); });
  }
  held_back_.erase(0, parsed.bytes);
  update_saved();
}

// oldest() rises first, so whoever finds its bytes overwritten is told that they are gone.
void Log::append_in_memory(std::string_view records) {
  const Lsn start = appended();
  const Lsn end = start + records.size();
  const Lsn first{raw(end) - std::min<std::uint64_t>(raw(end), ring_.capacity())};
  replayed_.wait(raw(first), kNever, runtime::Interruptible::kNo);
  ring_.release_before(holds_.raise_oldest(first, first, 1));
  CHECK(ring_.try_append_framed(records) == end, "a log in memory has no room");
  writer_.flush();
  io::raise(elsewhere_, end);
  if (segments_.segment_start(end) > start) {
    checksums_.lasting(first, end);  // Forgets the oldest marks.
  }
}

// Half of the buffer stays behind replay, for a new listener or follower, which starts there.
bool Log::await_room(Deadline deadline) {
  if (!is_in_memory_) {
    return true;
  }
  const std::uint64_t end = raw(appended());
  const Lsn kept{end - std::min<std::uint64_t>(end, ring_.capacity() / 2)};
  if (!replayed_.wait(raw(kept), deadline, runtime::Interruptible::kNo)) {
    return false;
  }
  while (listened_.load() < kept && Clock::now() < deadline) {
    runtime::sleep_for(std::chrono::microseconds(200), runtime::Interruptible::kNo);
  }
  return listened_.load() >= kept;
}

Lsn Log::oldest_to_offer() const {
  const std::uint64_t end = raw(appended());
  const std::uint64_t offered = is_in_memory_ ? ring_.capacity() / 4 * 3 : end;
  return std::max(oldest(), Lsn{end - std::min(end, offered)});
}

void Log::cut(Lsn end) {
  CHECK(role_.load() == Role::kFollower, "a primary cannot cut its log");
  CHECK(saved() <= end && end <= appended(), "cut at {}, with {} saved and {} appended", raw(end),
        raw(saved()), raw(appended()));
  held_back_.clear();
  elsewhere_.store(saved());
  if (end == appended()) {
    return;
  }
  writer_.flush();
  io::stop_node_on_failure([&] {
    const Writer::Pause pause = writer_.pause();
    const std::scoped_lock lock(cut_mutex_);
    writer_.restart_at(pause, end, appended());
    forget_epochs_from(end);
  });
  checksums_.forget_after(end);
  extend_checksums(end);
}

// ---- Durable and saved ----

bool Log::wait_saved(Lsn position, Deadline deadline, runtime::Interruptible interruptible) {
  if (saved() >= position) {
    return true;
  }
  if (role_.load() != Role::kFollower) {
    writer_.request(position);
  }
  static constexpr runtime::WaitEvent kWait{"IPC", "SyncRep"};
  const runtime::Waiting waiting(kWait);
  return saved_.wait(raw(position), deadline, interruptible);
}

bool Log::wait_durable(Lsn position, Deadline deadline) { return writer_.wait(position, deadline); }

void Log::request_flush() {
  housekeeper_.expect_waited_syncs();
  writer_.request(appended());
}

Lsn Log::flush() {
  housekeeper_.expect_waited_syncs();
  writer_.flush();
  return durable();
}

void Log::set_witness(std::function<void(Nonce, Lsn)> witness) {
  witness_ = std::move(witness);
  witness_(last_nonce_, durable());
}

void Log::acknowledge(Lsn position) {
  CHECK(role_.load() != Role::kFollower, "only a primary takes acknowledgements");
  learn_from_peer(position);
}

void Log::set_allowance(std::optional<Lsn> end) {
  if (const Lsn next = end.value_or(Lsn{}); allowance_.load() != next) {
    allowance_.store(next);
    allowances_.advance(allowances_.value() + 1);
  }
}

void Log::await_allowance() {
  brake_.apply(batched());  // Unlike appended(), it seldom changes, so it is cheap to read.
  while (allowance_.load() != Lsn{}) {
    const std::uint64_t seen = allowances_.value();
    if (const Lsn end = allowance_.load(); end == Lsn{} || appended() <= end) {
      return;
    }
    schedule_point("log.over_allowance");
    const runtime::Delayed delayed(runtime::Delay::kVotersReplay);
    allowances_.wait(seen + 1, kNever, runtime::Interruptible::kYes);
  }
}

void Log::follow_saved(Lsn position) {
  CHECK(role_.load() == Role::kFollower, "a primary decides for itself what is saved");
  learn_from_peer(position);
}

void Log::learn_from_peer(Lsn position) {
  io::raise(elsewhere_, position);
  update_saved();
}

// Each caller has just stored one of the two positions, so of two that race, one sees both.
void Log::update_saved() {
  const Role role = role_.load();
  const Lsn here = role == Role::kFollower ? appended() : durable();
  const Lsn position = role == Role::kAlone ? here : std::min(here, elsewhere_.load());
  // An earlier epoch's tail on two disks could still lose an election to a later epoch's log.
  if (position < epoch_record_.load() || position <= saved()) {
    return;
  }
  saved_.advance(raw(position));
  if (role == Role::kPrimary) {
    writer_.note_saved(position);
  }
  if (role == Role::kFollower || position >= batched()) {
    notify_listener();
  }
}

void Log::on_durable() {
  if (role_.load() != Role::kFollower) {
    update_saved();
  }
  housekeeper_.on_durable(durable());
}

void Log::remember_saved() {
  if (!is_in_memory_) {
    writer_.wait(saved(), kNever);
    housekeeper_.note_saved();
  }
}

void Log::set_listener(std::function<void()> listener) {
  const std::scoped_lock lock(listener_mutex_);
  listener_ = std::move(listener);
}

void Log::notify_listener() {
  const std::scoped_lock lock(listener_mutex_);
  if (listener_) {
    listener_();
  }
}

}  // namespace baton::log
