#pragma once

#include <optional>
#include <string>
#include <vector>

#include "sql/exec/evaluator.h"
#include "sql/plan/node.h"
#include "txn/scan.h"

namespace baton::sql::exec {

// Steps through the keys that some values of ctid hold, in order and without repeats. A row with
// such a key may have changed since, so its ctid has still to be compared.
class CtidRanges {
 public:
  CtidRanges(const plan::KeyMatch& ctids, State& state);

  // Evaluates the values.
  void start();
  // A range with only the next key, or nothing after the last. Valid until the next call.
  std::optional<txn::KeyRange> next();
  // Frees the keys. Returns the most that it has had.
  std::size_t release();

 private:
  void add(Value ctid);

  const bool takes_arrays_;
  const std::vector<EvaluatorPtr> sources_;
  Arena arena_;
  std::vector<std::string_view> keys_;
  std::size_t given_ = 0;
  std::string upper_;
};

}  // namespace baton::sql::exec
