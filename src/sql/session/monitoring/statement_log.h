// The calls, rows and times of each kind of statement, for pg_stat_statements. Thread-safe.
//
// Each thread has entries of its own. A prepared statement keeps its entry, so counting a run takes
// no lock and writes nothing that another core writes.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <thread>
#include <utility>

#include "base/spin_lock.h"
#include "runtime/sync.h"
#include "types/type.h"

namespace baton::sql {

class StatementLog {
 public:
  using Key = std::pair<types::Oid, std::uint64_t>;  // A role and a fingerprint.

  template <typename Number>
  struct Figures {
    Number calls{};
    Number rows{};
    Number microseconds{};
    Number squares{};  // Of each call's microseconds.
    Number least{};
    Number most{};
  };

  struct Entry {
    // Only the thread that found it may call this.
    void add(std::uint64_t rows, std::int64_t microseconds);

    Key key;
    std::atomic<bool> is_forgotten = false;  // Then find another.
    Figures<std::atomic<double>> figures;
    std::string text;
  };
  using EntryPtr = std::shared_ptr<Entry>;

  class Shard {
   public:
    EntryPtr find(types::Oid role, std::string_view text);

   private:
    friend class StatementLog;

    void forget_least_called();

    SpinLock lock_;
    absl::flat_hash_map<Key, EntryPtr> entries_;
  };

  struct Row {
    std::string text;
    Figures<double> figures;
  };

  // The calling thread's.
  Shard& own_shard();
  absl::flat_hash_map<Key, Row> rows();
  void reset();

 private:
  runtime::Mutex mutex_;
  absl::flat_hash_map<std::thread::id, std::unique_ptr<Shard>, std::hash<std::thread::id>> shards_;
};

// Times one session's statements by the readings of the clock that it takes anyway. A statement
// lasts until the next begins, or the session goes idle. Waits for the client's next message are no
// part of it.
class StatementTimer {
 public:
  explicit StatementTimer(StatementLog& log) : shard_(log.own_shard()) {}

  // `kept` is the statement's own, and starts null.
  void finished(StatementLog::EntryPtr& kept, types::Oid role, std::string_view text,
                std::uint64_t rows, std::int64_t earlier_microseconds);
  bool is_pending() const { return pending_ != nullptr; }
  void mark(std::int64_t now);
  void leave_out(std::int64_t microseconds) { marked_ += microseconds; }
  // For a statement that stops part-way: gives its time since the last mark, and marks.
  std::int64_t suspend(std::int64_t now) { return now - std::exchange(marked_, now); }

 private:
  StatementLog::Shard& shard_;
  StatementLog::EntryPtr pending_;
  std::uint64_t rows_ = 0;
  std::int64_t marked_ = 0;
};

}  // namespace baton::sql
