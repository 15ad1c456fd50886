// Keeps the catalog, which is all in memory, within its part of the heap. Only statements that add
// to it are refused, so a catalog that is too large already can be read, changed and made smaller.
#pragma once

#include <cstddef>
#include <optional>

#include "catalog/session.h"
#include "sql/ddl/ddl.h"

namespace baton::sql::ddl {

// Make one before a statement that changes the catalog.
class CatalogMemory {
 public:
  // Roles and privileges have a little more, so that they can be managed when tables have filled
  // it.
  enum class For : bool { kObjects, kRights };
  CatalogMemory(const Context& context, For purpose);

  // These throw 53200 if it was full: at once, or if the statement has added to it.
  void require() const;
  void require_if_grown() const;

 private:
  bool is_full(std::size_t bytes) const;

  catalog::Session& session_;
  const bool is_restoring_;  // Doubles the share, which the heap can still hold.
  const std::size_t share_;
  std::optional<std::size_t> full_at_;
};

}  // namespace baton::sql::ddl
