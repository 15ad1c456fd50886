#include "sql/session/subscriptions/comparison.h"

#include <absl/cleanup/cleanup.h>
#include <xxhash.h>

#include <set>

#include "catalog/partitions.h"
#include "catalog/row_reader.h"
#include "sql/session/subscriptions/doubts.h"
#include "sql/session/subscriptions/snapshot_readers.h"
#include "stream/remote_slot.h"
#include "txn/scan.h"
#include "types/likeness.h"
#include "types/ordering.h"
#include "types/row_list.h"

namespace baton::sql::subscriptions {
namespace {

// Of a set of rows, in any order.
struct RowsDigest {
  std::atomic<std::uint64_t> rows = 0;
  std::atomic<std::uint64_t> sum = 0;
};

struct ComparedTable {
  bool is_equal() const {
    return theirs.rows == ours.rows && theirs.sum == ours.sum && !has_misfits;
  }

  Origin origin;
  const catalog::Table* table = nullptr;
  stream::RemoteTable remote;
  std::vector<catalog::ColumnPosition> positions;
  RowsDigest theirs;
  RowsDigest ours;
  std::vector<std::uint32_t> their_types;
  std::atomic<bool> has_misfits = false;  // A column here cannot hold one of their values as it is.
  std::atomic<bool> was_rewritten = false;  // So this snapshot says nothing of it.
};

// Adds one task's rows to a digest as it ends.
class RowHasher {
 public:
  RowHasher(const ComparedTable& compared, const types::Context& context, RowsDigest& digest)
      : context_(types::as_in_a_stream(context)), digest_(digest) {
    for (const catalog::ColumnPosition position : compared.positions) {
      writers_.push_back(types::codec_of(compared.table->columns[position].type.id).write_text);
    }
  }
  RowHasher(const RowHasher&) = delete;
  RowHasher& operator=(const RowHasher&) = delete;
  ~RowHasher() {
    digest_.rows += rows_;
    digest_.sum += sum_;
  }

  void add(const auto& value_in_column) {
    text_.clear();
    for (std::size_t column = 0; column < writers_.size(); ++column) {
      types::append_sized(value_in_column(column), writers_[column], context_, text_);
    }
    ++rows_;
    sum_ += XXH3_64bits(text_.data(), text_.size());
  }

 private:
  const types::Context context_;
  RowsDigest& digest_;
  std::vector<types::Writer> writers_;
  std::string text_;
  std::uint64_t rows_ = 0;
  std::uint64_t sum_ = 0;
};

class SubscriptionComparison {
 public:
  SubscriptionComparison(Engine& engine, catalog::Subscription subscription)
      : engine_(engine),
        subscription_(std::move(subscription)),
        publisher_(stream::Publisher::route_to(subscription_.connection, subscription_.name)),
        transaction_(engine.store, "the comparison of " + subscription_.name),
        view_(take_snapshots()) {}

  // Compares the tables that are not yet `done`, and adds them to those. Returns one that needs a
  // later snapshot, if any does.
  std::optional<stream::RemoteTable> run(std::set<Oid>& done, types::RowList& rows) {
    const stream::Publisher::Route route = publisher_.route_for_copies();
    stream::Publisher keeper(route);
    slot_.snapshot = stream::take_over_snapshot(keeper, slot_.snapshot);
    stream::drop_remote_slot(publisher_, slot_.name);  // It would keep hours of log.
    run_readers(engine_, subscription_, route, plan(stream::Publisher(route), done));
    std::optional<stream::RemoteTable> rewritten;
    for (const auto& [oid, each] : tables_) {
      if (each.was_rewritten) {
        rewritten = each.remote;
        continue;
      }
      done.insert(oid);
      rows.add(types::Value::of_int(oid));
      rows.add(types::Value::of_int(each.theirs.rows));
      rows.add(types::Value::of_int(each.ours.rows));
      rows.add(types::Value::of_bool(each.is_equal()));
    }
    lift_doubts();
    return rewritten;
  }

