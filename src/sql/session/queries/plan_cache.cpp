#include "sql/session/queries/plan_cache.h"

#include <algorithm>

#include "runtime/heap_sizes.h"

namespace baton::sql {
namespace {

constexpr std::size_t kMaxEntries = 512;
constexpr std::size_t kMaxTextBytes = 4000;
constexpr std::size_t kMaxConstantBytes = 256 << 10;
// A run keeps its execution while it waits for a lock, so many can be out at once.
constexpr std::size_t kMaxSpareExecutions = 16;

}  // namespace

std::unique_ptr<exec::Execution> PlannedQuery::borrow_execution() {
  if (spare_executions.empty()) {
    return std::make_unique<exec::Execution>(plan);
  }
  std::unique_ptr<exec::Execution> execution = std::move(spare_executions.back());
  spare_executions.pop_back();
  return execution;
}

void PlannedQuery::give_back(std::unique_ptr<exec::Execution> execution) {
  if (spare_executions.size() < kMaxSpareExecutions) {
    spare_executions.push_back(std::move(execution));
  }
}

PlanCache::Key PlanCache::key_of(std::string_view text,
                                 std::span<const types::TypeId> declared_types) {
  return {text,
          {reinterpret_cast<const char*>(declared_types.data()), declared_types.size_bytes()}};
}

PlannedQueryPtr PlanCache::find(std::string_view text,
                                std::span<const types::TypeId> declared_types) const {
  const auto found = entries_.find(key_of(text, declared_types));
  return found != entries_.end() ? found->second : nullptr;
}

// A prepared statement holds on to its own plan, so dropping any entry is cheap.
bool PlanCache::add(const PlannedQueryPtr& planned) {
  if (planned->plan->statement.reads_session || planned->text->size() > kMaxTextBytes ||
      planned->plan->statement.arena.reserved_bytes() > kMaxConstantBytes) {
    return false;
  }
  const Key key = key_of(*planned->text, planned->declared_types);
  entries_.erase(key);
  if (const catalog::Catalog* old = catalogs_.add(planned->plan->catalog.get())) {
    absl::erase_if(entries_,
                   [&](const auto& entry) { return entry.second->plan->catalog.get() == old; });
  }
  if (entries_.size() == kMaxEntries) {
    entries_.erase(entries_.begin());
  }
  entries_.emplace(key, planned);
  trim();
  return entries_.contains(key);
}

// The largest go first, so that a report does not push out many short statements.
void PlanCache::trim() {
  const auto bytes_of = [](const auto& entry) { return entry.second->bytes(); };
  std::size_t total = 0;
  for (const auto& entry : entries_) {
    total += bytes_of(entry);
  }
  while (total > runtime::heap::share_of_a_worker()) {
    const auto largest = std::ranges::max_element(entries_, {}, bytes_of);
    total -= bytes_of(*largest);
    entries_.erase(largest);
  }
}

}  // namespace baton::sql
