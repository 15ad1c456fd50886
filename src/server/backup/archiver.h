// Copies saved log to a vault, on its own thread, so that no commit waits for it. Thread-safe.
//
// A slot keeps the log that is not yet archived, on every node and through any failover. Whichever
// archiver has the slot's claim does the work, and the others stand by.
//
// Invariant: the slot is never ahead of the vault's head, nor the head ahead of its pieces, unless
// the head records a gap.
#pragma once

#include <atomic>
#include <optional>
#include <thread>

#include "cluster/status.h"
#include "server/backup/vault.h"
#include "txn/slots.h"
#include "txn/store.h"

namespace baton::server {

class Archiver {
 public:
  // With no folder it only reports, from the slot, on another node's archiving.
  Archiver(txn::Store& store, const std::filesystem::path& folder);

  void describe(cluster::NodeStatus& status);

 private:
  void run(const std::stop_token& stop);
  bool step();
  txn::Slot claim_slot();
  txn::Slot ask(txn::SlotRequest::Kind kind, Lsn archived = {});
  ArchiveHead find_head(Lsn kept_from);
  void look_at(const std::optional<ArchiveHead>& head);

  txn::Store& store_;
  log::Log& log_;
  const Vault vault_;
  std::uint64_t cluster_ = 0;  // Once the vault is known to be this cluster's.

  std::atomic<Lsn> archived_{};  // The head's end, when last seen.
  std::atomic<bool> awaits_backup_ = false;
  std::atomic<bool> failing_ = false;
  std::jthread thread_;
};

}  // namespace baton::server
