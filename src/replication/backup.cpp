#include "replication/backup.h"

#include <absl/cleanup/cleanup.h>
#include <absl/time/clock.h>
#include <spdlog/spdlog.h>
#include <xxhash.h>
#ifdef __x86_64__
#include <xxh_x86dispatch.h>
#endif

#include <condition_variable>
#include <thread>

#include "catalog/stray_damage.h"
#include "log/file_format.h"
#include "pages/folder_source.h"
#include "replication/backup_pace.h"
#include "replication/messages.h"
#include "txn/slots.h"

namespace baton::replication {
namespace {

// A message is one of these, a body, and a checksum. The receiver does not look into what it
// stores, so without that it could store something that the network had changed.
enum class BackupMessage : std::uint8_t {
  kWantLog,    // A rate, and the base's proof.
  kWantPages,  // A rate, and a PageSelection.
  kWantMore,   // Sized proofs.
  kWantEnd,    // The same.
  kAlive,
  kData,  // A chunk, or a sized proof and a batch of pages.
  kDone,  // Ends the answer to a request.
  kDamage,
  kRefusal,
};

// Only the node sends enough to be held up, and until it has done so, all that can come is kAlive.
bool has_felt_pulse(Channel& channel) {
  for (bool has_felt = false;; has_felt = true) {
    try {
      channel.receive(after(std::chrono::milliseconds(10)));
    } catch (const runtime::NetworkError&) {
      return has_felt;
    }
  }
}

void send_backup_message(Channel& channel, BackupMessage kind, std::string_view start = {},
                         std::string_view rest = {}) {
  std::string& draft = channel.draft();
  const std::size_t first = draft.size();
  ByteWriter out(draft);
  out.fixed(kind).bytes(start).bytes(rest);
  out.fixed(XXH3_64bits(draft.data() + first, draft.size() - first));
  channel.send_draft_while(kPatience, [&] { return has_felt_pulse(channel); });
}

std::pair<BackupMessage, ByteReader> receive_backup_message(Channel& channel) {
  while (true) {
    ByteReader whole(channel.receive(after(kPatience)));
    const std::string_view checked = whole.bytes(whole.remaining() - sizeof(XXH64_hash_t));
    if (whole.fixed<XXH64_hash_t>() != XXH3_64bits(checked.data(), checked.size())) {
      throw runtime::NetworkError("a message was damaged on its way");
    }
    ByteReader in(checked);
    const auto kind = in.fixed<BackupMessage>();
    if (kind == BackupMessage::kDamage) {
      throw SqlError(sqlstate::kDataCorrupted, "the node cannot be copied: {}", in.rest())
          .with_hint("baton check names the table. Dump what can be read, and drop it.");
    }
    if (kind == BackupMessage::kRefusal) {
      throw runtime::NetworkError(std::string(in.rest()));
    }
    if (kind != BackupMessage::kAlive) {
      return {kind, in};
    }
  }
}

// Tells the node that the caller is still there while that waits for its folder. The node keeps log
// for it meanwhile, so a folder that hangs for good must not be waited for.
class Pulse {
 public:
  explicit Pulse(Channel& channel) : channel_(channel) {
    thread_ = std::jthread([this](const std::stop_token& stop) { beat(stop); });
  }

  // `work` must not use the channel.
  void during(absl::FunctionRef<void()> work) {
    beat_until(after(kLongestStall));
    const absl::Cleanup has_ended = [&] { beat_until({}); };
    work();
  }

 private:
  static constexpr Duration kLongestStall = std::chrono::minutes(10);

  void beat_until(Deadline end) {
    const std::scoped_lock lock(mutex_);
    until_ = end;
  }

  void beat(const std::stop_token& stop) try {
    std::unique_lock lock(mutex_);
    std::condition_variable_any timer;
    while (!timer.wait_for(lock, stop, kPatience / 6, [&] { return stop.stop_requested(); })) {
      // Not for a short wait, since a node that is not held up does not read them.
      const Deadline now = Clock::now();
      if (now < until_ && now > until_ - kLongestStall + kPatience / 6) {
        send_backup_message(channel_, BackupMessage::kAlive);
      }
    }
  } catch (const runtime::NetworkError& error) {
    spdlog::debug("a backup's node has gone: {}", error.what());
  }

