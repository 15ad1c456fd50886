#include "sql/session/subscriptions/comparison.h"

#include <absl/cleanup/cleanup.h>
#include <xxhash.h>

#include "catalog/partitions.h"
#include "catalog/row_reader.h"
#include "sql/session/subscriptions/doubts.h"
#include "sql/session/subscriptions/narrowing.h"
#include "sql/session/subscriptions/snapshot_readers.h"
#include "stream/remote_members.h"
#include "txn/scan.h"
#include "types/likeness.h"
#include "types/ordering.h"

namespace baton::sql::subscriptions {
namespace {

constexpr Duration kPauseWhileHeld = std::chrono::milliseconds(20);

// Whether PostgreSQL's commits may wait for a stream with this connection's name.
bool may_wait_for_subscriber(stream::Publisher& publisher) {
  return !publisher.is_baton() &&
         publisher.query_row(
             "SELECT strpos(names, '*') > 0 OR lower(current_setting('application_name')) = ANY "
             "(regexp_split_to_array(names, '[ ,()]+')) OR strpos(names, '\"' || "
             "lower(current_setting('application_name')) || '\"') > 0 "
             "FROM lower(current_setting('synchronous_standby_names')) names",
             1)[0] == "t";
}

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
  std::vector<types::Type> their_types;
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

// Reads both sides of some tables.
class TableDigests {
 public:
  TableDigests(const catalog::Subscription& subscription, const catalog::Catalog& catalog,
               const txn::View& view, const stream::SnapshotSlot& slot, bool minds_spelling)
      : subscription_(subscription),
        catalog_(catalog),
        view_(view),
        slot_(slot),
        minds_spelling_(minds_spelling) {}

  std::map<Oid, ComparedTable>& tables() { return tables_; }

