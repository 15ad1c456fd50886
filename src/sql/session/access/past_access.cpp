#include "sql/session/access/past_access.h"

#include "txn/commit_order.h"
#include "txn/commit_time.h"
#include "txn/kept_snapshots.h"

namespace baton::sql {
namespace {

// The exporter may be on another node, where nothing tells whether it is still open.
constexpr std::int64_t kMicrosToHandOver = 60'000'000;

// A token with no origin counts as a kept snapshot's if it has the same position, and that is past.
txn::TokenOrigin origin_for(txn::Store& store, const std::string& token,
                            const catalog::Authority& importer) {
  txn::TokenOrigin origin = txn::origin_of(store.forest(), token);
  if (origin.is_lasting || origin.exported_at != 0 || store.kept().has_exporter(token)) {
    return origin;
  }
  const Lsn position = txn::snapshot_of(store.forest(), token).position;
  for (const txn::KeptSnapshot& kept : store.kept().table().list()) {
    if (kept.snapshot.position == position && position < store.order().published()->position &&
        (!origin.is_lasting || importer.has_privileges_of(kept.owner))) {
      origin = {.is_lasting = true, .owner = kept.owner};
    }
  }
  return origin;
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
    : token_(snapshot), importer_(importer.role().oid) {
  if (txn::looks_like_token(snapshot)) {
    origin_ = origin_for(store, token_, importer);
  } else {
    const txn::KeptSnapshot kept = store.kept().named(snapshot);
    token_ = kept.token;
    origin_ = {.is_lasting = true, .owner = kept.owner};
  }
  goes_back_ = origin_.is_lasting || is_left_over(store, token_, origin_);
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
