#include "sql/bind/skippable_part.h"

#include <algorithm>

namespace baton::sql::binding {

void SkippablePart::end() const {
  if (binder_.inside_view == catalog::kNoOid) {
    return;
  }
  bound::Statement& statement = binder_.statement;
  std::vector<const catalog::Routine*>& needed = statement.routines;
  // A volatile call is never left out, and an inlined one cannot check the right when it runs.
  const auto stays = [&](const catalog::Routine* routine) {
    return routine->is_volatile() || std::ranges::count(binder_.inlining.routines, routine) != 0;
  };
  const auto skippable =
      std::ranges::stable_partition(needed.begin() + routines_before_, needed.end(), stays);
  if (binder_.open_policies.empty()) {
    std::ranges::copy(skippable, std::back_inserter(statement.skippable_routines));
  }
  needed.erase(skippable.begin(), skippable.end());
  statement.policies.resize(policies_before_);
}

bool has_one_source(const ast::Query& query) {
  const auto* select = query.as<ast::Select>();
  return select != nullptr && query.with.empty() && select->from.size() == 1 &&
         !std::holds_alternative<ast::Join>(select->from[0]->node);
}

}  // namespace baton::sql::binding
