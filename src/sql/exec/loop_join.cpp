// Joins that go to the right side for each left row. They keep the left side's order.
#include <utility>

#include "sql/exec/operator.h"
#include "sql/exec/table_access.h"
#include "sql/plan/cost.h"

namespace baton::sql::exec {
namespace {

using bound::JoinKind;

class NestedLoop final : public Operator {
 public:
  NestedLoop(const plan::NestedLoop& step, const plan::Node& node, State& state)
      : Operator(node, state),
        kind_(step.kind),
        outer_(state, input().layout(), step.outer_references),
        output_(layout().size()) {
    for (const ColumnId id : layout()) {
      const bool from_left = std::ranges::count(input().layout(), id) != 0;
      (from_left ? left_columns_ : right_columns_)
          .push_back(position_of(input(from_left ? 0 : 1).layout(), id));
    }
  }

 private:
  void start() override {
    input().open();
    left_ = {};
    row_ = 0;
    right_is_open_ = false;
  }

  Batch produce(std::size_t wanted) override {
    count_ = 0;
    while (count_ < wanted) {
      if (row_ == left_.rows) {
        if (count_ != 0) {
          break;
        }
        left_ = input().next(wanted);
        row_ = 0;
        if (!left_) {
          break;
        }
      }
      // Operators above may have given these references other values since the last call.
      outer_.set(left_.columns, row_);
      if (!std::exchange(right_is_open_, true)) {
        state_.spend(plan::cost::kSeek);
        input(1).open();
        matched_ = false;
      }
      if (!join_more(wanted - count_)) {
        right_is_open_ = false;
        ++row_;
      }
    }
    return output_.batch(count_);
  }

  // Returns false when the left row is done.
  bool join_more(std::size_t room) {
    const bool gives_pairs = kind_ == JoinKind::kInner || kind_ == JoinKind::kLeft;
    const Batch right = input(1).next(gives_pairs ? room : 1);
    matched_ |= right.rows != 0;
    if (right && gives_pairs) {
      add(&right);
      return true;
    }
    if (matched_ ? kind_ == JoinKind::kSemi
                 : kind_ == JoinKind::kAnti || kind_ == JoinKind::kLeft) {
      add(nullptr);
    }
    return false;
  }

  void add(const Batch* right) {
    const std::size_t rows = right != nullptr ? right->rows : 1;
    output_.reserve(count_ + rows, count_);
    std::size_t column = 0;
    for (const std::size_t position : left_columns_) {
      std::fill_n(output_[column++] + count_, rows, left_.columns[position][row_]);
    }
    for (const std::size_t position : right_columns_) {
      Value* out = output_[column++] + count_;
      for (std::size_t row = 0; row < rows; ++row) {
        out[row] = right != nullptr ? right->columns[position][row].copy_to(arena_) : Value();
      }
    }
    count_ += rows;
  }

  const JoinKind kind_;
  OuterRow outer_;
  std::vector<std::size_t> left_columns_;  // They come first in the output.
  std::vector<std::size_t> right_columns_;
  Columns output_;
  std::size_t count_ = 0;
  Batch left_;
  std::size_t row_ = 0;
  bool right_is_open_ = false;
  bool matched_ = false;
};

bound::ColumnSet columns_read(const plan::LookupJoin& step, const plan::Node& node) {
  const bound::ColumnSet output(node.columns);
  return step.lookup.filter ? output | free_columns(*step.lookup.filter) : output;
}

std::vector<ColumnId> concatenated(Layout first, Layout second) {
  std::vector<ColumnId> both(first.begin(), first.end());
  both.insert(both.end(), second.begin(), second.end());
  return both;
}

// Sets the table's columns beside a batch of left rows, NULL where there is no match.
class LookupJoin final : public Operator {
 public:
  LookupJoin(const plan::LookupJoin& step, const plan::Node& node, State& state)
      : Operator(node, state),
        kind_(step.kind),
        row_(step.lookup.table->row),
        fetcher_(*step.lookup.table->table, *step.lookup.index),
        decoder_(step.lookup, table_columns(*step.lookup.table, columns_read(step, node)), state),
        right_(decoder_.layout().size()),
        joined_layout_(concatenated(input().layout(), decoder_.layout())),
        joined_(joined_layout_.size()),
        filter_(make_evaluator(step.lookup.filter, {state, joined_layout_})),
        output_(joined_layout_, layout()),
        uses_(Usage::uses_of(state.context->usage,
                             {step.lookup.table->table->oid, step.lookup.index->oid},
                             *state.plan->catalog)) {
    for (const plan::KeyMatch& match : step.lookup.prefix) {
      key_sources_.push_back(make_evaluator(match.values.front(), input_scope()));
    }
    key_columns_.resize(key_sources_.size());
    key_.resize(key_sources_.size());
    expect_rows_of(*step.lookup.table->table);
  }

