// The folder that keeps one cluster's backups and archived log (docs/backups.md). Every call
// blocks.
//
// Positions in it are the numbers that clients know, which are never reused. Each file appears
// whole or not at all, and has a checksum. One that is missing, damaged or another cluster's is
// reported by a SqlError.
#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "replication/backup.h"

namespace baton::server {

// How far the archive reaches. Without it, losing the newest pieces would go unnoticed.
struct ArchiveHead {
  std::uint64_t cluster = 0;
  Lsn end{};
  Lsn gap_end{};  // Some log before this was never archived. Zero if that has not happened.
};

struct PieceName {
  Lsn from{};
  Lsn to{};

  auto operator<=>(const PieceName&) const = default;
};

// Whole, saved records.
struct Piece {
  Lsn position{};  // Of their start in the log itself, which their checksums depend on.
  std::string records;
};

struct BackupFile {
  std::string name;  // Within the data folder.
  std::uint64_t bytes = 0;
  std::uint64_t checksum = 0;
};

struct BackupManifest {
  replication::BackupFacts facts;
  std::vector<BackupFile> files;
};

class Vault {
 public:
  using Path = std::filesystem::path;

  explicit Vault(Path dir) : dir_(std::move(dir)) {}

  const Path& dir() const { return dir_; }

  // Empty until something has been archived.
  std::optional<ArchiveHead> read_head() const;
  void write_head(const ArchiveHead& head) const;

  // In order. They overlap if one archiver repeated another's last.
  std::vector<PieceName> pieces() const;
  Piece read_piece(std::uint64_t cluster, PieceName name) const;
  void write_piece(std::uint64_t cluster, Lsn from, const Piece& piece) const;
  void remove_log_before(Lsn end) const;

  // Where each whole backup ends, in order.
  std::vector<Lsn> backups() const;
  BackupManifest read_manifest(Lsn backup) const;
  Path data_of(Lsn backup) const;
  void remove_backup(Lsn backup) const;

  // Keeps a second backup or prune out for as long as the result lives, and clears away what one
  // that was cut short has left.
  std::unique_ptr<io::File> begin_change() const;
  // Where to put the data folder of the next backup, which finish_backup() makes whole.
  Path draft_data() const;
  void finish_backup(const BackupManifest& manifest) const;

  // Throws if anything here is another cluster's.
  void require_owner(std::uint64_t cluster) const;

 private:
  Path backup_dir(Lsn backup) const;
  Path piece_file(PieceName name) const;

  Path dir_;
};

}  // namespace baton::server
