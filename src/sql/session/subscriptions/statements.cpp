// CREATE, ALTER and DROP SUBSCRIPTION.
#include <absl/strings/ascii.h>

#include "catalog/change_recorder.h"
#include "catalog/shape_rows.h"
#include "sql/ddl/ownership.h"
#include "sql/ddl/table_data.h"
#include "sql/session/commands/commands.h"
#include "sql/session/routines/event_triggers.h"
#include "sql/session/subscriptions/copy_guard.h"
#include "sql/session/subscriptions/doubts.h"
#include "sql/session/subscriptions/first_copy.h"
#include "sql/session/subscriptions/formulas.h"
#include "sql/session/subscriptions/list_change.h"
#include "sql/session/subscriptions/options.h"
#include "sql/session/subscriptions/shared_rows.h"
#include "sql/session/subscriptions/subscriber_session.h"
#include "stream/remote_hosts.h"
#include "stream/remote_tables.h"

namespace baton::sql {
namespace subscriptions {
namespace {

using Command = ast::SubscriptionCommand;

constexpr std::size_t kMostSubscriptions = 100;
constexpr std::string_view kRefreshing = "ALTER SUBSCRIPTION with refresh";

class SubscriptionEditor {
 public:
  SubscriptionEditor(Environment& env, const Command& command) : env_(env), command_(command) {}

  void run() {
    if (command_.kind == Command::Kind::kCreate) {
      create();
    } else if (!lock()) {
      return edit_.skip_or_throw(command_.if_exists,
                                 SqlError(sqlstate::kUndefinedObject,
                                          "subscription \"{}\" does not exist", command_.name));
    } else if (command_.kind == Command::Kind::kDrop) {
      drop();
    } else {
      alter();
    }
    env_.engine.subscribers->cancel_proof(subscription_.oid);
    if (command_.kind != Command::Kind::kDrop) {
      ++subscription_.revision;
      catalog::write_shape(env_.catalogs, subscription_);
      env_.engine.subscribers->restart(subscription_.oid);
    }
  }

  bool used_publisher() const { return publisher_.has_value(); }

  // For a statement that has failed. A slot that nobody reads would keep the publisher's log.
  void drop_new_slot() try {
    if (has_made_slot_) {
      stream::drop_remote_slot(*publisher_, subscription_.slot);
    }
  } catch (const SqlError& error) {
    if (error.ends_session) {
      throw;
    }
    env_.warn(SqlError(sqlstate::kWarning, "replication slot \"{}\" is left on the publisher: {}",
                       subscription_.slot, error.message));
  }

 private:
  const catalog::Subscription* find(const std::string& name) {
    edit_.lock_name(catalog::kSubscriptionTable, name);
    for (const catalog::Subscription& each : env_.catalogs.newest_catalog()->subscriptions()) {
      if (each.name == name) {
        return &each;
      }
    }
    return nullptr;
  }

  // Its own sessions may change it until the second lock is granted.
  bool lock() {
    const catalog::Subscription* found = find(command_.name);
    if (found == nullptr) {
      return false;
    }
    subscription_ = *found;
    begin_list_change();
    env_.engine.subscribers->cancel_proof(subscription_.oid);  // It may have the lock.
    env_.transaction.lock_table(subscription_.oid, txn::TableLock::kExclusive);
    subscription_ = *find(command_.name);
    return true;
  }

  void begin_list_change() {
    const std::vector<std::string> before = subscription_.publications;
    change_publications();
    if (std::ranges::all_of(before, [&](const std::string& name) {
          return std::ranges::count(subscription_.publications, name) != 0;
        })) {
      return;
    }
    subscription_.enabled = subscription_.is_enabled_in(cluster_);
    if (read_options(command_, subscription_).refresh) {
      env_.block.require_alone(kRefreshing);
    }
    list_change_.emplace(env_, subscription_);
  }

