#include "sql/exec/window_aggregate.h"

#include <cstring>

#include "runtime/task.h"

namespace baton::sql::exec {
namespace {

// Up to this size, accumulating a frame afresh is as quick as merging.
constexpr std::size_t kSmallFrameRows = 32;

}  // namespace

WindowAggregate::WindowAggregate(const bound::WindowCall& call, std::span<const ColumnId> args,
                                 const Scope& scope)
    : function_(scope.state, *call.aggregate, args, call.id),
      slides_(function_.merges_exactly() && call.frame.exclusion == bound::FrameExclusion::kNone),
      operands_(scope.layout, args),
      memory_(scope.state.workspace()),
      suffixes_(scope.state.workspace(), 1) {
  if (call.filter) {
    filter_ = position_of(scope.layout, call.filter->as<bound::ColumnRef>()->id);
  }
}

Value WindowAggregate::evaluate(RowStore& partition, std::span<const RowRange> frame,
                                Arena& arena) {
  if (frame.size() != 1) {
    frame_.reset();
    restart(partition, {});
    for (const RowRange& range : frame) {
      accumulate(partition, range, state_, states_);
    }
    return finish(middle_).copy_to(arena);
  }
  const RowRange rows = frame.front();
  if (!frame_ || frame_->begin != rows.begin || frame_->end != rows.end) {
    if (can_extend_to(rows)) {
      accumulate(partition, {frame_->end, rows.end}, state_, states_);
    } else {
      restart(partition, rows);
    }
    frame_ = rows;
    result_ = finish(rows.begin);
  }
  return result_.copy_to(arena);
}

bool WindowAggregate::can_extend_to(RowRange frame) const {
  return frame_ && frame.end >= frame_->end && frame.begin <= middle_ &&
         middle_ - frame.begin <= suffixes_.size();
}

void WindowAggregate::restart(RowStore& partition, RowRange frame) {
  states_.reset();
  state_ = new_state(states_);
  if (suffixes_.size() != 0) {
    suffixes_.clear();
  }
  if (slides_ && frame_ && frame.end - frame.begin > kSmallFrameRows) {
    middle_ = frame.end;
    save_suffixes(partition, frame);
  } else {
    middle_ = frame.begin;
    accumulate(partition, frame, state_, states_);
  }
}

void WindowAggregate::save_suffixes(RowStore& partition, RowRange frame) {
  Arena arena;
  for (std::size_t row = frame.end; row-- > frame.begin; arena.reset()) {
    char* const state = new_state(arena);
    accumulate(partition, {row, row + 1}, state, arena);
    if (suffixes_.size() != 0) {
      const Value later = suffix_reader_.value(suffixes_, suffixes_.size() - 1, 0);
      function_.merge({&later, 1}, types::States::single(&state, 0, arena), arena);
    }
    const Value saved = function_.save(state, arena);
    const Value* column = &saved;
    suffixes_.append({1, &column});
    if (row % kBatchRows == 0) {
      runtime::yield_point();
    }
  }
}

char* WindowAggregate::new_state(Arena& arena) const {
  char* state = arena.allocate(function_.state_bytes());
  std::memset(state, 0, function_.state_bytes());
  return state;
}

void WindowAggregate::accumulate(RowStore& partition, RowRange rows, char* state, Arena& arena) {
  while (rows.begin < rows.end) {
    const Batch batch = reader_.read(partition, rows.begin, rows.end - rows.begin);
    const Batch args =
        filter_ ? operands_.some(batch, true_rows(batch.columns[*filter_], batch.rows, passed_))
                : operands_.all(batch);
    if (args) {
      scratch_.reset();
      function_.update(args, types::States::single(&state, 0, arena), scratch_);
      memory_.require(arena.reserved_bytes());
    }
    rows.begin += batch.rows;
    if (batch.rows > kSmallFrameRows) {
      runtime::yield_point();
    }
  }
}

Value WindowAggregate::finish(std::size_t first_row) {
  scratch_.reset();
  if (first_row == middle_) {
    return function_.finish(state_, scratch_);
  }
  const Value halves[] = {suffix_reader_.value(suffixes_, middle_ - 1 - first_row, 0),
                          function_.save(state_, scratch_)};
  char* const whole = new_state(scratch_);
  function_.merge(halves, types::States::single(&whole, 0, scratch_), scratch_);
  return function_.finish(whole, scratch_);
}

}  // namespace baton::sql::exec
