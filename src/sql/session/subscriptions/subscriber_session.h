// The session in which one task writes for a subscription.
//
// Invariant: every commit first takes the subscription's lock, and finds it unaltered. So nothing
// is applied under old settings once an ALTER has returned, and an ALTER waits for no long
// transaction.
#pragma once

#include "sql/session/environment.h"
#include "sql/session/no_client.h"
#include "sql/session/subscriptions/subscribers.h"
#include "stream/progress.h"

namespace baton::sql::subscriptions {

class SubscriberSession {
 public:
  SubscriberSession(Engine& engine, catalog::Subscription subscription);
  SubscriberSession(const SubscriberSession&) = delete;
  SubscriberSession& operator=(const SubscriberSession&) = delete;
  ~SubscriberSession();

  Environment& env() { return env_; }
  const catalog::Subscription& subscription() const { return subscription_; }
  void update_status(absl::FunctionRef<void(Status&)> change);
  // What pg_stat_activity and pg_stat_subscription show.
  void describe(const std::string& work, Oid copied_table = catalog::kNoOid);

  // Starts a transaction, unless one is open.
  void begin();
  // Call before changing rows, so that change streams can tell that they came from elsewhere.
  void mark_origin(const catalog::Catalog& catalog);
  // The table's triggers, defaults and checks get its owner's rights, and leave nothing behind for
  // those of the next table. Planning can run them too, and so can parsing, for a domain's check.
  void work_on(Oid table, absl::FunctionRef<void()> work);
  // For reading a publisher's values, which may be done only inside that.
  const types::Context& parsing() const;
  // `record` runs last, under the lock, and may write the subscription's progress. If this
  // throws, the transaction is over: no part of it is left for a later commit.
  void commit(absl::FunctionRef<void()> record);
  // Commits a change to the stored progress.
  void change_progress(absl::FunctionRef<void(stream::Progress&)> change);

  // The table that takes a publisher's rows. Throws if there is none.
  static const catalog::Table& find_target(const catalog::Catalog& catalog, std::string_view schema,
                                           std::string_view name);

 private:
  const catalog::Subscription subscription_;
  const std::int32_t pid_;
  NoClient client_;
  Environment env_;
  bool has_origin_ = false;
  bool is_at_work_ = false;
};

SqlError subscription_changed();
// 55000. The publisher's table of that name is not the one that its rows came from.
SqlError table_was_replaced(const catalog::Catalog& catalog, const catalog::Table& table);
// A lost connection, a deadlock, a lack of room, a shutdown, or a slot that is still in use.
bool may_pass_by_itself(const SqlError& error);

// The catalog as a subscriber writes to this table by it: with no foreign keys, whose actions come
// as changes of their own, and only those row triggers that are enabled for replicas.
catalog::CatalogPtr for_replica_writes(catalog::CatalogPtr catalog, Oid table);

// Whether writing a row may do more than that, by a trigger, default or check, also of a column's
// type. The catalog is from for_replica_writes(). It does not look at partitions.
bool may_write_elsewhere(const catalog::Catalog& catalog, catalog::Table table);

// Empties the tables, with their partitions, unless they have been dropped.
void truncate_as_replica(Environment& env, std::vector<Oid> tables,
                         const ast::Truncate& options = {});

}  // namespace baton::sql::subscriptions
