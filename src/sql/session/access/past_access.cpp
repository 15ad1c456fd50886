#include "sql/session/access/past_access.h"

#include "txn/commit_time.h"
#include "txn/kept_snapshots.h"

namespace baton::sql {
namespace {

// The exporter may be on another node, where nothing tells whether it is still open.
constexpr std::int64_t kMicrosToHandOver = 60'000'000;

std::string token_for(txn::Store& store, std::string_view snapshot) {
  if (txn::looks_like_token(snapshot)) {
    return std::string(snapshot);
  }
  const txn::KeptSnapshot kept = store.kept().named(snapshot);
  return as_lasting(store, kept.token, kept.owner);
}

bool is_left_over(txn::Store& store, const std::string& token, const txn::TokenOrigin& origin) {
  return origin.exported_at < txn::wall_micros() - kMicrosToHandOver &&
         !store.kept().has_exporter(token) && store.kept().may_preserve(token);
}

}  // namespace

std::string as_lasting(txn::Store& store, std::string_view token, catalog::Oid owner) {
  return txn::with_origin(store.forest(), token, {.is_lasting = true, .owner = owner});
}

PastAccess::PastAccess(txn::Store& store, std::string_view snapshot,
                       const catalog::Authority& importer)
    : token_(token_for(store, snapshot)),
      origin_(txn::origin_of(store.forest(), token_)),
      importer_(importer.role().oid),
      goes_back_(origin_.is_lasting || is_left_over(store, token_, origin_)) {
  require_privilege(importer);
}

std::optional<catalog::Oid> PastAccess::require_privilege(const catalog::Authority& reader) const {
  if (!origin_.is_lasting) {
    return std::nullopt;
  }
  for (const catalog::Oid role : {origin_.owner, catalog::kReadHistoryRole}) {
    if (role != catalog::kNoOid && reader.has_privileges_of(role)) {
      return role;
    }
  }
  throw SqlError(sqlstate::kInsufficientPrivilege, "permission denied to read that snapshot")
      .with_detail(
          "Only roles with the privileges of pg_read_history, or of the role that kept it, may do "
          "this.");
}

}  // namespace baton::sql
