#include "sql/exec/window_call.h"

#include <cstring>

#include "base/error.h"
#include "runtime/task.h"

namespace baton::sql::exec {
namespace {

using bound::WindowFunction;

constexpr std::size_t kQuickFrameRows = 32;

ColumnId column_of(const ExprPtr& expr) { return expr->as<bound::ColumnRef>()->id; }

std::vector<ColumnId> argument_columns(const bound::WindowCall& call) {
  std::vector<ColumnId> columns(call.args.size());
  std::ranges::transform(call.args, columns.begin(), column_of);
  return columns;
}

}  // namespace

WindowCall::WindowCall(const bound::WindowCall& call, const plan::Window& window,
                       const Scope& scope)
    : function_(call.function),
      args_(positions_of(scope.layout, argument_columns(call))),
      frame_(call.frame, window, scope),
      operands_(scope.layout, argument_columns(call)),
      memory_(scope.state.workspace()) {
  if (function_ == WindowFunction::kAggregate) {
    aggregate_.emplace(scope.state, *call.aggregate, argument_columns(call), call.id);
  }
  if (call.filter) {
    filter_ = position_of(scope.layout, column_of(call.filter));
  }
}

void WindowCall::start_partition() {
  frame_.start_partition();
  accumulated_.reset();
  buckets_ = Value();
}

Value WindowCall::argument(const WindowPosition& position, std::size_t index) {
  return current_.value(position.partition, position.row, args_[index]);
}

Value WindowCall::value_at(const WindowPosition& position, std::size_t row) {
  return reader_.value(position.partition, row, args_.front());
}

Value WindowCall::evaluate(const WindowPosition& position, Arena& arena) {
  const double rows = position.partition.size();
  switch (function_) {
    case WindowFunction::kRowNumber:
      return Value::of_int(position.row + 1);
    case WindowFunction::kRank:
      return Value::of_int(position.peers.begin + 1);
    case WindowFunction::kDenseRank:
      return Value::of_int(position.group + 1);
    case WindowFunction::kPercentRank:
      return Value::of_double(rows > 1 ? static_cast<double>(position.peers.begin) / (rows - 1)
                                       : 0);
    case WindowFunction::kCumeDist:
      return Value::of_double(static_cast<double>(position.peers.end) / rows);
    case WindowFunction::kNtile:
      return bucket(position);
    case WindowFunction::kLag:
      return neighbour(position, -1).copy_to(arena);
    case WindowFunction::kLead:
      return neighbour(position, 1).copy_to(arena);
    case WindowFunction::kAggregate:
      return aggregate(position, arena);
    default:
      return nth_in_frame(position).copy_to(arena);
  }
}

// The first buckets are one row larger if the rows do not divide evenly.
Value WindowCall::bucket(const WindowPosition& position) {
  buckets_ = buckets_.is_null() ? argument(position, 0) : buckets_;
  if (buckets_.is_null()) {
    return {};
  }
  if (buckets_.as_int() <= 0) {
    throw SqlError(sqlstate::kInvalidArgumentForNtileFunction,
                   "argument of ntile must be greater than zero");
  }
  const std::size_t size = position.partition.size() / buckets_.as_int();
  const std::size_t larger = position.partition.size() % buckets_.as_int();
  return Value::of_int(1 + (position.row < larger * (size + 1) ? position.row / (size + 1)
                                                               : (position.row - larger) / size));
}

Value WindowCall::neighbour(const WindowPosition& position, int direction) {
  const Value distance = args_.size() > 1 ? argument(position, 1) : Value::of_int(1);
  if (distance.is_null()) {
    return {};
  }
  const std::int64_t row = static_cast<std::int64_t>(position.row) + direction * distance.as_int();
  if (row >= 0 && static_cast<std::size_t>(row) < position.partition.size()) {
    return value_at(position, row);
  }
  return args_.size() > 2 ? argument(position, 2) : Value();
}

Value WindowCall::nth_in_frame(const WindowPosition& position) {
  const auto ranges = frame_.ranges(position);
  if (function_ == WindowFunction::kLastValue) {
    return ranges.empty() ? Value() : value_at(position, ranges.back().end - 1);
  }
  const Value nth = args_.size() > 1 ? argument(position, 1) : Value::of_int(1);
  if (nth.is_null()) {
    return {};
  }
  if (nth.as_int() <= 0) {
    throw SqlError(sqlstate::kInvalidArgumentForNthValueFunction,
                   "argument of nth_value must be greater than zero");
  }
  std::size_t to_skip = nth.as_int() - 1;
  for (const RowRange& range : ranges) {
    if (to_skip < range.end - range.begin) {
      return value_at(position, range.begin + to_skip);
    }
    to_skip -= range.end - range.begin;
  }
  return {};
}

// A frame that only grows adds its new rows to the state. Any other is accumulated afresh.
Value WindowCall::aggregate(const WindowPosition& position, Arena& arena) {
  auto ranges = frame_.ranges(position);
  const std::optional<RowRange> whole =
      ranges.size() == 1 ? std::optional(ranges.front()) : std::nullopt;
  if (whole && accumulated_ && whole->begin == accumulated_->begin &&
      whole->end >= accumulated_->end) {
    if (whole->end == accumulated_->end) {
      return result_.copy_to(arena);
    }
    ranges.front().begin = accumulated_->end;
  } else {
    states_.reset();
    state_ = states_.allocate(aggregate_->state_bytes());
    std::memset(state_, 0, aggregate_->state_bytes());
  }
  accumulated_ = whole;
  for (const RowRange& range : ranges) {
    accumulate(position.partition, range);
  }
  scratch_.reset();
  result_ = aggregate_->finish(state_, scratch_);
  return result_.copy_to(arena);
}

void WindowCall::accumulate(RowStore& partition, RowRange rows) {
  while (rows.begin < rows.end) {
    const Batch batch = reader_.read(partition, rows.begin, rows.end - rows.begin);
    const Batch args =
        filter_ ? operands_.some(batch, true_rows(batch.columns[*filter_], batch.rows, passed_))
                : operands_.all(batch);
    if (args) {
      scratch_.reset();
      aggregate_->update(args, types::States::single(&state_, 0, states_), scratch_);
      memory_.require(states_.reserved_bytes());
    }
    rows.begin += batch.rows;
    if (batch.rows > kQuickFrameRows) {
      runtime::yield_point();
    }
  }
}

}  // namespace baton::sql::exec
