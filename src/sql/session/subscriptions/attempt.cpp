#include "sql/session/subscriptions/attempt.h"

#include <absl/strings/escaping.h>
#include <spdlog/spdlog.h>

#include <ranges>

#include "catalog/shape_rows.h"
#include "sql/session/subscriptions/doubts.h"
#include "sql/session/subscriptions/first_copy.h"
#include "sql/session/subscriptions/list_change.h"
#include "sql/session/subscriptions/proof.h"
#include "sql/session/subscriptions/receiver.h"
#include "sql/session/subscriptions/standing.h"
#include "stream/remote_slot.h"
#include "stream/resent.h"
#include "stream/witness.h"

namespace baton::sql::subscriptions {
namespace {

constexpr Duration kFirstRetryPause = std::chrono::milliseconds(80);
constexpr int kMostRetryDoublings = 6;

// Waits for a transaction that is changing it.
std::optional<catalog::Subscription> settled_subscription(Engine& engine, Oid oid) {
  txn::Transaction transaction(engine.store);
  transaction.begin(txn::Isolation::kReadCommitted);
  transaction.lock_table(oid, txn::TableLock::kWrite);
  const catalog::CatalogPtr newest = engine.catalogs.committed(transaction.newest_view());
  transaction.commit();
  const catalog::Subscription* found = newest->find_subscription(oid);
  return found != nullptr ? std::optional(*found) : std::nullopt;
}

class FollowingAttempt {
 public:
  FollowingAttempt(Engine& engine, catalog::Subscription subscription)
      : session_(engine, std::move(subscription)) {}

  std::optional<Duration> run() try {
    session_.commit([&] { resume_standing(session_); });
    discard_unfinished_copies(session_);
    if (subscription_.is_enabled_in(env_.engine.store.identifier())) {
      follow();
    }
    return std::nullopt;
  } catch (const SqlError& error) {
    if (error.ends_session) {
      throw;
    }
    return report(error);
  } catch (const std::exception& error) {
    return report(SqlError(sqlstate::kInternalError, "{}", error.what()));
  }

 private:
  void follow() try {
    const auto route_after = [&](std::size_t hosts) {
      return stream::Publisher::route_to(subscription_.connection, subscription_.name, hosts);
    };
    const auto route =
        route_after(env_.engine.subscribers->status_of(subscription_.oid).hosts_passed_over);
    tries_later_host_ = route != route_after(0);
    stream::Publisher publisher(route);
    stream::TimelineWatch timeline(publisher);
    check_copies(publisher, check_slot(publisher));
    session_.begin();
    take_missing_fingerprints(env_, subscription_, publisher, Past::kUnwatched);
    session_.commit([] {});
    record_missing_sources(session_, publisher, starts_, sources_);
    judge_unawaited_change(session_, publisher, history_, progress_.passed);
    counter_ = "sync_error_count";
    copy_new_tables(session_, publisher, starts_, sources_, timeline);
    counter_ = "apply_error_count";
    stream::StreamFrom from = check_slot(publisher);
    reopen_changed_tables(session_, publisher);
    require_no_doubts();
    SourceWatch sources = watch_sources(publisher);
    sources.start(publisher);
    stream::Progress start = progress_;
    if (const Lsn copied = end_of_refused_backlog(); copied > progress_.passed) {
      start.applied = copied;
      from = stream::StreamFrom::kAfterLastApplied;
    }
    stream::start_stream(publisher, subscription_, start, from);
    is_streaming_ = true;
    if (from == stream::StreamFrom::kBeforeLastApplied) {
      relations_ = stream::pass_resent(publisher, subscription_, progress_);
    }
    apply(publisher, timeline, sources);
  } catch (const Doubted& doubted) {
    env_.block.fail();
    session_.commit([&] {
      for (const auto& [table, reason] : doubted.doubts) {
        doubt_table(env_, subscription_, table, reason);
      }
    });
    is_streaming_ = true;  // No other host would do better.
    throw stop_for(doubted.doubts, *env_.catalogs.newest_catalog(), subscription_);
  } catch (const stream::LostCommits&) {
    session_.change_progress(
        [](stream::Progress& progress) { progress.timeline = stream::Progress::kPartedTimeline; });
    throw;
  }

