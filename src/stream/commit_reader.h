// Reads saved log, and gives the changes of each committed transaction, whole and in commit order.
// Not thread-safe.
//
// It buffers the pieces of open transactions up to a fixed budget. Of one that does not fit it
// keeps only the place where it began, and reads that log again at the commit. So a transaction of
// any size needs neither memory nor a temporary file.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "catalog/change_format.h"
#include "log/log.h"
#include "stream/large_change_turn.h"
#include "txn/change_log.h"

namespace baton::stream {

struct Commit {
  TxnId id;
  Lsn position;
  std::int64_t time;  // Microseconds since 1970.
};

class ChangeSink {
 public:
  virtual ~ChangeSink() = default;
  // `position` is where the change's first byte lies in the log, so no other change has it.
  virtual void change(const Commit& commit, Lsn position, std::string_view change) = 0;
  // Whether it has enough for one call of read().
  virtual bool is_full() const = 0;
  // Returns whether to go on reading.
  virtual bool end(const Commit& commit) = 0;
  // For a commit that has logged no changes.
  virtual void pass(Lsn /*commit*/) {}
};

class CommitReader {
 public:
  // Gives the commits beyond `after`. `restart` is a slot's, or came from restart_for(). Throws
  // SqlError if that log is gone.
  CommitReader(log::Log& log, Lsn restart, Lsn after);

  // Reads a bounded stretch of the log before `limit`. Returns false if there was none left, or if
  // the sink asked to stop.
  bool read(Lsn limit, ChangeSink& sink);
  // Until the next read(), it keeps no log. That read throws if the log has gone meanwhile.
  void let_log_go();

  // Every commit up to here has been given.
  Lsn position() const { return position_; }
  // For an ID in a change that is being given.
  const catalog::StreamShape& shape(std::uint64_t id) const;
  // Where a later reader must start for the commits beyond `confirmed`, which must never fall.
  Lsn restart_for(Lsn confirmed);

 private:
  // A piece that took back some of those before it, in a rollback to a savepoint.
  struct Cut {
    Lsn position;
    std::uint64_t offset;
  };
  struct Piece {
    std::uint64_t offset;
    Lsn position;  // Of its first byte.
  };
  struct Open {
    Lsn restart;
    Lsn first;  // The start of its first piece.
    std::uint64_t size = 0;
    std::int64_t commit_time = 0;
    bool buffered = true;
    bool has_gap = false;  // It began before this reader did.
    std::string bytes;
    std::vector<Cut> cuts;      // Rising in both fields.
    std::vector<Piece> pieces;  // The same.
  };
  // A commit whose changes are on their way to the sink.
  struct Giving {
    Commit commit;
    std::vector<Piece> pieces;
    std::vector<Cut> cuts;
    Lsn read_to;  // The rest of its changes are in the log from here on.
    std::string bytes;
    std::size_t given = 0;     // Of `bytes`.
    std::uint64_t offset = 0;  // Of the next change.
    std::unique_ptr<log::Reader> reader;
  };
  struct KnownShape {
    catalog::StreamShape shape;
    Lsn logged_at;
  };
  struct Restart {
    Lsn once_confirmed;
    Lsn position;
  };

  std::span<const log::Record> next_records(std::unique_ptr<log::Reader>& reader, Lsn position,
                                            Lsn limit);
  bool handle(const log::Record& record, ChangeSink& sink);
  void add_piece(const log::Record& record);
  void add_shape(const log::Record& record);
  bool end_transaction(const log::Record& record, ChangeSink& sink);
  void pass_ending(Lsn end);
  bool give(ChangeSink& sink);
  void reread(std::uint64_t next_length);
  void note_restart(Lsn position);

  log::Log& log_;
  const Lsn after_;
  std::unique_ptr<log::Reader> reader_;
  std::span<const log::Record> unread_;
  Lsn position_;
  Lsn period_start_;

  absl::flat_hash_map<TxnId, Open> open_;
  std::size_t buffered_bytes_ = 0;
  std::optional<Giving> giving_;
  LargeChangeTurn turn_;           // Until the read() after the one that gives its change.
  bool has_given_ = false;         // In the last read().
  bool restart_may_move_ = false;  // When that commit has been given.
  absl::flat_hash_map<std::uint64_t, KnownShape> shapes_;
  std::deque<Restart> restarts_;  // Never empty.
};

}  // namespace baton::stream
