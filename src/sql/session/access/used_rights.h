// The rights that a cursor's functions have used. Its plan does not list those, and it may have
// made rows with them that it has yet to give.
//
// It grows with the objects that are used, not with the rows, and keeps no catalog or plan.
#pragma once

#include <cstdint>
#include <set>
#include <string>
#include <tuple>

#include "catalog/used_right.h"
#include "sql/session/access/identity.h"

namespace baton::sql {

class UsedRights {
 public:
  // The cursor's own statement, if it has one, is checked apart.
  explicit UsedRights(const bound::Statement* own);

  void add(const UsedRights& inner);  // Of a cursor that its functions have read.
  void note_statement(const Identity& identity, const bound::Statement& statement,
                      const catalog::Catalog& bound_in, const catalog::Authority& role);
  void note_call(catalog::Oid role, catalog::Oid routine) {
    privileges_.insert({.role = role, .object = routine, .any_of = catalog::kExecute});
  }
  void note_privileges_of(catalog::Oid role, catalog::Oid other) {
    privileges_.insert({.role = role, .on = catalog::UsedRight::On::kInherited, .object = other});
  }
  // Throws 42501 if it had become an invoker before this fetch, which the cursor's catalog lacks.
  void note_definer(catalog::Oid routine, catalog::Oid owner);
  // A yes of pg_has_role or its kin. It counts only if a policy or a view could have asked.
  void note_answer(const catalog::UsedRight& right) { answers_.insert(right); }

  // Throws 42501 if one has been lost.
  void require(const Identity& identity, const catalog::Catalog& of_cursor);

 private:
  // A role, a table, and the view that it was read through.
  using Reading = std::tuple<catalog::Oid, catalog::Oid, catalog::Oid>;
  // The conditions of the policies for SELECT that bind a reader.
  struct Policies {
    Policies(const catalog::Table& table, const catalog::Authority& reader);
    auto operator<=>(const Policies&) const = default;
    bool show_all_of(const Policies& before) const;

    bool is_free;
    std::set<std::string> permissive;
    std::set<std::string> restrictive;
  };

  void require_policies(const catalog::Catalog& newest) const;

  std::set<catalog::UsedRight> privileges_;
  std::set<catalog::UsedRight> answers_;
  std::set<std::pair<catalog::Oid, catalog::Oid>> definers_;
  std::set<catalog::Oid> former_definers_;
  std::set<std::pair<Reading, Policies>> policies_;
  bool has_hidden_rows_ = false;  // A policy or a view may have.
  std::uint64_t changes_seen_ = 0;
};

}  // namespace baton::sql
