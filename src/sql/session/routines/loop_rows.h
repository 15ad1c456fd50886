// The rows of a FOR loop's query, which the loop goes on reading after its transaction has ended.
//
// Invariant: a slot's changes are consumed only once the loop is done, and no further than the
// first commit that may have a row which the loop did not take.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>

#include "sql/session/routines/change_path.h"
#include "sql/session/routines/embedded.h"

namespace baton::sql::routines {

class LoopRows {
 public:
  LoopRows(Environment& env, EmbeddedStatement& statement, bool is_over_cursor);

  exec::Batch next();
  // Makes it independent of the transaction.
  void store_rest();
  // For a loop that leaves before the rows have run out.
  void stop_early();

 private:
  using Given = stream::SlotUser::Given;

  void note_reads_since(std::uint64_t reads);
  exec::Batch read(std::size_t wanted, Given& given);
  Lsn first_position_left();

  Environment& env_;
  EmbeddedStatement& statement_;
  const std::size_t width_;
  const bool consumes_changes_;
  const bool reads_ahead_;
  bool has_begun_ = false;
  bool has_ended_ = false;
  bool has_failed_ = false;  // In a FETCH, whose error was handled.
  ChangePath path_;
  bool has_led_ = false;  // The query has read further than the rows that it gave.
  std::optional<std::deque<Given>> commits_;  // That it has read, if it may do so.
  std::unique_ptr<StoredRows> rest_;  // If it consumes changes, a last column has each row's Given.
  std::optional<stream::SlotUser::Unfinished> unfinished_;
  std::map<Lsn, Given> reached_;  // By slot.
  stream::SlotUser::Mark before_storing_;
  stream::SlotUser::Mark before_loop_;
};

}  // namespace baton::sql::routines
