// One thing that a role was allowed, in a form that outlasts any catalog.
#pragma once

#include <compare>
#include <cstdint>

#include "catalog/catalog.h"

namespace baton::catalog {

struct UsedRight {
  enum class On : std::uint8_t { kObject, kColumn, kAnyColumn, kInherited, kMember, kAdmin };

  auto operator<=>(const UsedRight&) const = default;

  // Whether the role has no such right now. A dropped object goes by the grants that outlive it.
  bool is_lost(const Catalog& newest) const;
  Privileges held_on_dropped(const Authority& holder) const;
  bool is_role_of(const Authority& holder) const;  // For an object that is a role.

  Oid role = kNoOid;
  On on = On::kObject;
  Oid object = kNoOid;  // For the last three, a role.
  Privileges any_of = 0;
  ColumnPosition column = 0;
  Oid through_view = kNoOid;  // Then it is the view's owner who has it.
};

}  // namespace baton::catalog
