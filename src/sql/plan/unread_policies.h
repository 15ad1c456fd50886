// A role needs no EXECUTE for the policies of a table that its query names and does not read.
#pragma once

#include "sql/plan/plan.h"

namespace baton::sql::plan {

// Takes those off the statement's list. If such a table is read after all, each call checks.
void forget_unread_policies(Plan& plan);

}  // namespace baton::sql::plan
