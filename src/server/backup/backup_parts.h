// A backup's items, gathered into parts, of which several are on their way at once.
#pragma once

#include <absl/functional/function_ref.h>

#include "base/work_line.h"
#include "server/backup/vault.h"

namespace baton::server {

// It takes about twice `part_bytes` for each job. The caller holds the vault's lock.
class BackupPartsWriter {
 public:
  BackupPartsWriter(const Vault& vault, std::string copy, std::uint64_t first_part,
                    std::size_t jobs, std::size_t part_bytes);

  void add(std::string_view item);
  // Returns how many parts there are, once all are stored.
  std::uint64_t finish();

 private:
  void write_part();

  const Vault& vault_;
  const std::string copy_;
  const std::uint64_t first_part_;
  const std::size_t jobs_;
  const std::size_t part_bytes_;
  std::uint64_t parts_ = 0;
  std::string filling_;
  WorkLine<std::string> writing_;  // Last, so that it ends first. It gives the buffers back.
};

// The chunks of its checkpoint and log, in order. Throws SqlError if a part is missing or damaged.
void read_backup_chunks(const Vault& vault, const BackupManifest& manifest, std::size_t jobs,
                        absl::FunctionRef<void(std::string_view)> take_chunk);

}  // namespace baton::server
