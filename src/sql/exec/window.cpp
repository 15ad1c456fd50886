// Stores one partition of sorted rows at a time, as far as its window functions read, and gives
// each row with their values.
#include <deque>

#include "sql/exec/last_key.h"
#include "sql/exec/operator.h"
#include "sql/exec/window_call.h"

namespace baton::sql::exec {
namespace {

std::vector<ColumnId> columns_of(std::span<const bound::SortKey> keys) {
  std::vector<ColumnId> columns(keys.size());
  std::ranges::transform(keys, columns.begin(), &bound::SortKey::column);
  return columns;
}

class Window final : public Operator {
 public:
  Window(const plan::Window& step, const plan::Node& node, State& state)
      : Operator(node, state),
        step_(step),
        most_rank_source_(make_evaluator(step.most_rank, {state})),
        width_(input().layout().size()),
        partition_key_(state, input().layout(), step.partition),
        order_key_(state, input().layout(), columns_of(step.order)),
        partition_(state.workspace(), width_ + 1),
        position_{partition_, width_},
        stored_columns_(width_ + 1),
        output_(layout().size()) {
    for (const bound::WindowCall& call : step.calls) {
      calls_.emplace_back(call, step, input_scope());
    }
  }

 private:
  void start() override {
    input().open();
    unread_ = {};
    unread_row_ = position_.row = 0;
    partition_.clear();
    is_whole_ = true;
    is_cut_short_ = false;
    if (most_rank_source_) {
      const Value most = most_rank_source_->scalar(arena_);
      most_rank_ = most.is_null() ? 0 : most.as_int();
    }
    for (WindowCall& call : calls_) {
      call.start(arena_);
    }
  }

  Batch produce(std::size_t wanted) override {
    output_.reserve(wanted);
    std::size_t count = 0;
    while (count < wanted && make_ready(wanted - count)) {
      const Batch rows = reader_.read(partition_, position_.row,
                                      std::min(wanted - count, ready_rows() - position_.row));
      for (std::size_t i = 0; i < rows.rows && !is_cut_short_; ++i, ++count, ++position_.row) {
        find_peers(rows.columns[width_][i].as_int());
        for (std::size_t column = 0; column < width_; ++column) {
          output_[column][count] = rows.columns[column][i].copy_to(arena_);
        }
        for (std::size_t column = width_; WindowCall & call : calls_) {
          output_[column++][count] = call.evaluate(position_, arena_);
        }
        is_cut_short_ =
            most_rank_source_ && output_[width_ + step_.ranked][count].as_int() > most_rank_;
      }
    }
    return output_.batch(count);
  }

  // Unless the calls need them, the last peers may not all be stored yet.
  void find_peers(std::int64_t group) {
    RowRange& peers = position_.peers;
    if (position_.row < peers.end) {
      return;
    }
    peers = {position_.row != 0 && group == position_.group ? peers.begin : position_.row,
             position_.row + 1};
    position_.group = group;
    while (peers.end < partition_.size() &&
           peer_reader_.value(partition_, peers.end, width_).as_int() == group) {
      ++peers.end;
    }
  }

  // How many of the partition's rows have all that their calls read.
  std::size_t ready_rows() const {
    if (is_whole_ || !step_.reach) {
      return is_whole_ ? partition_.size() : 0;
    }
    const std::size_t rows = partition_.size() - std::min(partition_.size(), step_.reach->rows);
    return step_.reach->peers ? std::min(rows, last_group_row_) : rows;
  }

  // Makes the current row one of those. Returns false at the end.
  bool make_ready(std::size_t wanted) {
    rows_to_read_ = step_.reach && state_.plan->is_volatile ? wanted : kBatchRows;
    if (is_cut_short_ && step_.partition.empty()) {
      return false;
    }
    while (is_cut_short_ || position_.row >= ready_rows()) {
      if (is_whole_ && !start_partition()) {
        return false;
      }
      load_more();
    }
    return true;
  }

  bool start_partition() {
    partition_.clear();
    position_.row = 0;
    position_.peers = {};
    last_group_ = -1;
    is_cut_short_ = false;
    for (WindowCall& call : calls_) {
      call.start_partition();
    }
    is_whole_ = !has_unread();
    return !is_whole_;
  }

  void load_more() {
    is_whole_ = !has_unread();
    if (is_whole_) {
      return;
    }
    Value* groups = groups_.reserve(unread_.rows);
    const std::size_t first = unread_row_;
    for (; unread_row_ < unread_.rows && (last_group_ < 0 || !begins_partition_[unread_row_]);
         ++unread_row_) {
      if (last_group_ < 0 || begins_peers_[unread_row_]) {
        ++last_group_;
        last_group_row_ = partition_.size() + unread_row_ - first;
      }
      groups[unread_row_] = Value::of_int(last_group_);
    }
    for (std::size_t column = 0; column <= width_; ++column) {
      stored_columns_[column] = (column < width_ ? unread_.columns[column] : groups) + first;
    }
    partition_.append({is_cut_short_ ? 0 : unread_row_ - first, stored_columns_.data()});
    is_whole_ = unread_row_ < unread_.rows;
  }

  bool has_unread() {
    if (unread_row_ == unread_.rows) {
      unread_ = input().next(rows_to_read_);
      unread_row_ = 0;
      if (unread_) {
        begins_partition_ = partition_key_.advance(unread_);
        begins_peers_ = order_key_.advance(unread_);
      }
    }
    return unread_.rows != 0;
  }

  bool release() override { return false; }

  const plan::Window& step_;
  EvaluatorPtr most_rank_source_;
  std::int64_t most_rank_ = INT64_MAX;
  const std::size_t width_;  // Of the input.
  LastKey partition_key_;
  LastKey order_key_;
  RowStore partition_;
  WindowPosition position_;
  std::int64_t last_group_ = -1;  // These two are of the last peers that are stored.
  std::size_t last_group_row_ = 0;
  bool is_whole_ = true;       // No more of the partition is to come.
  bool is_cut_short_ = false;  // Its rank has passed the limit.
  std::deque<WindowCall> calls_;
  std::size_t rows_to_read_ = kBatchRows;  // At a time.
  Batch unread_;
  std::size_t unread_row_ = 0;
  const bool* begins_partition_ = nullptr;  // These two are for each row of that batch.
  const bool* begins_peers_ = nullptr;
  Buffer<Value> groups_;
  std::vector<const Value*> stored_columns_;
  RowStore::Reader reader_;
  RowStore::Reader peer_reader_;
  Columns output_;
};

}  // namespace

OperatorPtr make_step(const plan::Window& step, const plan::Node& node, State& state) {
  return std::make_unique<Window>(step, node, state);
}

}  // namespace baton::sql::exec
