#include "sql/session/routines/loop_rows.h"

#include <absl/cleanup/cleanup.h>

#include "base/bytes.h"

namespace baton::sql::routines {

// As in PostgreSQL, it reads ahead unless the transaction may end, or the query is a cursor's.
LoopRows::LoopRows(Environment& env, EmbeddedStatement& statement, bool is_over_cursor)
    : env_(env),
      statement_(statement),
      width_(statement.shape()->size()),
      consumes_changes_(statement.plan() && statement.plan()->planned->plan->consumes_changes),
      reads_ahead_(!env.frame().may_commit && !is_over_cursor && !consumes_changes_) {
  if (consumes_changes_) {
    path_ = change_path(*statement.plan()->planned->plan);
  }
  if (path_.lead != ChangePath::Lead::kNone) {
    commits_.emplace();
    before_loop_ = env.slots.mark();
  }
}

void LoopRows::note_reads_since(std::uint64_t reads) {
  if (env_.slots.reads() != reads && !unfinished_) {
    unfinished_.emplace(env_.slots);
  }
}

exec::Batch LoopRows::read(std::size_t wanted, Given& given) {
  const std::uint64_t before = env_.slots.reads();
  env_.slots.take_given();
  const absl::Cleanup restore =
      [this, outer = std::exchange(env_.slots.all_given, commits_ ? &*commits_ : nullptr)] {
        env_.slots.all_given = outer;
      };
  const exec::Batch batch = statement_.next(wanted);
  given = consumes_changes_ ? env_.slots.take_given() : Given();
  note_reads_since(before);
  has_led_ |= batch && commits_ && (path_.lead == ChangePath::Lead::kAny || unfinished_);
  return batch;
}

exec::Batch LoopRows::next() {
  constexpr std::size_t kFirstRows = 10;
  constexpr std::size_t kLaterRows = 50;
  const std::size_t wanted = !reads_ahead_ ? 1 : has_begun_ ? kLaterRows : kFirstRows;
  has_begun_ = true;
  if (has_ended_) {
    return {};
  }
  if (std::exchange(has_failed_, true)) {
    throw SqlError(sqlstate::kObjectNotInPrerequisiteState, "the query of this loop has failed");
  }
  Given given;
  const exec::Batch batch = rest_ ? rest_->next(wanted) : read(wanted, given);
  has_failed_ = false;
  has_ended_ = !batch;
  if (batch && rest_ && consumes_changes_) {
    given = load<Given>(batch.columns[width_][0].as_bytes().data());
  }
  if (given.slot != Lsn{}) {
    reached_[given.slot] = given;
  }
  return batch;
}

void LoopRows::store_rest() {
  if (rest_) {
    return;
  }
  if (!statement_.only_reads()) {
    throw SqlError(
        sqlstate::kObjectNotInPrerequisiteState,
        "cannot perform transaction commands inside a cursor loop that is not read-only");
  }
  before_storing_ = env_.slots.mark();
  auto rows = std::make_unique<StoredRows>(
      env_.engine.workspace, width_ + (consumes_changes_ ? 1 : 0), StoredRows::Spill::kIfNeeded);
  Given given;
  const Value packed = Value::of_bytes({reinterpret_cast<const char*>(&given), sizeof given});
  std::vector<const Value*> columns(width_ + 1, &packed);
  while (const exec::Batch batch = read(consumes_changes_ ? 1 : exec::kBatchRows, given)) {
    std::copy_n(batch.columns, width_, columns.begin());
    rows->add({batch.rows, columns.data()});
    if (given.slot != Lsn{}) {
      reached_.try_emplace(given.slot, Given{given.slot});
    }
    runtime::yield_point();
  }
  rows->end_writing();
  // A reader that a LIMIT has stopped hands over only now.
  const std::uint64_t before = env_.slots.reads();
  statement_.end();
  note_reads_since(before);
  rest_ = std::move(rows);
}

// The lowest `lsn` among the rows that the loop has not taken. Zero if that cannot be told.
Lsn LoopRows::first_position_left() {
  if (!rest_ && path_.has_other_effects) {
    return {};
  }
  Lsn first{UINT64_MAX};
  while (const exec::Batch batch = next()) {
    const Value position = path_.position ? batch.columns[*path_.position][0] : Value::null();
    if (position.is_null()) {
      return {};
    }
    first = std::min(first, Lsn{static_cast<std::uint64_t>(position.as_int())});
    runtime::yield_point();
  }
  return first;
}

void LoopRows::stop_early() {
  if (has_led_) {
    const Lsn first_left = first_position_left();
    statement_.end();  // A reader that a LIMIT has stopped hands over only now.
    if (first_left == Lsn{UINT64_MAX}) {
      return;
    }
    reached_.clear();
    for (const Given& given : *commits_) {
      Given& reached = reached_.try_emplace(given.slot, Given{given.slot}).first->second;
      if (env_.engine.store.log().numbering().number_of(given.commit) < first_left) {
        reached = given;
      }
    }
    for (const auto& [slot, given] : reached_) {
      env_.slots.give_back(before_loop_, given);
    }
  } else if (rest_ && consumes_changes_ && rest_->next(1)) {
    for (const auto& [slot, given] : reached_) {
      env_.slots.give_back(before_storing_, given);
    }
  }
}

}  // namespace baton::sql::routines
