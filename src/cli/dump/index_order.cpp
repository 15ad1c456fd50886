#include "cli/dump/index_order.h"

#include <algorithm>
#include <vector>

namespace baton::cli {

IndexOrder::IndexOrder(Connection& connection, const std::set<std::uint64_t>& kept_though_invalid) {
  std::map<std::uint64_t, std::uint64_t> parents;  // Of tables and of indexes.
  std::set<std::uint64_t> in_trees;
  for (const Row& row :
       connection.query("SELECT inhrelid, inhparent FROM pg_catalog.pg_inherits")) {
    parents[std::stoull(row[0])] = std::stoull(row[1]);
    in_trees.insert({std::stoull(row[0]), std::stoull(row[1])});
  }
  std::set<std::uint64_t> adopting;
  std::set<std::uint64_t> primary;
  std::map<std::pair<std::string, std::string>, std::vector<std::uint64_t>> by_columns;
  for (const Row& row : connection.query("SELECT indexrelid, indrelid, indkey, indisvalid, "
                                         "indisprimary FROM pg_catalog.pg_index")) {
    const std::uint64_t index = std::stoull(row[0]);
    if (row[3] == "t" || kept_though_invalid.contains(index)) {
      adopting.insert(index);
    }
    if (row[4] == "t") {
      primary.insert(index);
    }
    if (in_trees.contains(std::stoull(row[1]))) {
      by_columns[{row[1], row[2]}].push_back(index);
    }
  }
  for (const auto& [columns, twins] : by_columns) {
    for (const std::uint64_t index : twins) {
      int height = 0;
      std::uint64_t top = index;
      for (; parents.contains(top) && adopting.contains(parents.at(top)); ++height) {
        top = parents.at(top);
      }
      ranks_[index] = {-height, !primary.contains(top), top};
    }
    followers_.insert(twins.begin(), twins.end());
    followers_.erase(std::ranges::min(twins, {}, [&](auto index) { return ranks_.at(index); }));
  }
}

IndexOrder::Rank IndexOrder::rank_of(std::uint64_t index) const {
  const auto found = ranks_.find(index);
  return found != ranks_.end() ? found->second : Rank();
}

}  // namespace baton::cli
