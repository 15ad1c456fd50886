// Plans that the sessions on one thread share, so that a statement which hundreds of them run has
// one copy of its plan and buffers, which stays in the processor's cache. It needs no lock, since a
// session never changes thread.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "sql/ast/query.h"
#include "sql/exec/execution.h"
#include "sql/session/client.h"
#include "sql/session/monitoring/activity.h"
#include "sql/session/queries/key_sources.h"
#include "sql/session/queries/patterns.h"
#include "sql/session/queries/recent_catalogs.h"

namespace baton::sql {

// A query with its plan for one catalog object, search path and list of declared parameter types.
struct PlannedQuery {
  // Executions are kept between runs, so that a short statement allocates nothing.
  std::unique_ptr<exec::Execution> borrow_execution();
  void give_back(std::unique_ptr<exec::Execution> execution);

  std::size_t bytes() const { return plan_bytes + execution_bytes * spare_executions.size(); }

  plan::PlanPtr plan;
  ColumnsPtr columns;
  std::int64_t sizes_checked = 0;  // A timestamptz.
  bool outgrown = false;
  std::vector<std::unique_ptr<exec::Execution>> spare_executions;
  std::optional<KeySources> key_sources;  // Once look-ahead has wanted them.

  SqlText text;
  ast::QueryPtr query;
  std::vector<std::string> search_path;
  std::vector<types::TypeId> declared_types;

  std::size_t plan_bytes = 0;
  std::size_t execution_bytes = 0;  // What the newest one kept after its first run.
};

using PlannedQueryPtr = std::shared_ptr<PlannedQuery>;

// Holds the latest plan for each text. The caller checks that it suits its catalog and path.
class PlanCache {
 public:
  PlannedQueryPtr find(std::string_view text, std::span<const types::TypeId> declared_types) const;
  // Its text must be that of the one query and nothing else. Returns whether it was kept.
  bool add(const PlannedQueryPtr& planned);
  // Drops entries until the rest fit this worker's share of memory. Call when one has grown.
  void trim();

  Patterns patterns;

 private:
  // Points into its own entry.
  struct Key {
    std::string_view text;
    std::string_view declared_types;

    friend bool operator==(const Key&, const Key&) = default;
    template <typename Hash>
    friend Hash AbslHashValue(Hash hash, const Key& key) {
      return Hash::combine(std::move(hash), key.text, key.declared_types);
    }
  };
  static Key key_of(std::string_view text, std::span<const types::TypeId> declared_types);

  absl::flat_hash_map<Key, PlannedQueryPtr> entries_;
  RecentCatalogs catalogs_;
};

}  // namespace baton::sql
