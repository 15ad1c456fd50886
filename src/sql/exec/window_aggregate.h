// An aggregate over each row's frame.
//
// A frame that only grows adds its new rows to one state. If its start moves too, the frame is cut
// at a middle row: the state holds the rows from there on, and for each earlier row there is a
// saved state of the rows from it to the middle. A result merges the two, and the cut is made again
// once the start passes it. So the time for a row does not depend on the frame's size, unless the
// function cannot merge exactly or the frame excludes rows: those are accumulated afresh.
#pragma once

#include <optional>
#include <span>

#include "sql/exec/aggregate_call.h"
#include "sql/exec/window_frame.h"

namespace baton::sql::exec {

class WindowAggregate {
 public:
  WindowAggregate(const bound::WindowCall& call, std::span<const ColumnId> args,
                  const Scope& scope);

  void start_partition() { frame_.reset(); }

  // The result's bytes are in the arena.
  Value evaluate(RowStore& partition, std::span<const RowRange> frame, Arena& arena);

 private:
  bool can_extend_to(RowRange frame) const;
  void restart(RowStore& partition, RowRange frame);
  void save_suffixes(RowStore& partition, RowRange frame);
  char* new_state(Arena& arena) const;
  void accumulate(RowStore& partition, RowRange rows, char* state, Arena& arena);
  Value finish(std::size_t first_row);

  AggregateFunction function_;
  const bool slides_;
  std::optional<std::size_t> filter_;
  Picker operands_;
  Buffer<RowIndex> passed_;
  RowStore::Reader reader_;
  Arena states_;
  Arena scratch_;
  Reservation memory_;

  std::optional<RowRange> frame_;  // The last one, if it was one range.
  Value result_;                   // Of that frame.
  std::size_t middle_ = 0;
  char* state_ = nullptr;
  RowStore suffixes_;  // The first is for the row before the middle, and they go backwards.
  RowStore::Reader suffix_reader_;
};

}  // namespace baton::sql::exec
