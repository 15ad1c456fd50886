// The roles and grants at one schema version, and what they allow. Immutable.
//
// Invariant: whoever decides what a session may do asks the *newest* catalog, whichever one its
// snapshot sees. Otherwise a transaction begun, or a snapshot exported, before a REVOKE would go on
// reading for as long as it liked.
#pragma once

#include <absl/container/inlined_vector.h>

#include <memory>
#include <mutex>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "catalog/grants.h"
#include "catalog/role.h"
#include "catalog/routine.h"
#include "catalog/shared_map.h"

namespace baton::catalog {

// What a statement needs of one relation.
struct Need {
  const Table* table = nullptr;
  Privileges privilege = 0;
  // The privilege on each of these will do instead. If there are none, that on any column will.
  absl::InlinedVector<ColumnPosition, 8> columns;
  bool only_for_columns = false;  // With no columns nothing is needed, as for an UPDATE's reads.
  Oid through_view = kNoOid;      // Then it is the view's owner who needs it.
};

class Rights;

// What one role may do. It points into its Rights.
class Authority {
 public:
  const Role& role() const { return *role_; }
  const Rights& rights() const { return *rights_; }
  bool is_superuser() const { return role_->superuser; }

  // Whether it is that role, or inherits from it. A superuser has every role's privileges.
  bool has_privileges_of(Oid other) const;
  // Whether it may SET ROLE to the other.
  bool is_member_of(Oid other) const;
  bool is_admin_of(Oid other) const;
  // Both are direct or not, and have itself first.
  std::span<const Oid> memberships() const { return reach().memberships; }
  std::span<const Oid> inherited() const { return reach().inherited; }

  bool owns(Oid object) const;
  Privileges held(Oid object, Securable kind) const;
  Privileges held(const Table& table) const;
  Privileges held(const Acl& acl) const;
  // On the table or on the column.
  Privileges held(const Table& table, ColumnPosition column) const;
  Privileges held_on_any_column(const Table& table) const;
  Privileges grantable(const Acl& acl) const;
  bool meets(const Need& need) const;
  bool may_execute(Oid routine) const {
    return (held(routine, Securable::kRoutine) & kExecute) != 0;
  }
  bool is_bound_by_policies(const Table& table) const {
    return is_bound_by(table.row_security, table.oid);
  }
  bool is_bound_by(const RowSecurity& security, Oid table) const {
    return security.enabled && !is_superuser() && !role_->bypass_row_security &&
           (security.forced || !owns(table));
  }

  // These throw 42501. Where several privileges are given, one is enough.
  void require(const Table& table, Privileges privileges) const;
  void require(const Need& need) const;
  void require(const Schema& schema, Privileges privileges) const;
  void require_execute(const Routine& routine) const;
  void require_superuser(std::string_view action) const;
  void require_replication(std::string_view action) const;

 private:
  // Worked out at its first use, and shared with later versions until any role changes.
  struct Reach {
    std::once_flag is_known;
    std::vector<Oid> inherited;
    std::vector<Oid> memberships;
    Privileges on_all_data = 0;  // From pg_read_all_data and pg_write_all_data.
  };

  friend class Rights;
  Authority(const Rights& rights, std::shared_ptr<const Role> role)
      : rights_(&rights), role_(std::move(role)) {}

  const Reach& reach() const;

  const Rights* rights_;
  std::shared_ptr<const Role> role_;
  std::shared_ptr<Reach> reach_ = std::make_shared<Reach>();
};

class Rights {
 public:
  // What is removed may be added again.
  struct Changes {
    void remove(const Role& role) { removed_roles.push_back(role.oid); }
    void remove(const Access& access) { removed_accesses.push_back(access.object); }
    void add(const std::shared_ptr<const Role>& role) { roles.push_back(role); }
    void add(const std::shared_ptr<const Access>& access) { accesses.push_back(access); }
    bool has_roles() const { return !roles.empty() || !removed_roles.empty(); }
    bool empty() const { return !has_roles() && accesses.empty() && removed_accesses.empty(); }

    std::vector<Oid> removed_roles;
    std::vector<Oid> removed_accesses;
    std::vector<std::shared_ptr<const Role>> roles;
    std::vector<std::shared_ptr<const Access>> accesses;
  };

  // Has the predefined roles, and the bootstrap superuser under this name. While a stored role has
  // that, it adds "_superuser" to it.
  explicit Rights(std::string superuser);
  Rights(const Rights& before, const Changes& changes);
  Rights(const Rights&) = delete;
  Rights& operator=(const Rights&) = delete;

  // In OID order.
  std::span<const Authority> roles() const { return roles_; }
  // Null if there is none.
  const Authority* find(Oid role) const;
  const Authority* find(std::string_view name) const;
  // Throws 42704.
  const Authority& get(std::string_view name) const;
  // Throws 42501 if the role has been dropped.
  const Authority& acting(Oid role) const;
  // Has only what was granted to PUBLIC.
  const Authority& everyone() const { return everyone_; }
  // The names and values that a session of the role starts with. Each overrules those before it.
  // For the role of everyone(), they are those of the database and of all roles.
  std::vector<std::pair<std::string_view, std::string_view>> settings_at_login(
      const Role& role) const;
  // The OID's digits for a role that has been dropped.
  std::string name_of(Oid role) const;

  // An object with no row belongs to the bootstrap superuser, and `object` is then not set.
  const Access& access(Oid object) const;
  // In OID order.
  auto accesses() const { return pointees(values_of(accesses_)); }
  // The objects that were dropped by a transaction below this one, and still have their rows.
  auto dropped_before(TxnId id) const { return dropped_.between({}, {id, kNoOid}); }

 private:
  friend class Authority;

  std::vector<Oid> reach(const Role& from, bool inherited_only) const;

  void set_roles(std::vector<std::shared_ptr<const Role>> roles);
  void add_built_in_accesses();

  std::string superuser_;
  Authority everyone_{*this, std::make_shared<const Role>()};
  std::vector<Authority> roles_;
  SharedMap<Oid, std::shared_ptr<const Access>> accesses_;
  SharedMap<std::pair<TxnId, Oid>, Oid> dropped_;
};

// "table", "view" or "sequence".
std::string_view kind_name(const Table& table);
SqlError permission_denied(std::string_view kind, std::string_view name);
SqlError not_the_owner(std::string_view kind, std::string_view name);
SqlError no_such_role(std::string_view name);

}  // namespace baton::catalog
