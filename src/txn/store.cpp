#include "txn/store.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>

#include "base/check.h"
#include "base/forms.h"
#include "io/traffic.h"
#include "runtime/thread.h"
#include "tree/absent_leaf.h"
#include "tree/descent.h"
#include "tree/page_format.h"
#include "tree/page_map.h"
#include "tree/rising_keys.h"
#include "tree/structure.h"
#include "tree/write_record.h"
#include "txn/cleanup.h"
#include "txn/core.h"
#include "txn/floor_keeper.h"
#include "txn/graveyard.h"
#include "txn/orphans.h"
#include "txn/replay.h"
#include "txn/retention.h"
#include "txn/snapshot_costs.h"
#include "txn/token.h"
#include "txn/write_room.h"

namespace baton::txn {
namespace {

using namespace std::chrono_literals;
using runtime::Interruptible;

constexpr Duration kIdleInterval = 100ms;
constexpr Duration kRetryInterval = 1s;
constexpr std::array kFixedTreeIds{kCatalogTree, kCounterTree, kGraveyardTree, kTokenKeyTree};

// `work` returns how long to pause before it runs again. It is retried if a page is not to be had.
void repeat_until_stopped(const char* name, const std::stop_token& stop,
                          const std::function<Duration()>& work) {
  runtime::describe_thread(name);
  runtime::Task& task = runtime::Task::current();
  const std::stop_callback on_stop(stop, [&] { task.unpark(); });
  for (std::string problem; !stop.stop_requested();) {
    Duration pause = kRetryInterval;
    try {
      pause = work();
      problem.clear();
    } catch (const SqlError& error) {
      if (std::exchange(problem, error.message) != error.message) {
        spdlog::error("{} cannot go on for now: {}", name, error.message);
      }
    }
    if (pause > Duration::zero() && !stop.stop_requested()) {
      task.park_until(after(pause));
    }
  }
}

// The log's first record, apart from epochs.
void plant_fixed_trees(tree::Forest& forest) {
  tree::PageChange change(forest);
  for (const TreeId fixed : kFixedTreeIds) {
    tree::plant(change, change.add_fresh(tree::root_of(fixed)));
  }
  make_token_key(change, change.latch(tree::root_of(kTokenKeyTree)));
  change.commit();
}

// Releases up to 0.2.0 could copy a shard without these pages. They must never read as blank.
void give_up_missing_roots(pages::Holdings& holdings, Lsn saved) {
  for (const TreeId fixed : kFixedTreeIds) {
    if (const PageId root = tree::root_of(fixed);
        covers(holdings.held(), root) && !holdings.has(root)) {
      spdlog::error("page {} is missing, and will be repaired from another node", raw(root));
      holdings.lose(root, saved);
    }
  }
}

pages::StorageOptions with_tree_format(pages::StorageOptions options) {
  options.format = &tree::page_format();
  return options;
}

void replay_on(tree::Forest& forest, const log::Record& record, pages::WriteGuard& page) {
  if (record.type == log::RecordType::kPages) {
    tree::PageChange::replay_on(forest, record, page);
  } else {
    std::string buffer;
    tree::WriteRecord::decode(record, buffer).replay_on(forest, record.end, page);
  }
}

}  // namespace

Store::Store(const StoreOptions& options) : storage_(with_tree_format(options.storage)) {
  const pages::Checkpoint checkpoint = storage_.last_checkpoint();
  const ReplayState state = ReplayState::decode(checkpoint.state);
  core_ = std::make_unique<Core>(options, storage_, state);
  if (options.storage.keeping == pages::Keeping::kShards &&
      !log().history().before(checkpoint.redo).has_only_epochs()) {
    give_up_missing_roots(storage_.holdings(), recovered_at_);
  }
  replay_ = std::make_unique<Replay>(*core_, checkpoint.redo, state);
  log().release_before(checkpoint.redo);  // Now that the slots hold theirs.
  storage_.borrower().set_replayer(
      {.redo = std::bind_front(replay_on, std::ref(core_->forest)),
       .wait =
           [this](Lsn position, Deadline deadline) {
             return replay_->position().wait(raw(position), deadline, Interruptible::kNo) &&
                    log().wait_saved(position, deadline, Interruptible::kNo);
           },
       .starts_blank =
           [](PageId page) { return !pages::is_version_page(page) && tree::is_reserved(page); }});
  storage_.start_checkpoints([this] { return capture_checkpoint(); });
}

Store::~Store() {
  storage_.begin_shutdown();
  storage_.stop_checkpoints();
}

std::unique_ptr<Store> Store::open_standalone(const StoreOptions& options) {
  auto store = std::make_unique<Store>(options);
  log::Log& log = store->log();
  const Lsn first = log.lead(successor(log.last_epoch()), log::Log::Replicas::kNone);
  log.wait_saved(first, kNever, Interruptible::kNo);
  store->promote();
  return store;
}

pages::Storage& Store::storage() { return storage_; }

log::Log& Store::log() { return core_->log; }

Slots& Store::slots() { return core_->slots; }

KeptSnapshots& Store::kept() { return core_->kept; }

std::uint64_t Store::identifier() const { return cluster_number(core_->forest); }

void Store::promote(std::chrono::milliseconds least_lost) {
  CHECK(!is_primary(), "a primary is promoted");
  replay_->position().wait(raw(log().appended()), kNever, Interruptible::kNo);
  replay_->stop();
  storage_.end_replay(Lsn{replay_->position().value()});
  {
    const std::scoped_lock role_lock(role_mutex_);
    const std::scoped_lock lock(cleanup_mutex_);
    const ReplayState state = ReplayState::decode(replay_->checkpoint().state);
    if (log().history().has_only_epochs()) {  // No page tells, since page servers may be away.
      plant_fixed_trees(core_->forest);
    }
    orphans_ = std::make_unique<Orphans>(*core_, state);
    core_->orphans = orphans_.get();
    floor_keeper_ = std::make_unique<FloorKeeper>(*core_);
    cleanup_ = std::make_unique<Cleanup>(*core_, *floor_keeper_);
    if (admits(log().version(), NewForm::kKeptSnapshots)) {
      core_->past.emplace(*core_, state.snapshot, Lsn{replay_->position().value()});
    }
    core_->slots.inherit_claims();
    core_->kept.take_over(state.snapshot);
    storage_.borrower().allow_parts();
    core_->order.lead(state, least_lost);
  }
  replay_->position().advance(UINT64_MAX);  // Its waiters now wait for the saved position.
  rollback_thread_ = std::jthread([this](const std::stop_token& stop) {
    repeat_until_stopped("rollback", stop, [&] {
      return !core_->chores_paused && orphans_->step() ? Duration::zero() : kIdleInterval;
    });
  });
  stranded_thread_ = std::jthread([this](const std::stop_token& stop) {
    repeat_until_stopped("late rollback", stop, [&] { return orphans_->stranded().settle(stop); });
  });
  if (core_->options.background_cleanup && core_->past) {
    history_thread_ = std::jthread([this](const std::stop_token& stop) {
      repeat_until_stopped("history", stop, [&] {
        return core_->chores_paused ? kIdleInterval : core_->past->step();
      });
    });
  }
  if (core_->options.background_cleanup) {
    retention_thread_ = std::jthread([this](const std::stop_token& stop) {
      repeat_until_stopped("retention", stop, [&] {
        return core_->chores_paused ? kIdleInterval : floor_keeper_->step();
      });
    });
    cleanup_thread_ = std::jthread([this](const std::stop_token& stop) {
      repeat_until_stopped("cleanup", stop, [&] {
        const std::scoped_lock lock(cleanup_mutex_);
        return !core_->chores_paused && cleanup_->step() ? Duration::zero() : kIdleInterval;
      });
    });
  }
}

bool Store::is_primary() const { return core_->order.leading(); }

void Store::pause_chores(bool paused) { core_->chores_paused = paused && is_primary(); }
void Store::pause_chores_for_good() { core_->chores_paused = true; }
bool Store::are_chores_paused() const { return core_->chores_paused; }

// The checkpointer means to call this at least for each eighth of that log. Writers that get four
// times that far ahead of it are slowed, which bounds the log that recovery replays.
pages::Checkpoint Store::capture_checkpoint() {
  log().give_room(core_->options.storage.checkpoint_log_bytes / 2);
  ++checkpoints_begun_;
  core_->slots.enforce_limit();
  return capture_state();
}

pages::Checkpoint Store::capture_state() {
  const std::scoped_lock lock(role_mutex_);
  if (!is_primary()) {
    return replay_->checkpoint();
  }
  const tree::VersionStore& versions = core_->forest.versions;
  pages::Checkpoint checkpoint;
  const SlotTable::Frozen slots = core_->slots.table().freeze();
  const KeptTable::Frozen kept = core_->kept.table().freeze();
  core_->order.at_appended_end([&](Lsn position, ReplayState state) {
    state.slots = slots.encoded;
    state.kept = kept.encoded;
    state.versions_begin = versions.begin();
    state.versions_end = versions.end();
    state.deletions = core_->forest.versions.deletions().encode();
    core_->participants.list_writers(state.versions_end, state.writers);
    std::erase_if(state.writers,
                  [&](const auto& writer) { return state.snapshot.finished(writer.first); });
    checkpoint = {position, state.encode()};
  });
  return checkpoint;
}

void Store::clean_up() {
  CHECK(is_primary(), "only a primary cleans up");
  // A round may force the floor, the next cleans under it, and two more drop what was cleaned.
  for (int round = 0; round < 4; ++round) {
    log().wait_saved(log().appended(), kNever, Interruptible::kYes);
    const std::scoped_lock lock(cleanup_mutex_);
    while (cleanup_->step()) {
    }
    floor_keeper_->step();
  }
}

void Store::without_cleanup(const std::function<void()>& work) {
  const std::scoped_lock lock(cleanup_mutex_);
  work();
}

std::size_t Store::fetch_leaves(std::span<const KeyInTree> keys) {
  constexpr std::size_t kUsualEntryOverhead = 48;  // With the row's key.
  pages::BufferPool& pool = core_->forest.pool;
  absl::InlinedVector<pages::Sought, 8> absent;
  absl::InlinedVector<const KeyInTree*, 8> sought;
  for (const KeyInTree& each : keys) {
    const auto& [tree, key, is_unused, rows] = each;
    if (const auto leaf = tree::guess_leaf(core_->forest, tree, key);
        leaf && !pool.is_cached(*leaf) &&
        (pool.room_if_absent(*leaf) < key.size() + kUsualEntryOverhead ||
         !(is_unused || tree::can_answer(core_->forest, *leaf, key)))) {
      absent.push_back({*leaf, key});
      sought.push_back(&each);
    }
  }
  pool.fetch_for_keys(absent);
  for (std::size_t i = 0; i < absent.size(); ++i) {
    // One that is borrowed has only been asked for.
    const auto& [tree, key, is_unused, rows] = *sought[i];
    const pages::ReadGuard leaf = pool.read(absent[i].page, pages::Form::kAny, key);
    if (!is_unused && !key.ends_with('\xFF')) {  // That stands for parts which are not known.
      tree::note_read_for_key(core_->forest, tree, leaf, key);
    }
  }
  std::vector<KeyInTree> rows;
  for (const KeyInTree& each : keys) {
    tree::Stamp stamp;
    if (std::string row_key; each.rows != TreeId{} && each.rows != each.tree &&
                             tree::read_entry(core_->forest, each.tree, each.key, stamp, row_key) &&
                             !stamp.deleted()) {
      rows.push_back({each.rows, std::move(row_key)});
    }
  }
  return absent.size() + (rows.empty() ? 0 : fetch_leaves(rows));
}

std::size_t Store::prepare_leaves(TreeId tree, std::span<const std::string_view> rising) {
  return is_private(tree) ? rising.size() : tree::prepare_leaves(core_->forest, tree, rising);
}

Lsn Store::published() {
  const Lsn replayed{replay_->position().value()};
  // Replay shows a snapshot before it moves its position, which may be a whole batch later.
  return is_primary() ? log().saved() : std::max(replayed, core_->order.published_position());
}

bool Store::wait_published(Lsn position, Deadline deadline) {
  return replay_->position().wait(raw(position), deadline, Interruptible::kYes) &&
         (!is_primary() || log().wait_saved(position, deadline, Interruptible::kYes));
}

std::int64_t Store::last_commit_time() { return core_->order.published()->commit_time; }

void Store::limit_replay(Lsn position) { replay_->set_limit(position); }

TxnId Store::oldest_xmin() { return core_->pins.horizon(); }

bool Store::hold_floor(const std::string& replica, TxnId xmin) {
  return core_->pins.hold("replica " + replica, xmin);
}

void Store::release_floor(const std::string& replica) { core_->pins.release("replica " + replica); }

TxnId Store::floor() const { return core_->pins.floor(); }

void Store::set_pin_confirmer(std::function<bool(TxnId)> confirm) {
  const std::scoped_lock lock(core_->confirmer_mutex);
  core_->confirm_pin = std::move(confirm);
}

void Store::set_read_lease(Deadline until) { core_->read_lease.set(until); }

std::vector<HorizonHolder> Store::horizon_holders(Count count) const {
  return SnapshotCosts(*this, count).holders();
}

std::uint64_t Store::retained_bytes(Count count) const {
  return SnapshotCosts(*this, count).total();
}

std::uint64_t Store::stored_bytes() const {
  const tree::VersionStore& versions = core_->forest.versions;
  const tree::VersionPageNumber begin = versions.begin();
  const std::uint64_t version_pages = std::max(begin, versions.end()) - begin;
  return (tree::count_allocated_pages(core_->forest) + version_pages) * pages::kPageBytes;
}

TxnId Store::last_writer_of(TreeId tree, std::string_view key) {
  tree::Stamp stamp;
  std::string unused;
  tree::read_entry(core_->forest, tree, key, stamp, unused);
  return stamp.writer;
}

const StoreOptions& Store::options() const { return core_->options; }
tree::Forest& Store::forest() { return core_->forest; }
CommitOrder& Store::order() { return core_->order; }
ReadLease& Store::read_lease() { return core_->read_lease; }
std::vector<PinRegistry::Holder> Store::snapshot_holders() { return core_->pins.holders(); }
bool Store::refuses_writes() { return txn::refuses_writes(*core_); }
std::uint64_t Store::log_limit(std::uint64_t kept) const { return txn::log_limit(*core_, kept); }

std::vector<PinRegistry::Holder> Store::open_writers() {
  std::vector<PinRegistry::Holder> writers;
  core_->participants.list_holders(writers);
  return writers;
}

std::map<std::string_view, std::uint64_t> Store::counters() const {
  const tree::Forest& forest = core_->forest;
  const PinRegistry::Counters& pins = core_->pins.counters();
  std::map<std::string_view, std::uint64_t> counters = storage_.tally().by_name();
  counters.merge(io::traffic_by_name());
  counters.insert({{"structure_changes", forest.structure_changes},
                   {"descent_restarts", forest.descent_restarts},
                   {"key_filter_bytes", forest.pool.filters().bytes()},
                   {"row_cache_hits", forest.rows.hits},
                   {"chunks_made", forest.stripes.columns_made},
                   {"stripes_read", forest.stripes.stripes_read},
                   {"stripes_skipped", forest.stripes.stripes_skipped},
                   {"moved_fences", forest.moved_fences},
                   {"imports_during_floor_raise", pins.imports_during_raise},
                   {"imports_below_floor", pins.imports_below_floor},
                   {"cleanup_delay_microseconds", core_->cleanup_brake.delay_microseconds()},
                   {"snapshots_revoked", pins.revocations}});
  return counters;
}

}  // namespace baton::txn
