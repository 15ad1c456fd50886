// What a role may do through a snapshot that it imports. Every import by SQL goes through here.
//
// In PostgreSQL an old snapshot needs a transaction that has been open since then. Here a kept
// snapshot or the history lets anyone go back, to when a policy or a check still let them in.
//
// Invariant: an import that goes back in that way changes nothing, and neither does an import of
// what it exports. A kept or historical snapshot also takes a privilege, for as long as it is read.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "catalog/catalog.h"
#include "txn/token.h"

namespace baton::sql {

class PastAccess {
 public:
  // `snapshot` is a token or a name. Throws 42501 if the role may not import it, and as
  // KeptSnapshots::token_named() and txn::origin_of() do.
  PastAccess(txn::Store& store, std::string_view snapshot, const catalog::Authority& importer);

  const std::string& token() const { return token_; }
  const txn::TokenOrigin& origin() const { return origin_; }
  // Whether it is kept or historical, or may have outlasted its exporter only by one that is.
  bool goes_back() const { return goes_back_; }
  catalog::Oid importer() const { return importer_; }

  // The role whose privileges let the reader in, if it needs one. Throws 42501 if none does now.
  std::optional<catalog::Oid> require_privilege(const catalog::Authority& reader) const;

 private:
  std::string token_;
  txn::TokenOrigin origin_;
  catalog::Oid importer_;
  bool goes_back_ = false;
};

// The token of a snapshot that is kept by that role or, with none, is of the history.
std::string as_lasting(txn::Store& store, std::string_view token,
                       catalog::Oid owner = catalog::kNoOid);

}  // namespace baton::sql
