// Finds the conditions that a table's inverted indexes serve.
#pragma once

#include "sql/plan/planner.h"

namespace baton::sql::plan {

// A path that is like `whole`, a scan of the table's own tree, but has such searches. Nothing if
// there are none. `known` has all the conditions that hold for its rows.
std::optional<Node> with_token_searches(Planner& planner, const Node& whole,
                                        const Conditions& known);

}  // namespace baton::sql::plan
