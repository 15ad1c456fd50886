// Stores one partition of sorted rows at a time, then gives each with its window functions' values.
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
    for (WindowCall& call : calls_) {
      call.start(arena_);
    }
  }

  Batch produce(std::size_t wanted) override {
    output_.reserve(wanted);
    std::size_t count = 0;
    while (count < wanted && (position_.row < partition_.size() || load_partition())) {
      const Batch rows = reader_.read(partition_, position_.row, wanted - count);
      for (std::size_t column = 0; column < width_; ++column) {
        std::transform(rows.columns[column], rows.columns[column] + rows.rows,
                       output_[column] + count, [&](Value value) { return value.copy_to(arena_); });
      }
      for (std::size_t i = 0; i < rows.rows; ++i, ++count, ++position_.row) {
        find_peers(rows.columns[width_][i].as_int());
        for (std::size_t column = width_; WindowCall & call : calls_) {
          output_[column++][count] = call.evaluate(position_, arena_);
        }
      }
    }
    return output_.batch(count);
  }

  void find_peers(std::int64_t group) {
    RowRange& peers = position_.peers;
    if (position_.row < peers.end) {
      return;
    }
    position_.group = group;
    peers = {position_.row, position_.row + 1};
    while (peers.end < partition_.size() &&
           peer_reader_.value(partition_, peers.end, width_).as_int() == group) {
      ++peers.end;
    }
  }

  bool load_partition() {
    partition_.clear();
    position_.row = 0;
    position_.peers = {};
    for (std::int64_t group = -1; has_unread();) {
      Value* groups = groups_.reserve(unread_.rows);
      const std::size_t first = unread_row_;
      for (; unread_row_ < unread_.rows && (group < 0 || !begins_partition_[unread_row_]);
           ++unread_row_) {
        group += group < 0 || begins_peers_[unread_row_] ? 1 : 0;
        groups[unread_row_] = Value::of_int(group);
      }
      for (std::size_t column = 0; column <= width_; ++column) {
        stored_columns_[column] = (column < width_ ? unread_.columns[column] : groups) + first;
      }
      partition_.append({unread_row_ - first, stored_columns_.data()});
      if (unread_row_ < unread_.rows) {
        break;
      }
    }
    for (WindowCall& call : calls_) {
      call.start_partition();
    }
    return partition_.size() != 0;
  }

  bool has_unread() {
    if (unread_row_ == unread_.rows) {
      unread_ = input().next(kBatchRows);
      unread_row_ = 0;
      if (unread_) {
        begins_partition_ = partition_key_.advance(unread_);
        begins_peers_ = order_key_.advance(unread_);
      }
    }
    return unread_.rows != 0;
  }

  bool release() override { return false; }

  const std::size_t width_;  // Of the input.
  LastKey partition_key_;
  LastKey order_key_;
  RowStore partition_;
  WindowPosition position_;
  std::deque<WindowCall> calls_;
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
