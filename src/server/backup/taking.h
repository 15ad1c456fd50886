// Taking a backup from a running node, for an operator's command and for a node's own schedule.
#pragma once

#include <functional>
#include <stop_token>
#include <string>

#include "server/backup/page_layers.h"
#include "server/config.h"

namespace baton::server {

struct BackupOrder {
  std::string node;  // Empty for the one that commits depend on least.
  std::size_t jobs = 4;
  // From find_sound_base(), for an incremental one. It is full all the same if that is of another
  // history.
  BackupManifest base;
  bool is_scheduled = false;
  std::stop_token stop;
  // Runs, on any thread, for each part of the data that a node has given. New log is no such part.
  std::function<void()> on_headway = [] {};

  // A machine with room for more jobs has more data too, and so gets fewer, larger files.
  std::size_t part_bytes() const { return std::min<std::size_t>(jobs, 4) * (2 << 20); }
  void throw_if_stopped() const {
    if (stop.stop_requested()) {
      throw SqlError(sqlstate::kAdminShutdown, "the node is stopping");
    }
  }
};

struct TakenBackup {
  std::string node;
  BackupManifest manifest;
};

// The newest backup, once all of it has been read back. Otherwise an empty manifest.
BackupManifest find_sound_base(const Vault& vault, BackupChecker& checker);

// Throws if the vault is that node's archive_dir, but lacks what the cluster has archived, as an
// empty mount point does. Changes nothing.
void require_archive_in_place(const Config& any_node, const Vault& vault, const std::string& named);

// `lock` is from Vault::begin_change(). If this throws, the earlier backups are unchanged.
TakenBackup take_backup(const Config& any_node, const Vault& vault, Depot::Lock& lock,
                        const BackupOrder& order);

}  // namespace baton::server
