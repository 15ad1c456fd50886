// Numbers that lie outside transactions: sequences, hidden row numbers and OIDs. Thread-safe.
//
// Invariant: a value is handed out only after a log record covers it, and the taker depends on that
// record. So no value that a client saw, or that a saved row holds, is given again after a crash or
// a failover. One record covers many values, and a restart skips those that were not used.
//
// If saved log was given up, nobody knows how far it had got. So a counter's row says how many such
// losses came before it, and for each later one the counter skips far ahead.
#pragma once

#include <absl/container/node_hash_map.h>

#include <cstdint>
#include <optional>

#include "base/clock.h"
#include "catalog/shape.h"
#include "runtime/sync.h"
#include "txn/transaction.h"

namespace baton::catalog {

struct CounterState {
  std::int64_t last = 0;
  bool called = false;  // Otherwise `last` is the next value.
};

class Counter {
 public:
  explicit Counter(CounterId id) : id_(id) {}

  // Nothing if the sequence has reached its end. Only on the primary. It also takes the
  // `more` values after it, which the sequence must have.
  std::optional<std::int64_t> next(txn::Transaction& transaction, const Sequence& sequence,
                                   std::uint64_t more = 0);
  void set(txn::Transaction& transaction, CounterState state);
  void skip_through(txn::Transaction& transaction, std::int64_t last);  // Only after next().

  // On a replica this is the end of the primary's reserve.
  CounterState read(txn::Transaction& transaction, const Sequence& sequence);

 private:
  CounterState state(const txn::Transaction& transaction, const Sequence& sequence) const
      REQUIRES_LOCK(mutex_);
  void log(txn::Transaction& transaction, CounterState state) REQUIRES_LOCK(mutex_);
  void reserve(txn::Transaction& transaction, const Sequence& sequence, std::int64_t from)
      REQUIRES_LOCK(mutex_);

  const CounterId id_;
  runtime::Mutex mutex_;
  std::optional<CounterState> state_
      GUARDED_BY_LOCK(mutex_);  // Nothing until this node has logged it.
  Lsn logged_at_ GUARDED_BY_LOCK(mutex_){};
  // The logged value lies this many steps of `reserved_increment_` past the last one given.
  std::uint64_t reserved_steps_ GUARDED_BY_LOCK(mutex_) = 0;
  std::int64_t reserved_increment_ GUARDED_BY_LOCK(mutex_) = 0;
  std::uint64_t reserve_size_ GUARDED_BY_LOCK(mutex_) = 0;
  Deadline reserved_when_ GUARDED_BY_LOCK(mutex_){};
};

class Counters {
 public:
  // The reference is valid for as long as this object.
  Counter& find(CounterId id);

  Oid new_oid(txn::Transaction& transaction);
  // Its row goes if the transaction rolls back.
  CounterId new_counter(txn::Transaction& transaction);

 private:
  runtime::Mutex mutex_;
  absl::node_hash_map<CounterId, Counter> counters_;
};

// The counter's row goes once this commits and no snapshot can reach it.
void drop_counter(txn::Transaction& transaction, CounterId id);

// Its row as this node's pages have it now, or nothing.
std::string stored_counter(const txn::Transaction& transaction, CounterId id);

// The next of 1, 2, 3... It takes `count` of them in a row.
std::uint64_t next_row_number(txn::Transaction& transaction, Counter& counter,
                              std::uint64_t count = 1);

}  // namespace baton::catalog