  void take_name(const std::string& name) {
    if (find(name) != nullptr) {
      throw SqlError(sqlstate::kDuplicateObject, "subscription \"{}\" already exists", name);
    }
    subscription_.name = name;
  }

  stream::Publisher& connect() {
    return publisher_.emplace(
        stream::Publisher::route_to(subscription_.connection, subscription_.name));
  }

  struct Listing {
    Lsn position{};
    std::map<Oid, stream::TableSource> tables;
  };

  Listing list_tables(const stream::Progress& progress) {
    stream::connect_to_current(subscription_, progress, publisher_);
    Listing listing{stream::visible_position(*publisher_)};
    for (const stream::RemoteTable& remote :
         stream::list_remote_tables(*publisher_, subscription_.publications)) {
      const catalog::CatalogPtr newest = edit_.catalog();
      const catalog::Table& table =
          SubscriberSession::find_target(*newest, remote.schema, remote.name);
      listing.tables.emplace(table.oid, remote.as_source_of(table, listing.position,
                                                            stream::TableSource::Basis::kAssumed));
    }
    return listing;
  }

  // A table that has been replaced on the publisher is copied as a new one is.
  void record_sources(const Listing& listing, const stream::TableHistory& history, bool copies) {
    const stream::TableStarts starts =
        stream::read_table_starts(env_.transaction.newest_view(), subscription_);
    const stream::TableSources sources =
        stream::read_sources(env_.transaction.newest_view(), subscription_);
    for (const auto& [table, source] : sources) {
      if (!starts.contains(table) && !history.departures.contains(table)) {
        stream::write_source(env_.transaction, subscription_, table, {});
      }
    }
    for (auto [table, source] : listing.tables) {
      const auto known = starts.contains(table) ? sources.find(table) : sources.end();
      if (known != sources.end() &&
          (known->second.is_same_as(source) || known->second.remote == catalog::kNoOid)) {
        continue;
      }
      if (known != sources.end() && copies && starts.at(table) != stream::kAwaitsCopy) {
        env_.transaction.lock_table(table, txn::TableLock::kWrite);
        if (const catalog::CatalogPtr newest = edit_.catalog();
            newest->find_table(table) != nullptr && ddl::has_rows(edit_, table)) {
          throw table_was_replaced(*newest, newest->table(table))
              .with_hint(
                  "Rename it here as it was there, or empty it. To keep its rows, use copy_data = "
                  "false.");
        }
        stream::write_table_start(env_.transaction, subscription_, table, stream::kAwaitsCopy);
      }
      if (known != sources.end()) {
        source.basis = stream::TableSource::Basis::kKnown;
      }
      if (known == sources.end() && starts.contains(table)) {
        stream::write_source(env_.transaction, subscription_, table, source);
      } else {
        adopt_source(env_, subscription_, table, {source});
      }
    }
  }

  // The tables that it follows, or once did.
  std::set<Oid> fed_tables() {
    const txn::View view = env_.transaction.newest_view();
    const stream::TableHistory history = stream::read_history(view, subscription_);
    std::set<Oid> fed;
    for (const auto& [table, start] : stream::read_table_starts(view, subscription_)) {
      fed.insert(table);
    }
    for (const auto& [table, departure] : history.departures) {
      fed.insert(table);
    }
    return fed;
  }

  // Release 0.5.0 forgot the tables that had left, so then any row may be from before.
  bool may_have_stale_rows(Oid table, std::set<Oid> fed, const stream::Progress& progress) {
    if (progress.listed != Lsn{} &&
        !stream::remembers_departures(env_.transaction.newest_view(), subscription_)) {
      fed.insert(table);
    }
    return has_rows_from(env_, table, fed);
  }

