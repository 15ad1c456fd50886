// An aclitem is held as its text, "grantee=privileges/grantor", with a star after each privilege
// that may be passed on.
#pragma once

#include <optional>
#include <string_view>

#include "base/arena.h"
#include "catalog/rights.h"
#include "types/value.h"

namespace baton::sql::system {

// An aclitem[], or NULL for none.
types::Value acl_value(const std::optional<catalog::Acl>& acl, const catalog::Rights& rights,
                       Arena& arena);
// A role's name as an aclitem has it.
std::string acl_name(const catalog::Rights& rights, catalog::Oid role);
// Throws 22P02.
catalog::Grant parse_acl_item(std::string_view text, const catalog::Rights& rights);

}  // namespace baton::sql::system
