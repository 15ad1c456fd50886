// Who a session is, and whether it may do what it asks.
//
// A session logs in as one role. SET SESSION AUTHORIZATION and SET ROLE make it act as another,
// for only as long as the newest catalog entitles it to. During a foreign key's action, the current
// role is the owner of the table that it changes, and in a SECURITY DEFINER routine its owner.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "catalog/session.h"
#include "sql/session/settings/settings.h"

namespace baton::sql {

class Identity {
 public:
  // Throws unless the role may log in. An empty name is the bootstrap superuser's.
  Identity(catalog::Session& catalogs, std::string_view user, std::string_view database);

  // Call as each step begins. Returns whether the catalog has changed. Ends the session if the
  // role that logged in has been dropped.
  bool refresh() {
    if (catalogs_.newest_catalog() == catalog_) [[likely]] {
      return false;
    }
    adopt_newest();
    return true;
  }

  // As of the last refresh, like all that is const here.
  const catalog::Rights& rights() const { return catalog_->rights(); }
  const catalog::Authority& login() const { return rights().acting(login_); }

  void assume(AssumedRoles assumed) { assumed_ = assumed; }
  // The SECURITY DEFINER routine whose owner the search path is for. Returns the last one.
  catalog::Oid define_by(catalog::Oid routine) { return std::exchange(definer_, routine); }
  AssumedRoles assumed() const { return assumed_; }
  catalog::Oid session_role() const { return assumed_.session != 0 ? assumed_.session : login_; }
  bool acts_as_owner() const { return catalogs_.acting_for() != catalog::kNoOid; }
  catalog::Oid current_role() const {
    return acts_as_owner() ? owner_acted_for() : role_under(assumed_);
  }
  bool is_superuser() const;

  // These throw 42501 if the session is no longer entitled to the role.
  const catalog::Authority& authority() const {
    return acts_as_owner() ? rights().acting(current_role()) : authority_under(assumed_);
  }
  const catalog::Authority& authority_under(AssumedRoles assumed) const;

  // The roles to assume, for SET ROLE and SET SESSION AUTHORIZATION. Zero for "none".
  catalog::Oid role_to_set(std::string_view name) const;
  catalog::Oid session_role_to_set(std::string_view name) const;

  // Throws 42501 unless all are met.
  void require(std::span<const catalog::Need> needs, const catalog::Catalog& bound_in,
               AssumedRoles assumed) const;

  // With "$user" replaced, and without the schemas that the role may not look into.
  std::vector<std::string> usable_path(std::vector<std::string> path) const;

 private:
  void adopt_newest();
  catalog::Oid owner_acted_for() const;
  catalog::Oid role_under(AssumedRoles assumed) const;

  catalog::Session& catalogs_;
  catalog::CatalogPtr catalog_;
  catalog::Oid login_ = catalog::kBootstrapRole;
  AssumedRoles assumed_;
  catalog::Oid definer_ = catalog::kNoOid;
};

}  // namespace baton::sql