  // Of new tables that are not to be copied. A copy judges its own.
  stream::Doubts judge_formulas(const stream::TableSources& tables) {
    const catalog::CatalogPtr newest = edit_.catalog();
    std::vector<Oid> oids;
    for (const auto& [table, source] : tables) {
      if (newest->find_table(table) != nullptr) {
        oids.push_back(table);
      }
    }
    const PublishersFormulas formulas(*publisher_, *newest, oids);
    stream::Doubts doubts;
    for (const Oid table : oids) {
      if (std::string reason = formulas.find_doubt(newest->table(table), tables.at(table));
          !reason.empty()) {
        doubts[table] = std::move(reason);
      }
    }
    return doubts;
  }

  // A new table is doubted, and not copied, if it has rows from one of the `fed`.
  void record(Listing listing, stream::Progress progress, bool copies,
              const std::set<Oid>& fed = {}) {
    stream::TableHistory history =
        stream::read_history(env_.transaction.newest_view(), subscription_);
    history.known_from = std::min(history.known_from, progress.listed);
    // All of its changes have come, or were of another history.
    std::erase_if(history.departures, [&](const auto& left) {
      return left.second.noticed_at <= progress.passed || left.second.noticed_at > progress.listed;
    });
    record_sources(listing, history, copies);
    std::set<Oid> gone = fed;
    for (const auto& [table, start] :
         stream::read_table_starts(env_.transaction.newest_view(), subscription_)) {
      gone.erase(table);
      if (listing.tables.erase(table) == 0) {
        stream::write_table_start(env_.transaction, subscription_, table, {});
        history.departures[table] = {start == stream::kAwaitsCopy ? listing.position : start,
                                     listing.position};
      }
    }
    stream::Doubts doubts =
        !copies && publisher_ ? judge_formulas(listing.tables) : stream::Doubts();
    for (const auto& [table, source] : listing.tables) {
      gone.erase(table);
      const bool is_stale = copies && may_have_stale_rows(table, fed, progress);
      if (is_stale) {
        doubts[table] = "it has joined with rows that this subscription may have left";
      }
      const auto left = history.departures.find(table);
      stream::write_table_start(env_.transaction, subscription_, table,
                                copies && !is_stale                ? stream::kAwaitsCopy
                                : left != history.departures.end() ? left->second.start
                                                                   : stream::kWithoutCopy);
    }
    for (const Oid table : gone) {  // Its rows stay, so it is remembered, with no change to come.
      if (edit_.catalog()->find_table(table) != nullptr) {
        history.departures.try_emplace(table, stream::Departure{listing.position, progress.passed});
      }
    }
    stream::write_history(env_.transaction, subscription_, history);
    progress.listed = listing.position;
    stream::write_progress(env_.transaction, subscription_, progress);
    if (publisher_) {
      take_missing_fingerprints(env_, subscription_, *publisher_, Past::kVouchedFor);
    }
    for (const auto& [table, reason] : doubts) {
      doubt_table(env_, subscription_, table, reason);
    }
  }

  stream::Progress progress() {
    return stream::read_progress(env_.transaction.newest_view(), subscription_);
  }

  // The slot comes after all that can be refused, and before our first write: its publisher may be
  // this cluster, which would wait for that.
  void create() {
    const Wishes wishes = read_options(command_, subscription_);
    if (wishes.create_slot) {
      env_.block.require_alone("CREATE SUBSCRIPTION ... WITH (create_slot = true)");
    }
    take_name(command_.name);
    if (edit_.catalog()->subscription_count() >= kMostSubscriptions) {
      throw SqlError(sqlstate::kConfigurationLimitExceeded, "there can be at most {} subscriptions",
                     kMostSubscriptions);
    }
    stream::Publisher::check_syntax(subscription_.connection = command_.connection);
    add_publications();
    Listing listing = wishes.connect ? list_tables({}) : Listing();
    stream::Progress start{.slot_named_at = catalog::end_of_log(env_.transaction)};
    if (wishes.create_slot) {
      start = stream::create_remote_slot(*publisher_, subscription_);
      has_made_slot_ = true;
      edit_.notice("created replication slot \"{}\" on publisher", subscription_.slot);
    }
    if (!wishes.connect) {
      env_.warn(SqlError(sqlstate::kWarning, "subscription was created, but is not connected")
                    .with_hint("Create its slot, enable it and refresh it."));
    }
    subscription_.oid = edit_.new_oid();
    env_.transaction.lock_table(subscription_.oid, txn::TableLock::kExclusive);
    subscription_.cluster = cluster_;
    subscription_.progress = env_.transaction.create_tree();
    stream::start_remembering_departures(env_.transaction, subscription_);
    record(std::move(listing), start, wishes.copy_data);
    if (!wishes.create_slot) {
      publisher_.reset();
    }
  }

