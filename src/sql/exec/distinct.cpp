// DISTINCT, INTERSECT and EXCEPT.
#include <utility>

#include "sql/exec/grouper.h"
#include "sql/exec/last_key.h"

namespace baton::sql::exec {
namespace {

class SortedDistinct final : public Operator {
 public:
  SortedDistinct(const plan::Distinct& step, const plan::Node& node, State& state)
      : Operator(node, state),
        last_(state, input().layout(), step.keys),
        output_(input().layout(), layout()) {}

 private:
  void start() override {
    input().open();
    last_.clear();
  }

  Batch produce(std::size_t wanted) override {
    while (const Batch batch = input().next(wanted)) {
      firsts_.clear();
      const bool* begins = last_.advance(batch);
      for (std::size_t row = 0; row < batch.rows; ++row) {
        if (begins[row]) {
          firsts_.push_back(row);
        }
      }
      if (!firsts_.empty()) {
        return output_.some(batch, firsts_);
      }
    }
    return {};
  }

  LastKey last_;
  std::vector<RowIndex> firsts_;
  Picker output_;
};

class HashedDistinct final : public Operator {
 public:
  HashedDistinct(const plan::Distinct& step, const plan::Node& node, State& state)
      : Operator(node, state),
        grouper_(state.workspace(), input(), step.keys, types_of(step.keys), 0),
        output_(input().layout(), layout()) {}

 private:
  void start() override { grouper_.start(); }

  Batch produce(std::size_t wanted) override {
    do {
      while (const Batch batch = grouper_.next(wanted)) {
        if (!grouper_.firsts().empty()) {
          return output_.some(batch, grouper_.firsts());
        }
      }
    } while (grouper_.next_pass());
    return {};
  }

  bool release() override { return false; }

  Grouper grouper_;
  Picker output_;
};

class SetCompare final : public Operator {
 public:
  SetCompare(const plan::SetCompare& step, const plan::Node& node, State& state)
      : Operator(node, state),
        step_(step),
        grouper_(state.workspace(), input(), layout(), types_of(layout()), sizeof(Counts)),
        output_(layout().size()) {}

 private:
  struct Counts {
    std::uint64_t left;
    std::uint64_t right;
  };

  void start() override {
    grouper_.start();
    has_read_ = false;
    copies_left_ = 0;
  }

  void read_pass() {
    while (const Batch batch = grouper_.next(kBatchRows)) {
      const Value* is_right = batch.columns[layout().size()];
      for (std::size_t row = 0; row < batch.rows; ++row) {
        Counts& counts = *reinterpret_cast<Counts*>(grouper_.groups()[row]);
        ++(is_right[row].as_bool() ? counts.right : counts.left);
      }
    }
    next_group_ = 0;
  }

  std::uint64_t copies_of(Counts counts) const {
    if (!step_.all) {
      counts = {std::min<std::uint64_t>(counts.left, 1), std::min<std::uint64_t>(counts.right, 1)};
    }
    const std::uint64_t shared = std::min(counts.left, counts.right);
    return step_.kind == bound::SetKind::kIntersect ? shared : counts.left - shared;
  }

  Batch produce(std::size_t wanted) override {
    const KeyTable& table = grouper_.table();
    output_.reserve(wanted);
    std::size_t rows = 0;
    while (rows < wanted) {
      if (copies_left_ != 0) {
        for (std::size_t column = 0; column < output_.width(); ++column) {
          output_[column][rows] = table.key_of(table.group(next_group_ - 1))[column];
        }
        ++rows;
        --copies_left_;
      } else if (has_read_ && next_group_ < table.size()) {
        copies_left_ = copies_of(*reinterpret_cast<const Counts*>(table.group(next_group_++)));
      } else if (rows != 0 || (std::exchange(has_read_, true) && !grouper_.next_pass())) {
        break;
      } else {
        read_pass();
      }
    }
    return output_.batch(rows);
  }

  bool release() override { return false; }

  const plan::SetCompare& step_;
  Grouper grouper_;
  Columns output_;
  bool has_read_ = false;
  std::size_t next_group_ = 0;
  std::uint64_t copies_left_ = 0;  // Of the group before the next.
};

}  // namespace

OperatorPtr make_step(const plan::Distinct& step, const plan::Node& node, State& state) {
  if (step.sorted) {
    return std::make_unique<SortedDistinct>(step, node, state);
  }
  return std::make_unique<HashedDistinct>(step, node, state);
}
OperatorPtr make_step(const plan::SetCompare& step, const plan::Node& node, State& state) {
  return std::make_unique<SetCompare>(step, node, state);
}

}  // namespace baton::sql::exec
