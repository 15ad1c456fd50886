// The place that keeps one cluster's backups and archived log (docs/backups.md). Thread-safe. Every
// call blocks.
//
// Positions in it are the numbers that clients know, which are never reused. Each file appears
// whole or not at all, and has a checksum. One that is missing, damaged or another cluster's is
// reported by a SqlError.
#pragma once

#include <chrono>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/error.h"
#include "server/backup/manifest.h"
#include "server/depot/envelope.h"

namespace baton::server {

// Whether it says that a file is missing or damaged, which costs only what is in that file.
inline bool is_damage(const SqlError& error) {
  return error.state == sqlstate::kDataCorrupted || error.state == sqlstate::kUndefinedFile;
}

template <typename Read>
auto unless_damaged(Read read) -> std::optional<decltype(read())> {
  try {
    return read();
  } catch (const SqlError& error) {
    if (!is_damage(error)) {
      throw;
    }
    return std::nullopt;
  }
}

// How far the archive reaches. Without it, losing the newest pieces would go unnoticed.
struct ArchiveHead {
  std::uint64_t cluster = 0;
  Lsn end{};
  Lsn gap_end{};  // Some log before this was never archived. Zero if that has not happened.

  bool operator==(const ArchiveHead&) const = default;
};

struct PieceName {
  Lsn from{};
  Lsn to{};

  std::string text() const;
  auto operator<=>(const PieceName&) const = default;
};

// The end of the archive, as its pieces show it.
struct ArchiveTail {
  std::optional<ArchiveHead> head;
  std::vector<PieceName> pieces;
};

// Whole, saved records.
struct Piece {
  Lsn position{};  // Of their start in the log itself, which their checksums depend on.
  std::string records;
};

// A history that a restore or a recovery has begun from this one's.
struct Fork {
  using Time = std::chrono::sys_time<std::chrono::milliseconds>;
  static Time now() { return std::chrono::floor<Time::duration>(std::chrono::system_clock::now()); }

  Epoch epoch{};
  Time made;
  Time parted;                       // Of the last commit that it has kept.
  std::chrono::milliseconds lost{};  // What its sequences have skipped for (catalog/counters.h).
  // When the first was made of the restores that have each passed the one before, up to this one.
  // Nothing for a recovery.
  std::optional<Time> run_began{};
  TxnId first_id{};  // About where its transaction IDs went on. Zero before release 0.4.0.
};

class Vault {
 public:
  using Lock = std::unique_ptr<Depot::Lock>;

  explicit Vault(const Place& place, const std::stop_token& stop = {})
      : key_(place.key), depot_(Depot::open(place, stop)) {}

  const Depot& depot() const { return *depot_; }
  std::string name() const { return depot_->full_name(); }

  // Empty until something has been archived.
  std::optional<ArchiveHead> read_head() const;
  // Empty too if it is missing or damaged.
  std::optional<ArchiveHead> sound_head() const;
  // `head` moved on past any later pieces, or else made from them, and the pieces from `wanted` on.
  ArchiveTail tail(std::uint64_t cluster, std::optional<ArchiveHead> head,
                   Lsn wanted = Lsn{UINT64_MAX}) const;
  // Only this makes the log's folder, so a write fails while the folder's mount is away.
  void begin_log() const;
  void write_head(const ArchiveHead& head) const;

  // In order. They overlap if one archiver repeated another's last. Some that end before `wanted`
  // may be left out.
  std::vector<PieceName> pieces(Lsn wanted = {},
                                Depot::EmptyFiles empty = Depot::EmptyFiles::kListed) const;
  // With a cluster of zero, any cluster's will do.
  Piece read_piece(std::uint64_t cluster, PieceName name) const;
  void write_piece(std::uint64_t cluster, Lsn from, const Piece& piece) const;
  // Whether a sound one of those pieces has other bytes at any of these positions.
  bool contradicts(std::uint64_t cluster, std::span<const PieceName> names, Lsn from,
                   std::string_view records) const;

  // Where each finished backup ends, in order, even if its manifest has been lost.
  std::vector<Lsn> backups() const;
  // A prune has given up all that is before this. Some of that may still be there, for a restore
  // that reads it, or there again, by a write that took effect late.
  Lsn kept_from() const;
  BackupManifest read_manifest(Lsn backup) const;
  // Whether it has a sound manifest other than `known`. An idle cluster's backups all end alike.
  bool was_replaced(Lsn backup, const BackupManifest& known) const;
  // Empty if none is sound.
  std::optional<BackupManifest> newest_sound_manifest() const;
  // Throws unless each of its parts is there, and not empty. Reads none.
  void require_parts(const BackupManifest& manifest) const;
  std::string read_part(const std::string& copy, std::uint64_t number, std::string buffer) const;
  // A stretch of the list of its parts and all log after it.
  std::vector<std::string> files_from(const BackupManifest& manifest, std::size_t first,
                                      std::size_t most) const;
  // Reads one of those through, and gives the size of its contents.
  std::size_t check_file(const std::string& name) const { return read(name).body.size(); }
  // The depot's name for one of BackupManifest::files.
  static std::string name_of(Lsn backup, const BackupFile& file);

  // Keeps a second backup or prune out for as long as the result lives, and clears away what one
  // that was cut short has left. Null if it is not to wait for one. What follows needs this lock.
  Lock begin_change(Depot::Waits waits) const;
  // Returns the copy's name. Its parts count for nothing until finish_backup().
  std::string begin_copy() const;
  void write_part(const std::string& copy, std::uint64_t number, std::string_view chunks) const;
  void finish_backup(const BackupManifest& manifest, Depot::Lock& lock) const;
  // Leaves the backup at `oldest` and those after it, with the log that they need. Gives
  // that position, or an earlier one if a running restore keeps more.
  Lsn remove_before(Lsn oldest, Depot::Lock& lock) const;
  void remove_strays(Depot::Lock& lock) const;

  // Waits for any other who is between reading the forks and adding one. Null if the folder cannot
  // be written, which add_fork() reports.
  Lock lock_forks() const;
  // Leaves out one that cannot be read, or is another cluster's.
  std::vector<Fork> forks(std::uint64_t cluster) const;
  // False if another has its epoch, even one that is added at the same moment.
  bool add_fork(std::uint64_t cluster, const Fork& fork) const;

  // Throws if anything here is another cluster's.
  void require_owner(std::uint64_t cluster) const;
  // Throws unless the head has reached what the cluster knows to be archived.
  void require_reach(const std::optional<ArchiveHead>& head, Lsn archived) const;
  // For one who has found that the cluster's log does not continue what is here.
  [[noreturn]] void throw_other_history() const;

 private:
  struct Contents {
    std::string body;
    bool is_old = false;  // Written by release 0.3.0.
  };
  Contents read(const std::string& name, std::string buffer = {}) const;
  bool log_starts_after(Lsn position) const;
  void give_up_before(Lsn oldest) const;
  void erase_before(Lsn oldest, Depot::Lock& lock) const;
  void remove_log_before(Lsn end) const;

  const EnvelopeKey key_;
  const std::unique_ptr<Depot> depot_;
};

}  // namespace baton::server
