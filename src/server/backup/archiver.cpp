#include "server/backup/archiver.h"

#include <spdlog/spdlog.h>

#include "base/error.h"
#include "log/frame.h"
#include "runtime/heap.h"
#include "runtime/task.h"
#include "runtime/thread.h"
#include "server/backup/lineage.h"
#include "txn/commit_order.h"
#include "txn/id_jumps.h"
#include "txn/store.h"
#include "types/context.h"

namespace baton::server {
namespace {

using replication::kArchiveSlot;
using Kind = txn::SlotRequest::Kind;

constexpr Duration kInterval = std::chrono::seconds(1);
// After a failure, long enough for every other archiver to have asked for the work.
constexpr Duration kStandBack = 5 * kInterval / 2;
// A replica that takes longer to get what the primary has saved leaves the work to others.
constexpr Duration kLagLimit = 3 * kInterval;
// Longer than a failover and a takeover together.
constexpr Duration kStandstillLimit = 30 * kInterval;
// Moving the slot writes log, so doing it for every piece would keep an idle log moving.
constexpr std::uint64_t kSlotStepBytes = 1 << 20;

// A piece is in the heap up to four times, and archiving never waits for room there.
std::size_t most_bytes_in_piece() {
  return std::clamp<std::int64_t>(runtime::heap::usage().limit / 32, 1 << 20, 8 << 20);
}

// A slot with nothing confirmed goes with its claim. One that is confirmed just short of its start
// stays, so a store that fails as an archive begins leaves no gap.
Lsn just_before(const txn::Slot& slot) { return Lsn{raw(slot.restart) - 1}; }
bool has_archived(const txn::Slot& slot) {
  return slot.confirmed != Lsn{} && slot.confirmed != just_before(slot);
}

// What the archive knew that position by. A later recovery may have put it in doubt, and so given
// it another number. Then this is where the doubt begins.
Lsn archived_number(const log::Log& log, Lsn position) {
  const log::History history = log.history();
  const Epoch epoch = history.epoch_at(position);
  for (const log::EpochStart& loss : history.losses) {
    position = loss.epoch > epoch ? std::min(position, loss.start) : position;
  }
  return log.numbering().number_of(position);
}

// How far the slot shows the archive to reach.
Lsn archived_by(const log::Log& log, const std::optional<txn::Slot>& slot) {
  return slot && has_archived(*slot) ? archived_number(log, slot->restart) : Lsn{};
}

}  // namespace

Archiver::Archiver(txn::Store& store, const Place& place, BackupKeeper& keeper)
    : store_(store), log_(store.log()), vault_(place), keeper_(keeper) {
  if (!place.location.empty()) {
    thread_ = std::jthread([this](const std::stop_token& stop) { run(stop); });
  }
}

void Archiver::describe(cluster::NodeStatus& status) {
  const std::optional<txn::Slot> slot = store_.slots().table().find(kArchiveSlot);
  const log::Numbering& numbering = log_.numbering();
  if (slot) {
    const Lsn archived =
        std::max(failing_ ? Lsn{} : archived_.load(), numbering.number_of(slot->restart));
    const Lsn saved = numbering.number_of(log_.saved());
    status.archive_backlog_bytes = std::max(saved, archived) - archived;
  }
  status.archived = archived_by(log_, slot);
  const BackupKeeper::Alarms backups = keeper_.alarms();
  const bool has_gap = awaits_backup_ || backups.has_flaw ||
                       (slot && (slot->lost || slot->id <= numbering.last_loss()));
  const bool log_fails = failing_ || (thread_.joinable() && stands_still());
  const bool is_deserted = slot && !thread_.joinable() && store_.is_primary() &&
                           Clock::now() > store_.slots().archive_claimed() + kStandstillLimit;
  status.archive_broken = has_gap || log_fails || is_deserted || backups.is_failing;
  status.mention(has_gap, "the archive is broken until the next backup");
  status.mention(log_fails, "it cannot archive log");
  status.mention(is_deserted, "no node is archiving log");
  status.mention(backups.is_failing, "it cannot take or prune backups");
}

bool Archiver::stands_still() const { return Clock::now() > moved_.load() + kStandstillLimit; }

bool Archiver::is_alone() const { return store_.is_primary() && !log_.leads_replicas(); }

sql::ArchiverRow Archiver::work_done() {
  const std::scoped_lock lock(mutex_);
  return done_;
}

void Archiver::run(const std::stop_token& stop) {
  runtime::describe_thread("archiver");
  const std::shared_ptr<runtime::Task> task = runtime::Task::current().shared_from_this();
  const std::stop_callback on_stop(
      stop, [&] { task->interrupt(SqlError(sqlstate::kAdminShutdown, "the node is stopping")); });
  vault_.give_up_at(stop);
  vault_.while_moving([this] { keep_claim(); });
  bool stood_still = false;
  for (std::string problem; !stop.stop_requested();) {
    bool has_more = false;
    try {
      has_more = step();
      problem.clear();
    } catch (const SqlError& error) {
      // Another node has the claim, or there is no primary to grant it for the moment.
      if (error.state == sqlstate::kObjectInUse || error.state == sqlstate::kConnectionFailure ||
          stop.stop_requested()) {
        problem.clear();
      } else if (std::exchange(problem, error.message) != error.message) {
        spdlog::error("cannot archive log: {}. {}", error.message, error.hint);
      }
    }
    failing_ = !problem.empty();
    if (!std::exchange(stood_still, stands_still()) && stood_still) {
      spdlog::error("cannot archive log: the archive stands still at {}",
                    log::format_position(archived_));
    }
    if (failing_) {
      const std::scoped_lock lock(mutex_);
      ++done_.failures;
      done_.last_failure_time = types::current_timestamp();
    }
    if (!has_more && !stop.stop_requested()) {
      task->park_until(after(std::exchange(gave_way_, false) ? kStandBack : kInterval));
    }
  }
}

// Returns whether a whole piece may be waiting.
bool Archiver::step() {
  if (cluster_ == 0) {
    cluster_ = store_.identifier();
  }
  try {
    // First, so that a node which cannot reach the archive takes no claim.
    const std::optional<txn::Slot> known = store_.slots().table().find(kArchiveSlot);
    const std::optional<ArchiveHead> head = find_tail(known, Search::kIfBehind).head;
    look_at(head);
    const txn::SlotReply claim = claim_slot(known.has_value(), head);
    const bool has_more = archive(claim.slot, !std::exchange(has_claim_, true));
    if (!has_more && lags_behind(claim.saved)) {
      give_way();
    }
    return has_more;
  } catch (const SqlError&) {
    give_way();
    throw;
  }
}

bool Archiver::lags_behind(Lsn saved_on_primary) {
  if (log_.saved() >= awaited_) {
    awaited_ = saved_on_primary;
    awaited_until_ = after(kLagLimit);
  }
  return Clock::now() > awaited_until_;
}

bool Archiver::archive(const txn::Slot& slot, bool is_new_claim) {
  const Lsn limit = log_.saved();
  const log::Numbering& numbering = log_.numbering();
  // This node's log may be from before a recovery, until it shows the same slot as the primary's.
  const std::optional<txn::Slot> here = store_.slots().table().find(kArchiveSlot);
  if (!here || here->id != slot.id || limit < slot.restart) {
    return false;
  }
  // Even if an operator has vouched for the slot, the log after a recovery has other numbers.
  if (slot.id <= numbering.last_loss()) {
    give_up_slot(last_head_);
    return true;
  }
  const ArchiveTail tail = take_over(slot, is_new_claim);
  ArchiveHead head = tail.head.value();
  if (const Lsn loss = numbering.last_loss(); std::exchange(noted_loss_, loss) != loss) {
    note_recovery();
  }
  if (next_ < slot.restart || numbering.number_of(next_) > head.end) {
    next_ = slot.restart;
  }
  const std::optional<log::Hold> hold = log_.hold(next_);
  if (!hold) {
    do_without_log(head);
    return false;
  }
  Piece piece{next_};
  const std::size_t most = most_bytes_in_piece();
  const std::size_t bytes = log_.read_bytes(next_, limit, most, piece.records);
  const Lsn from = numbering.number_of(next_);
  const std::size_t shared = std::min<std::uint64_t>(bytes, head.end - from);
  if ((store_.is_primary() && head.end > numbering.number_of(log_.appended())) ||
      (shared != 0 &&
       vault_.call([cluster = cluster_, from, piece, names = tail.pieces](const Vault& vault) {
         return vault.contradicts(cluster, names, from, piece.records);
       }))) {
    vault_.vault().throw_other_history();
  }
  if (shared < bytes) {
    piece.position = next_ + shared;
    piece.records.erase(0, shared);
    vault_.call([head, piece = std::move(piece)](const Vault& vault) {
      vault.write_piece(head.cluster, head.end, piece);
    });
    head.end = from + bytes;
    write_head(head);
    note_archived(head.end);
    const std::scoped_lock lock(mutex_);
    ++done_.pieces;
    done_.last_piece = PieceName{from + shared, head.end}.text();
    done_.last_piece_time = types::current_timestamp();
  }
  next_ = next_ + bytes;
  if (from + bytes == head.end && (!has_archived(slot) || next_ >= slot.restart + kSlotStepBytes)) {
    ask(Kind::kRenew, slot.id, next_);
  }
  if (from + bytes == head.end) {  // So the vault is known to be of this node's history.
    keeper_.attend(head, awaits_backup_);
  }
  return bytes + log::kMaxRecordBytes > most;
}

// The log that the slot should keep is gone from this node, as after damage. Another archiver may
// still have it, and gets some time to go on.
void Archiver::do_without_log(const ArchiveHead& head) {
  if (std::exchange(lacked_, head.end) != head.end) {
    lacked_until_ = after(kStandstillLimit);
  }
  if (!is_alone() && Clock::now() < lacked_until_) {
    log::throw_missing_log(next_);
  }
  give_up_slot(head);
}

// Otherwise another would begin the same slow work, and then lose its own claim in turn.
void Archiver::keep_claim() try {
  if (has_claim_) {
    ask(Kind::kRenew);
  }
} catch (const SqlError& error) {
  spdlog::debug("the archiver's claim was not renewed: {}", error.message);
}

void Archiver::give_way() {
  if (!std::exchange(has_claim_, false)) {
    return;
  }
  gave_way_ = true;
  try {
    ask(Kind::kRelease);
  } catch (const SqlError& error) {
    spdlog::debug("the archiver's claim is left to run out: {}", error.message);
  }
}

txn::SlotReply Archiver::ask(Kind kind, Lsn slot_id, Lsn archived) {
  txn::Slot told{.name = kArchiveSlot, .restart = archived, .confirmed = archived};
  told.id = slot_id;
  return store_.slots().perform({.kind = kind, .slot = told, .worth_logging = true});
}

txn::SlotReply Archiver::claim_slot(bool knows_slot, const std::optional<ArchiveHead>& head) {
  try {
    return ask(Kind::kRenew);
  } catch (const SqlError& error) {
    if (error.state == sqlstate::kObjectNotInPrerequisiteState && knows_slot) {
      give_up_slot(head);
    } else if (error.state == sqlstate::kUndefinedObject) {
      require_own_backups();
    } else {
      throw;
    }
  }
  has_claim_ = false;
  return ask(Kind::kCreate);
}

// The slot stays, for every node to report, until the vault takes writes again.
void Archiver::give_up_slot(const std::optional<ArchiveHead>& head) {
  require_own_backups();
  if (head) {
    const ArchiveHead broken{cluster_, head->end, log_.numbering().number_of(log_.saved())};
    write_head(broken);
    look_at(broken);
  }
  ask(Kind::kDrop);
}

void Archiver::require_own_backups() {
  const std::optional<BackupManifest> newest = vault_.call(&Vault::newest_sound_manifest);
  const Kinship kinship = newest ? kinship_of(*newest, log_) : Kinship::kNoConflict;
  if (kinship == Kinship::kAhead && !store_.is_primary()) {
    throw txn::primary_unavailable();  // It can tell once it has caught up.
  }
  if (kinship != Kinship::kNoConflict) {
    vault_.vault().throw_other_history();
  }
}

// A head can be lost or unreadable, and an archiver that was paused can write an old one.
ArchiveTail Archiver::find_tail(const std::optional<txn::Slot>& slot, Search search) {
  const Lsn kept_from = slot ? archived_number(log_, slot->restart) : Lsn{};
  const Lsn next = log_.numbering().number_of(next_);
  ArchiveTail tail = vault_.call(
      [cluster = cluster_, last = last_head_, kept_from, next, search](const Vault& vault) {
        const std::optional<ArchiveHead> stored = vault.sound_head();
        if (!stored && last) {
          if (ArchiveTail known = vault.tail(cluster, last, kept_from);
              std::ranges::count(known.pieces, last->end, &PieceName::to) != 0) {
            return known;
          }
        }
        if (!stored || stored->cluster != cluster) {
          vault.require_owner(cluster);
        }
        const bool will_do = stored && stored->end >= kept_from && search != Search::kAlways &&
                             (search == Search::kIfBehind || stored->end == next);
        return will_do ? ArchiveTail{stored} : vault.tail(cluster, stored, kept_from);
      });
  vault_.vault().require_reach(tail.head, archived_by(log_, slot));
  last_head_ = tail.head;
  return tail;
}

// Gives a head that is stored, and at or past the slot. After any break it looks for pieces past
// the head, since a write that was given up may have ended well.
ArchiveTail Archiver::take_over(const txn::Slot& slot, bool is_new_claim) {
  ArchiveTail tail = find_tail(slot, is_new_claim ? Search::kAlways : Search::kIfMoved);
  if (is_new_claim) {
    require_own_backups();
  }
  std::optional<ArchiveHead>& head = tail.head;
  if (const Lsn kept_from = log_.numbering().number_of(slot.restart);
      !head || head->end < kept_from) {
    // A backup that is older than the archive's start is cut off from it too.
    const bool has_gap = head || !vault_.call(&Vault::backups).empty();
    head = {cluster_, kept_from, has_gap ? kept_from : Lsn{}};
    vault_.call(&Vault::begin_log);
    ask(Kind::kRenew, slot.id, just_before(slot));
  }
  if (head != vault_.call(&Vault::sound_head)) {
    write_head(*head);
    look_at(head);
  }
  return tail;
}

// The vault may have the log that it gave up, and a restore of that must start past it. Archiving
// matters more, so a failure only costs that margin.
void Archiver::note_recovery() try {
  std::chrono::milliseconds lost{};
  TxnId first_id{};
  for (const txn::SkippedIds& ids : store_.order().skipped()) {
    lost = ids.after_loss == txn::kLongestLoss ? lost + txn::kLongestLoss
                                               : ids.after_loss.value_or(lost);
    first_id = successor(ids.last);
  }
  const Fork::Time now = Fork::now();
  const Fork fork{
      log_.history().losses.back().epoch, now, now - lost % txn::kLongestLoss, lost, {}, first_id};
  vault_.call([cluster = cluster_, fork](const Vault& vault) { vault.add_fork(cluster, fork); });
} catch (const SqlError& error) {
  spdlog::warn("the archive has no note of the last recovery: {}", error.message);
}

void Archiver::write_head(const ArchiveHead& head) {
  vault_.call([head](const Vault& vault) { vault.write_head(head); });
}

void Archiver::note_archived(Lsn end) {
  if (archived_.exchange(end) < end || end >= log_.numbering().number_of(log_.saved())) {
    moved_ = Clock::now();
  }
}

void Archiver::look_at(const std::optional<ArchiveHead>& head) {
  note_archived(head ? head->end : Lsn{});
  const Lsn gap_end = head ? head->gap_end : Lsn{};
  const std::vector<Lsn> backups =
      gap_end != Lsn{} ? vault_.call(&Vault::backups) : std::vector<Lsn>();
  const bool broken = gap_end != Lsn{} && (backups.empty() || backups.back() < gap_end);
  if (awaits_backup_.exchange(broken) != broken) {
    broken ? spdlog::error("the archive lacks log before {}, and is broken until the next backup",
                           log::format_position(gap_end))
           : spdlog::info("the archive is whole from the newest backup on");
  }
}

}  // namespace baton::server
