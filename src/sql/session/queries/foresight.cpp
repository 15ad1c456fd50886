#include "sql/session/queries/foresight.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <utility>

#include "catalog/keys.h"
#include "runtime/interrupts.h"

namespace baton::sql {
namespace {

constexpr std::size_t kMostKeys = 64;

}  // namespace

bool Foresight::is_wanted(const txn::Store& store) {
  constexpr int kRequestsAfterMiss = 4;
  const std::uint64_t misses = store.page_misses();
  const bool missed = std::exchange(misses_seen_, misses) != misses;
  requests_left_ = missed ? kRequestsAfterMiss : std::max(requests_left_ - 1, 0);
  return requests_left_ > 0 && store.is_primary();
}

// Parts that are not known are taken to rise, as a sequence or the time does.
void Foresight::add(PlannedQuery& planned, ReadParameter read) {
  if (!planned.key_sources) {
    planned.key_sources = find_key_sources(*planned.plan->root);
  }
  for (const auto& [index, is_inserted, rows, parameters] : *planned.key_sources) {
    absl::InlinedVector<types::Value, 4> parts;
    for (const std::size_t position : parameters) {
      const types::Value part = read(position);
      if (part.is_null()) {
        break;
      }
      parts.push_back(part);
    }
    if (parts.size() < (is_inserted ? 1 : parameters.size()) || keys_.size() == kMostKeys) {
      continue;
    }
    txn::KeyInTree& added = keys_.emplace_back(index->tree);
    added.is_unused = is_inserted && !index->unique;
    added.rows = rows;
    catalog::append_key(*index, parts, added.key);
    if (parts.size() < index->parts.size() || !index->unique) {
      added.key.push_back('\xFF');
    }
  }
}

void Foresight::fetch(txn::Store& store) const try {
  store.fetch_leaves(keys_);
} catch (const SqlError& error) {
  if (runtime::is_interrupt(error)) {
    throw;
  }
}

}  // namespace baton::sql
