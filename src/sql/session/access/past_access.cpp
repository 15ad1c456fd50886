#include "sql/session/access/past_access.h"

#include <algorithm>

#include "catalog/session.h"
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

// The same need, on the columns of the same names.
catalog::Need need_of_successor(const catalog::Need& need, const catalog::Table& successor) {
  catalog::Need same{&successor, need.privilege, {}, need.only_for_columns};
  for (const catalog::ColumnPosition column : need.columns) {
    if (const auto position = successor.find_column(need.table->columns[column].name)) {
      same.columns.push_back(*position);
    }
    same.only_for_columns = false;
  }
  return same;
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

void PastAccess::require_of_successors(std::span<const catalog::Need> needs,
                                       const catalog::Catalog& then, const catalog::Catalog& newest,
                                       const catalog::Authority& reader) {
  for (const catalog::Need& need : needs) {
    const catalog::Table& table = *need.table;
    if (need.through_view != catalog::kNoOid || table.kind == catalog::TableKind::kSystem ||
        table.is_temporary() || newest.find_table(table.oid) != nullptr) {
      continue;
    }
    const catalog::Table* successor =
        newest.find_relation(then.schema_name(table.schema), table.name, {}).table;
    if (successor == nullptr || successor->is_type()) {
      continue;
    }
    reader.require(need_of_successor(need, *successor));
    if (reader.is_bound_by_policies(*successor) && !reader.is_bound_by_policies(table)) {
      throw catalog::outdated_shape(table.name);
    }
  }
}

}  // namespace baton::sql
