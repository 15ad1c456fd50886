// Estimates each range of keys only once, since that may have to wait for leaves.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <tuple>

#include "txn/view.h"

namespace baton::sql::plan {

class RangeSizes {
 public:
  double of(TreeId tree, const txn::KeyRange& range, const txn::View& view) {
    std::optional<double>& entries =
        known_[{tree, std::string(range.lower), std::optional<std::string>(range.upper)}];
    return entries ? *entries : entries.emplace(view.of(tree).estimate_entries(range));
  }

 private:
  std::map<std::tuple<TreeId, std::string, std::optional<std::string>>, std::optional<double>>
      known_;
};

}  // namespace baton::sql::plan