  Channel& channel_;
  std::mutex mutex_;
  Deadline until_{};
  std::jthread thread_;
};

// To close the connection before a kAlive arrives would reset it, and drop what is still unsent.
void await_hang_up(Channel& channel) try {
  receive_backup_message(channel);
} catch (const runtime::NetworkError& error) {
  spdlog::debug("a backup's caller has left: {}", error.what());
}

LogProof proof_at(log::Log& log, Lsn end) {
  LogProof proof;
  ByteWriter out(proof);
  log::write_epochs(out, log.history().before(end).epochs);
  out.varint(end).fixed(log.mark_at(end).checksum);
  return proof;
}

void await_log_of(const pages::CopiedLogEnd& other, log::Log& log) {
  if (const log::History own = log.history();
      log::shared_prefix(own, other.history) == std::min(own.end, other.history.end)) {
    log.wait_saved(other.history.end, after(kPatience / 3), runtime::Interruptible::kNo);
  }
}

bool continues_proof(log::Log& log, std::string_view proof) {
  const pages::CopiedLogEnd other = read_proof(proof);
  await_log_of(other, log);
  return other.is_prefix_of(log);
}

// Compares each as soon as this log has got there, so before that stretch is recycled.
void check_logs_of_pages(std::vector<pages::CopiedLogEnd>& unchecked, log::Log& log, bool is_last) {
  std::erase_if(unchecked, [&](const pages::CopiedLogEnd& other) {
    if (!is_last && other.history.end > log.saved()) {
      return false;
    }
    await_log_of(other, log);
    if (!other.may_be_prefix_of(log)) {
      throw SqlError(sqlstate::kObjectNotInPrerequisiteState, "it lacks log that the pages have");
    }
    return true;
  });
}

void require_checkpoint_past(txn::Store& store, Lsn position, Channel& channel) {
  const Deadline deadline = after(std::chrono::minutes(5));
  while (store.storage().last_checkpoint().redo < position) {
    const Deadline turn = after(kPatience / 3);
    if (!store.wait_published(position, turn) || turn > deadline ||
        (!store.storage().await_checkpoint(turn) && Clock::now() < turn)) {
      throw SqlError(sqlstate::kObjectNotInPrerequisiteState, "its pages are too far behind");
    }
    send_backup_message(channel, BackupMessage::kAlive);
  }
}

void keep_pace(BackupPace& pace, std::size_t bytes, const log::Log& log) {
  std::this_thread::sleep_until(pace.next_turn(bytes, log.saved(), Clock::now()));
}

bool is_busy_at_start(BackupPace& pace, txn::Store& store) {
  if (absl::Now() - absl::FromUnixMicros(store.last_commit_time()) < absl::Seconds(1)) {
    std::this_thread::sleep_for(BackupPace::kLook);
  }
  return pace.is_busy(store.log().saved(), Clock::now());
}

// A fresh checkpoint keeps this backup's log short, and the next one's pages few. But it writes at
// full speed, and a busy node's own are never far behind.
void send_backup_log(txn::Store& store, Channel& channel, BackupPace& pace, std::string_view base) {
  const std::int64_t began = absl::ToUnixMicros(absl::Now());
  log::Log& log = store.log();
  const bool continues = !base.empty() && continues_proof(log, base);
  constexpr std::uint64_t kShortLogBytes = 64 << 20;
  if ((continues || log.saved() > store.storage().last_checkpoint().redo + kShortLogBytes) &&
      !is_busy_at_start(pace, store)) {
    store.storage().await_checkpoint(after(kPatience / 3));
  }
  pages::FolderSource source(store.storage(), pages::FolderSource::OnlyLog::kYes);
  std::string answer;
  ByteWriter(answer).varint(source.redo()).fixed(continues);
  std::vector<pages::CopiedLogEnd> unchecked;
  for (bool is_first = true, is_last = false; !is_last; answer.clear(), is_first = false) {
    send_backup_message(channel, BackupMessage::kDone, answer);
    auto [kind, proofs] = receive_backup_message(channel);
    is_last = kind == BackupMessage::kWantEnd;
    while (!proofs.done()) {
      unchecked.push_back(read_proof(proofs.sized()));
    }
    check_logs_of_pages(unchecked, log, is_last);
    source.give_only_log(is_last);
    for (std::string chunk; source.next(chunk);) {
      send_backup_message(channel, BackupMessage::kData, chunk);
      keep_pace(pace, is_first ? chunk.size() : 0, log);  // It must keep up with new log.
    }
  }
  log.pin_mark_at(source.end());  // For the next backup, which may build on this one.
  if (!store.wait_published(source.end(), after(kPatience))) {
    throw runtime::NetworkError("this node's replay is too far behind");
  }
  const std::int64_t last_commit = store.last_commit_time();
  ByteWriter(answer)
      .varint(store.identifier())
      .varint(log.numbering().number_of(source.end()))
      .varint(last_commit != 0 ? last_commit : began)
      .varint(store.slots().table().find(kArchiveSlot).has_value());
  send_backup_message(channel, BackupMessage::kDone, answer, proof_at(log, source.end()));
}

// `selection` follows the slices that have been sent.
void send_slices(txn::Store& store, Channel& channel, BackupPace& pace,
                 pages::PageSelection& selection) {
  pages::BackupPages source(store.storage(), selection);
  while (const std::optional<pages::PageBatch> batch = source.next()) {
    std::string start;
    ByteWriter(start).sized(proof_at(store.log(), store.log().saved())).fixed(batch->kind);
    send_backup_message(channel, BackupMessage::kData, start, batch->body);
    keep_pace(pace, source.take_bytes_read(), store.log());
    if (batch->kind == pages::PageBatch::Kind::kSlice) {
      selection.from = pages::slice_end(ByteReader(batch->body).varint<PageId>());
    }
  }
}

void send_backup_pages(txn::Store& store, Channel& channel, BackupPace& pace,
                       pages::PageSelection selection) {
  require_checkpoint_past(store, selection.redo, channel);
  try {
    send_slices(store, channel, pace, selection);
  } catch (const SqlError& error) {
    Deadline next_sign{};
    const auto show_life = [&] {
      if (Clock::now() > next_sign) {
        send_backup_message(channel, BackupMessage::kAlive);
        next_sign = after(std::chrono::seconds(1));
      }
    };
    if (!log::is_damage(error) || !catalog::discard_stray_damage(store, show_life)) {
      throw;
    }
    require_checkpoint_past(store, store.log().flush(), channel);
    send_slices(store, channel, pace, selection);
  }
  send_backup_message(channel, BackupMessage::kDone);
}

void ask_for_log(Channel& channel, BackupMessage kind, std::span<const LogProof> of_pages) {
  std::string request;
  for (const LogProof& proof : of_pages) {
    ByteWriter(request).sized(proof);
  }
  send_backup_message(channel, kind, request);
}

}  // namespace

pages::CopiedLogEnd read_proof(std::string_view proof) {
  ByteReader in(proof);
  return {{log::read_epochs(in), in.varint<Lsn>()}, in.fixed<log::Checksum>()};
}

void send_backup(txn::Store& store, Channel& channel) try {
  auto [kind, in] = receive_backup_message(channel);
  BackupPace pace(in.varint(), store.log().saved(), Clock::now());
  if (kind == BackupMessage::kWantPages) {
    send_backup_pages(
        store, channel, pace,
        {in.varint<pages::ShardSet>(), in.varint<PageId>(), in.varint<Lsn>(), in.varint<Lsn>()});
  } else {
    send_backup_log(store, channel, pace, in.rest());
  }
  await_hang_up(channel);
} catch (const SqlError& error) {
  send_backup_message(channel,
                      log::is_damage(error) ? BackupMessage::kDamage : BackupMessage::kRefusal,
                      error.message);
  throw;
}

BackupLogReceiver::BackupLogReceiver(Channel& channel, const LogProof& base, std::uint64_t rate)
    : channel_(channel) {
  std::string request;
  ByteWriter(request).varint(rate);
  send_backup_message(channel_, BackupMessage::kWantLog, request, base);
  ByteReader in = receive_backup_message(channel_).second;
  redo_ = in.varint<Lsn>();
  continues_base_ = in.fixed<bool>();
}

ByteReader BackupLogReceiver::take_chunks(TakeChunk take) {
  Pulse pulse(channel_);
  while (true) {
    auto [kind, in] = receive_backup_message(channel_);
    if (kind == BackupMessage::kDone) {
      return in;
    }
    pulse.during([&take, chunk = in.rest()] { take(chunk); });
  }
}

void BackupLogReceiver::catch_up(std::span<const LogProof> of_pages, TakeChunk take) {
  ask_for_log(channel_, BackupMessage::kWantMore, of_pages);
  take_chunks(take);
}

std::pair<BackupFacts, LogProof> BackupLogReceiver::finish(std::span<const LogProof> of_pages,
                                                           TakeChunk take) {
  ask_for_log(channel_, BackupMessage::kWantEnd, of_pages);
  ByteReader in = take_chunks(take);
  return {BackupFacts{in.varint(), in.varint<Lsn>(), in.varint<std::int64_t>(), in.varint<bool>()},
          LogProof(in.rest())};
}

void receive_backup_pages(Channel& channel, const pages::PageSelection& selection,
                          std::uint64_t rate, LogProof& proof,
                          absl::FunctionRef<void(std::string_view)> take_batch) {
  std::string request;
  ByteWriter out(request);
  out.varint(rate)
      .varint(selection.shards)
      .varint(selection.from)
      .varint(selection.since)
      .varint(selection.redo);
  send_backup_message(channel, BackupMessage::kWantPages, request);
  Pulse pulse(channel);
  while (true) {
    auto [kind, in] = receive_backup_message(channel);
    if (kind == BackupMessage::kDone) {
      return;
    }
    proof = in.sized();
    pulse.during([&take_batch, batch = in.rest()] { take_batch(batch); });
  }
}

}  // namespace baton::replication
