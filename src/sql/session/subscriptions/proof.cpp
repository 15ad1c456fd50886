#include "sql/session/subscriptions/proof.h"

#include <absl/strings/escaping.h>
#include <spdlog/spdlog.h>

#include "catalog/partitions.h"
#include "sql/session/subscriptions/comparison.h"
#include "sql/session/subscriptions/counterparts.h"
#include "sql/session/subscriptions/doubts.h"
#include "sql/session/subscriptions/fingerprint_format.h"

namespace baton::sql::subscriptions {
namespace {

// From a change here to the same one there, when they are a migration's steps.
constexpr Duration kLongestWaitForSecondStep = std::chrono::seconds(10);
constexpr Duration kPauseBetweenLooks = std::chrono::milliseconds(100);
constexpr Duration kPauseAfterFailedProof = std::chrono::seconds(1);

// In the reason for a doubt that a proof has raised.
constexpr std::string_view kByProof = ", and a comparison ";

// Differs if the table's definition has changed on either side.
std::string definitions_of(const stream::SourceLook& look, const catalog::Catalog& catalog,
                           const catalog::Table& table, Oid remote) {
  std::string text;
  for (const catalog::Table* member : catalog::family_of(catalog, table)) {
    text += fmt::format("{} {} {} ", member->schema, member->name, raw(member->tree));
  }
  for (const catalog::ColumnPosition position : table.live_columns()) {
    text +=
        fmt::format("{} {} ", table.columns[position].name, table.columns[position].type.typmod);
  }
  if (std::optional<Fingerprint> both = origin_at(look, catalog, table, {remote}).fingerprint) {
    both->since = {};
    text += encode_fingerprint(*std::move(both), true);
  }
  return text;
}

class Proof {
 public:
  Proof(Engine& engine, const catalog::Subscription& subscription)
      : session_(engine, subscription) {}

  void run() {
    session_.describe("comparing");
    find_unproven();
    if (sources_.empty()) {
      return;
    }
    publisher_.emplace(route_for(env_.engine, subscription_));
    look_ = look_now(*publisher_, subscription_.publications, sources_);
    std::set<Oid> tables;
    for (const auto& [table, source] : sources_) {
      tables.insert(table);
    }
    // One that cannot be read must not be taken for another.
    if (!compare(tables)) {
      for (const Oid table : tables) {
        compare({table});
      }
    }
  }

 private:
  void find_unproven() {
    session_.commit([&] {
      const txn::View view = env_.transaction.newest_view();
      const catalog::CatalogPtr newest = env_.catalogs.newest_catalog();
      if (!find_doubts(view, *newest, subscription_).empty()) {
        return;
      }
      fingerprints_ = find_fingerprints(env_.engine, view, subscription_);
      sources_ = stream::read_sources(view, subscription_);
      std::erase_if(sources_, [&](const auto& each) {
        const auto found = fingerprints_.find(each.first);
        return found == fingerprints_.end() || newest->find_table(each.first) == nullptr ||
               reason_to_prove(found->second, *newest).empty();
      });
    });
  }

  // Whether a change here has been followed by one there, so that a difference may have gone.
  bool gets_second_step(const catalog::Table& table, const catalog::Catalog& compared) {
    if (!is_own_change(reason_to_prove(fingerprints_.at(table.oid), compared))) {
      return false;
    }
    const Oid remote = sources_.at(table.oid).remote;
    for (const std::string before = definitions_of(look_, compared, table, remote);;
         runtime::sleep_for(kPauseBetweenLooks, runtime::Interruptible::kYes)) {
      if (definitions_of(look_now(*publisher_, subscription_.publications, sources_), compared,
                         table, remote) != before) {
        return true;
      }
      if (Clock::now() > awaits_second_steps_until_) {
        return false;
      }
    }
  }

