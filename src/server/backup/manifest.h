// What a backup consists of. It names every file that a restore needs, also those that earlier
// backups stored, so it depends on no other manifest.
#pragma once

#include <string>
#include <vector>

#include "replication/backup.h"

namespace baton::server {

// Parts with consecutive numbers, which hold a sequence of sized items.
struct PartRun {
  std::uint64_t first = 0;
  std::uint64_t count = 0;
  pages::ShardSet shards{};  // That its pages are of.
};

// The pages that one backup has stored: all of them, or those that had changed since the one
// before.
struct PageLayer {
  std::string copy;  // The random name of that backup's parts.
  std::uint64_t bytes = 0;
  std::vector<PartRun> runs;
};

struct BackupFile {
  std::string name;  // Within the data folder.
  std::uint64_t bytes = 0;
  std::uint64_t checksum = 0;
};

struct BackupManifest {
  // Throws XX001. `is_old` is for a file of release 0.3.0.
  static BackupManifest decode(std::string_view bytes, bool is_old = false);
  std::string encode() const;

  replication::BackupFacts facts;
  std::int64_t began = 0;     // Microseconds since 1970, by the clock of whoever took it.
  bool is_scheduled = false;  // A node took it unasked.
  Lsn redo{};                 // Its pages have every change up to this position of the log itself.
  replication::LogProof proof;
  std::uint64_t log_parts = 0;    // The first parts of its own copy.
  std::vector<PageLayer> layers;  // Its own, and back to a full one.
  std::vector<BackupFile> files;  // Up to release 0.3.0, it was a data folder instead.
};

}  // namespace baton::server
