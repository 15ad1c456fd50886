// Finds the damage that no list of files shows. It goes round and round the files that a restore of
// the newest commits would need, and reads a few of them at each call.
#pragma once

#include "server/backup/vault.h"

namespace baton::server {

class Patrol {
 public:
  explicit Patrol(const Vault& vault) : vault_(vault) {}

  // False if it has come to a bad file.
  bool go_on(const BackupManifest& newest);
  // Throws that file's error, for as long as it is bad and that backup is the newest.
  void require_no_find(const BackupManifest& newest);

 private:
  const Vault& vault_;
  std::int64_t backup_began_ = 0;  // Tells the backup from one that takes its place.
  std::size_t next_ = 0;
  std::string bad_file_;
};

}  // namespace baton::server