  // False if one of several tables cannot be read.
  bool compare(const std::set<Oid>& tables) {
    session_.update_status([&](Status& status) { status.being_proved = tables; });
    Comparison comparison(env_.engine, subscription_, Comparison::Purpose::kProof);
    std::set<Oid> wanted = env_.engine.subscribers->status_of(subscription_.oid).being_proved;
    std::map<Oid, std::string> findings;
    try {
      const auto verdicts = comparison.run([&](Oid table) { return wanted.contains(table); });
      for (const Oid table : wanted) {
        if (const auto found = verdicts.find(table); found == verdicts.end()) {
          findings[table] = "finds no published table of its name";
        } else if (!found->second.was_rewritten) {
          findings[table] = found->second.is_equal ? "" : "has found other rows";
        }
      }
    } catch (const SqlError& error) {
      if (error.ends_session || may_pass_by_itself(error)) {
        throw;
      }
      if (tables.size() > 1) {
        return false;
      }
      // The message of a data error may quote a row, and a reason goes to the log.
      findings[*tables.begin()] =
          fmt::format("has failed with {}", error.state.code.starts_with("22") || error.is_raised
                                                ? std::string(error.state.code)
                                                : error.message);
    }
    std::erase_if(findings, [&](const auto& each) {
      const catalog::Table* table = comparison.catalog().find_table(each.first);
      return table == nullptr ||
             (!each.second.empty() && gets_second_step(*table, comparison.catalog()));
    });
    conclude(findings, comparison.catalog());
    return true;
  }

  // A finding is empty for a table that is equal. The attempt has its own copy of each fingerprint,
  // so it starts again.
  void conclude(const std::map<Oid, std::string>& findings, const catalog::Catalog& compared) {
    if (findings.empty()) {
      return;
    }
    session_.begin();
    env_.transaction.lock_table(subscription_.oid, txn::TableLock::kExclusive);
    session_.commit([&] {
      const txn::View view = env_.transaction.newest_view();
      const Status status = env_.engine.subscribers->status_of(subscription_.oid);
      const stream::Doubts doubts = stream::read_doubts(view, subscription_);
      Fingerprints now = find_fingerprints(env_.engine, view, subscription_);
      for (const auto& [table, finding] : findings) {
        if (!status.being_proved.contains(table) || doubts.contains(table) ||
            !now.contains(table)) {
          continue;
        }
        finding.empty() ? prove(compared.table(table), now.at(table), compared)
                        : stop(compared.table(table), now.at(table), compared, finding);
      }
      env_.engine.subscribers->restart_quietly(subscription_.oid);
    });
  }

  void prove(const catalog::Table& table, Fingerprint& fingerprint,
             const catalog::Catalog& compared) {
    accept_as_proven(fingerprint, fingerprints_.at(table.oid), compared, table);
    keep_fingerprint(env_, subscription_, table.oid, fingerprint);
  }

  void stop(const catalog::Table& table, Fingerprint& fingerprint, const catalog::Catalog& compared,
            const std::string& finding) {
    fingerprint.unprove(reason_to_prove(fingerprint, compared));
    if (fingerprint.unproven.empty()) {  // The operator's comparison came between.
      return;
    }
    keep_fingerprint(env_, subscription_, table.oid, fingerprint);
    doubt_table(env_, subscription_, table.oid,
                fmt::format("{}{}{}", fingerprint.unproven, kByProof, finding));
    session_.update_status([&](Status& status) {
      status.compared_as[table.oid] =
          definitions_of(look_, compared, table, sources_.at(table.oid).remote);
    });
  }