 private:
  // Unless another comparison has taken the subscription further meanwhile.
  void lift_doubts() {
    const stream::Doubts doubts = find_doubts(view_, *catalog_, subscription_);
    if (doubts.empty()) {
      return;
    }
    const Lsn applied = stream::read_progress(view_, subscription_).applied;
    SubscriberSession session(engine_, subscription_);
    txn::Transaction& transaction = session.env().transaction;
    session.begin();
    transaction.lock_table(subscription_.oid, txn::TableLock::kExclusive);
    session.commit([&] {
      if (stream::read_progress(transaction.newest_view(), subscription_).applied != applied) {
        return;
      }
      for (const auto& [oid, each] : tables_) {
        if (doubts.contains(oid) && !each.was_rewritten && each.is_equal()) {
          adopt_source(session.env(), subscription_, oid, each.origin);
        }
      }
      engine_.subscribers->restart(subscription_.oid);
    });
  }

  void hold_at(Lsn position) {
    engine_.subscribers->update(subscription_.oid,
                                [&](Status& status) { status.held_at = position; });
    engine_.subscribers->restart(subscription_.oid);
  }

  // The lock keeps the subscription from passing the position before it is known.
  txn::View take_snapshots() {
    transaction_.begin(txn::Isolation::kReadCommitted);
    transaction_.lock_table(subscription_.oid, txn::TableLock::kExclusive);
    if (engine_.subscribers->status_of(subscription_.oid).held_at != Lsn{}) {
      throw SqlError(sqlstate::kObjectInUse, "another comparison of \"{}\" is starting",
                     subscription_.name);
    }
    require_following(transaction_.newest_view());
    slot_ = stream::create_snapshot_slot(publisher_);
    const absl::Cleanup release = [&] { hold_at({}); };
    hold_at(slot_.position);
    transaction_.commit();
    transaction_.begin(txn::Isolation::kReadCommitted);
    for (;; runtime::sleep_for(std::chrono::milliseconds(20), runtime::Interruptible::kYes)) {
      txn::View view = transaction_.begin_statement(txn::Transaction::Intent::kRead);
      require_following(view);
      if (stream::read_progress(view, subscription_).passed >= slot_.position) {
        return view;
      }
    }
  }

  void require_following(const txn::View& view) {
    catalog_ = engine_.catalogs.committed(view);
    const catalog::Subscription* now = catalog_->find_subscription(subscription_.oid);
    const Status status = engine_.subscribers->status_of(subscription_.oid);
    if (now == nullptr || now->revision != subscription_.revision ||
        !now->is_enabled_in(engine_.store.identifier()) ||
        (status.error && !may_pass_by_itself(*status.error) &&
         !lets_comparison_pass(*status.error)) ||
        std::ranges::any_of(stream::read_table_starts(view, *now),
                            [](const auto& each) { return each.second == stream::kAwaitsCopy; })) {
      throw SqlError(sqlstate::kObjectNotInPrerequisiteState,
                     "subscription \"{}\" is not following its publisher", subscription_.name)
          .with_hint("See baton_subscriptions.");
    }
  }

  std::vector<ReadingJob> plan(stream::Publisher publisher, const std::set<Oid>& done) {
    constexpr std::size_t kMostOwnRanges = 64;
    for (const stream::RemoteTable& remote :
         stream::list_remote_tables(publisher, subscription_.publications)) {
      SubscriberSession::find_target(*catalog_, remote.schema, remote.name);
    }
    std::vector<ReadingJob> jobs;
    auto matched = match_tables(publisher, subscription_, *catalog_,
                                [&](Oid table) { return !done.contains(table); });
    const stream::SourceLook look = look_at_matched(publisher, subscription_, matched, slot_);
    for (auto& [oid, remote] : matched) {
      ComparedTable& each = tables_[oid];
      each.table = &catalog_->table(oid);
      each.origin = origin_at(
          look, *catalog_, *each.table,
          remote.as_source_of(*each.table, slot_.position, stream::TableSource::Basis::kKnown));
      each.their_types = stream::complete_columns(publisher, remote, [&](const std::string& name) {
        return each.table->find_column(name).has_value();
      });
      each.positions = positions_of(*catalog_, *each.table, remote);
      each.remote = std::move(remote);
      for (const std::string& range :
           stream::cut_into_ranges(publisher, each.remote, slot_.snapshot)) {
        jobs.emplace_back([this, &each, range](SubscriberSession& session, auto& source) {
          session.begin();
          session.work_on(each.table->oid, [&] { read_theirs(session, source, each, range); });
          session.env().block.fail();  // Nothing that a check has written is to stay.
        });
      }
      for (const catalog::Table* member : catalog::family_of(*catalog_, *each.table)) {
        const std::vector<std::string> cuts = view_.of(member->tree).cut_range({}, kMostOwnRanges);
        for (std::size_t i = 0; i <= cuts.size(); ++i) {
          jobs.emplace_back([this, &each, member, lower = i > 0 ? cuts[i - 1] : "",
                             upper = i < cuts.size() ? std::optional(cuts[i]) : std::nullopt](
                                SubscriberSession& session, auto& /*source*/) {
            read_ours(session, each, *member, {lower, upper});
          });
        }
      }
    }
    return jobs;
  }

