// Tells whether backups, archived log and a node's own log are of one history. Their positions do
// not, since a disk that is put back to an image goes through the same ones again.
//
// What lies on both sides of a recovery is never compared: its numbers differ, so nothing joins it.
#pragma once

#include "server/backup/vault.h"

namespace baton::server {

enum class Kinship : std::uint8_t {
  kNoConflict,
  kParted,
  kAhead,  // The backup goes further than what the log has saved.
};
Kinship kinship_of(const BackupManifest& backup, log::Log& log);

bool has_parted_from(const BackupManifest& backup, const BackupManifest& earlier);

// Compares the log in a backup with one archived piece.
class Seam {
 public:
  // With no piece, or a damaged one, it finds nothing.
  Seam(const Vault& vault, std::optional<PieceName> name);

  // For each of the backup's chunks, in order.
  void see(std::string_view chunk);
  bool is_torn(const BackupManifest& backup) const;

 private:
  Piece piece_;
  std::uint64_t jump_ = 0;  // From the piece's positions to their numbers.
  std::uint64_t chunks_ = 0;
  bool differs_ = false;
};

}  // namespace baton::server
