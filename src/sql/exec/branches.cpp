// Operators over several inputs that have the same columns: merging them, or picking one.
#include <algorithm>
#include <utility>

#include "sql/exec/key_ranges.h"
#include "sql/exec/operator.h"
#include "sql/exec/sort_keys.h"

namespace baton::sql::exec {
namespace {

class MergeAppend final : public Operator {
 public:
  MergeAppend(const plan::Node& node, State& state)
      : Operator(node, state), keys_(state, layout(), node.order), output_(layout().size()) {
    for (const OperatorPtr& source : inputs_) {
      heads_.push_back({source.get(), {source->layout(), layout()}});
    }
  }

  void limit_total(std::size_t rows) override {
    for (const OperatorPtr& source : inputs_) {
      source->limit_total(rows);
    }
  }

 private:
  struct Head {
    Operator* source;
    Picker columns;
    Batch batch;
    std::size_t row = 0;
    std::string key;
  };

  static bool comes_later(const Head* one, const Head* other) { return one->key > other->key; }

  void start() override {
    heap_.clear();
    spent_.clear();
    for (Head& head : heads_) {
      head.source->open();
      head.batch = {};
      head.row = 0;
      spent_.push_back(&head);
    }
  }

  void advance(Head& head, std::size_t wanted) {
    if (++head.row >= head.batch.rows) {
      head.batch = head.columns.all(head.source->next(wanted));
      head.row = 0;
    }
    if (head.batch) {
      key_.clear();
      keys_.append(head.batch, head.row, key_);
      head.key = key_.bytes();
      heap_.push_back(&head);
      std::ranges::push_heap(heap_, comes_later);
    }
  }

  Batch produce(std::size_t wanted) override {
    output_.reserve(wanted);
    std::size_t rows = 0;
    for (; rows < wanted && arena_.reserved_bytes() <= kBatchBytes; ++rows) {
      for (Head* head : spent_) {
        advance(*head, wanted);
      }
      spent_.clear();
      if (heap_.empty()) {
        break;
      }
      std::ranges::pop_heap(heap_, comes_later);
      const Head& first = *spent_.emplace_back(heap_.back());
      heap_.pop_back();
      for (std::size_t column = 0; column < output_.width(); ++column) {
        output_[column][rows] = first.batch.columns[column][first.row].copy_to(arena_);
      }
    }
    return output_.batch(rows);
  }

  bool release() override { return false; }

  SortKeys keys_;
  PackBuffer key_;
  std::vector<Head> heads_;
  std::vector<Head*> heap_;
  std::vector<Head*> spent_;  // Their rows have been given.
  Columns output_;
};

class Either final : public Operator {
 public:
  Either(const plan::Either& step, const plan::Node& node, State& state)
      : Operator(node, state),
        most_entries_(step.most_entries),
        scan_(*plan::Either::range_of(node).as<plan::TableScan>()),
        ranges_(scan_, state) {}

  void limit_total(std::size_t rows) override { chosen_->limit_total(rows); }

 private:
  void start() override {
    ranges_.start();
    const bool is_narrow =
        !ranges_.advance() ||
        state_.view().of(scan_.tree()).estimate_entries(ranges_.range()) <= most_entries_;
    chosen_ = &input(is_narrow ? 0 : 1);
    chosen_->open();
  }

  Batch produce(std::size_t wanted) override { return chosen_->next(wanted); }
  bool release() override { return ranges_.release() <= kKeptRows; }

  const double most_entries_;
  const plan::TableScan& scan_;
  KeyRanges ranges_;
  Operator* chosen_ = nullptr;
};

}  // namespace

OperatorPtr make_step(const plan::MergeAppend& /*step*/, const plan::Node& node, State& state) {
  return std::make_unique<MergeAppend>(node, state);
}
OperatorPtr make_step(const plan::Either& step, const plan::Node& node, State& state) {
  return std::make_unique<Either>(step, node, state);
}

}  // namespace baton::sql::exec
