// Reads the partitions that a run's parameters and outer references leave.
#pragma once

#include "sql/exec/key_ranges.h"
#include "sql/exec/operator.h"

namespace baton::sql::exec {

class PartitionSelector {
 public:
  PartitionSelector(const plan::Pruning& pruning, State& state)
      : pruning_(pruning), ranges_(pruning.keys, state) {}

  // The Append's inputs, in order.
  const std::vector<std::size_t>& select();
  std::size_t release() { return ranges_.release(); }

 private:
  const plan::Pruning& pruning_;
  KeyRanges ranges_;
  std::vector<catalog::Oid> partitions_;
  std::vector<std::size_t> inputs_;
};

OperatorPtr make_partition_scan(const plan::Pruning& pruning, const plan::Node& node, State& state);

}  // namespace baton::sql::exec