  std::vector<ReadingJob> plan(stream::Publisher publisher, absl::FunctionRef<bool(Oid)> wanted) {
    constexpr std::size_t kMostOwnRanges = 64;
    std::vector<ReadingJob> jobs;
    auto matched = match_tables(publisher, subscription_, catalog_, wanted);
    const stream::SourceLook look = look_at_matched(publisher, subscription_, matched, slot_);
    for (auto& [oid, remote] : matched) {
      ComparedTable& each = tables_[oid];
      each.table = &catalog_.table(oid);
      each.origin = origin_at(
          look, catalog_, *each.table,
          remote.as_source_of(*each.table, slot_.position, stream::TableSource::Basis::kKnown));
      each.their_types = stream::complete_columns(publisher, remote, [&](const std::string& name) {
        return each.table->find_column(name).has_value();
      });
      each.positions = positions_of(catalog_, *each.table, remote);
      each.remote = std::move(remote);
      for (const std::string& range :
           stream::cut_into_ranges(publisher, each.remote, slot_.snapshot)) {
        jobs.emplace_back([this, &each, range](SubscriberSession& session, auto& source) {
          session.begin();
          session.work_on(each.table->oid, [&] { read_theirs(session, source, each, range); });
          session.env().block.fail();  // Nothing that a check has written is to stay.
        });
      }
      for (const catalog::Table* member : catalog::family_of(catalog_, *each.table)) {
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

 private:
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

  // Reading may round a value, and then it is not the publisher's. A proof takes whatever the
  // stream would.
  types::Value as_ours(types::Value text, ComparedTable& each, std::size_t column,
                       types::Context& context) const {
    if (text.is_null()) {
      return text;
    }
    const types::Type type = each.table->columns[each.positions[column]].type;
    const types::Value value = types::from_text(text.as_bytes(), type, context);
    if (const types::Type theirs = each.their_types[column]; !minds_spelling_) {
      if (may_narrow(type, theirs) &&
          is_narrowed(text.as_bytes(), value, type.id, theirs.id, context)) {
        each.has_misfits = true;
      }
      return value;
    }
    const bool is_only_padded =
        type.id == types::TypeId::kBpchar && types::without_padding(value) == text.as_bytes();
    if (!is_only_padded &&
        !types::read_alike(text.as_bytes(), types::to_text(value, type.id, context),
                           each.their_types[column].id, context)) {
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

  const catalog::Subscription& subscription_;
  const catalog::Catalog& catalog_;
  const txn::View& view_;
  const stream::SnapshotSlot& slot_;
  const bool minds_spelling_;
  std::map<Oid, ComparedTable> tables_;
};

}  // namespace

stream::Publisher::Route route_for(Engine& engine, const catalog::Subscription& subscription) {
  return stream::Publisher::route_to(
      subscription.connection, subscription.name,
      engine.subscribers->status_of(subscription.oid).hosts_passed_over);
}

Comparison::Comparison(Engine& engine, catalog::Subscription subscription, Purpose purpose)
    : engine_(engine),
      subscription_(std::move(subscription)),
      purpose_(purpose),
      publisher_(route_for(engine, subscription_)),
      transaction_(engine.store, "the comparison of " + subscription_.name),
      view_(take_snapshots()) {}

std::map<Oid, Comparison::Verdict> Comparison::run(absl::FunctionRef<bool(Oid)> wanted) {
  constexpr std::size_t kReadersForAProof = 2;
  const stream::Publisher::Route route = publisher_.route_for_copies();
  stream::Publisher keeper(route);
  slot_.snapshot = stream::take_over_snapshot(keeper, slot_.snapshot);
  stream::drop_remote_slot(publisher_, slot_.name);  // It would keep hours of log.
  if (purpose_ == Purpose::kOperator) {
    for (const stream::RemoteTable& remote :
         stream::list_remote_tables(publisher_, subscription_.publications)) {
      SubscriberSession::find_target(*catalog_, remote.schema, remote.name);
    }
  }
  TableDigests digests(subscription_, *catalog_, view_, slot_, purpose_ == Purpose::kOperator);
  const std::vector<ReadingJob> jobs = digests.plan(stream::Publisher(route), wanted);
  run_readers(engine_, subscription_, route, jobs,
              purpose_ == Purpose::kProof ? kReadersForAProof : SIZE_MAX);
  std::map<Oid, Verdict> verdicts;
  for (auto& [oid, each] : digests.tables()) {
    verdicts[oid] = {std::move(each.origin), std::move(each.remote), each.theirs.rows,
                     each.ours.rows,         each.is_equal(),        each.was_rewritten};
  }
  return verdicts;
}

void Comparison::hold_at(Lsn position) {
  engine_.subscribers->update(subscription_.oid, [&](Status& status) {
    status.held_at = position;
    status.is_held_for_proof = purpose_ == Purpose::kProof;
  });
  engine_.subscribers->restart_quietly(subscription_.oid);
}

// A proof gives way to the operator.
void Comparison::lock_unheld() {
  for (;; runtime::sleep_for(kPauseWhileHeld, runtime::Interruptible::kYes)) {
    transaction_.begin(txn::Isolation::kReadCommitted);
    transaction_.lock_table(subscription_.oid, txn::TableLock::kExclusive);
    const Status status = engine_.subscribers->status_of(subscription_.oid);
    if (status.held_at == Lsn{}) {
      return;
    }
    if (!status.is_held_for_proof) {
      throw SqlError(sqlstate::kObjectInUse, "another comparison of \"{}\" is starting",
                     subscription_.name);
    }
    engine_.subscribers->cancel_proof(subscription_.oid);
    transaction_.commit();
  }
}

// The lock keeps the subscription from passing the position before it is known. PostgreSQL makes a
// slot only once its open transactions have ended, so a proof first waits for those without it.
// Where those transactions wait for this subscription, the slot is made without the lock, and
// serves only if the stream has not passed it meanwhile.
txn::View Comparison::take_snapshots() {
  const bool must_flow = purpose_ == Purpose::kProof && may_wait_for_subscriber(publisher_);
  if (must_flow) {
    slot_ = stream::create_snapshot_slot(publisher_);
  } else if (purpose_ == Purpose::kProof) {
    stream::position_after_earlier_writers(publisher_);
  }
  lock_unheld();
  require_following(transaction_.newest_view());
  if (!must_flow) {
    slot_ = stream::create_snapshot_slot(publisher_);
  } else if (stream::read_progress(transaction_.newest_view(), subscription_).applied >
             slot_.position) {
    throw SqlError(sqlstate::kObjectInUse,
                   "it is a synchronous standby, and needs a moment without commits");
  }
  const absl::Cleanup release = [&] { hold_at({}); };
  hold_at(slot_.position);
  transaction_.commit();
  transaction_.begin(txn::Isolation::kReadCommitted);
  for (;; runtime::sleep_for(kPauseWhileHeld, runtime::Interruptible::kYes)) {
    txn::View view = transaction_.begin_statement(txn::Transaction::Intent::kRead);
    require_following(view);
    const stream::Progress progress = stream::read_progress(view, subscription_);
    if (progress.applied > slot_.position) {  // It has more than a lagging replica's snapshot.
      throw stream::replica_is_behind();
    }
    if (progress.passed >= slot_.position) {
      return view;
    }
  }
}

void Comparison::require_following(const txn::View& view) {
  catalog_ = engine_.catalogs.committed(view);
  const catalog::Subscription* now = catalog_->find_subscription(subscription_.oid);
  const Status status = engine_.subscribers->status_of(subscription_.oid);
  if (now == nullptr || now->revision != subscription_.revision ||
      !now->is_enabled_in(engine_.store.identifier()) ||
      (status.error && !may_pass_by_itself(*status.error) &&
       (purpose_ == Purpose::kProof || !lets_comparison_pass(*status.error))) ||
      std::ranges::any_of(stream::read_table_starts(view, *now),
                          [](const auto& each) { return each.second == stream::kAwaitsCopy; })) {
    throw SqlError(sqlstate::kObjectNotInPrerequisiteState,
                   "subscription \"{}\" is not following its publisher", subscription_.name)
        .with_hint("See baton_subscriptions.");
  }
}

}  // namespace baton::sql::subscriptions