  void add_publications() {
    for (const std::string& name : command_.publications) {
      if (std::ranges::count(subscription_.publications, name) != 0) {
        throw SqlError(sqlstate::kDuplicateObject,
                       R"(publication "{}" is already in subscription "{}")", name, command_.name);
      }
      subscription_.publications.push_back(name);
    }
  }

  void drop_publications() {
    for (const std::string& name : command_.publications) {
      if (std::erase(subscription_.publications, name) == 0) {
        throw SqlError(sqlstate::kInvalidObjectDefinition,
                       R"(publication "{}" is not in subscription "{}")", name, command_.name);
      }
    }
    if (subscription_.publications.empty()) {
      throw SqlError(sqlstate::kInvalidObjectDefinition,
                     "cannot drop all the publications from a subscription");
    }
  }

  void change_publications() {
    if (command_.kind == Command::Kind::kSetPublications) {
      subscription_.publications.clear();
    }
    command_.kind == Command::Kind::kDropPublications ? drop_publications() : add_publications();
  }

  void alter() {
    using enum Command::Kind;
    const catalog::Subscription before = subscription_;
    subscription_.enabled = subscription_.is_enabled_in(cluster_);
    Wishes wishes = read_options(command_, subscription_);
    subscription_.cluster = subscription_.enabled ? cluster_ : subscription_.cluster;
    if (command_.kind == kSetConnection) {
      stream::Publisher::check_syntax(subscription_.connection = command_.connection);
    } else if (command_.kind == kRename) {
      take_name(command_.new_name);
    } else if (command_.kind == kSetOwner &&
               ddl::find_role(edit_, command_.owner) != catalog::kBootstrapRole) {
      throw unsupported("giving a subscription to a role other than the first superuser");
    } else if (command_.kind == kSkip && subscription_.skipped != Lsn{} &&
               subscription_.skipped < progress().applied) {
      throw SqlError(sqlstate::kInvalidParameterValue,
                     "skip WAL location (LSN {}) must be greater than origin LSN {}",
                     to_text(subscription_.skipped), to_text(progress().applied));
    }
    change_publications();
    if (stream::Progress restored = progress();
        before.cluster != cluster_ && restored.slot_named_at == Lsn{}) {
      restored.slot_named_at = Lsn{1};  // It was before the backup.
      stream::write_progress(env_.transaction, subscription_, restored);
    }
    if (wishes.names_slot) {
      stream::Progress trusting = progress();
      trusting.passed = {};
      trusting.slot_named_at = catalog::end_of_log(env_.transaction);
      stream::write_progress(env_.transaction, subscription_, trusting);
      stream::TableHistory history =
          stream::read_history(env_.transaction.newest_view(), subscription_);
      history.known_from = {};
      stream::write_history(env_.transaction, subscription_, history);
      // It may be on another server, where the same tables have other OIDs.
      for (const auto& [table, source] :
           stream::read_sources(env_.transaction.newest_view(), subscription_)) {
        stream::write_source(env_.transaction, subscription_, table, {});
        keep_fingerprint(env_, subscription_, table, std::nullopt);
      }
    }
    if (subscription_.publications != before.publications ||
        subscription_.any_origin != before.any_origin) {
      stream::Progress changed = progress();
      changed.forget_how_to_resend();
      stream::write_progress(env_.transaction, subscription_, changed);
    }
    const stream::TableStarts earlier =
        stream::read_table_starts(env_.transaction.newest_view(), subscription_);
    if (subscription_.publications != before.publications && !earlier.empty() &&
        !subscription_.slot.empty()) {
      std::optional<stream::Publisher> newest;
      stream::connect_to_newest(subscription_, progress(), newest);
      follow_other_publications(env_, subscription_, before.publications, *newest);
    }
    if (wishes.refresh) {
      env_.block.require_alone(kRefreshing);
      Listing listing = list_tables(progress());
      const std::set<Oid> fed = fed_tables();
      take_missing_fingerprints(env_, subscription_, *publisher_, Past::kUnwatched);
      if (!wishes.copy_again.empty()) {
        prepare_to_copy_again(env_, subscription_, *publisher_, listing.tables, wishes);
      }
      settle_doubts(env_, subscription_, wishes, listing.tables);
      if (!wishes.copy_again.empty()) {
        await_own_rows_delivered(env_, subscription_);
      }
      record(std::move(listing), progress(), wishes.copy_data, fed);
    }
    if (list_change_) {
      list_change_->finish(earlier, wishes);
    }
  }

