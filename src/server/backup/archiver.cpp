#include "server/backup/archiver.h"

#include <spdlog/spdlog.h>

#include "base/error.h"
#include "log/frame.h"
#include "runtime/heap.h"
#include "runtime/task.h"
#include "runtime/thread.h"
#include "txn/core.h"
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
  const bool has_gap = awaits_backup_ || (slot && slot->lost);
  const bool backups_fail = keeper_.is_failing();
  status.archive_broken = has_gap || failing_ || backups_fail;
  status.mention(has_gap, "the archive is broken until the next backup");
  status.mention(failing_, "it cannot archive log");
  status.mention(backups_fail, "it cannot take or prune backups");
}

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
    const std::optional<ArchiveHead> head = find_head(known, Search::kIfBehind);
    look_at(head);
    const txn::SlotReply claim = claim_slot(known.has_value(), head);
    has_claim_ = true;
    const bool has_more = archive(claim.slot);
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

bool Archiver::archive(const txn::Slot& slot) {
  const Lsn limit = log_.saved();
  const log::Numbering& numbering = log_.numbering();
  // This node's log may be from before a recovery, until it shows the same slot as the primary's.
  const std::optional<txn::Slot> here = store_.slots().table().find(kArchiveSlot);
  if (!here || here->id != slot.id || slot.id <= numbering.last_loss() || limit < slot.restart) {
    return false;
  }
  ArchiveHead head = take_over(slot);
  if (const Lsn loss = numbering.last_loss(); std::exchange(noted_loss_, loss) != loss) {
    note_recovery();
  }
  if (next_ < slot.restart || numbering.number_of(next_) > head.end) {
    next_ = slot.restart;
  }
  const std::optional<log::Hold> hold = log_.hold(next_);
  if (!hold) {
    return false;
  }
  Piece piece{next_};
  const std::size_t most = most_bytes_in_piece();
  const std::size_t bytes = log_.read_bytes(next_, limit, most, piece.records);
  const Lsn from = numbering.number_of(next_);
  const std::size_t shared = std::min<std::uint64_t>(bytes, head.end - from);
  if ((store_.is_primary() && head.end > numbering.number_of(log_.appended())) ||
      (shared != 0 && vault_.call([cluster = cluster_, from, piece](const Vault& vault) {
        return vault.contradicts(cluster, from, piece.records);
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
    archived_ = head.end;
    const std::scoped_lock lock(mutex_);
    ++done_.pieces;
    done_.last_piece = PieceName{from + shared, head.end}.text();
    done_.last_piece_time = types::current_timestamp();
  }
  next_ = next_ + bytes;
  if (from + bytes == head.end && (!has_archived(slot) || next_ >= slot.restart + kSlotStepBytes)) {
    ask(Kind::kRenew, next_);
  }
  if (from + bytes == head.end) {  // So the vault is known to be of this node's history.
    keeper_.attend(awaits_backup_);
  }
  return bytes + log::kMaxRecordBytes > most;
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

txn::SlotReply Archiver::ask(Kind kind, Lsn archived) {
  const txn::Slot told{.name = kArchiveSlot, .restart = archived, .confirmed = archived};
  return store_.slots().perform({.kind = kind, .slot = told, .worth_logging = true});
}

txn::SlotReply Archiver::claim_slot(bool knows_slot, const std::optional<ArchiveHead>& head) {
  try {
    return ask(Kind::kRenew);
  } catch (const SqlError& error) {
    if (error.state == sqlstate::kObjectNotInPrerequisiteState && knows_slot) {
      // It stays lost, for every node to report, until the vault takes writes again.
      if (head) {
        write_head({cluster_, head->end, log_.numbering().number_of(log_.saved())});
      }
      ask(Kind::kDrop);
    } else if (error.state != sqlstate::kUndefinedObject) {
      throw;
    }
  }
  return ask(Kind::kCreate);
}

// A head can be lost, and an archiver that was paused can write an old one.
std::optional<ArchiveHead> Archiver::find_head(const std::optional<txn::Slot>& slot,
                                               Search search) {
  const Lsn kept_from = slot ? archived_number(log_, slot->restart) : Lsn{};
  const Lsn next = log_.numbering().number_of(next_);
  const std::optional<ArchiveHead> head =
      vault_.call([cluster = cluster_, kept_from, next, search](const Vault& vault) {
        const std::optional<ArchiveHead> stored = vault.sound_head();
        if (!stored || stored->cluster != cluster) {
          vault.require_owner(cluster);
        }
        const bool will_do = stored && stored->end >= kept_from &&
                             (search == Search::kIfBehind || stored->end == next);
        return will_do ? stored : vault.head_by_pieces(cluster);
      });
  if (slot && has_archived(*slot) && (!head || head->end < kept_from)) {
    throw SqlError(sqlstate::kUndefinedFile, "{} lacks the log that has been archived up to {}",
                   vault_.vault().name(), log::format_position(kept_from))
        .with_hint(fmt::format("Is it mounted? To start a new archive there, drop the slot {}.",
                               kArchiveSlot));
  }
  return head;
}

// Returns a head that is stored, and at or past the slot.
ArchiveHead Archiver::take_over(const txn::Slot& slot) {
  std::optional<ArchiveHead> head = find_head(slot, Search::kIfMoved);
  if (const Lsn kept_from = log_.numbering().number_of(slot.restart);
      !head || head->end < kept_from) {
    // A backup that is older than the archive's start is cut off from it too.
    const bool has_gap = head || !vault_.call(&Vault::backups).empty();
    head = {cluster_, kept_from, has_gap ? kept_from : Lsn{}};
    vault_.call(&Vault::begin_log);
    ask(Kind::kRenew, just_before(slot));
  }
  if (head != vault_.call(&Vault::sound_head)) {
    write_head(*head);
    look_at(head);
  }
  return *head;
}

// The vault may have the log that it gave up, and a restore of that must start past it. Archiving
// matters more, so a failure only costs that margin.
void Archiver::note_recovery() try {
  std::chrono::milliseconds lost{};
  TxnId first_id{};
  for (const txn::SkippedIds& ids : store_.core().order.skipped()) {
    lost = ids.after_loss.value_or(lost);
    first_id = successor(ids.last);
  }
  const Fork::Time now = Fork::now();
  const Fork fork{log_.history().losses.back().epoch, now, now - lost, lost, {}, first_id};
  vault_.call([cluster = cluster_, fork](const Vault& vault) { vault.add_fork(cluster, fork); });
} catch (const SqlError& error) {
  spdlog::warn("the archive has no note of the last recovery: {}", error.message);
}

void Archiver::write_head(const ArchiveHead& head) {
  vault_.call([head](const Vault& vault) { vault.write_head(head); });
}

void Archiver::look_at(const std::optional<ArchiveHead>& head) {
  archived_ = head ? head->end : Lsn{};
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