 private:
  Batch produce(std::size_t wanted) override {
    while (const Batch left = input().next(wanted)) {
      arena_.reset();
      std::span<const RowIndex> matched = look_up(left);
      std::ranges::copy(right_.starts(),
                        std::copy_n(left.columns, input().layout().size(), joined_.begin()));
      const Batch joined{left.rows, joined_.data()};
      if (filter_ && !matched.empty()) {
        matched = filter_->select({joined.columns, matched}, arena_);
      }
      if (const Batch result = finish(joined, matched)) {
        return result;
      }
    }
    return {};
  }

  std::span<const RowIndex> look_up(const Batch& left) {
    for (std::size_t part = 0; part < key_.size(); ++part) {
      key_columns_[part] = key_sources_[part]->evaluate(left, arena_);
    }
    for (std::size_t row = 0; row < left.rows; ++row) {
      for (std::size_t part = 0; part < key_.size(); ++part) {
        key_[part] = key_columns_[part][row];
      }
      if (std::ranges::none_of(key_, &Value::is_null)) {
        fetcher_.add_key(key_, row, arena_);
      }
    }
    uses_->add(Usage::kScans, fetcher_.queued());
    state_.spend(plan::cost::kBatchedLookup * fetcher_.queued());
    fetcher_.set_use(state_.use_of(row_));
    const std::span<const txn::Entry> entries = fetcher_.fetch_queued(state_.view(), arena_);
    uses_->add(Usage::kRowsRead, entries.size());
    const std::span<const RowIndex> found = fetcher_.labels();
    right_.reserve(left.rows);
    decoder_.decode(entries, entries.size(), state_.view(), arena_, right_.starts());
    if (found.size() != left.rows) {
      for (Value* column : right_.starts()) {
        for (std::size_t i = found.size(); i-- > 0;) {
          column[found[i]] = column[i];
        }
      }
    }
    return found;
  }

  Batch finish(const Batch& joined, std::span<const RowIndex> matched) {
    if (kind_ == JoinKind::kInner || kind_ == JoinKind::kSemi) {
      return output_.some(joined, matched);
    }
    unmatched_.clear();
    for (std::size_t row = 0, next = 0; row < joined.rows; ++row) {
      if (next < matched.size() && matched[next] == row) {
        ++next;
        continue;
      }
      unmatched_.push_back(row);
      for (Value* column : right_.starts()) {
        column[row] = Value();
      }
    }
    return kind_ == JoinKind::kAnti ? output_.some(joined, unmatched_) : output_.all(joined);
  }

  const JoinKind kind_;
  const ColumnId row_;
  std::vector<EvaluatorPtr> key_sources_;
  std::vector<Argument> key_columns_;
  std::vector<Value> key_;
  RowFetcher fetcher_;
  EntryDecoder decoder_;
  Columns right_;
  const std::vector<ColumnId> joined_layout_;
  std::vector<const Value*> joined_;
  EvaluatorPtr filter_;
  std::vector<RowIndex> unmatched_;
  Picker output_;
  Usage::UsesPtr uses_;
};

}  // namespace

OperatorPtr make_step(const plan::NestedLoop& step, const plan::Node& node, State& state) {
  return std::make_unique<NestedLoop>(step, node, state);
}
OperatorPtr make_step(const plan::LookupJoin& step, const plan::Node& node, State& state) {
  return std::make_unique<LookupJoin>(step, node, state);
}

}  // namespace baton::sql::exec