  SubscriberSession session_;
  Environment& env_ = session_.env();
  const catalog::Subscription& subscription_ = session_.subscription();
  const Deadline awaits_second_steps_until_ = after(kLongestWaitForSecondStep);
  std::optional<stream::Publisher> publisher_;
  Fingerprints fingerprints_;
  stream::TableSources sources_;  // Of the unproven tables.
  stream::SourceLook look_;       // From before their snapshots.
};

void prove_once(Engine& engine, Oid oid) {
  txn::Transaction transaction(engine.store);
  const catalog::CatalogPtr newest = engine.catalogs.committed(transaction.newest_view());
  const catalog::Subscription* subscription = newest->find_subscription(oid);
  try {
    if (subscription != nullptr) {
      Proof(engine, *subscription).run();
    }
  } catch (const SqlError& error) {
    if (error.ends_session) {
      throw;
    }
    bool is_new = false;
    engine.subscribers->update(oid, [&](Status& status) {
      is_new = std::exchange(status.proof_failure, error.message) != error.message;
    });
    if (is_new) {
      spdlog::warn("subscription \"{}\" has yet to compare its tables: {}",
                   absl::Utf8SafeCEscape(subscription->name), absl::Utf8SafeCEscape(error.message));
    }
    runtime::sleep_for(kPauseAfterFailedProof, runtime::Interruptible::kYes);
  }
}

}  // namespace

std::string reason_to_prove(const Fingerprint& fingerprint, const catalog::Catalog& catalog) {
  if (!fingerprint.unproven.empty()) {
    return fingerprint.unproven;
  }
  for (const auto& [oid, known] : fingerprint.partitions) {
    if (has_left_here(catalog, oid, known)) {
      return left_here(known);
    }
  }
  return find_rewritten_here(fingerprint, catalog);
}

bool is_from_proof(const std::string& reason) { return reason.find(kByProof) != std::string::npos; }

void accept_as_proven(Fingerprint& fingerprint, const Fingerprint& earlier,
                      const catalog::Catalog& catalog, const catalog::Table& table) {
  const std::vector<const catalog::Table*> family = catalog::family_of(catalog, table);
  std::erase_if(fingerprint.partitions, [&](const auto& each) {
    return earlier.partitions.contains(each.first) &&
           std::ranges::count(family, each.first, &catalog::Table::oid) == 0;
  });
  fingerprint.unproven.clear();
}

void void_proof(SubscriberSession& session, Oid table) {
  bool is_in_vain = false;
  session.update_status([&](Status& status) {
    is_in_vain = status.being_proved.erase(table) != 0 && status.being_proved.empty() &&
                 status.held_at == Lsn{};
  });
  if (is_in_vain) {
    session.env().engine.subscribers->cancel_proof(session.subscription().oid);
  }
}

void prove_tables(Engine& engine, Oid subscription) try {
  prove_once(engine, subscription);
} catch (const std::exception& error) {
  spdlog::debug("a subscription's comparison has ended: {}", error.what());
}

void reopen_changed_tables(SubscriberSession& session, stream::Publisher& publisher) {
  Environment& env = session.env();
  const catalog::Subscription& subscription = session.subscription();
  catalog::CatalogPtr newest;
  stream::TableSources stopped;
  session.commit([&] {
    const txn::View view = env.transaction.newest_view();
    newest = env.catalogs.newest_catalog();
    for (const auto& [table, reason] : find_doubts(view, *newest, subscription)) {
      if (is_from_proof(reason) &&
          find_fingerprints(env.engine, view, subscription).contains(table) &&
          stream::read_table_starts(view, subscription).contains(table)) {
        stopped.insert(stream::read_sources(view, subscription).extract(table));
      }
    }
  });
  // The operator's comparison is about to lift them or not.
  if (stopped.empty() || env.engine.subscribers->status_of(subscription.oid).held_at != Lsn{}) {
    return;
  }
  const stream::SourceLook look = look_now(publisher, subscription.publications, stopped);
  session.commit([&] {
    for (const auto& [table, source] : stopped) {
      const std::string now = definitions_of(look, *newest, newest->table(table), source.remote);
      bool has_changed = false;
      session.update_status([&, oid = table](Status& status) {
        has_changed = status.compared_as.try_emplace(oid, now).first->second != now;
      });
      if (has_changed) {
        doubt_table(env, subscription, table, "");
      }
    }
  });
}

}  // namespace baton::sql::subscriptions
