#include "sql/session/subscriptions/roster.h"

#include "catalog/partitions.h"
#include "sql/session/subscriptions/shared_rows.h"

namespace baton::sql::subscriptions {
namespace {

// One that has a member's name is judged as that member's successor.
std::optional<stream::TableLook::Part> find_joined(const stream::SourceLook& look,
                                                   const std::map<Oid, Roster::Member>& members,
                                                   const catalog::Catalog& catalog,
                                                   stream::Lookout& lookout) {
  std::set<Oid> followed;
  for (const auto& [table, member] : members) {
    if (catalog.find_table(table) != nullptr) {
      followed.insert(member.remote);
    }
  }
  for (const auto& [name, remote] : look.published) {
    const catalog::Table* namesake = catalog.find_relation(name.first, name.second, {}).table;
    const stream::TableLook::Part& part = look.present.at(remote).part;
    if (!followed.contains(remote) && (namesake == nullptr || !members.contains(namesake->oid)) &&
        stream::may_have_own_rows(lookout.connection(), remote, part)) {
      return part;
    }
  }
  return std::nullopt;
}

}  // namespace

bool asks_for_refresh(const SqlError& error) {
  return !error.is_raised && error.hint.find("... REFRESH PUBLICATION") != std::string::npos;
}

// Where deletes are held back, rows are meant to stay here when they go there.
void Roster::take(const stream::SourceLook& look, const std::map<Oid, Member>& members,
                  stream::Lookout& lookout) {
  const catalog::CatalogPtr catalog = session_.env().catalogs.newest_catalog();
  const bool knows_roots = stream::can_store_standing(session_.env().transaction);
  std::map<Oid, Oid> gone;
  for (const auto& [oid, member] : members) {
    const catalog::Table* table = catalog->find_table(oid);
    if (table == nullptr || member.remote == catalog::kNoOid ||
        (look.kinds & catalog::kDeleteChange) == 0) {
      continue;
    }
    if (const auto there = look.present.find(member.remote); there == look.present.end()) {
      gone[oid] = catalog::kNoOid;
    } else if (table->partition_of != catalog::kNoOid &&
               (member.left_root != catalog::kNoOid ||
                (!knows_roots && there->second.part.parent == catalog::kNoOid &&
                 !there->second.is_published))) {
      gone[oid] = catalog::lineage_of(*catalog, *table).back()->oid;
    }
  }
  std::optional<stream::TableLook::Part> joined = find_joined(look, members, *catalog, lookout);
  const bool has_news = (joined && joined != joined_) || !std::ranges::includes(gone_, gone);
  joined_ = std::move(joined);
  gone_ = std::move(gone);
  if (has_news) {
    end_ = lookout.end_of_visible_commits();
  } else if (!joined_ && gone_.empty()) {
    end_.reset();
  }
}

void Roster::require_gone_here(Oid table, Oid root) {
  const catalog::CatalogPtr catalog = session_.env().catalogs.newest_catalog();
  const catalog::Table* own = catalog->find_table(table);
  const bool is_dropped = root == catalog::kNoOid;
  if (own == nullptr || (!is_dropped && catalog::lineage_of(*catalog, *own).back()->oid != root)) {
    return;
  }
  session_.begin();
  if (has_rows_from(session_.env(), table, {table})) {
    throw SqlError(
        sqlstate::kObjectNotInPrerequisiteState, R"(on the publisher, table "{}.{}" has been {})",
        catalog->schema_name(own->schema), own->name, is_dropped ? "dropped" : "detached")
        .with_hint(is_dropped ? "Drop it here too. To keep its rows, run ALTER SUBSCRIPTION ... "
                                "REFRESH PUBLICATION."
                              : "Detach or drop it here too. To leave it as it is, refresh with "
                                "keep_rows.");
  }
}

SqlError Roster::stop_for_joined(const std::string& schema, const std::string& name) const {
  SqlError error =
      SqlError(sqlstate::kObjectNotInPrerequisiteState,
               R"(table "{}.{}" is published, but is not yet part of the subscription)", schema,
               name)
          .with_hint("Run ALTER SUBSCRIPTION ... REFRESH PUBLICATION.");
  const catalog::CatalogPtr catalog = session_.env().catalogs.newest_catalog();
  for (const auto& [oid, root] : gone_) {
    if (const catalog::Table* table = catalog->find_table(oid)) {
      error.message +=
          fmt::format(R"(, and "{}.{}" has been {} there)", catalog->schema_name(table->schema),
                      table->name, root == catalog::kNoOid ? "dropped" : "detached");
      error.detail =
          "A refresh leaves the rows of such a table here. Once the subscription has "
          "caught up, drop or detach it here too.";
    }
  }
  return error;
}

void Roster::settle(Lsn position) {
  if (!end_ || *end_ > position) [[likely]] {
    return;
  }
  for (const auto& [table, root] : gone_) {  // First, since a refresh would give them up.
    require_gone_here(table, root);
  }
  if (joined_) {
    throw stop_for_joined(joined_->schema, joined_->name);
  }
  end_.reset();
}

}  // namespace baton::sql::subscriptions
