// The running form of a plan's node. A parent pulls batches from its inputs.
#pragma once

#include <memory>
#include <vector>

#include "sql/exec/evaluator.h"
#include "sql/exec/offered_keys.h"
#include "sql/plan/node.h"

namespace baton::sql::exec {

class Operator;
using OperatorPtr = std::unique_ptr<Operator>;

class Operator : public RowSource {
 public:
  // Starts, or starts again, with the current parameters and outer references.
  void open();

  // Includes a yield point now and then.
  Batch next(std::size_t limit) final;

  // Throws the first so many rows away. Call it before next().
  void skip(std::size_t rows);

  // After open(): no more than this many rows will be read in all.
  virtual void limit_total(std::size_t /*rows*/) {}

  // Before the first open().
  virtual void offer(OfferedKeys keys);

  // Ends a run. Returns whether this and its inputs are small enough to keep for the next one.
  bool rest();

  Layout layout() const { return node_.columns; }

 protected:
  // Builds the operators of the node's inputs.
  Operator(const plan::Node& node, State& state);
  // Builds none.
  struct Leaf {};
  Operator(const plan::Node& node, State& state, Leaf leaf);

  // By default, opens the first input.
  virtual void start();

  // `wanted` is a hint: the batch may be larger, up to kBatchRows. Not called again after the end.
  virtual Batch produce(std::size_t wanted) = 0;

  // Moves past up to so many rows if that is cheaper than producing them. Returns how many.
  virtual std::size_t pass_over(std::size_t /*rows*/) { return 0; }

  // Lets go of the run's data. Returns false if what is left should not be kept either.
  virtual bool release() { return true; }

  // Batches start small and grow for as long as their values do not fill the arena. This starts
  // them at one row if the table has values that are stored apart, which can be of any size.
  void expect_rows_of(const catalog::Table& table);

  Operator& input(std::size_t index = 0) const { return *inputs_[index]; }
  Scope input_scope() const { return {state_, input().layout()}; }
  std::vector<types::Type> types_of(Layout columns) const { return state_.types_of(columns); }

  // The most rows that an operator may have handled at once, and still be kept.
  static constexpr std::size_t kKeptRows = 8;
  static constexpr std::size_t kBatchBytes = 1 << 20;

  const plan::Node& node_;
  State& state_;
  std::vector<OperatorPtr> inputs_;
  Arena arena_;  // Emptied before each produce().

 private:
  void fetch(std::size_t wanted);

  Batch current_;
  std::size_t given_ = 0;  // Of the current batch's rows.
  bool ended_ = false;
  std::size_t affordable_rows_ = 64;
  std::size_t largest_batch_ = 0;
  std::size_t work_since_yield_ = 0;
  std::vector<const Value*> remainder_;
  NodeActivity* activity_ = nullptr;
  bool awaits_first_row_ = false;
};

OperatorPtr make_operator(const plan::Node& node, State& state);

// One for each kind of step, in the file that implements it.
OperatorPtr make_step(const plan::TableScan& step, const plan::Node& node, State& state);
OperatorPtr make_step(const plan::VirtualScan& step, const plan::Node& node, State& state);
OperatorPtr make_step(const plan::PastScan& step, const plan::Node& node, State& state);
OperatorPtr make_step(const plan::Values& step, const plan::Node& node, State& state);
OperatorPtr make_step(const plan::ExternalRows& step, const plan::Node& node, State& state);
OperatorPtr make_step(const plan::ExpandSets& step, const plan::Node& node, State& state);
OperatorPtr make_step(const plan::Filter& step, const plan::Node& node, State& state);
OperatorPtr make_step(const plan::Gate& step, const plan::Node& node, State& state);
OperatorPtr make_step(const plan::Project& step, const plan::Node& node, State& state);
OperatorPtr make_step(const plan::Append& step, const plan::Node& node, State& state);
OperatorPtr make_step(const plan::MergeAppend& step, const plan::Node& node, State& state);
OperatorPtr make_step(const plan::Either& step, const plan::Node& node, State& state);
OperatorPtr make_step(const plan::Attempt& step, const plan::Node& node, State& state);
OperatorPtr make_step(const plan::NestedLoop& step, const plan::Node& node, State& state);
OperatorPtr make_step(const plan::LookupJoin& step, const plan::Node& node, State& state);
OperatorPtr make_step(const plan::HashJoin& step, const plan::Node& node, State& state);
OperatorPtr make_step(const plan::Aggregate& step, const plan::Node& node, State& state);
OperatorPtr make_step(const plan::Distinct& step, const plan::Node& node, State& state);
OperatorPtr make_step(const plan::SetCompare& step, const plan::Node& node, State& state);
OperatorPtr make_step(const plan::Window& step, const plan::Node& node, State& state);
OperatorPtr make_step(const plan::Sort& step, const plan::Node& node, State& state);
OperatorPtr make_step(const plan::Limit& step, const plan::Node& node, State& state);
OperatorPtr make_step(const plan::Materialize& step, const plan::Node& node, State& state);
OperatorPtr make_step(const plan::With& step, const plan::Node& node, State& state);
OperatorPtr make_step(const plan::CteScan& step, const plan::Node& node, State& state);
OperatorPtr make_step(const plan::Recursive& step, const plan::Node& node, State& state);
OperatorPtr make_step(const plan::Lock& step, const plan::Node& node, State& state);
OperatorPtr make_step(const plan::Modify& step, const plan::Node& node, State& state);
OperatorPtr make_step(const plan::Exchange& step, const plan::Node& node, State& state);
OperatorPtr make_step(const plan::Spread& step, const plan::Node& node, State& state);

// Ends the run of every subquery. Returns whether they are all small enough to keep.
bool rest_subqueries(State& state);

}  // namespace baton::sql::exec