  void read_theirs(SubscriberSession& session, stream::Publisher& publisher, ComparedTable& each,
                   const std::string& range) const {
    session.describe("comparing", each.table->oid);
    try {
      stream::start_reading(publisher, each.remote, slot_.snapshot, range);
    } catch (const stream::TableRewritten&) {
      each.was_rewritten = true;
      return;
    }
    std::vector<copy::Column> texts;
    texts.reserve(each.remote.columns.size());
    for (const std::string& name : each.remote.columns) {
      texts.push_back({name, types::TypeId::kText});
    }
    const auto rows = remote_rows(publisher, each.table->name, std::move(texts), session);
    Arena arena;
    types::Context context = types::as_in_a_stream(session.parsing());
    context.arena = &arena;
    RowHasher hasher(each, session.env().functions, each.theirs);
    while (const exec::Batch batch = rows->next(exec::kBatchRows)) {
      for (std::size_t row = 0; row < batch.rows; ++row) {
        arena.reset();
        hasher.add([&](std::size_t column) {
          return as_ours(batch.columns[column][row], each, column, context);
        });
      }
    }
    publisher.query("COMMIT");
  }

  // Reading may round a value, and then it is not the publisher's.
  static types::Value as_ours(types::Value text, ComparedTable& each, std::size_t column,
                              types::Context& context) {
    if (text.is_null()) {
      return text;
    }
    const types::Type type = each.table->columns[each.positions[column]].type;
    const types::Value value = types::from_text(text.as_bytes(), type, context);
    const bool is_only_padded =
        type.id == types::TypeId::kBpchar && types::without_padding(value) == text.as_bytes();
    if (!is_only_padded &&
        !types::read_alike(text.as_bytes(), types::to_text(value, type.id, context),
                           types::TypeId{each.their_types[column]}, context)) {
      each.has_misfits = true;
    }
    return value;
  }

  void read_ours(SubscriberSession& session, ComparedTable& each, const catalog::Table& member,
                 const txn::KeyRange& range) const {
    session.describe("comparing", each.table->oid);
    catalog::RowReader reader(member, catalog::positions_in(member, *each.table, each.positions));
    RowHasher hasher(each, session.env().functions, each.ours);
    std::vector<types::Value> row(each.positions.size());
    Arena arena;
    txn::Scan scan(view_.of(member.tree), range, txn::Direction::kForward);
    for (auto entries = scan.next(exec::kBatchRows); !entries.empty();
         entries = scan.next(exec::kBatchRows)) {
      for (const txn::Entry& entry : entries) {
        arena.reset();
        reader.read(entry, view_, arena, row.data());
        hasher.add([&](std::size_t column) { return row[column]; });
      }
    }
  }

  Engine& engine_;
  const catalog::Subscription subscription_;
  stream::Publisher publisher_;
  stream::SnapshotSlot slot_;
  txn::Transaction transaction_;
  catalog::CatalogPtr catalog_;
  const txn::View view_;
  std::map<Oid, ComparedTable> tables_;
};

// Each round has fewer tables to read, and so less time for one to be truncated before its turn.
void compare_in_rounds(Engine& engine, const catalog::Subscription& subscription,
                       types::RowList& rows) {
  constexpr int kMostRounds = 10;
  std::set<Oid> done;
  for (int round = 1;
       const auto left = SubscriptionComparison(engine, subscription).run(done, rows); ++round) {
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