  // A restored cluster leaves the slot to the one that it was restored from.
  void drop() {
    const bool has_slot = !subscription_.slot.empty() && subscription_.cluster == cluster_;
    if (has_slot) {
      env_.block.require_alone("DROP SUBSCRIPTION");
      reach_slot([&] { connect(); });
    }
    env_.engine.subscribers->restart(subscription_.oid);
    empty_unfinished_tables(env_, subscription_);
    env_.transaction.drop_tree(subscription_.progress);
    catalog::erase_shape(env_.catalogs, subscription_.oid);
    if (has_slot) {
      reach_slot([&] {
        if (stream::drop_slot_on_any_host(*publisher_, subscription_)) {
          edit_.notice("dropped replication slot \"{}\" on publisher", subscription_.slot);
        }
      });
    }
  }

  static void reach_slot(absl::FunctionRef<void()> step) try { step(); } catch (SqlError& error) {
    error.hint =
        "To leave the slot, use ALTER SUBSCRIPTION ... DISABLE and then ALTER SUBSCRIPTION ... SET "
        "(slot_name = NONE).";
    throw;
  }

  Environment& env_;
  const Command& command_;
  const ddl::Context context_ = ddl_context(env_);
  ddl::Edit edit_{context_};
  const std::uint64_t cluster_ = env_.engine.store.identifier();
  catalog::Subscription subscription_;
  std::optional<stream::Publisher> publisher_;
  std::optional<ListChange> list_change_;
  bool has_made_slot_ = false;
};

}  // namespace
}  // namespace subscriptions

// A connection string can name the server's own files and sockets, so this is for superusers.
void start(Environment& env, Portal& portal, const ast::SubscriptionCommand& command) {
  using enum ast::SubscriptionCommand::Kind;
  const std::string tag = command.kind == kCreate ? "CREATE SUBSCRIPTION"
                          : command.kind == kDrop ? "DROP SUBSCRIPTION"
                                                  : "ALTER SUBSCRIPTION";
  env.block.require_writable(tag);
  env.require_superuser(absl::AsciiStrToLower(tag));
  env.block.mark_as_queried();
  std::optional<subscriptions::SubscriptionEditor> editor;
  try {
    routines::run_between_event_triggers(env, {.tag = tag, .subscription = command.name},
                                         [&] { editor.emplace(env, command).run(); });
    if (editor && editor->used_publisher()) {  // No rollback would undo what it has done there.
      env.block.commit_if_implicit();
    }
  } catch (const SqlError& error) {
    if (editor && !error.ends_session) {
      editor->drop_new_slot();
    }
    throw;
  }
  portal.start_command(tag);
}

}  // namespace baton::sql
