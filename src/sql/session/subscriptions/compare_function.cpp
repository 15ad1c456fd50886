#include "sql/session/subscriptions/compare_function.h"

#include "sql/session/subscriptions/comparison.h"
#include "sql/session/subscriptions/doubts.h"
#include "sql/session/subscriptions/subscriber_session.h"
#include "types/row_list.h"

namespace baton::sql::subscriptions {
namespace {

// Unless another comparison has taken the subscription further meanwhile.
void lift_doubts(Engine& engine, const catalog::Subscription& subscription,
                 const Comparison& comparison, const std::map<Oid, Comparison::Verdict>& verdicts) {
  const stream::Doubts doubts = find_doubts(comparison.view(), comparison.catalog(), subscription);
  if (doubts.empty()) {
    return;
  }
  const Lsn applied = stream::read_progress(comparison.view(), subscription).applied;
  SubscriberSession session(engine, subscription);
  txn::Transaction& transaction = session.env().transaction;
  session.begin();
  transaction.lock_table(subscription.oid, txn::TableLock::kExclusive);
  session.commit([&] {
    if (stream::read_progress(transaction.newest_view(), subscription).applied != applied) {
      return;
    }
    for (const auto& [oid, each] : verdicts) {
      if (doubts.contains(oid) && !each.was_rewritten && each.is_equal) {
        adopt_source(session.env(), subscription, oid, each.origin);
      }
    }
    engine.subscribers->restart_quietly(subscription.oid);
  });
}

void add_verdict_row(Oid table, const Comparison::Verdict* verdict, types::RowList& rows) {
  using types::Value;
  rows.add(Value::of_int(table));
  rows.add(verdict != nullptr ? Value::of_int(verdict->their_rows) : Value::null());
  rows.add(verdict != nullptr ? Value::of_int(verdict->our_rows) : Value::null());
  rows.add(Value::of_bool(verdict != nullptr && verdict->is_equal));
}

// Each round has fewer tables to read, and so less time for one to be truncated before its turn.
void compare_in_rounds(Engine& engine, const catalog::Subscription& subscription,
                       types::RowList& rows) {
  constexpr int kMostRounds = 10;
  std::set<Oid> done;
  for (int round = 1;; ++round) {
    Comparison comparison(engine, subscription, Comparison::Purpose::kOperator);
    const auto verdicts = comparison.run([&](Oid table) { return !done.contains(table); });
    const stream::RemoteTable* left = nullptr;
    for (const auto& [table, verdict] : verdicts) {
      if (verdict.was_rewritten) {
        left = &verdict.remote;
      } else {
        add_verdict_row(*done.insert(table).first, &verdict, rows);
      }
    }
    for (const auto& [table, start] : stream::read_table_starts(comparison.view(), subscription)) {
      if (!verdicts.contains(table) && comparison.catalog().find_table(table) != nullptr &&
          done.insert(table).second) {
        add_verdict_row(table, nullptr, rows);  // It is no longer published.
      }
    }
    lift_doubts(engine, subscription, comparison, verdicts);
    if (left == nullptr) {
      return;
    }
    if (round == kMostRounds) {
      throw stream::TableRewritten(*left);
    }
  }
}

void compare_subscription(Environment& env, std::string_view name, types::RowList& rows) {
  env.require_superuser("compare a subscription");
  env.block.require_writable("baton_compare_subscription()");
  env.block.require_alone("baton_compare_subscription()");  // It might wait for its own locks.
  const catalog::CatalogPtr newest = env.catalogs.newest_catalog();
  for (const catalog::Subscription& subscription : newest->subscriptions()) {
    if (subscription.name == name) {
      return compare_in_rounds(env.engine, subscription, rows);
    }
  }
  throw SqlError(sqlstate::kUndefinedObject, "subscription \"{}\" does not exist", name);
}

}  // namespace

void add_comparison_function(types::Registry& registry) {
  using enum types::TypeId;
  registry
      .set_function("baton_compare_subscription", {kName}, kRecord,
                    types::list_opener([](types::Row row, types::RowList& rows) {
                      compare_subscription(env_of(row.call), row[0].as_bytes(), rows);
                    }))
      .with_columns({{"relation", kRegClass},
                     {"publisher_rows", kInt8},
                     {"subscriber_rows", kInt8},
                     {"is_equal", kBool}})
      .varying();
}

}  // namespace baton::sql::subscriptions
