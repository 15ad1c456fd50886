// A backup's chunks, gathered into parts, of which several are on their way at once.
#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <future>

#include "server/backup/vault.h"

namespace baton::server {

// It takes about 4 MB times the square of `jobs`. The caller holds the vault's lock.
class BackupPartsWriter {
 public:
  BackupPartsWriter(const Vault& vault, std::size_t jobs)
      : vault_(vault), jobs_(jobs), copy_(vault.begin_copy()) {}

  void add(std::string_view chunk);
  // Notes them in the manifest, once all are stored.
  void finish(BackupManifest& manifest);

 private:
  void write_part();
  void await_writes(std::size_t most_left);

  const Vault& vault_;
  const std::size_t jobs_;
  const std::string copy_;
  std::uint64_t parts_ = 0;
  std::string filling_;
  std::deque<std::future<void>> writing_;  // Last, so that they end first.
};

// In order. Throws SqlError if a part is missing or damaged.
void read_backup_chunks(const Vault& vault, const BackupManifest& manifest, std::size_t jobs,
                        absl::FunctionRef<void(std::string_view)> take_chunk);

}  // namespace baton::server
