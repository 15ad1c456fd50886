// What a schema change has looked up in the catalog. Session::depend_on() takes it, for a
// serializable transaction.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <string>

#include "catalog/shape.h"

namespace baton::catalog {

struct Lookups {
  void note(const Table& table) { relations[table.oid] = table.revision; }

  absl::flat_hash_map<Oid, std::uint64_t> relations;  // With the revision that was last read.
  absl::flat_hash_set<std::string> routine_names;
};

}  // namespace baton::catalog
