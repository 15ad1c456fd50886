#include "sql/exec/usage.h"

#include <algorithm>
#include <mutex>

#include "runtime/task.h"

namespace baton::sql::exec {
namespace {

template <typename Sums, typename Counts>
void add_to(Sums& sums, const Counts& counts) {
  std::ranges::transform(sums, counts, sums.begin(), std::plus{});
}

}  // namespace

Usage::Shard& Usage::own_shard() { return shards_[runtime::thread_index() % shards_.size()]; }

Usage::UsesPtr Usage::uses_of(Usage* usage, Relation relation, const catalog::Catalog& catalog) {
  if (usage == nullptr || catalog::is_temporary(relation.first)) {
    return std::make_shared<Counters<kUses>>();
  }
  Shard& shard = usage->own_shard();
  const std::scoped_lock lock(shard.lock);
  if (const auto found = shard.relations.find(relation); found != shard.relations.end()) {
    return found->second;
  }
  if (shard.relations.size() >= shard.forget_at) {
    forget_dropped(shard, relation, catalog);
  }
  return shard.relations[relation] = std::make_shared<Counters<kUses>>();
}

// The catalog may be an old snapshot's, so it judges only what is older than something it has.
void Usage::forget_dropped(Shard& shard, Relation newest, const catalog::Catalog& catalog) {
  constexpr std::size_t kFewRelations = 256;
  absl::erase_if(shard.relations, [&](const auto& entry) REQUIRES_LOCK(shard.lock) {
    const auto [table_oid, index] = entry.first;
    const catalog::Table* table = catalog.find_table(table_oid);
    const bool exists =
        table != nullptr && (index == catalog::kNoOid ||
                             std::ranges::count(table->indexes, index, &catalog::Index::oid) != 0);
    if (exists || std::max(table_oid, index) > std::max(newest.first, newest.second)) {
      return false;
    }
    add_to(shard.of_dropped[index != catalog::kNoOid ? 1 : 0], entry.second->values);
    return true;
  });
  shard.forget_at = 2 * shard.relations.size() + kFewRelations;
}

Usage::Totals Usage::totals() {
  Totals totals;
  for (Shard& shard : shards_) {
    add_to(totals.events, shard.events.values);
    const std::scoped_lock lock(shard.lock);
    add_to(totals.by_tables, shard.of_dropped[0]);
    add_to(totals.by_indexes, shard.of_dropped[1]);
    for (const auto& [relation, uses] : shard.relations) {
      add_to(totals.relations[relation], uses->values);
      add_to(relation.second == catalog::kNoOid ? totals.by_tables : totals.by_indexes,
             uses->values);
    }
  }
  return totals;
}

void Usage::reset() {
  for (Shard& shard : shards_) {
    std::ranges::fill(shard.events.values, 0);
    const std::scoped_lock lock(shard.lock);
    shard.of_dropped = {};
    for (const auto& [relation, uses] : shard.relations) {
      std::ranges::fill(uses->values, 0);
    }
  }
}

}  // namespace baton::sql::exec
