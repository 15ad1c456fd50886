// Who a session is, and whether it may do what it asks.
//
// A session logs in as one role. SET SESSION AUTHORIZATION and SET ROLE make it act as another,
// for only as long as the newest catalog entitles it to. During a foreign key's action, the current
// role is the owner of the table that it changes, and in a SECURITY DEFINER routine its owner.
//
// Invariant: privileges, policies and the search path all follow the one current role. No object
// passes to another role by being dropped.
#pragma once

#include <absl/container/node_hash_map.h>

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "catalog/session.h"
#include "sql/bound/statement.h"
#include "sql/session/settings/settings.h"

namespace baton::sql {

// Who began something that goes on later, such as a cursor.
struct Actor {
  AssumedRoles assumed;
  catalog::Oid owner = catalog::kNoOid;  // The role that overruled those, if any.
};

class Identity {
 public:
  // While it lives, the session reads another snapshot than its transaction's.
  class [[nodiscard]] Elsewhen {
   public:
    Elsewhen(Identity& identity, bool goes_back)
        : identity_(identity),
          went_back_(std::exchange(identity.goes_back_, identity.goes_back_ || goes_back)),
          was_elsewhen_(std::exchange(identity.is_elsewhen_, true)) {}
    Elsewhen(const Elsewhen&) = delete;
    Elsewhen& operator=(const Elsewhen&) = delete;
    ~Elsewhen() {
      identity_.goes_back_ = went_back_;
      identity_.is_elsewhen_ = was_elsewhen_;
    }

   private:
    Identity& identity_;
    const bool went_back_;
    const bool was_elsewhen_;
  };

  // Throws unless the role may log in. An empty name is the bootstrap superuser's.
  Identity(catalog::Session& catalogs, std::string_view user, std::string_view database);
  Identity(const Identity&) = delete;
  Identity& operator=(const Identity&) = delete;

  // Call as each step begins. Ends the session if the role that logged in has been dropped.
  void refresh() {
    if (catalogs_.newest_catalog() != catalog_) [[unlikely]] {
      adopt_newest();
    }
  }

  // As of the last refresh, like all that is const here.
  const catalog::Catalog& newest() const { return *catalog_; }
  const catalog::Rights& rights() const { return catalog_->rights(); }
  const catalog::Authority& login() const { return rights().acting(login_); }
  std::uint64_t changes() const { return changes_; }  // Rises whenever newest() changes.

  // As PastAccess::goes_back(), for the transaction. Then successors.h applies to each require().
  void set_goes_back(bool goes_back) { goes_back_ = goes_back; }
  bool is_elsewhen() const { return is_elsewhen_; }

  void assume(AssumedRoles assumed, const std::vector<std::string>& written_path);
  AssumedRoles assumed() const { return assumed_; }
  catalog::Oid session_role() const { return assumed_.session != 0 ? assumed_.session : login_; }
  bool acts_as_owner() const { return catalogs_.acting_for() != catalog::kNoOid; }
  catalog::Oid current_role() const {
    return acts_as_owner() ? owner_acted_for() : role_under(assumed_);
  }
  bool is_superuser() const;
  Actor actor() const { return {assumed_, acts_as_owner() ? owner_acted_for() : catalog::kNoOid}; }
  // Its newest owner. If it has gone without a trace, the one that it has in `seen_in`.
  catalog::Oid owner_of(catalog::Oid object, const catalog::Catalog& seen_in) const;
  // The role that the table's indexes and other stored expressions run as.
  static catalog::Oid role_for_upkeep(const catalog::Table& kept, const catalog::Catalog& seen_in);
  // The view's owner, or with no view `own`.
  const catalog::Authority& reader_through(catalog::Oid view, const catalog::Catalog& seen_in,
                                           catalog::Oid own) const {
    return rights().acting(view == catalog::kNoOid ? own : owner_of(view, seen_in));
  }

  // These throw 42501 if the session is no longer entitled to the role.
  const catalog::Authority& authority() const { return authority_of(actor()); }
  const catalog::Authority& authority_of(const Actor& actor) const {
    return actor.owner != catalog::kNoOid ? rights().acting(actor.owner)
                                          : authority_under(actor.assumed);
  }
  const catalog::Authority& authority_under(AssumedRoles assumed) const;

  // The roles to assume, for SET ROLE and SET SESSION AUTHORIZATION. Zero for "none".
  catalog::Oid role_to_set(std::string_view name) const;
  catalog::Oid session_role_to_set(std::string_view name) const;

  // Each throws 42501 unless the role has the rights now, and 40001 if it has them only for a newer
  // definition than that of `bound_in`.
  void require(const bound::Statement& statement, const catalog::Catalog& bound_in,
               const catalog::Authority& own) const;
  void require(std::span<const catalog::Need> needs, const catalog::Catalog& bound_in,
               const catalog::Authority& own) const;
  void require(const catalog::Routine& routine, const catalog::Catalog& bound_in,
               const catalog::Authority& own) const;
  // For a routine that would run with a definer's rights. Throws 40001 if its owner has withdrawn
  // it since `bound_in`.
  void require_still_lent(const catalog::Routine& routine, const catalog::Catalog& bound_in) const;

  // With "$user" replaced, and without the schemas that the role may not look into. Acting as an
  // owner meanwhile leaves it valid.
  catalog::SearchPath search_path() const { return path_->schemas; }
  // No other path on this thread has it.
  std::uint64_t path_version() const { return path_->version; }

 private:
  struct Path {
    std::vector<std::string> schemas;
    std::uint64_t version = 0;
    std::uint64_t changes_seen = 0;
  };

  void follow_actor();
  void require_in_snapshot(const catalog::Need& need, const catalog::Authority& actor,
                           const catalog::Catalog& snapshot) const;
  void adopt_newest();
  catalog::Oid owner_acted_for() const;
  catalog::Oid role_under(AssumedRoles assumed) const;

  catalog::Session& catalogs_;
  catalog::CatalogPtr catalog_;
  catalog::Oid login_ = catalog::kBootstrapRole;
  bool goes_back_ = false;
  bool is_elsewhen_ = false;
  AssumedRoles assumed_;
  std::vector<std::string> written_path_;
  std::uint64_t changes_ = 0;                      // To anything that a path is made from.
  absl::node_hash_map<catalog::Oid, Path> paths_;  // By Actor::owner.
  Path* path_ = &paths_[catalog::kNoOid];
};

}  // namespace baton::sql
