#include "sql/exec/window_frame.h"

#include <algorithm>

#include "base/error.h"

namespace baton::sql::exec {
namespace {

using bound::FrameEdge;
using bound::FrameUnit;

// Beyond any partition, and safe to add to a row's number.
constexpr std::int64_t kLargestOffset = std::int64_t{1} << 60;

}  // namespace

WindowFrame::Edge::Edge(const bound::Frame& frame, bool is_end, const plan::Window& window,
                        const Scope& scope)
    : unit_(frame.unit), edge_((is_end ? frame.end : frame.start).edge), is_end_(is_end) {
  const bound::FrameBound& bound = is_end ? frame.end : frame.start;
  if (!bound.range_key) {
    offset_source_ = make_evaluator(bound.offset, {scope.state});
    return;
  }
  order_ = window.order.front();
  key_type_ = bound.range_key->type.id;
  ordering_ = &types::ordering_of(bound.range_key->type.id);
  key_column_ = position_of(scope.layout, bound.range_key->as<bound::ColumnRef>()->id);
  target_column_ = position_of(scope.layout, bound.offset->as<bound::ColumnRef>()->id);
}

void WindowFrame::Edge::throw_null_offset() const {
  throw SqlError(sqlstate::kNullValueNotAllowed, "frame {} offset must not be null",
                 is_end_ ? "ending" : "starting");
}

void WindowFrame::Edge::start(Arena& arena) {
  if (!offset_source_) {
    return;
  }
  const Value offset = offset_source_->scalar(arena);
  if (offset.is_null()) {
    throw_null_offset();
  }
  if (offset.as_int() < 0) {
    throw SqlError(sqlstate::kInvalidPrecedingOrFollowingSize,
                   "frame {} offset must not be negative", is_end_ ? "ending" : "starting");
  }
  offset_ = std::min(offset.as_int(), kLargestOffset) * (edge_ == FrameEdge::kPreceding ? -1 : 1);
}

// `order` says how a row's value stands to the edge's: negative if it comes first.
template <typename Order>
std::size_t WindowFrame::Edge::advance(const WindowPosition& position, std::size_t column,
                                       const Order& order) {
  while (row_ < position.partition.size() &&
         order(reader_.value(position.partition, row_, column)) < (is_end_ ? 1 : 0)) {
    ++row_;
  }
  return row_;
}

std::size_t WindowFrame::Edge::find(const WindowPosition& position) {
  const auto rows = static_cast<std::int64_t>(position.partition.size());
  if (edge_ == FrameEdge::kUnbounded) {
    return is_end_ ? rows : 0;
  }
  if (unit_ == FrameUnit::kRows) {
    const auto row = static_cast<std::int64_t>(position.row);
    return std::clamp<std::int64_t>(row + offset_ + (is_end_ ? 1 : 0), 0, rows);
  }
  if (edge_ == FrameEdge::kCurrentRow) {
    return is_end_ ? position.peers.end : position.peers.begin;
  }
  if (unit_ == FrameUnit::kRange) {
    return find_by_value(position);
  }
  return advance(position, position.group_column,
                 [&](Value group) { return group.as_int() - (position.group + offset_); });
}

std::size_t WindowFrame::Edge::find_by_value(const WindowPosition& position) {
  const Value key = current_.value(position.partition, position.row, key_column_);
  if (key.is_null()) {
    return is_end_ ? position.peers.end : position.peers.begin;
  }
  const Value target = current_.value(position.partition, position.row, target_column_);
  if (target.is_null()) {
    throw_null_offset();
  }
  // An infinite distance from an infinite key reaches every number.
  const bool reaches_all = types::is_nan(target, key_type_) && !types::is_nan(key, key_type_);
  const auto order = [&](Value value) {
    if (value.is_null()) {
      return order_.nulls_first ? -1 : 1;
    }
    if (reaches_all) {
      return !types::is_nan(value, key_type_) ? 0 : order_.descending ? -1 : 1;
    }
    return order_.descending ? ordering_->compare(target, value)
                             : ordering_->compare(value, target);
  };
  return advance(position, key_column_, order);
}

WindowFrame::WindowFrame(const bound::Frame& frame, const plan::Window& window, const Scope& scope)
    : exclusion_(frame.exclusion),
      start_(frame, false, window, scope),
      end_(frame, true, window, scope) {}

void WindowFrame::start(Arena& arena) {
  start_.start(arena);
  end_.start(arena);
}

void WindowFrame::start_partition() {
  start_.rewind();
  end_.rewind();
}

std::span<const RowRange> WindowFrame::ranges(const WindowPosition& position) {
  using enum bound::FrameExclusion;
  const RowRange whole{start_.find(position), end_.find(position)};
  std::size_t count = 0;
  const auto add = [&](std::size_t begin, std::size_t end) {
    const RowRange part{std::max(begin, whole.begin), std::min(end, whole.end)};
    if (part.begin < part.end) {
      ranges_[count++] = part;
    }
  };
  if (exclusion_ == kNone) {
    add(whole.begin, whole.end);
    return {ranges_.data(), count};
  }
  const RowRange current{position.row, position.row + 1};
  const RowRange hole = exclusion_ == kCurrentRow ? current : position.peers;
  add(whole.begin, hole.begin);
  if (exclusion_ == kTies) {
    add(current.begin, current.end);
  }
  add(hole.end, whole.end);
  return {ranges_.data(), count};
}

}  // namespace baton::sql::exec
