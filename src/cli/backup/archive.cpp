#include "cli/backup/archive.h"

#include <absl/time/time.h>

#include <algorithm>

#include "base/error.h"
#include "base/work_line.h"
#include "log/frame.h"
#include "txn/records.h"

namespace baton::cli {

using server::PieceName;

// The head is read first, so every piece that it promises is in the list.
Archive::Archive(const server::Vault& vault)
    : vault_(vault), end_(vault.sound_head().value_or(server::ArchiveHead()).end) {
  for (const PieceName piece : vault.pieces()) {
    if (pieces_.empty() || piece.to > pieces_.back().to) {
      pieces_.push_back(piece);
      end_ = std::max(end_, piece.to);
    }
  }
}

Lsn Archive::newest_position() const {
  const std::vector<Lsn> backups = vault_.backups();
  return std::max(end_, backups.empty() ? Lsn{} : backups.back());
}

std::int64_t Archive::newest_time(std::uint64_t cluster) const {
  replication::BackupFacts newest;
  for (const Lsn backup : vault_.backups()) {
    if (const auto manifest =
            server::unless_damaged([&] { return vault_.read_manifest(backup); })) {
      newest = manifest->facts;
    }
  }
  std::int64_t time = 0;
  const auto note_commits = [&](const Stretch& stretch) {
    for (const log::Record& record : stretch.records) {
      time = std::max(time, commit_time_of(record));
    }
    return true;
  };
  for (auto piece = pieces_.rbegin();
       time == 0 && piece != pieces_.rend() && piece->to > newest.end; ++piece) {
    server::unless_damaged([&] {
      read(cluster, piece->from, piece->to, note_commits);
      return true;
    });
  }
  return std::max(time, newest.time);
}

PieceName Archive::piece_with(Lsn number) const {
  const auto found = std::ranges::upper_bound(pieces_, number, {}, &PieceName::to);
  if (found != pieces_.end() && found->from <= number) {
    return *found;
  }
  if (number >= end_) {
    throw SqlError(sqlstate::kUndefinedFile, "the archive has no log after {}",
                   log::format_position(number));
  }
  throw SqlError(sqlstate::kUndefinedFile, "the archive lacks the log from {} to {}",
                 log::format_position(number),
                 log::format_position(found != pieces_.end() ? found->from : end_));
}

void Archive::require_for(const replication::BackupFacts& backup) const {
  try {
    vault_.read_head();
  } catch (SqlError& error) {
    error.hint = fmt::format(
        "Without it, newer log could be missing unnoticed. A running archiver writes it again. "
        "To restore what is there, give its position, {}.",
        log::format_position(std::max(end_, backup.end)));
    throw;
  }
  if (backup.has_archive && end_ == Lsn{}) {
    throw SqlError(sqlstate::kUndefinedFile, "the cluster was archiving log, but {} has none",
                   vault_.name())
        .with_hint(fmt::format("To restore the backup alone, give its position, {}.",
                               log::format_position(backup.end)));
  }
}

void Archive::require(Lsn from, Lsn to) const {
  while (from < to) {
    from = piece_with(from).to;
  }
}

std::optional<PieceName> Archive::piece_before(Lsn end) const {
  const auto found = std::ranges::lower_bound(pieces_, end, {}, &PieceName::to);
  if (found != pieces_.end() && found->from < end) {
    return *found;
  }
  return found == pieces_.begin() ? std::nullopt : std::optional(*std::prev(found));
}

// One request to a bucket brings only a few times what the night logs meanwhile.
void Archive::read(std::uint64_t cluster, Lsn from, Lsn to,
                   absl::FunctionRef<bool(const Stretch&)> take) const {
  std::vector<log::Record> records;
  constexpr std::size_t kPiecesAtOnce = 8;
  WorkLine<server::Piece> reading(kPiecesAtOnce, [] {});
  auto unread = std::ranges::upper_bound(pieces_, from, {}, &PieceName::to);
  while (from < to) {
    const PieceName name = piece_with(from);
    for (; unread != pieces_.end() && unread->from < to && reading.size() < kPiecesAtOnce;
         ++unread) {
      reading.add([this, cluster, unread] { return vault_.read_piece(cluster, *unread); });
    }
    const server::Piece piece = reading.take();
    const Lsn position = piece.position + (from - name.from);
    const std::string_view bytes = std::string_view(piece.records).substr(from - name.from);
    if (const std::size_t sound = log::parse_records(bytes, position, records).bytes;
        sound != bytes.size()) {
      log::throw_damaged_log(from + sound);
    }
    if (!take({from, position, bytes, records})) {
      return;
    }
    from = name.to;
  }
}

std::string format_commit_time(std::int64_t time) {
  if (time == 0) {
    return "a time before any commit";
  }
  return absl::FormatTime("%Y-%m-%d %H:%M:%E6S+00", absl::FromUnixMicros(time),
                          absl::UTCTimeZone());
}

std::int64_t commit_time_of(const log::Record& record) {
  return record.type == log::RecordType::kCommit ? txn::decode_ending(record).commit_time : 0;
}

}  // namespace baton::cli
