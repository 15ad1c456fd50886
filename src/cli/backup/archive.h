// Reading archived log on from the end of a backup.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "log/record.h"
#include "server/backup/vault.h"

namespace baton::cli {

// The archive as it was at one moment, though an archiver may be adding to it.
class Archive {
 public:
  explicit Archive(const server::Vault& vault);

  // Zero if nothing was ever archived.
  Lsn end() const { return end_; }
  // That, or the end of a later backup.
  Lsn newest_position() const;
  // Of the last commit in any sound backup or piece, or zero. Microseconds since 1970.
  std::int64_t newest_time(std::uint64_t cluster) const;
  // Throws SqlError unless end() is sure: if the head is lost, or if the backup's cluster had an
  // archive and there is none here.
  void require_for(const replication::BackupFacts& backup) const;
  // Throws SqlError (58P01) unless the pieces for all of [from, to) are there.
  void require(Lsn from, Lsn to) const;

  // The last that starts before there.
  std::optional<server::PieceName> piece_before(Lsn end) const;

  struct Stretch {
    Lsn number;    // What clients know its start by.
    Lsn position;  // Its start in the log itself.
    std::string_view bytes;
    std::span<const log::Record> records;
  };
  // Gives checked records from the boundary `from` on, at least up to `to`, until `take` says no.
  // Throws SqlError if a piece is missing, damaged or another cluster's.
  void read(std::uint64_t cluster, Lsn from, Lsn to,
            absl::FunctionRef<bool(const Stretch&)> take) const;

 private:
  server::PieceName piece_with(Lsn number) const;

  const server::Vault& vault_;
  Lsn end_{};
  std::vector<server::PieceName> pieces_;  // Rising in both ends.
};

// In UTC, from microseconds since 1970.
std::string format_commit_time(std::int64_t time);
// Zero unless it is a commit.
std::int64_t commit_time_of(const log::Record& record);

}  // namespace baton::cli
