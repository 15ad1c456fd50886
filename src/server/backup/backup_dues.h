// Judges from a vault's contents alone whether a restore could reach the end of its archive, and
// what backup or prune is due. It lists files, and reads only manifests and what the patrol has
// found bad.
#pragma once

#include "server/backup/patrol.h"
#include "server/config.h"

namespace baton::server {

struct BackupDues {
  bool has_backups = false;
  BackupManifest newest;
  std::string flaw;  // What keeps the newest backup from joining the archive's end, if anything.
  Duration until_backup = Duration::max();
  // Until the newest backup is so old that a whole turn of the schedule has been missed.
  Duration until_overdue = Duration::max();
  bool may_be_incremental = false;
  std::vector<Lsn> to_prune_to;  // The backups that stay, if others are to go.
  std::string obstacle;          // What keeps more from going.

  bool has_backup() const { return until_backup <= Duration::zero(); }
  bool has_any() const { return has_backup() || !to_prune_to.empty(); }
};

// Without the schedule, only a flaw makes anything due.
enum class Schedule : bool { kNotYet, kApplies };
BackupDues find_dues(const Config& config, Schedule schedule, const Vault& vault,
                     const ArchiveHead& head, Patrol& patrol);

}  // namespace baton::server
