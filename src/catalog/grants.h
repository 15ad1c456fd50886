// Privileges, and the lists that say who gave which to whom.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "catalog/shape.h"

namespace baton::catalog {

// The superuser that every cluster starts with. Its name and password come from the configuration.
inline constexpr Oid kBootstrapRole = 10;
// Stands for every role, as a grantee.
inline constexpr Oid kPublicRole = 0;
// The one database, as an object that has privileges.
inline constexpr Oid kDatabase = 5;

// A set of the bits below, which are in the order that PostgreSQL prints their letters.
using Privileges = std::uint16_t;
inline constexpr Privileges kInsert = 1 << 0;
inline constexpr Privileges kSelect = 1 << 1;
inline constexpr Privileges kUpdate = 1 << 2;
inline constexpr Privileges kDelete = 1 << 3;
inline constexpr Privileges kTruncate = 1 << 4;
inline constexpr Privileges kReferences = 1 << 5;
inline constexpr Privileges kTrigger = 1 << 6;
inline constexpr Privileges kUsage = 1 << 7;
inline constexpr Privileges kCreate = 1 << 8;
inline constexpr Privileges kTemporary = 1 << 9;
inline constexpr Privileges kConnect = 1 << 10;
inline constexpr Privileges kExecute = 1 << 11;
inline constexpr std::string_view kPrivilegeLetters = "arwdDxtUCTcX";
inline constexpr Privileges kColumnPrivileges = kInsert | kSelect | kUpdate | kReferences;

// In any case. Nothing for an unknown name.
std::optional<Privileges> find_privilege(std::string_view name);
// Of the lowest bit, in upper case.
std::string_view privilege_name(Privileges privileges);

// A view is a kTable.
enum class Securable : std::uint8_t { kTable, kSequence, kSchema, kDatabase, kRoutine };
Securable securable_of(const Table& table);
Privileges all_privileges(Securable kind);

struct Grant {
  friend bool operator==(const Grant&, const Grant&) = default;

  Oid grantee = kPublicRole;
  Oid grantor = kNoOid;
  Privileges privileges = 0;
  Privileges grantable = 0;  // Those held WITH GRANT OPTION.
};

// At most one entry for each grantee and grantor, and none that is empty.
using Acl = std::vector<Grant>;

// What an object has before anything is granted or revoked.
Acl initial_acl(Securable kind, Oid owner);

void add_grant(Acl& acl, const Grant& grant);
// Takes away both of the entry's sets. A privilege takes its grant option with it.
void remove_grant(Acl& acl, const Grant& grant);
// Takes away what no chain of grant options leads to from the owner, and returns whether there was
// any. For a column, the chain may pass through its table's list.
bool remove_unfounded(Acl& acl, Oid owner, const Acl& of_table = {});
// What was granted to this very role WITH GRANT OPTION.
Privileges grantable_by(const Acl& acl, Oid role);
void replace_role(Acl& acl, Oid from, Oid to);
bool mentions(const Acl& acl, Oid role);

// Who owns an object and who may use it. It is stored apart from the object's shape, so that
// GRANT and REVOKE neither wait for the table's writers nor outdate their snapshots.
struct Access {
  Oid object = kNoOid;
  Oid owner = kBootstrapRole;
  std::optional<Acl> acl;    // Nothing while it is the initial one.
  std::vector<Acl> columns;  // By position. May be shorter than the table.
  // The row outlives its object, for the snapshots that still see that.
  TxnId dropped_by{};
  std::optional<RowSecurity> last_row_security;  // Of a dropped table that had it enabled.

  Acl acl_or_initial(Securable kind) const { return acl ? *acl : initial_acl(kind, owner); }
};

}  // namespace baton::catalog
