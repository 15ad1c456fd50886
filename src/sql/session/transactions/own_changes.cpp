#include "sql/session/transactions/own_changes.h"

#include <algorithm>

namespace baton::sql {

OwnChanges::Names OwnChanges::names_of(const catalog::Table& table) {
  Names names{table.name};
  for (const catalog::Column& column : table.columns) {
    names.push_back(column.dropped ? "" : column.name);
  }
  return names;
}

void OwnChanges::note(const catalog::Table* before, const catalog::Table& after) {
  const Names first = names_of(before != nullptr ? *before : after);
  Names last = names_of(after);
  if (after.is_temporary() || (before != nullptr && first == last)) {
    return;
  }
  std::vector<Names>& run = runs_[after.oid];
  if (std::ranges::count(run, first) == 0) {
    run = {first};
  }
  if (std::ranges::count(run, last) == 0) {
    run.push_back(std::move(last));
  }
}

bool OwnChanges::explain(const catalog::Table& one, const catalog::Table& other) const {
  if (is_disowned_) {
    return one.oid == other.oid && names_of(one) == names_of(other);
  }
  if (&one == &other || one.is_temporary()) {
    return true;
  }
  if (one.oid != other.oid) {
    return runs_.contains(one.oid) || runs_.contains(other.oid);
  }
  const Names ours = names_of(one);
  const Names theirs = names_of(other);
  const auto run = runs_.find(one.oid);
  return ours == theirs || (run != runs_.end() && std::ranges::count(run->second, ours) != 0 &&
                            std::ranges::count(run->second, theirs) != 0);
}

}  // namespace baton::sql
