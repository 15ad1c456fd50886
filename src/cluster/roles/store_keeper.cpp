#include "cluster/roles/store_keeper.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "base/error.h"
#include "cluster/peers/log_calls.h"
#include "cluster/peers/slot_calls.h"
#include "cluster/protocol/region.h"
#include "cluster/protocol/tenure.h"
#include "log/control.h"
#include "log/file_format.h"
#include "replication/backup.h"
#include "runtime/restart.h"
#include "tree/misfit.h"
#include "txn/commit_order.h"
#include "txn/kept_snapshots.h"
#include "txn/slots.h"

namespace baton::cluster {
namespace {

bool has_only_borrowers_to_spare(const Door::Replicas& replicas) {
  return std::ranges::any_of(replicas, [](const auto& each) { return each.peer.borrows; }) &&
         std::ranges::none_of(replicas,
                              [](const auto& each) { return each.peer.may_vote && !each.voter; });
}

}  // namespace

std::uint64_t losses_of(txn::Store& store) {
  return std::ranges::count_if(store.order().skipped(), [](const txn::SkippedIds& ids) {
    return ids.after_loss.has_value();
  });
}

StoreKeeper::StoreKeeper(txn::StoreOptions options, RoleState& role_state, Folder& folder,
                         Memory& memory, ReceiptBook& receipts, Door& door, Peers& peers,
                         PageService& pages, std::function<void()> on_damage)
    : options_(std::move(options)),
      role_state_(role_state),
      folder_(folder),
      receipts_(receipts),
      door_(door),
      peers_(peers),
      pages_(pages),
      on_damage_(std::move(on_damage)),
      may_replay_old_release_(memory.at_start().record.version < kThisRelease.oldest),
      probation_(memory, peers, pages,
                 {.list_voters =
                      [this] {
                        const RoleLock lock(role_state_);
                        return Probation::Voters{role_state_.voters, role_state_.duty.follow,
                                                 role_state_.duty.lead};
                      },
                  .disown = std::bind_front(&StoreKeeper::disown_data, this)}) {
  pages_.configure(options_.storage);
  options_.storage.kept = &kept_pages_;
  options_.storage.on_damage = std::bind_front(&StoreKeeper::mend_log, this);
  if (options_.storage.keeping == pages::Keeping::kEverything) {
    options_.disown_data = std::bind_front(&StoreKeeper::disown_data, this);
    tree::on_misfit = std::bind_front(&StoreKeeper::shut_for_misfit, this);
    if (!contains(memory.at_start().record.voters, peers.self().name)) {
      options_.storage.before_loading = std::bind_front(&StoreKeeper::survey_at_start, this);
    }
  }
  pages::empty_if_given_up(options_.storage);
  pages::forget_folder_without_log(options_.storage);
}

StoreKeeper::~StoreKeeper() { tree::on_misfit = nullptr; }

void StoreKeeper::open() {
  if (store_) {
    return;
  }
  std::unique_ptr<txn::Store> store;
  std::string failure;
  try {
    if (pages::inspect_folder(options_.storage) != pages::FolderState::kPartialCopy) {
      if (folder_.disowned()) {
        throw SqlError(sqlstate::kDataCorrupted, "its rows differ from the other nodes'");
      }
      if (folder_.misfit()) {
        throw SqlError(sqlstate::kDataCorrupted, "its log does not fit its pages; see the runbook");
      }
      store = std::make_unique<txn::Store>(options_);
      store->log().set_witness(std::bind_front(&ReceiptBook::note_synced, &receipts_));
      store->log().numbering().set_stranded(folder_.stranded());
      pages_.attach(*store);
      store->slots().set_forwarder(
          [this](const std::string& request) { return forward(Purpose::kSlot, request); });
      store->kept().set_forwarder(
          [this](const std::string& request) { return forward(Purpose::kSnapshot, request); });
      follower_ =
          std::make_unique<replication::Follower>(*store, peers_.self().name, &assents_until_);
      was_restored_ || options_.storage.keeping != pages::Keeping::kEverything
          ? probation_.clear()
          : probation_.attach(*store, std::exchange(copied_from_, {}));
    }
  } catch (const SqlError& error) {
    if (!log::is_damage(error)) {
      throw;
    }
    failure = error.message;
    if (failure != open_failure_) {
      spdlog::error("the data folder does not open: {}", failure);
    }
    note_damage();
  }
  kept_pages_ = {};  // A folder that has not opened may be replaced.
  if (store) {
    fresh_asker_.emplace(store->fresh_reads(), peers_, [this] { return followed_primary(); });
  }
  const ShutFolder shut = failure.empty() ? ShutFolder{} : ShutFolder::survey(options_.storage.dir);
  role_state_.update([&]() REQUIRES_ROLE_LOCK {
    open_failure_ = failure;
    shut_ = shut;
    is_closed_ = false;
    store_ = std::move(store);
    if (store_) {
      kept_log_ = store_->log().take_first_hold();
    } else {
      role_state_.distrust();
    }
  });
}

// After a power cut the election waits to hear how far each log goes, and opening a large replica
// takes seconds. Opening could add only to a log whose end is torn, damaged or not known as saved.
void StoreKeeper::survey_at_start() {
  if (std::exchange(has_surveyed_, true) || is_closed_ ||
      !log::ControlFile::is_in(*options_.storage.disk, options_.storage.dir / "log")) {
    return;
  }
  if (const ShutFolder found = ShutFolder::survey(options_.storage.dir); found.ends_cleanly()) {
    role_state_.update([&]() REQUIRES_ROLE_LOCK { shut_ = found; });
  }
}

void StoreKeeper::close() {
  stop_relaying();
  std::unique_ptr<txn::Store> store;
  std::shared_ptr<replication::Feed> feed;
  role_state_.update([&]() REQUIRES_ROLE_LOCK {
    kept_log_.reset();
    damage_before_.reset();
    if (feed_ && !role_state_.stopping && !folder_.damaged()) {
      store_->storage().keep_pages_in(kept_pages_);
    }
    std::ranges::for_each(backups_, &replication::Channel::shutdown);
    shut_ = {};
    is_closed_ = true;
    store = std::move(store_);
    feed = std::move(feed_);
    readable_at_.reset();
    readable_ = writable_ = false;
    refusal_ =
        role_state_.stopping ? "this node is shutting down" : "this node is reopening its data";
    door_.refuse(*refusal_);
  });
  if (store) {
    store->storage().begin_shutdown();
  }
  if (feed) {
    feed->close();
  }
  probation_.detach();
  pages_.detach();
  door_.detach();
  fresh_asker_.reset();
  {
    const std::scoped_lock others_have_left(describing_, lending_, backing_up_);
  }  // Not held any longer, since closing can wait for the disk.
  store.reset();
  follower_.reset();
}

void StoreKeeper::set_stranded(bool stranded) {
  if (store_) {
    store_->log().numbering().set_stranded(stranded);
  }
  if (folder_.stranded() != stranded) {
    folder_.set_stranded(stranded);
  }
}

void StoreKeeper::stop_relaying() {
  std::shared_ptr<replication::Relay> relay;
  role_state_.update([&]() REQUIRES_ROLE_LOCK { relay = std::move(relay_); });
  if (relay) {
    relay->close();
  }
}

replication::Relay& StoreKeeper::relay() {
  if (!relay_) {
    const std::string name =
        is_abroad(role_state_.duty.follow) ? peers_.own_name_abroad() : peers_.self().name;
    follower_->set_name(name);
    auto relay =
        std::make_shared<replication::Relay>(*store_, name, [this] { follower_->hurry(); });
    role_state_.update([&]() REQUIRES_ROLE_LOCK { relay_ = std::move(relay); });
  }
  return *relay_;
}

KnownPast StoreKeeper::tell_past() const {
  KnownPast known_past{.shut = shut_};
  if (store_) {
    known_past.saved = store_->log().saved();
    known_past.history = store_->log().history();
    known_past.oldest_log = store_->log().oldest();
  }
  return known_past;
}

void StoreKeeper::add_facts(Facts& facts) {
  facts.tip = {.end = log::kLogStart};
  facts.damaged = folder_.damaged();
  facts.full = !options_.storage.disk->allows(io::DiskUse::kNewData);
  facts.open = writable_;
  facts.newest_version = kThisRelease.newest;
  if (store_) {
    const log::Log& log = store_->log();
    facts.needs_damaged_log = checkpoint_past_damage();
    facts.room = store_->storage().room().report();
    facts.quickest_sync = store_->log().take_quickest_sync();
    facts.syncs = store_->log().take_time_in_syncs();
    facts.version = log.version();
    facts.on_probation = !probation_.is_over();
    facts.saved = log.saved();
    facts.tip = {log.last_epoch(), log.appended()};
    facts.sent = log.batched();
    facts.oldest_log = log.oldest();
    facts.replayed = store_->published();
    if (std::exchange(last_replayed_, facts.replayed) != facts.replayed ||
        facts.replayed >= facts.saved) {
      replay_moved_ = Clock::now();
    }
    // A new cluster has no catalog until its first primary has planted one.
    readable_ = readable_ || writable_ ||
                (readable_at_ && facts.replayed >= *readable_at_ && follower_->may_take_clients() &&
                 !facts.on_probation && facts.version >= kThisRelease.oldest &&
                 !log.history().before(facts.replayed).has_only_epochs());
    facts.readable = readable_;
  }
  if (feed_) {
    facts.followers = feed_->followers();
    facts.abroad = feed_->followers_abroad();
    facts.acknowledged = feed_->acknowledged();
    peers_.place(role_state_.voters, facts);
  }
}

// Returns whether that is still to happen. Opening the folder reads all log after the checkpoint,
// and there may be no voter to mend it then.
bool StoreKeeper::checkpoint_past_damage() {
  if (has_new_damage_.exchange(false)) {
    damage_before_ = store_->published();
  }
  if (damage_before_ && store_->storage().last_checkpoint().redo >= *damage_before_) {
    damage_before_.reset();
  }
  if (damage_before_) {
    store_->storage().await_checkpoint(Clock::now());  // Only asks for it.
  }
  return damage_before_.has_value();
}

void StoreKeeper::mind_door(bool serve, const std::string& obstacle) {
  if (folder_.stranded()) {
    const std::string reason = "this node's history has parted from the cluster's";
    if (std::exchange(refusal_, reason) != reason) {
      door_.refuse_for_new_data(reason);
    }
  } else if (serve && readable_ && peers_.self().page_server) {
    if (std::exchange(refusal_, std::nullopt)) {
      door_.refuse("this node is a page server, and takes no SQL");
      door_.start_archiving(*store_);
    }
  } else if (serve && readable_) {
    if (std::exchange(refusal_, std::nullopt)) {
      door_.attach(*store_);
      spdlog::info("accepting clients");
    }
  } else if (const std::string reason = obstacle.empty() ? "this node is catching up" : obstacle;
             refusal_ != reason) {
    door_.refuse(reason);
    refusal_ = reason;
  }
}

void StoreKeeper::obey(const Orders& orders, const Names& voters) {
  if (feed_) {
    // First, since a voter that a switchover stops counting looks as if it could be spared.
    feed_->set_replacing_damaged(orders.replace_damaged);
    feed_->count_until(orders.counts_until);
    feed_->set_voters(orders.counted, orders.fed, voters);
    feed_->set_in_office(!orders.ailing);
    feed_->withhold_confirmations(orders.thought_lapsed);
  }
  assents_until_ = orders.assents_until;
  // A voter that has heard no primary since it opened its log does not know who needs that.
  const bool may_vote = voters.empty() || contains(voters, peers_.self().name);
  if (!options_.storage.disk->allows(io::DiskUse::kSpares) || feed_ || !may_vote) {
    kept_log_.reset();
  } else if (orders.keep_log_from) {
    keep_log_from(*orders.keep_log_from);
  }
  if (store_ && orders.duty.lead) {
    set_stranded(false);
    store_->set_read_lease(orders.lease);
    store_->log().set_replicas_full(orders.voters_full);
    store_->storage().room().set_peers(pages::Room::Peers::kVoters, orders.rooms);
    store_->log().set_allowance(orders.allowance);
  }
}

void StoreKeeper::keep_log_from(Lsn from) {
  if (kept_log_) {
    kept_log_->advance(from);
  } else if (store_) {
    kept_log_ = store_->log().hold(std::max(from, store_->log().oldest()));
  }
}

void StoreKeeper::describe(NodeStatus& status, const std::function<void()>& add_notes) {
  const std::scoped_lock keeps_store(describing_);
  RoleLock lock(role_state_);
  status.trusted =
      role_state_.trusted && store_;  // One that is reopening its data can take no part yet.
  // The protocol leads before the role runner's thread has heard of it, let alone promoted the
  // store.
  const bool promoting = (role_state_.duty.lead || status.role == "primary") && !writable_;
  status.serving = !refusal_ && !promoting;
  status.stranded = folder_.stranded();
  status.current = relay_ && relay_->hears_primary() && Clock::now() < replay_moved_ + kStallLimit;
  status.detail = refusal_.value_or(promoting ? "this node is being promoted" : "");
  status.mention(!options_.storage.disk->allows(io::DiskUse::kNewData), "its disk is full");
  status.mention(!open_failure_.empty(), open_failure_);
  status.mention(folder_.damaged(), "its data is damaged, and is to be replaced");
  status.cleared = probation_.is_over() && store_;
  const std::string comparing = probation_.progress();
  status.mention(!comparing.empty(), comparing);
  if (feed_ && !status.partner.empty()) {
    Lsn arrived = store_->log().oldest();
    for (const auto& [name, durable] : feed_->followers_abroad()) {
      arrived = std::max(arrived, durable);
    }
    status.standby_lag_bytes = std::max(arrived, store_->log().saved()) - arrived;
  }
  add_notes();
  txn::Store* store = store_.get();
  lock.unlock();
  if (store != nullptr) {
    describe_store(*store, status);
    status.losses = losses_of(*store);
    pages_.describe(*store, status);
  }
  status.mention(peers_.self().borrows, "borrows its pages");
  status.mention(has_only_borrowers_to_spare(replicas()),
                 "no spare replica could take a voter's place, since borrowing ones cannot");
}

Door::Replicas StoreKeeper::replicas() {
  RoleLock lock(role_state_);
  const auto feed = feed_;
  lock.unlock();
  Door::Replicas replicas = feed ? feed->replicas() : Door::Replicas();
  for (auto& replica : replicas) {
    replica.relay = replica.relay.empty() ? peers_.self().name : replica.relay;
  }
  return replicas;
}

void StoreKeeper::feed(const Member& follower, Epoch epoch, replication::Channel& channel) {
  RoleLock lock(role_state_);
  const auto feed = role_state_.duty.epoch == epoch ? feed_ : nullptr;
  const auto relay = role_state_.duty.log_epoch() == epoch ? relay_ : nullptr;
  lock.unlock();
  const bool is_far = is_abroad(follower.name);
  const replication::Peer peer{.name = follower.name,
                               .address = {follower.host, follower.peer_port},
                               .whole = !follower.page_server && !follower.borrows,
                               .may_vote = follower.may_vote() && !is_far,
                               .zone = is_far ? "/" + follower.zone : follower.zone,
                               .borrows = follower.borrows,
                               .is_abroad = is_far};
  if (feed) {
    feed->serve(peer, channel);
  } else if (relay) {
    relay->serve(peer, channel);
  }
}

void StoreKeeper::lend_if_readable(replication::Channel& channel) {
  with_store([&](txn::Store& /*store*/) {
    RoleLock lock(role_state_);
    if (readable_) {
      lock.unlock();
      pages_.serve(channel);
    }
  });
}

// It needs no primary, since a backup is wanted most when there is none. A stranded page server
// hangs up, so that another is asked: its pages would fit no other node's log.
void StoreKeeper::send_backup(replication::Channel& channel) {
  const std::shared_lock keeps_store(backing_up_);
  RoleLock lock(role_state_);
  txn::Store* store = store_.get();
  if (store == nullptr || peers_.self().borrows ||
      (folder_.stranded() && peers_.self().page_server)) {
    return;
  }
  backups_.push_back(&channel);
  lock.unlock();
  const absl::Cleanup leaves = [&] {
    const RoleLock again(role_state_);
    std::erase(backups_, &channel);
  };
  try {
    replication::send_backup(*store, channel);
  } catch (const std::exception& error) {
    spdlog::info("a backup was cut short: {}", error.what());
  }
}

void StoreKeeper::answer_about_slot(replication::Channel& channel) {
  const std::string request(channel.receive(after(replication::kPatience)));
  const std::scoped_lock keeps_store(describing_);
  RoleLock lock(role_state_);
  txn::Store* store = writable_ ? store_.get() : nullptr;
  lock.unlock();
  channel.send(store != nullptr ? store->slots().answer(request) : "",
               after(replication::kPatience));
}

void StoreKeeper::answer_about_snapshot(replication::Channel& channel) {
  const std::string request(channel.receive(after(replication::kPatience)));
  const std::shared_lock keeps_store(lending_);
  RoleLock lock(role_state_);
  txn::Store* store = writable_ ? store_.get() : nullptr;
  lock.unlock();
  channel.send(store != nullptr ? store->kept().answer(request) : "",
               after(replication::kPatience));
}

void StoreKeeper::answer_fresh_reads(replication::Channel& channel) {
  cluster::answer_fresh_reads(channel, [this](Deadline deadline) {
    const std::shared_lock keeps_store(lending_);
    RoleLock lock(role_state_);
    txn::Store* store = writable_ ? store_.get() : nullptr;
    lock.unlock();
    return store != nullptr ? store->fresh_reads().tell(deadline) : std::nullopt;
  });
}

void StoreKeeper::answer_about_log(replication::Channel& channel) {
  const std::string request(channel.receive(after(replication::kPatience)));
  const std::scoped_lock keeps_store(describing_);
  RoleLock lock(role_state_);
  txn::Store* store = store_.get();
  lock.unlock();
  const std::string records = store != nullptr ? lend_log(store->log(), request) : "";
  if (store != nullptr && store->log().has_failed_to_lend()) {
    note_damage();
  }
  channel.send(records, after(kSilenceLimit));
}

void StoreKeeper::with_store(const std::function<void(txn::Store&)>& work) {
  const std::shared_lock keeps_store(lending_);
  RoleLock lock(role_state_);
  txn::Store* store = store_.get();
  lock.unlock();
  if (store != nullptr) {
    work(*store);
  }
}

std::string StoreKeeper::followed_primary() {
  const RoleLock lock(role_state_);
  return role_state_.duty.follow;
}

std::string StoreKeeper::forward(Purpose purpose, const std::string& request) {
  return ask_primary(peers_, followed_primary(), purpose, request);
}

// A restart ends its sessions, loans and votes in one step. It then has a folder that does not
// open.
void StoreKeeper::disown_data() {
  const std::scoped_lock alone(shutting_);
  folder_.set_disowned(true);
  spdlog::error("this node's rows differ from the other nodes', so it restarts and takes a copy");
  runtime::restart_process();
}

// Otherwise it would stop at the same record in every start.
void StoreKeeper::shut_for_misfit() try {
  if (probation_.has_failed()) {
    disown_data();  // There is no doubt whose pages are wrong.
  }
  if (may_replay_old_release_ || !probation_.is_over()) {
    const std::scoped_lock alone(shutting_);
    folder_.set_misfit();
    spdlog::error("this node's log does not fit its pages, so it restarts and keeps them shut");
    runtime::restart_process();
  }
} catch (const SqlError& error) {
  spdlog::error("{}", error.message);
}

// On any thread, which may hold a page's latch.
void StoreKeeper::note_damage() {
  has_new_damage_ = true;
  if (folder_.damaged() || peers_.self().page_server) {
    return;
  }
  spdlog::error("this node's data is damaged, and will be replaced with a copy of a peer's");
  folder_.set_damaged(true);
  const RoleLock lock(role_state_);
  on_damage_();
}

std::string StoreKeeper::mend_log(Lsn from, const log::History& history) {
  RoleLock lock(role_state_);
  const Names voters = folder_.stranded() ? Names{} : role_state_.voters;
  lock.unlock();
  std::string records = borrow_log(peers_, voters, from, history);
  note_damage();
  return records;
}

}  // namespace baton::cluster
