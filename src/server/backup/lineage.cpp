#include "server/backup/lineage.h"

#include "pages/copy_chunks.h"

namespace baton::server {
namespace {

// Nothing for a backup of release 0.3.0, which has no proof.
std::optional<std::uint64_t> jump_of(const BackupManifest& backup) {
  if (backup.proof.empty()) {
    return std::nullopt;
  }
  return backup.facts.end - replication::read_proof(backup.proof).history.end;
}

}  // namespace

Kinship kinship_of(const BackupManifest& backup, log::Log& log) {
  const Lsn saved = log.saved();
  const Lsn number = log.numbering().number_of(saved);
  if (jump_of(backup) == number - saved) {
    const pages::CopiedLogEnd end = replication::read_proof(backup.proof);
    if (end.history.end <= saved
            ? !end.may_be_prefix_of(log)
            : log::shared_prefix(log.history().before(saved), end.history) < saved) {
      return Kinship::kParted;
    }
  }
  return backup.facts.end > number ? Kinship::kAhead : Kinship::kNoConflict;
}

bool has_parted_from(const BackupManifest& backup, const BackupManifest& earlier) {
  if (!jump_of(backup) || jump_of(backup) != jump_of(earlier)) {
    return false;
  }
  const log::History before = replication::read_proof(earlier.proof).history;
  return log::shared_prefix(replication::read_proof(backup.proof).history, before) < before.end;
}

Seam::Seam(const Vault& vault, std::optional<PieceName> name) {
  if (name) {
    piece_ = unless_damaged([&] { return vault.read_piece(0, *name); }).value_or(Piece());
    jump_ = name->from - piece_.position;
  }
}

void Seam::see(std::string_view chunk) {
  ByteReader in = pages::open_chunk(chunks_++, chunk);
  if (in.fixed<pages::CopyChunk>() != pages::CopyChunk::kLog) {
    return;
  }
  const auto from = in.varint<Lsn>();
  const Lsn piece_end = piece_.position + piece_.records.size();
  if (from >= piece_end || from + pages::kMaxCopyChunkBytes <= piece_.position) {
    return;
  }
  const std::string records = pages::decompress_log(in.rest());
  const Lsn first = std::max(from, piece_.position);
  const Lsn last = std::min(from + records.size(), piece_end);
  differs_ |= first < last && records.compare(first - from, last - first, piece_.records,
                                              first - piece_.position, last - first) != 0;
}

bool Seam::is_torn(const BackupManifest& backup) const {
  return differs_ && jump_of(backup) == jump_;
}

}  // namespace baton::server