  void apply(stream::Publisher& publisher, stream::TimelineWatch& timeline, SourceWatch& sources) {
    is_applying_ = true;
    session_.describe("applying changes");
    Applier applier(session_, progress_, starts_, sources, history_, hold_, &timeline);
    for (const auto& [oid, relation] : relations_) {
      applier.take(relation);
    }
    try {
      receive_changes(session_, publisher, applier);
    } catch (const SqlError& error) {
      if (!error.ends_session) {
        const Lsn unfinished = applier.give_up();
        failed_commit_ = may_pass_by_itself(error) ? Lsn{} : unfinished;
      }
      throw;
    }
  }

  SourceWatch watch_sources(stream::Publisher& publisher) {
    session_.begin();
    take_missing_fingerprints(env_, subscription_, publisher, Past::kVouchedFor);
    Fingerprints fingerprints;
    session_.commit([&] {
      const txn::View view = env_.transaction.newest_view();
      sources_ = stream::read_sources(view, subscription_);
      fingerprints = find_fingerprints(env_.engine, view, subscription_);
    });
    return SourceWatch(session_, sources_, std::move(fingerprints), doubts_, starts_);
  }

  void require_no_doubts() {
    catalog::CatalogPtr newest;
    session_.commit([&] {
      newest = env_.catalogs.newest_catalog();
      doubts_ = find_doubts(env_.transaction.newest_view(), *newest, subscription_);
    });
    const Status status = env_.engine.subscribers->status_of(subscription_.oid);
    session_.update_status([&](Status& own) { own.has_met_doubts &= !doubts_.empty(); });
    hold_ = {status.held_at, status.held_at != Lsn{} && !status.is_held_for_proof};
    if (!doubts_.empty() && !hold_.passes_stops) {
      is_streaming_ = true;  // No other host would do better.
      throw stop_for(doubts_, *newest, subscription_);
    }
  }

  // Its commit also waits until what it has read is saved.
  stream::StreamFrom check_slot(stream::Publisher& publisher) {
    session_.commit([&] {
      const txn::View view = env_.transaction.newest_view();
      progress_ = stream::read_progress(view, subscription_);
      starts_ = stream::read_table_starts(view, subscription_);
      sources_ = stream::read_sources(view, subscription_);
      history_ = stream::read_history(env_.transaction.newest_view(), subscription_);
      env_.transaction.depend_on(view.position());
    });
    const log::Numbering& numbering = env_.engine.store.log().numbering();
    stream::require_fresh_naming(progress_, starts_, numbering.number_of(numbering.last_loss()));
    const stream::Progress stored = progress_;
    const stream::TableStarts stored_starts = starts_;
    const stream::StreamFrom from =
        stream::require_continuity(publisher, subscription_, progress_, starts_);
    if (progress_ == stored) {
      return from;
    }
    session_.commit([&] {
      stream::write_progress(env_.transaction, subscription_, progress_);
      // The operator has vouched for the copies, or else the timeline's history has.
      if (stored.passed == Lsn{} || stored.timeline != progress_.timeline) {
        history_.witness = {};
        stream::write_history(env_.transaction, subscription_, history_);
      }
      for (const auto& [table, start] : starts_) {
        if (start != stored_starts.at(table)) {
          stream::write_table_start(env_.transaction, subscription_, table, start);
        }
      }
    });
    return from;
  }

  // A publisher refuses changes that are older than their publication. Once every table has been
  // copied since, none of them is needed. Zero if it has refused nothing.
  Lsn end_of_refused_backlog() const {
    const bool is_refused =
        env_.engine.subscribers->status_of(subscription_.oid).is_backlog_refused;
    return is_refused && !starts_.empty() ? std::ranges::min(starts_ | std::views::values) : Lsn{};
  }

  // This may read a long backlog, so it is done once for each start of the publisher.
  void check_copies(stream::Publisher& publisher, stream::StreamFrom from) {
    Lsn copied{};
    for (const auto& [table, start] : starts_) {
      copied = std::max(copied, start);
    }
    if (history_.witness < copied) {
      return;
    }
    const Lsn confirmed = stream::confirmed_position(publisher, subscription_.slot);
    const std::string started = stream::start_time_of(publisher);
    if (confirmed >= copied ||
        started == env_.engine.subscribers->status_of(subscription_.oid).witnessed_start) {
      return;
    }
    const stream::Witness witness =
        stream::find_witness(publisher, subscription_, copied, history_);
    // A later transaction that comes again as it was shows the same.
    const bool gets_later_one =
        from == stream::StreamFrom::kBeforeLastApplied && progress_.applied > copied;
    if (witness == stream::Witness::kFound) {
      session_.update_status([&](Status& status) { status.witnessed_start = started; });
    } else if (witness == stream::Witness::kUnknown && !gets_later_one) {
      doubt_copies_after(confirmed, started);
    }
  }

