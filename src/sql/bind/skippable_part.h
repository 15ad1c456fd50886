// A reader needs no EXECUTE for a part of a view that its query leaves out: a column, a branch of a
// set operation, a joined table or a WITH. So there each call checks for itself as it is made,
// unless an index answers for it (plan/view_calls.h).
#pragma once

#include "sql/bind/binder.h"

namespace baton::sql::binding {

// Make it before binding such a part.
class SkippablePart {
 public:
  explicit SkippablePart(Binder& binder) : binder_(binder) {}
  // Takes what the part calls off the statement's needs. Outside a view it does nothing.
  void end() const;

 private:
  Binder& binder_;
  const std::size_t routines_before_ = binder_.statement.routines.size();
  const std::size_t policies_before_ = binder_.statement.policies.size();
};

// Whether it is a SELECT from one relation or function, whose WHERE therefore always runs.
bool has_one_source(const ast::Query& query);

}  // namespace baton::sql::binding
