#include "server/backup/archiver.h"

#include <spdlog/spdlog.h>

#include "base/error.h"
#include "log/frame.h"
#include "runtime/task.h"
#include "runtime/thread.h"

namespace baton::server {
namespace {

using replication::kArchiveSlot;
using Kind = txn::SlotRequest::Kind;

constexpr Duration kInterval = std::chrono::seconds(1);
constexpr std::size_t kPieceBytes = 8 << 20;
// Moving the slot writes log, so doing it for every piece would keep an idle log moving.
constexpr std::uint64_t kSlotStepBytes = 1 << 20;

}  // namespace

Archiver::Archiver(txn::Store& store, const std::filesystem::path& folder)
    : store_(store), log_(store.log()), vault_(folder) {
  if (!folder.empty()) {
    thread_ = std::jthread([this](const std::stop_token& stop) { run(stop); });
  }
}

void Archiver::describe(cluster::NodeStatus& status) {
  const std::optional<txn::Slot> slot = store_.slots().table().find(kArchiveSlot);
  const log::Numbering& numbering = log_.numbering();
  if (slot) {
    const Lsn archived = std::max(archived_.load(), numbering.number_of(slot->restart));
    const Lsn saved = numbering.number_of(log_.saved());
    status.archive_backlog_bytes = std::max(saved, archived) - archived;
  }
  status.archive_broken = awaits_backup_ || (slot && slot->lost);
  if (status.archive_broken || failing_) {
    status.detail += status.detail.empty() ? "" : "; ";
    status.detail += status.archive_broken ? "the archive is broken until the next backup"
                                           : "it cannot archive log";
  }
}

void Archiver::run(const std::stop_token& stop) {
  runtime::describe_thread("archiver");
  const std::shared_ptr<runtime::Task> task = runtime::Task::current().shared_from_this();
  const std::stop_callback on_stop(
      stop, [&] { task->interrupt(SqlError(sqlstate::kAdminShutdown, "the node is stopping")); });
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
        spdlog::error("cannot archive log: {}", error.message);
      }
    }
    failing_ = !problem.empty();
    if (!has_more && !stop.stop_requested()) {
      task->park_until(after(kInterval));
    }
  }
}

// Returns whether a whole piece may be waiting.
bool Archiver::step() {
  if (cluster_ == 0) {
    vault_.require_owner(store_.identifier());
    cluster_ = store_.identifier();
  }
  look_at(vault_.read_head());  // First, so that a node which cannot reach it takes no claim.
  const txn::Slot slot = claim_slot();
  const Lsn limit = log_.saved();
  const log::Numbering& numbering = log_.numbering();
  // This node's log may be from before a recovery, until it shows the same slot as the primary's.
  const std::optional<txn::Slot> here = store_.slots().table().find(kArchiveSlot);
  if (!here || here->id != slot.id || slot.id <= numbering.last_loss() || limit < slot.restart) {
    return false;
  }
  ArchiveHead head = find_head(numbering.number_of(slot.restart));
  Piece piece{numbering.position_of(head.end)};
  if (log_.read_bytes(piece.position, limit, kPieceBytes, piece.records) != 0) {
    vault_.write_piece(cluster_, head.end, piece);
    head.end = head.end + piece.records.size();
    vault_.write_head(head);
    archived_ = head.end;
  }
  if (const Lsn end = piece.position + piece.records.size();
      slot.confirmed == Lsn{} || end >= slot.restart + kSlotStepBytes) {
    ask(Kind::kRenew, end);
  }
  return piece.records.size() + log::kMaxRecordBytes > kPieceBytes;
}

txn::Slot Archiver::ask(Kind kind, Lsn archived) {
  const txn::Slot told{.name = kArchiveSlot, .restart = archived, .confirmed = archived};
  return store_.slots().perform({.kind = kind, .slot = told, .worth_logging = true}).slot;
}

txn::Slot Archiver::claim_slot() {
  try {
    return ask(Kind::kRenew);
  } catch (const SqlError& error) {
    if (error.state == sqlstate::kObjectNotInPrerequisiteState) {
      // It stays lost, for every node to report, until the vault takes writes again.
      const ArchiveHead head = vault_.read_head().value_or(ArchiveHead{cluster_});
      vault_.write_head({cluster_, head.end, log_.numbering().number_of(log_.saved())});
      ask(Kind::kDrop);
    } else if (error.state != sqlstate::kUndefinedObject) {
      throw;
    }
  }
  return ask(Kind::kCreate);
}

ArchiveHead Archiver::find_head(Lsn kept_from) {
  const std::optional<ArchiveHead> found = vault_.read_head();
  if (found && found->end >= kept_from) {
    return *found;
  }
  // A backup that is older than the archive's start is cut off from it too.
  const bool has_gap = found || !vault_.backups().empty();
  const ArchiveHead head{cluster_, kept_from, has_gap ? kept_from : Lsn{}};
  vault_.write_head(head);
  look_at(head);
  return head;
}

void Archiver::look_at(const std::optional<ArchiveHead>& head) {
  archived_ = head ? head->end : Lsn{};
  const Lsn gap_end = head ? head->gap_end : Lsn{};
  const std::vector<Lsn> backups = gap_end != Lsn{} ? vault_.backups() : std::vector<Lsn>();
  const bool broken = gap_end != Lsn{} && (backups.empty() || backups.back() < gap_end);
  if (awaits_backup_.exchange(broken) != broken) {
    broken ? spdlog::error("the archive lacks log before {}, and is broken until the next backup",
                           log::format_position(gap_end))
           : spdlog::info("the archive is whole from the newest backup on");
  }
}

}  // namespace baton::server
