// The part of the log that change streams read. Pages are redone without it.
//
// A transaction's changes to published tables are one string of bytes, which goes into the log in
// pieces. Each piece says where in the string it lies, so a rollback to a savepoint is just a piece
// that starts before the end of the last. A change names its table's shape by a hash, and shapes
// have records of their own.
//
// Invariant: every shape that a transaction's changes name has a record that lies before its
// commit, and not before the start of the period that holds its first piece. So a reader that
// starts at that period needs neither a catalog nor any earlier log.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "base/spin_lock.h"
#include "log/log.h"

namespace baton::txn {

inline constexpr std::uint64_t kShapePeriodBytes = 4 << 20;

constexpr std::uint64_t period_of(Lsn position) { return raw(position) / kShapePeriodBytes; }

// The payload of a kChangeShape record.
struct ChangeShape {
  explicit ChangeShape(std::string described) : bytes(std::move(described)), id(id_of(bytes)) {}
  static std::uint64_t id_of(std::string_view bytes);

  std::string bytes;
  std::uint64_t id;
};
using ChangeShapePtr = std::shared_ptr<const ChangeShape>;

// A kChanges record.
struct ChangePiece {
  static ChangePiece decode(std::string_view payload);

  TxnId writer;
  std::uint64_t offset;
  // Zero in all but the last piece. Where the commit record has no time, this is its time.
  std::int64_t commit_time;
  std::string_view bytes;  // Once joined: each change's length as a varint, then the change.
};

// Which shapes the primary has logged lately. Thread-safe.
class LoggedShapes {
 public:
  explicit LoggedShapes(log::Log& log) : log_(log) {}

  // Logs the shape, unless the invariant already holds for a transaction with this first piece.
  void require(const ChangeShape& shape, Lsn first_piece);
  // Makes every later commit rely only on records from here on, where a new slot starts.
  void start_afresh();

 private:
  log::Log& log_;
  SpinLock lock_;
  std::uint64_t period_ GUARDED_BY_LOCK(lock_) = 0;
  Lsn afresh_at_ GUARDED_BY_LOCK(lock_){};
  absl::flat_hash_map<std::uint64_t, Lsn> logged_at_ GUARDED_BY_LOCK(lock_);  // In period_.
};

// One transaction's changes on their way into the log. Not thread-safe.
class ChangeBuffer {
 public:
  explicit ChangeBuffer(log::Log& log) : log_(log) {}

  void name_shape(const ChangeShapePtr& shape);
  void add(TxnId writer, std::string_view change);

  std::uint64_t size() const { return logged_bytes_ + pending_.size(); }
  void cut_to(std::uint64_t size);

  bool is_used() const { return !shapes_.empty() || !pending_.empty() || first_piece_ != Lsn{}; }
  // Call just before appending the commit record.
  void log_rest(TxnId writer, LoggedShapes& logged);
  void clear();

 private:
  void append(TxnId writer, std::string_view bytes);
  void log_piece(TxnId writer, bool is_last);

  log::Log& log_;
  std::vector<ChangeShapePtr> shapes_;
  std::uint64_t logged_bytes_ = 0;
  Lsn first_piece_{};
  std::string pending_;
  std::string record_;
};

}  // namespace baton::txn
