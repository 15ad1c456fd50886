// The names behind a regclass value and its kin, as they were when a published row was written.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "catalog/catalog.h"
#include "types/context.h"

namespace baton::catalog {

// Whether its values, or its elements, are OIDs that print as the names of users' objects.
bool holds_object_names(types::TypeId type);

// Prints one value as its writer's catalog would have, for a reader with its own search path.
class LoggedNames final : public types::Host {
 public:
  static void encode(const Catalog& catalog, types::TypeId type, types::Value value,
                     std::string& out);
  void decode(ByteReader& in, SearchPath path);  // Adds to those that it has.

  std::optional<std::string> object_name(types::TypeId kind, Oid oid) override;
  Oid object_oid(types::TypeId kind, std::string_view name) override;

 private:
  absl::flat_hash_map<Oid, std::string> names_;
};

}  // namespace baton::catalog
