#include "sql/session/subscriptions/list_change.h"

#include "catalog/partitions.h"
#include "sql/ddl/edit.h"
#include "sql/session/commands/commands.h"
#include "sql/session/subscriptions/doubts.h"
#include "stream/remote_hosts.h"
#include "stream/remote_tables.h"

namespace baton::sql::subscriptions {
namespace {

constexpr std::string_view kGivenUpTooEarly =
    "a publication was given up before the subscription had caught up";

}  // namespace

ListChange::ListChange(Environment& env, catalog::Subscription changed)
    : env_(env), subscription_(std::move(changed)) {
  const stream::TableStarts starts =
      stream::read_table_starts(env_.transaction.newest_view(), subscription_);
  if (starts.empty() || subscription_.slot.empty()) {
    return;
  }
  const stream::Progress progress =
      stream::read_progress(env_.transaction.newest_view(), subscription_);
  std::optional<stream::Publisher> publisher;
  stream::connect_to_newest(subscription_, progress, publisher);
  list_tables(*publisher);
  prove_by_slot(*publisher);
  if (!is_enabled() || std::ranges::none_of(listed_, [&](const auto& each) {
        return needs_proof(each.first, starts);
      })) {
    return;
  }
  // A transaction may hold locks that the stream needs.
  env_.block.require_alone("ALTER SUBSCRIPTION that waits for the subscription to catch up");
  if (await_stream(stream::position_after_earlier_writers(*publisher))) {
    for (const auto& [table, remote] : listed_) {
      proven_.insert(table);
    }
  } else {
    prove_by_slot(*publisher);  // It may have got far enough.
  }
}

// One side may have renamed a table, and the other not yet.
void ListChange::list_tables(stream::Publisher& publisher) {
  const auto remotes = stream::list_remote_tables(publisher, subscription_.publications);
  const catalog::CatalogPtr newest = env_.catalogs.newest_catalog();
  std::map<std::uint64_t, Oid> fed;
  for (const auto& [table, source] :
       stream::read_sources(env_.transaction.newest_view(), subscription_)) {
    fed.emplace(source.remote, table);
  }
  for (const stream::RemoteTable& remote : remotes) {
    if (const auto own = fed.find(remote.oid); own != fed.end()) {
      listed_[own->second] = remote.oid;
    }
    if (const catalog::Table* named = newest->find_relation(remote.schema, remote.name, {}).table) {
      listed_.emplace(named->oid, remote.oid);
    }
  }
}

void ListChange::prove_by_slot(stream::Publisher& publisher) {
  const std::set<std::uint64_t> older = stream::tables_older_than_slot(publisher, subscription_);
  for (const auto& [table, remote] : listed_) {
    if (older.contains(remote)) {
      proven_.insert(table);
    }
  }
}

// Its rows may have come under a parent's name, or under its partitions'.
bool ListChange::needs_proof(Oid table, const stream::TableStarts& earlier) const {
  const catalog::CatalogPtr newest = env_.catalogs.newest_catalog();
  const catalog::Table* shape = newest->find_table(table);
  const auto has_come = [&](const catalog::Table* relative) {
    const auto start = earlier.find(relative->oid);
    return start != earlier.end() && start->second != stream::kAwaitsCopy;
  };
  return shape != nullptr && !proven_.contains(table) &&
         (std::ranges::any_of(catalog::family_of(*newest, *shape), has_come) ||
          std::ranges::any_of(catalog::lineage_of(*newest, *shape), has_come));
}

bool ListChange::is_enabled() const {
  return env_.catalogs.newest_catalog()
      ->find_subscription(subscription_.oid)
      ->is_enabled_in(env_.engine.store.identifier());
}

// A doubt costs a copy, so an error counts only if it is new, and every host has had a try. One
// that may pass by itself, and does not, fails the statement instead.
bool ListChange::await_stream(Lsn position) {
  constexpr std::size_t kMostPassingFailures = 6;
  const std::size_t hosts = stream::routes_to_each_host(subscription_).size();
  Subscribers& subscribers = *env_.engine.subscribers;
  const Status first = subscribers.status_of(subscription_.oid);
  if (first.error) {
    subscribers.restart(subscription_.oid);
  }
  std::int64_t failed_at = first.failed_at;
  std::size_t passing = 0;
  std::size_t lasting = 0;
  for (Lsn reached{};;
       runtime::sleep_for(std::chrono::milliseconds(20), runtime::Interruptible::kYes)) {
    const Status status = subscribers.status_of(subscription_.oid);
    const Lsn passed = stream::read_progress(env_.transaction.newest_view(), subscription_).passed;
    if (passed >= position || !is_enabled() || lasting > hosts) {
      return passed >= position;
    }
    if (std::exchange(reached, passed) != passed) {
      passing = lasting = 0;
    }
    if (!status.error || std::exchange(failed_at, status.failed_at) == status.failed_at) {
      continue;
    }
    if (!may_pass_by_itself(*status.error)) {
      ++lasting;
      subscribers.restart(subscription_.oid);
    } else if (++passing > kMostPassingFailures) {
      throw SqlError(sqlstate::kObjectNotInPrerequisiteState,
                     "subscription \"{}\" cannot catch up: {}", subscription_.name,
                     status.error->message)
          .with_hint("Try again, or disable it first and then copy its tables again.");
    }
  }
}

void ListChange::finish(const stream::TableStarts& earlier, const Wishes& wishes) {
  if (subscription_.slot.empty()) {  // Whoever names one vouches for it.
    return;
  }
  const ddl::Context context = ddl_context(env_);
  ddl::Edit edit(context);
  const catalog::CatalogPtr newest = edit.catalog();
  for (const ast::QualifiedName& name : wishes.keep_rows) {
    proven_.insert(edit.resolve_table(*newest, name).oid);
  }
  stream::Doubts doubts;
  for (const auto& [table, start] :
       stream::read_table_starts(env_.transaction.newest_view(), subscription_)) {
    if (start == stream::kAwaitsCopy || !needs_proof(table, earlier)) {
      continue;
    }
    if (wishes.refresh || listed_.contains(table)) {
      doubt_table(env_, subscription_, table, kGivenUpTooEarly);
      doubts.emplace(table, kGivenUpTooEarly);
    } else {
      take_out(table, start);
    }
  }
  if (!doubts.empty()) {
    SqlError warning = stop_for(doubts, *newest, subscription_);
    warning.state = sqlstate::kWarning;
    env_.warn(warning);
  }
}

// A change from after the last refresh then stops the subscription, as one to any new table does.
void ListChange::take_out(Oid table, Lsn start) {
  stream::TableHistory history =
      stream::read_history(env_.transaction.newest_view(), subscription_);
  history.departures[table] = {
      start, stream::read_progress(env_.transaction.newest_view(), subscription_).listed};
  stream::write_history(env_.transaction, subscription_, history);
  stream::write_table_start(env_.transaction, subscription_, table, {});
}

void judge_unawaited_change(SubscriberSession& session, stream::Publisher& publisher,
                            stream::TableHistory history, Lsn passed) {
  if (std::exchange(history.given_up, {}).empty()) {
    return;
  }
  Environment& env = session.env();
  const catalog::Subscription& subscription = session.subscription();
  const Lsn given_up_at = std::exchange(history.given_up_at, {});
  const std::set<std::uint64_t> older = stream::tables_older_than_slot(publisher, subscription);
  session.commit([&] {
    const auto sources = stream::read_sources(env.transaction.newest_view(), subscription);
    for (const auto& [table, start] :
         stream::read_table_starts(env.transaction.newest_view(), subscription)) {
      const bool is_past = given_up_at != Lsn{} && given_up_at <= std::max(passed, start);
      const bool is_older = sources.contains(table) && older.contains(sources.at(table).remote);
      if (start != stream::kAwaitsCopy && !is_past && !is_older) {
        doubt_table(env, subscription, table, kGivenUpTooEarly);
      }
    }
    stream::write_history(env.transaction, subscription, history);
  });
}

}  // namespace baton::sql::subscriptions
