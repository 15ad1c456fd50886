#include "catalog/grants.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>
#include <bit>
#include <utility>

namespace baton::catalog {
namespace {

constexpr auto kNames = std::to_array<std::string_view>(
    {"INSERT", "SELECT", "UPDATE", "DELETE", "TRUNCATE", "REFERENCES", "TRIGGER", "USAGE", "CREATE",
     "TEMPORARY", "CONNECT", "EXECUTE"});

Acl::iterator find_entry(Acl& acl, const Grant& like) {
  return std::ranges::find_if(acl, [&](const Grant& each) {
    return each.grantee == like.grantee && each.grantor == like.grantor;
  });
}

bool is_empty(const Grant& grant) { return grant.privileges == 0; }

}  // namespace

std::optional<Privileges> find_privilege(std::string_view name) {
  const std::string upper = absl::AsciiStrToUpper(std::string(name));
  const auto* found = std::ranges::find(kNames, upper == "TEMP" ? "TEMPORARY" : upper);
  if (found == kNames.end()) {
    return std::nullopt;
  }
  return 1 << (found - kNames.begin());
}

std::string_view privilege_name(Privileges privileges) {
  return kNames.at(std::countr_zero(privileges));
}

Securable securable_of(const Table& table) {
  return table.kind == TableKind::kSequence ? Securable::kSequence : Securable::kTable;
}

Privileges all_privileges(Securable kind) {
  constexpr auto kAll = std::to_array<Privileges>(
      {kColumnPrivileges | kDelete | kTruncate | kTrigger, kSelect | kUpdate | kUsage,
       kUsage | kCreate, kCreate | kTemporary | kConnect, kExecute});
  return kAll.at(raw(kind));
}

Acl initial_acl(Securable kind, Oid owner) {
  Acl acl;
  if (kind == Securable::kDatabase) {
    acl.push_back({kPublicRole, owner, kTemporary | kConnect});
  } else if (kind == Securable::kRoutine) {
    acl.push_back({kPublicRole, owner, kExecute});
  }
  acl.push_back({owner, owner, all_privileges(kind)});
  return acl;
}

void add_grant(Acl& acl, const Grant& grant) {
  if (const auto entry = find_entry(acl, grant); entry != acl.end()) {
    entry->privileges |= grant.privileges;
    entry->grantable |= grant.grantable;
  } else if (!is_empty(grant)) {
    acl.push_back(grant);
  }
}

void remove_grant(Acl& acl, const Grant& grant) {
  if (const auto entry = find_entry(acl, grant); entry != acl.end()) {
    entry->privileges &= ~grant.privileges;
    entry->grantable &= ~(grant.privileges | grant.grantable);
    std::erase_if(acl, is_empty);
  }
}

// Grows the founded part from nothing, so that a circle of grants cannot hold itself up.
bool remove_unfounded(Acl& acl, Oid owner, const Acl& of_table) {
  Acl founded = acl;
  for (Grant& grant : founded) {
    grant.privileges = grant.grantable = 0;
  }
  for (Acl before; before != founded;) {
    before = founded;
    for (std::size_t i = 0; i < acl.size(); ++i) {
      const Oid grantor = acl[i].grantor;
      const Privileges may_give =
          grantor == owner ? acl[i].privileges
                           : grantable_by(founded, grantor) | grantable_by(of_table, grantor);
      founded[i].privileges = acl[i].privileges & may_give;
      founded[i].grantable = acl[i].grantable & may_give;
    }
  }
  std::erase_if(founded, is_empty);
  return std::exchange(acl, founded) != founded;
}

Privileges grantable_by(const Acl& acl, Oid role) {
  Privileges grantable = 0;
  for (const Grant& grant : acl) {
    grantable |= grant.grantee == role ? grant.grantable : 0;
  }
  return grantable;
}

void replace_role(Acl& acl, Oid from, Oid to) {
  for (Grant grant : std::exchange(acl, {})) {
    grant.grantee = grant.grantee == from ? to : grant.grantee;
    grant.grantor = grant.grantor == from ? to : grant.grantor;
    add_grant(acl, grant);
  }
}

bool mentions(const Acl& acl, Oid role) {
  return std::ranges::any_of(
      acl, [&](const Grant& grant) { return grant.grantee == role || grant.grantor == role; });
}

}  // namespace baton::catalog
