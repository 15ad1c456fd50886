// Copies saved log to a vault, on its own thread, so that no commit waits for it. Thread-safe.
//
// A slot keeps the log that is not yet archived, on every node and through any failover. Whichever
// archiver has the slot's claim does the work, and the others stand by.
//
// Invariant: the slot is never ahead of the vault's head, nor the head ahead of its pieces, unless
// the head records a gap. Log is added only to a folder that has all that the slot has let go, and
// whose log and newest backup agree with this node's log wherever both reach.
//
// The alarm goes by outcomes, and not only by errors: describe() raises it whenever the archive
// stands still behind the log, or the keeper finds that no restore could reach the archive's end.
#pragma once

#include <atomic>
#include <mutex>
#include <optional>
#include <thread>

#include "base/thread_mutex.h"
#include "cluster/status.h"
#include "server/backup/backup_keeper.h"
#include "server/backup/patient_vault.h"
#include "sql/session/monitoring/node_row.h"
#include "txn/slots.h"
#include "txn/store.h"

namespace baton::server {

class Archiver {
 public:
  // With no place it only reports, from the slot, on another node's archiving.
  Archiver(txn::Store& store, const Place& place, BackupKeeper& keeper);

  void describe(cluster::NodeStatus& status);
  sql::ArchiverRow work_done();

 private:
  // When to list the pieces: if the head is behind the slot, also if another has written it, or in
  // any case.
  enum class Search : std::uint8_t { kIfBehind, kIfMoved, kAlways };

  void run(const std::stop_token& stop);
  bool step();
  bool archive(const txn::Slot& slot, bool is_new_claim);
  void do_without_log(const ArchiveHead& head);
  bool is_alone() const;
  bool stands_still() const;
  bool lags_behind(Lsn saved_on_primary);
  void keep_claim();
  void give_way();
  txn::SlotReply claim_slot(bool knows_slot, const std::optional<ArchiveHead>& head);
  void give_up_slot(const std::optional<ArchiveHead>& head);
  void require_own_backups();
  // A move names its slot, which may have been dropped and made again for another folder.
  txn::SlotReply ask(txn::SlotRequest::Kind kind, Lsn slot_id = {}, Lsn archived = {});
  // Throws unless the vault is the one that the slot's log has gone to.
  ArchiveTail find_tail(const std::optional<txn::Slot>& slot, Search search);
  ArchiveTail take_over(const txn::Slot& slot, bool is_new_claim);
  void note_recovery();
  void write_head(const ArchiveHead& head);
  void note_archived(Lsn end);
  void look_at(const std::optional<ArchiveHead>& head);

  txn::Store& store_;
  log::Log& log_;
  PatientVault vault_;
  BackupKeeper& keeper_;
  std::uint64_t cluster_ = 0;
  Lsn next_{};  // In this node's log. The vault was seen to agree with it up to here.
  std::optional<ArchiveHead> last_head_;  // Stands in for one that cannot be read.
  Lsn lacked_{};  // The archive ended here when this node first lacked the log to go on with.
  Deadline lacked_until_{};
  Lsn noted_loss_{};
  bool has_claim_ = false;
  bool gave_way_ = false;
  Lsn awaited_{};  // What the primary once said that it had saved.
  Deadline awaited_until_{};

  std::atomic<Lsn> archived_{};                 // The head's end, when last seen.
  std::atomic<Deadline> moved_ = Clock::now();  // When that last rose, or had all saved log.
  std::atomic<bool> awaits_backup_ = false;
  std::atomic<bool> failing_ = false;
  ThreadMutex mutex_;
  sql::ArchiverRow done_ GUARDED_BY_LOCK(mutex_);
  std::jthread thread_;
};

}  // namespace baton::server
