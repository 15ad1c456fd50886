#include "sql/session/subscriptions/doubts.h"

#include <absl/strings/match.h>
#include <absl/strings/str_join.h>

#include "sql/ddl/edit.h"
#include "sql/session/commands/commands.h"
#include "sql/session/subscriptions/copy_guard.h"
#include "sql/session/subscriptions/counterparts.h"
#include "sql/session/subscriptions/proof.h"
#include "sql/session/subscriptions/subscriber_session.h"
#include "stream/pgoutput.h"
#include "types/io.h"

namespace baton::sql::subscriptions {
namespace {

constexpr std::string_view kCureOfDoubts =
    "A clean baton_compare_subscription() lifts this stop. Otherwise copy again with ";
constexpr std::string_view kCureOfRewrite =
    "Make the changes of that transaction here, and then compare or SKIP it.";

std::string copying_command(const stream::Doubts& doubts, const catalog::Catalog& catalog,
                            const catalog::Subscription& subscription) {
  const std::string names = absl::StrJoin(doubts, ", ", [&](std::string* out, const auto& doubt) {
    const catalog::Table& table = catalog.table(doubt.first);
    *out += fmt::format("{}.{}", types::quote_identifier(catalog.schema_name(table.schema)),
                        types::quote_identifier(table.name));
  });
  return fmt::format("ALTER SUBSCRIPTION {} REFRESH PUBLICATION WITH (copy_again = {}).",
                     types::quote_identifier(subscription.name), types::quote_literal(names));
}

void copy_again(Environment& env, const catalog::Subscription& subscription,
                const std::vector<Oid>& tables) {
  const catalog::CatalogPtr newest = env.catalogs.newest_catalog();
  const bool keeps_rows = stream::can_store_standing(env.transaction);
  for (const Oid table : tables) {
    require_only_feed(env, subscription, newest->table(table));
    keeps_rows
        ? stream::write_replacement(env.transaction, subscription, table)
        : stream::write_table_start(env.transaction, subscription, table, stream::kAwaitsCopy);
  }
  if (keeps_rows) {
    return;
  }
  // Earlier releases would copy onto the rows.
  env.engine.subscribers->restart(subscription.oid);  // Its session may have them locked.
  if (newest->has_publications()) {  // The publisher may follow us, with origin = none.
    env.transaction.log_message({&stream::kOriginMark, 1});
  }
  truncate_as_replica(env, tables);
}

// The table keeps its fingerprint, so the changes that wait behind the stop are still judged. False
// if that would stop it again.
bool accept_difference(Environment& env, const catalog::Subscription& subscription,
                       const catalog::Table& table, const stream::TableSource& listed) {
  const txn::View view = env.transaction.newest_view();
  Fingerprints fingerprints = find_fingerprints(env.engine, view, subscription);
  const auto own = fingerprints.find(table.oid);
  if (own == fingerprints.end() || own->second.is_pending() ||
      !stream::read_sources(view, subscription)[table.oid].is_same_as(listed)) {
    return false;
  }
  const catalog::CatalogPtr newest = env.catalogs.newest_catalog();
  note_own_side(own->second, *newest, table);
  accept_as_proven(own->second, Fingerprint(own->second), *newest, table);
  keep_fingerprint(env, subscription, table.oid, own->second);
  doubt_table(env, subscription, table.oid, "");
  return true;
}

}  // namespace

void doubt_table(Environment& env, const catalog::Subscription& subscription, Oid table,
                 std::string_view reason) {
  stream::write_doubt(env.transaction, subscription, table, reason);
}

void adopt_source(Environment& env, const catalog::Subscription& subscription, Oid table,
                  const Origin& origin) {
  stream::write_source(env.transaction, subscription, table, origin.source);
  keep_fingerprint(env, subscription, table, origin.fingerprint);
  stream::write_doubt(env.transaction, subscription, table, "");
}

stream::Doubts find_doubts(const txn::View& view, const catalog::Catalog& catalog,
                           const catalog::Subscription& subscription) {
  stream::Doubts doubts = stream::read_doubts(view, subscription);
  if (!doubts.empty()) {
    const stream::TableStarts starts = stream::read_table_starts(view, subscription);
    std::erase_if(doubts, [&](const auto& doubt) {
      const auto start = starts.find(doubt.first);
      return (start != starts.end() && start->second == stream::kAwaitsCopy) ||
             catalog.find_table(doubt.first) == nullptr;
    });
  }
  return doubts;
}

SqlError stop_for(const stream::Doubts& doubts, const catalog::Catalog& catalog,
                  const catalog::Subscription& subscription) {
  const catalog::Table& first = catalog.table(doubts.begin()->first);
  return SqlError(sqlstate::kObjectNotInPrerequisiteState,
                  R"(table "{}.{}" may differ from the publisher's: {})",
                  catalog.schema_name(first.schema), first.name, doubts.begin()->second)
      .with_hint(std::string(kCureOfDoubts) + copying_command(doubts, catalog, subscription));
}

void offer_copy(SqlError& error, const catalog::Catalog& catalog,
                const catalog::Subscription& subscription, Oid table) {
  if (catalog.find_table(table) != nullptr && !absl::StrContains(error.hint, "copy_again")) {
    const bool copy_suffices =
        error.state == sqlstate::kUniqueViolation || error.state == SqlState{"P0002"};
    error.hint += !error.hint.empty() ? " Or"
                  : copy_suffices     ? "Mend the row here, or"
                                      : "Mend the table here. If that is not enough, then";
    error.hint += " copy again with " + copying_command({{table, ""}}, catalog, subscription);
  }
}

bool is_stop_for_doubts(const SqlError& error) {
  return !error.is_raised && error.hint.starts_with(kCureOfDoubts);
}

SqlError stop_for_rewrite(const std::string& schema, const std::string& table) {
  return SqlError(sqlstate::kObjectNotInPrerequisiteState,
                  R"(ALTER TABLE has changed values in "{}.{}" on the publisher)", schema, table)
      .with_hint(std::string(kCureOfRewrite));
}

bool lets_comparison_pass(const SqlError& error) {
  return is_stop_for_doubts(error) || (!error.is_raised && error.hint.starts_with(kCureOfRewrite));
}

void settle_doubts(Environment& env, const catalog::Subscription& subscription,
                   const Wishes& wishes, const stream::TableSources& listed) {
  const ddl::Context context = ddl_context(env);
  ddl::Edit edit(context);
  const catalog::CatalogPtr newest = edit.catalog();
  const auto starts = stream::read_table_starts(env.transaction.newest_view(), subscription);
  stream::TableHistory history = stream::read_history(env.transaction.newest_view(), subscription);
  const stream::Doubts doubts = stream::read_doubts(env.transaction.newest_view(), subscription);
  // Returns those that are still published.
  const auto adopt = [&](const std::vector<ast::QualifiedName>& names) {
    std::vector<Oid> tables;
    for (const ast::QualifiedName& name : names) {
      const Oid table = edit.resolve_table(*newest, name).oid;
      if (listed.contains(table)) {
        stream::TableSource source = listed.at(table);
        source.basis = stream::TableSource::Basis::kKnown;
        adopt_source(env, subscription, tables.emplace_back(table), {source});
      } else if (starts.contains(table) || history.departures.contains(table) ||
                 doubts.contains(table)) {
        stream::write_table_start(env.transaction, subscription, table, {});
        stream::write_source(env.transaction, subscription, table, {});
        stream::write_doubt(env.transaction, subscription, table, "");
        keep_fingerprint(env, subscription, table, std::nullopt);
        history.departures.erase(table);
        edit.notice(R"(table "{}" is no longer published, and stays as it is)", name.name);
      } else {
        throw SqlError(sqlstate::kUndefinedObject, R"(table "{}" is not part of subscription "{}")",
                       name.name, subscription.name);
      }
    }
    return tables;
  };
  std::vector<ast::QualifiedName> kept = wishes.keep_rows;
  std::erase_if(kept, [&](const ast::QualifiedName& name) {
    const catalog::Table& table = edit.resolve_table(*newest, name);
    return listed.contains(table.oid) && doubts.contains(table.oid) &&
           is_from_proof(doubts.at(table.oid)) &&
           accept_difference(env, subscription, table, listed.at(table.oid));
  });
  adopt(kept);
  const std::vector<Oid> copied = adopt(wishes.copy_again);
  if (!copied.empty()) {
    copy_again(env, subscription, copied);
  }
  stream::write_history(env.transaction, subscription, history);
}

}  // namespace baton::sql::subscriptions
