#include "sql/exec/window_call.h"

#include "base/error.h"

namespace baton::sql::exec {
namespace {

using bound::WindowFunction;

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
      frame_(call.frame, window, scope) {
  if (function_ == WindowFunction::kAggregate) {
    aggregate_.emplace(call, argument_columns(call), scope);
  }
}

void WindowCall::start_partition() {
  frame_.start_partition();
  if (aggregate_) {
    aggregate_->start_partition();
  }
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
      return aggregate_->evaluate(position.partition, frame_.ranges(position), arena);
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

}  // namespace baton::sql::exec
