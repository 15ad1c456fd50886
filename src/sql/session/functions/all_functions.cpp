#include "sql/session/functions/all_functions.h"

#include "sql/session/functions/check_functions.h"
#include "sql/session/functions/functions.h"
#include "sql/session/functions/snapshot_functions.h"
#include "sql/session/functions/table_ranges.h"
#include "sql/session/queries/past_rows.h"
#include "sql/session/routines/calls.h"
#include "sql/session/subscriptions/compare_function.h"
#include "sql/session/views/activity_tables.h"
#include "sql/system/host.h"

namespace baton::sql {
namespace {

struct AllFunctions {
  AllFunctions() {
    add_session_functions(registry);
    add_activity_functions(registry);
    add_range_functions(registry);
    add_transaction_functions(registry);
    add_past_rows_function(registry);
    add_snapshot_functions(registry);
    routines::add_functions(registry);
    check::add_functions(registry);
    subscriptions::add_comparison_function(registry);
    system::add_functions(registry);
  }

  types::Registry registry;
};

}  // namespace

const types::Registry& all_functions() {
  static const AllFunctions all;
  return all.registry;
}

}  // namespace baton::sql
