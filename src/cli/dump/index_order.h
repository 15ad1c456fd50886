// The order in which a dump makes the indexes of partitioned tables and their partitions.
//
// When a partition is attached, each of its table's indexes in turn adopts the first equal one that
// is free, in Baton as in PostgreSQL. Invariant: a partition lists its parts in its table's order,
// and before its own indexes. So each is adopted by the index that had it, whatever its twins.
#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <tuple>

#include "cli/client/connection.h"

namespace baton::cli {

class IndexOrder {
 public:
  // An index that is not valid has no parts after a restore, unless it is in `kept_though_invalid`.
  IndexOrder(Connection& connection, const std::set<std::uint64_t>& kept_though_invalid);

  using Rank = std::tuple<int, bool, std::uint64_t>;
  // The lower comes first. It is the same for all the indexes of a table that needs no order.
  Rank rank_of(std::uint64_t index) const;
  // Whether it must follow an index that may be equal to it, and so cannot come with its table.
  bool follows_a_twin(std::uint64_t index) const { return followers_.contains(index); }

 private:
  std::map<std::uint64_t, Rank> ranks_;
  std::set<std::uint64_t> followers_;
};

}  // namespace baton::cli
