#pragma once

#include <optional>
#include <span>
#include <vector>

#include "catalog/keys.h"
#include "sql/exec/evaluator.h"
#include "sql/plan/node.h"

namespace baton::sql::exec {

// Steps through the key prefixes that a scan matches, without repeats and in the scan's order.
class KeyRanges {
 public:
  KeyRanges(const plan::TableScan& scan, State& state);

  // Evaluates the scan's key expressions.
  void start();
  // Moves to the next prefix, or at first to the first. Returns false if there is none.
  bool advance();

  std::span<const Value> prefix() const { return prefix_; }
  // The prefix with the bounds, within any share. Valid until the next call.
  txn::KeyRange range();

  // Frees the values. Returns the most that a part has had.
  std::size_t release();

 private:
  struct Part {
    plan::KeyMatch::Kind kind;
    std::vector<EvaluatorPtr> sources;
    std::vector<Value> values;
    std::size_t current = 0;
  };

  void evaluate(Part& part, const catalog::IndexPart& shape);
  std::optional<catalog::Bound> evaluate(const EvaluatorPtr& edge, bool inclusive);

  txn::KeyRange whole_range();
  txn::KeyRange confined(txn::KeyRange range);
  bool find_first_part(bool from_start);
  void narrow(const std::optional<catalog::Bound>& edge, std::span<const EvaluatorPtr> further,
              bool is_at_start);

  const State& state_;
  const plan::TableScan& scan_;
  std::vector<Part> parts_;
  EvaluatorPtr low_source_;
  EvaluatorPtr high_source_;
  std::vector<EvaluatorPtr> further_low_;
  std::vector<EvaluatorPtr> further_high_;
  std::string lower_;  // These two are the range, if there are such further bounds.
  std::optional<std::string> upper_;
  Arena arena_;
  std::vector<Value> prefix_;
  std::optional<catalog::Bound> low_;
  std::optional<catalog::Bound> high_;
  bool at_start_ = false;
  bool exhausted_ = false;
  catalog::RangeBuilder builder_;
  std::unique_ptr<Arena> first_part_;  // In a scan that skips: its current value.
  std::unique_ptr<KeyRanges> within_;
};

}  // namespace baton::sql::exec
