#include "sql/session/queries/size_watch.h"

#include <algorithm>
#include <cstdlib>
#include <utility>

#include "runtime/interrupts.h"

namespace baton::sql {
namespace {

constexpr std::size_t kMostLooksPutOff = 64;

bool is_look_due(std::int64_t last, std::int64_t now) {
  constexpr std::int64_t kMicrosecondsBetweenLooks = 1'000'000;
  return std::abs(now - last) >= kMicrosecondsBetweenLooks;
}

bool needs_look(const PlannedQuery& planned, std::int64_t now) {
  return !planned.outgrown && is_look_due(planned.sizes_checked, now);
}

void look_at_sizes(PlannedQuery& planned, std::int64_t now, const txn::View& view) {
  planned.sizes_checked = now;
  planned.outgrown = plan::is_outgrown(*planned.plan, view);
}

}  // namespace

bool SizeWatch::is_outgrown(const PlannedQueryPtr& planned, std::int64_t now,
                            const txn::View& view) {
  const bool holds_rows = transaction_.id() != TxnId{} || transaction_.row_lock_count() != 0;
  if (!holds_rows && !put_off_.empty()) [[unlikely]] {
    catch_up(planned->plan->catalog, now, view);
  }
  if (needs_look(*planned, now) && !(holds_rows && try_put_off(planned, now))) [[unlikely]] {
    look_at_sizes(*planned, now, view);
  }
  return planned->outgrown;
}

bool SizeWatch::try_put_off(const PlannedQueryPtr& planned, std::int64_t now) {
  const auto found =
      std::ranges::find(put_off_, planned, [](const PutOff& each) { return each.planned.lock(); });
  if (found != put_off_.end()) {
    return !is_look_due(found->since, now);
  }
  const bool has_room = put_off_.size() < kMostLooksPutOff;
  if (has_room) {
    put_off_.push_back({planned, now});
  }
  return has_room;
}

void SizeWatch::catch_up(const catalog::CatalogPtr& catalog, std::int64_t now,
                         const txn::View& view) try {
  for (const PutOff& each : std::exchange(put_off_, {})) {
    // The view keeps only its own catalog's trees.
    if (const PlannedQueryPtr planned = each.planned.lock();
        planned && planned->plan->catalog == catalog && needs_look(*planned, now)) {
      look_at_sizes(*planned, now, view);
    }
  }
} catch (const SqlError& error) {
  if (runtime::is_interrupt(error)) {  // The running statement does not need those tables.
    throw;
  }
}

}  // namespace baton::sql
