// A role: who logs in, owns objects and holds privileges. Roles are rows of the catalog, so they
// reach replicas through the log like any shape.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "types/type.h"

namespace baton::catalog {

// The superuser that every cluster starts with. Its name and password come from the configuration.
inline constexpr types::Oid kBootstrapRole = 10;
// Stands for every role, as a grantee.
inline constexpr types::Oid kPublicRole = 0;

struct Membership {
  types::Oid role = 0;
  types::Oid grantor = 0;
  bool admin = false;
};

struct Role {
  types::Oid oid = 0;
  std::string name;
  bool superuser = false;
  bool inherit = true;
  bool create_role = false;
  bool create_database = false;
  bool login = false;
  bool replication = false;
  bool bypass_row_security = false;
  std::int32_t connection_limit = -1;       // On each node. Negative for none.
  std::optional<std::int64_t> valid_until;  // When the password expires, as a timestamptz.
  std::string verifier;                     // As verifier.h makes it. Empty for no password.
  std::vector<Membership> member_of;
  std::vector<std::string> settings;  // What its sessions start with, as "name=value".
  std::string comment;
};

}  // namespace baton::catalog
