// A role: who logs in, owns objects and holds privileges. Roles are rows of the catalog, so they
// reach replicas through the log like any shape.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/release.h"
#include "catalog/grants.h"

namespace baton::catalog {

// The predefined roles, and the system tables that hold verifiers, under PostgreSQL's OIDs.
inline constexpr Oid kMonitorRole = 3373;
inline constexpr Oid kReadAllStatsRole = 3375;
inline constexpr Oid kSignalBackendRole = 4200;
inline constexpr Oid kCheckpointRole = 4571;
inline constexpr Oid kDatabaseOwnerRole = 6171;
inline constexpr Oid kReadAllDataRole = 6181;
inline constexpr Oid kWriteAllDataRole = 6182;
inline constexpr Oid kAuthIdTable = 1260;
inline constexpr Oid kShadowTable = 12005;
// Baton's own predefined roles, which have no members before this version.
inline constexpr Oid kKeepSnapshotsRole = 9901;
inline constexpr Oid kReadHistoryRole = 9902;

// What ALTER DEFAULT PRIVILEGES has set for the objects that a role creates.
struct DefaultGrants {
  Oid oid = kNoOid;
  Oid schema = kNoOid;  // With none, the list replaces the initial one. With one, it adds to that.
  Securable kind = Securable::kTable;
  Acl acl;
};

struct Membership {
  Oid role = 0;
  Oid grantor = 0;
  bool admin = false;
};

// What sessions start with, as "name=value". Those for the database overrule the others.
struct LoginSettings {
  std::vector<std::string> anywhere;
  std::vector<std::string> in_database;
};

struct Role {
  Oid oid = 0;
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
  LoginSettings settings;
  LoginSettings settings_of_all;  // Of every role. Only the bootstrap superuser's row has any.
  std::vector<DefaultGrants> default_grants;
};

}  // namespace baton::catalog
