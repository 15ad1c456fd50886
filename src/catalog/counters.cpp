#include "catalog/counters.h"

#include <algorithm>
#include <limits>
#include <mutex>
#include <vector>

#include "base/bytes.h"
#include "base/check.h"
#include "base/error.h"
#include "catalog/keys.h"
#include "txn/commit_order.h"
#include "txn/store.h"
#include "types/type_oids.h"

namespace baton::catalog {
namespace {

constexpr std::uint8_t kCounterFormat = 1;
constexpr CounterId kOidCounter{0};

// A reserve that lasts less than kBusyInterval doubles the next one. So a busy counter logs
// rarely, and a restart skips few values of a quiet one.
constexpr std::uint64_t kSmallestReserve = 32;
constexpr std::uint64_t kLargestReserve = 8192;
constexpr Duration kBusyInterval = std::chrono::milliseconds(100);

// After a loss: this share of the values that are left, but no more than that many.
constexpr std::uint64_t kSkippedShare = 16;
constexpr std::uint64_t kMostSkipped = 1'000'000'000;
// A loss can take an earlier one with it, so the later must skip further, by what could have been
// drawn in between. That is this many a millisecond, up to a second share. A later loss must still
// skip further then, so there is a third, of which half goes in the first day.
constexpr std::uint64_t kSkippedEachMillisecond = 1000;
constexpr std::chrono::milliseconds kHalfShareTime = std::chrono::days(1);
// OIDs are drawn slowly, and a type's must stay in the first quarter of their range.
constexpr std::uint64_t kOidShare = 500'000;

// A counter without a row is unused, and is from before any loss.
enum class Use : std::uint8_t { kNotCalled, kCalled, kUnused };

std::vector<std::chrono::milliseconds> losses_of(const txn::Transaction& transaction) {
  std::vector<std::chrono::milliseconds> losses;
  for (const txn::SkippedIds& ids : transaction.store().order().skipped()) {
    if (ids.after_loss) {
      losses.push_back(*ids.after_loss);
    }
  }
  return losses;
}

std::string encode_row(std::int64_t last, Use use, std::size_t losses) {
  std::string row;
  ByteWriter(row).fixed(kCounterFormat).fixed(last).fixed(use);
  if (losses != 0) {
    ByteWriter(row).varint(losses);
  }
  return row;
}

std::string key_of(CounterId id) {
  std::string key;
  append_number(raw(id), key);
  return key;
}

// How many increments fit between `from` and the sequence's end.
std::uint64_t steps_left(const Sequence& sequence, std::int64_t from) {
  const __int128_t end = sequence.increment > 0 ? sequence.max : sequence.min;
  return std::max<__int128_t>((end - from) / sequence.increment, 0);
}

std::optional<std::int64_t> step(const Sequence& sequence, std::int64_t from) {
  std::int64_t next = 0;
  if (__builtin_add_overflow(from, sequence.increment, &next) ||
      (sequence.increment > 0 ? next > sequence.max : next < sequence.min)) {
    return std::nullopt;
  }
  return next;
}

// One that cycles repeats its values anyway.
CounterState past_a_loss(CounterId id, const Sequence& sequence, CounterState state,
                         std::chrono::milliseconds lost) {
  const std::uint64_t left = steps_left(sequence, state.last) / kSkippedShare;
  const std::uint64_t share = id == kOidCounter ? std::min(left, kOidShare) : left;
  const __uint128_t time = lost.count();
  const auto for_the_time = static_cast<std::uint64_t>(std::min(
      time * kSkippedEachMillisecond, share + share * time / (time + kHalfShareTime.count())));
  const std::uint64_t steps = std::min(share, kMostSkipped) + for_the_time;
  if (sequence.cycle || steps == 0) {
    return state;
  }
  return {static_cast<std::int64_t>(state.last + __int128_t{sequence.increment} * steps), true};
}

}  // namespace

std::optional<std::int64_t> Counter::next(txn::Transaction& transaction, const Sequence& sequence,
                                          std::uint64_t more) {
  const std::scoped_lock lock(mutex_);
  const CounterState before = state(transaction, sequence);
  std::optional<std::int64_t> value = before.called ? step(sequence, before.last) : before.last;
  if (!value) [[unlikely]] {
    if (!sequence.cycle) {
      return std::nullopt;
    }
    value = sequence.increment > 0 ? sequence.min : sequence.max;
    reserved_steps_ = 0;
  }
  const std::int64_t last = *value + sequence.increment * static_cast<std::int64_t>(more);
  if (reserved_steps_ > more && reserved_increment_ == sequence.increment) {
    reserved_steps_ -= 1 + more;
  } else {
    reserve(transaction, sequence, last);
  }
  state_ = CounterState{last, true};
  transaction.depend_on(logged_at_);
  return value;
}

void Counter::set(txn::Transaction& transaction, CounterState state) {
  const std::scoped_lock lock(mutex_);
  log(transaction, state);
  state_ = state;
  reserved_steps_ = 0;
  transaction.depend_on(logged_at_);
}

void Counter::skip_through(txn::Transaction& transaction, std::int64_t last) {
  const std::scoped_lock lock(mutex_);
  if (state_.value().last < last) {
    log(transaction, {last, true});
    state_ = CounterState{last, true};
    reserved_steps_ = 0;
  }
}

CounterState Counter::read(txn::Transaction& transaction, const Sequence& sequence) {
  const std::scoped_lock lock(mutex_);
  transaction.depend_on(logged_at_);
  return state(transaction, sequence);
}

CounterState Counter::state(const txn::Transaction& transaction, const Sequence& sequence) const {
  if (state_ || is_temporary(raw(id_))) [[likely]] {
    return state_.value_or(CounterState{sequence.first_value});
  }
  std::string stored;
  if (!transaction.read_counter(key_of(id_), stored)) {
    stored = encode_row(0, Use::kUnused, 0);
  }
  ByteReader in(stored);
  if (in.fixed<std::uint8_t>() != kCounterFormat) {
    throw SqlError(sqlstate::kDataCorrupted, "counter {} has an unknown format", raw(id_));
  }
  const auto last = in.fixed<std::int64_t>();
  const auto use = in.fixed<Use>();
  CounterState state{use == Use::kUnused ? sequence.first_value : last, use == Use::kCalled};
  const std::vector<std::chrono::milliseconds> losses = losses_of(transaction);
  for (auto loss = in.done() ? 0 : in.varint(); loss < losses.size(); ++loss) {
    state = past_a_loss(id_, sequence, state, losses[loss]);
  }
  return state;
}

void Counter::log(txn::Transaction& transaction, CounterState state) {
  if (is_temporary(raw(id_))) {
    return;
  }
  const Use use = state.called ? Use::kCalled : Use::kNotCalled;
  logged_at_ = transaction.write_counter(
      key_of(id_), encode_row(state.last, use, losses_of(transaction).size()));
}

void Counter::reserve(txn::Transaction& transaction, const Sequence& sequence, std::int64_t from) {
  const Deadline now = Clock::now();
  const bool busy = now - reserved_when_ < kBusyInterval;
  reserve_size_ =
      std::clamp(busy ? reserve_size_ * 2 : reserve_size_ / 2, kSmallestReserve, kLargestReserve);
  const std::uint64_t steps = std::min(reserve_size_, steps_left(sequence, from));
  const auto end = static_cast<std::int64_t>(from + __int128_t{sequence.increment} * steps);
  log(transaction, {end, true});
  reserved_steps_ = steps;
  reserved_increment_ = sequence.increment;
  reserved_when_ = now;
}

Counter& Counters::find(CounterId id) {
  const std::scoped_lock lock(mutex_);
  return counters_.try_emplace(id, id).first->second;
}

Oid Counters::new_oid(txn::Transaction& transaction) {
  static constexpr Sequence kOids{.max = std::numeric_limits<Oid>::max(),
                                  .first_value = kFirstUserOid};
  const std::optional<std::int64_t> oid = find(kOidCounter).next(transaction, kOids);
  if (!oid) {
    throw SqlError(sqlstate::kProgramLimitExceeded, "all object identifiers have been used");
  }
  if (*oid < types::kNewerObjectBit) {
    // By a sum, so that what a loss has made the counter skip is still skipped.
    find(kOidCounter).skip_through(transaction, *oid + types::kNewerObjectBit - 1);
    return new_oid(transaction);
  }
  if (is_temporary(*oid)) {
    find(kOidCounter).skip_through(transaction, txn::kLastPrivateTable);
    return new_oid(transaction);
  }
  return static_cast<Oid>(*oid);
}

CounterId Counters::new_counter(txn::Transaction& transaction) {
  const CounterId id{new_oid(transaction)};
  transaction.create_counter(key_of(id));
  if (const std::size_t losses = losses_of(transaction).size(); losses != 0) {
    transaction.write_counter(key_of(id), encode_row(0, Use::kUnused, losses));
  }
  return id;
}

void drop_counter(txn::Transaction& transaction, CounterId id) {
  if (!is_temporary(raw(id))) {
    transaction.drop_counter(key_of(id));
  }
}

std::uint64_t next_row_number(txn::Transaction& transaction, Counter& counter,
                              std::uint64_t count) {
  static constexpr Sequence kRowNumbers{.max = std::numeric_limits<std::int64_t>::max()};
  const std::optional<std::int64_t> number = counter.next(transaction, kRowNumbers, count - 1);
  CHECK(number.has_value(), "a table has used 2^63 row numbers");
  return *number;
}

std::string stored_counter(const txn::Transaction& transaction, CounterId id) {
  std::string stored;
  return transaction.read_counter(key_of(id), stored) ? stored : "";
}

}  // namespace baton::catalog