  void doubt_copies_after(Lsn confirmed, const std::string& started) {
    session_.commit([&] {
      for (const auto& [table, start] : starts_) {
        if (start > confirmed) {
          doubt_table(env_, subscription_, table,
                      "the publisher has restarted, and cannot show that it has what was copied");
        }
      }
      history_.fingerprint = stream::fingerprint_of_start(started);
      stream::write_history(env_.transaction, subscription_, history_);
    });
  }

  // The log gets each error once, and without its detail or inner context, which may show a row.
  std::optional<Duration> report(const SqlError& error) {
    env_.block.fail();
    if (error.state == sqlstate::kObjectInUse && !is_applying_ &&
        Clock::now() < env_.engine.subscribers->status_of(subscription_.oid).awaits_slot_until) {
      return kFirstRetryPause;
    }
    // A later host may be one that could never serve, so its errors are not final.
    const bool blames_host = !is_streaming_ && (tries_later_host_ || may_pass_by_itself(error));
    bool is_repeated = false;
    bool is_known_doubt = false;
    int earlier_failures = 0;
    session_.update_status([&](Status& status) {
      is_repeated = status.error && status.error->message == error.message &&
                    status.failed_commit == failed_commit_;
      is_known_doubt = is_stop_for_doubts(error) && (std::exchange(status.has_met_doubts, true) ||
                                                     status.was_stopped.value_or(false));
      status.was_stopped = false;
      status.error = error;
      status.failed_revision = subscription_.revision;
      status.is_backlog_refused = is_streaming_ && error.state == sqlstate::kUndefinedObject;
      status.failed_commit = failed_commit_;
      status.failed_at = types::current_timestamp();
      earlier_failures = status.failures_in_a_row;
      status.failures_in_a_row = std::min(earlier_failures + 1, kMostRetryDoublings);
      ++status.counts[counter_];
      status.hosts_passed_over += blames_host ? 1 : 0;
    });
    if (!is_repeated) {
      std::string line = error.message;
      line += error.context.empty() ? ""
                                    : "; in " + error.context.substr(error.context.rfind('\n') + 1);
      line += failed_commit_ == Lsn{} ? "" : "; finished at " + to_text(failed_commit_);
      std::ranges::replace_if(line, [](unsigned char c) { return c < ' '; }, ' ');
      spdlog::error("subscription \"{}\" has stopped: {}",
                    absl::Utf8SafeCEscape(subscription_.name), line);
    }
    // The comparison that would lift a doubt needs it enabled.
    const bool disables = subscription_.disable_on_error && !blames_host && !is_known_doubt &&
                          !may_pass_by_itself(error);
    if (disables || !error.is_cancel()) {  // That may have been of a wait for this very lock.
      session_.commit([&] {
        keep_standing(session_);
        if (disables) {
          disable();
        }
      });
    }
    return kFirstRetryPause * (1 << earlier_failures);  // Even then, to discard an unfinished copy.
  }

  void disable() {
    catalog::Subscription disabled =
        *env_.catalogs.newest_catalog()->find_subscription(subscription_.oid);
    disabled.enabled = false;
    catalog::write_shape(env_.catalogs, disabled);
  }

  SubscriberSession session_;
  Environment& env_ = session_.env();
  const catalog::Subscription& subscription_ = session_.subscription();
  stream::Progress progress_;
  stream::TableStarts starts_;
  stream::TableHistory history_;
  stream::TableSources sources_;
  stream::Doubts doubts_;
  Hold hold_;
  bool tries_later_host_ = false;
  bool is_streaming_ = false;
  bool is_applying_ = false;
  stream::DescribedRelations relations_;
  std::string_view counter_ = "apply_error_count";
  Lsn failed_commit_{};
};

}  // namespace

std::optional<Duration> attempt_to_follow(Engine& engine, Oid oid) {
  std::optional<catalog::Subscription> subscription = settled_subscription(engine, oid);
  if (!subscription) {
    engine.subscribers->forget(oid);
    return std::nullopt;
  }
  return FollowingAttempt(engine, std::move(*subscription)).run();
}

}  // namespace baton::sql::subscriptions
