#include "cluster/roles/role_runner.h"

#include <pthread.h>
#include <spdlog/spdlog.h>

#include "base/error.h"
#include "cluster/recovery/rescue.h"
#include "cluster/settings.h"

namespace baton::cluster {
namespace {

constexpr std::uint64_t kLogWorthLastCheckpoint = 32 << 20;

}  // namespace

RoleRunner::RoleRunner(txn::StoreOptions options, Folder& folder, Memory& memory,
                       ReceiptBook& receipts, Door& door, Peers& peers, PageService& pages,
                       Callbacks callbacks)
    : name_(peers.self().name),
      can_be_copied_(!peers.self().page_server && !peers.self().borrows),
      folder_was_new_(folder.cluster_id().empty()),
      memory_(memory),
      receipts_(receipts),
      failed_(std::move(callbacks.failed)),
      role_state_(name_, {.under_lock =
                              [&pages, &receipts](const RoleState& role_state) REQUIRES_ROLE_LOCK {
                                pages.set_caught_up(role_state.trusted);
                                receipts.set_valid(role_state.trusted || role_state.intact);
                              },
                          .after = std::move(callbacks.facts_changed)}),
      keeper_(std::move(options), role_state_, folder, memory, receipts, door, peers, pages,
              [this]() REQUIRES_ROLE_LOCK { following_.hang_up(); }),
      following_(role_state_, keeper_, folder, peers, pages),
      leading_(role_state_, keeper_, peers),
      fresh_start_(role_state_, keeper_, following_, peers, pages),
      understudy_(role_state_, keeper_, door, peers),
      thread_([this] { run(); }) {}

RoleRunner::~RoleRunner() { stop(); }

// A node that keeps no pages has a checkpoint every few seconds anyway.
void RoleRunner::take_last_checkpoint() {
  keeper_.with_store([](txn::Store& store) {
    pages::Storage& storage = store.storage();
    if (store.is_primary() || storage.holdings().keeping() == pages::Keeping::kNothing ||
        storage.room().report().full ||
        store.published() < storage.last_checkpoint().redo + kLogWorthLastCheckpoint) {
      return;
    }
    spdlog::info("taking a last checkpoint");
    if (!storage.await_checkpoint(after(kLongestLastCheckpoint))) {
      spdlog::warn("the checkpoint takes too long, so the next start replays the log");
    }
  });
}

void RoleRunner::stop() {
  RoleLock lock(role_state_);
  role_state_.stopping = true;
  following_.hang_up();
  role_state_.changed.notify_all();
  lock.unlock();
  thread_ = {};
}

Facts RoleRunner::facts() {
  const RoleLock lock(role_state_);
  Facts facts{.duty = role_state_.duty,
              .trusted = role_state_.trusted,
              .intact = role_state_.intact,
              .connected = following_.connected()};
  leading_.add_facts(facts);
  keeper_.add_facts(facts);
  return facts;
}

void RoleRunner::obey(const Orders& orders, const Record& record, const std::string& obstacle) {
  const RoleLock lock(role_state_);
  keeper_.mind_door(orders.serve, obstacle);
  // A new folder gets its identity with etcd's first answer. Data without one could never open.
  if (folder_was_new_ && record.voters.empty()) {
    return;
  }
  keeper_.obey(orders, record.voters);
  leading_.note_record(record);
  following_.note_record(record);
  // A voter takes its log from the primary itself.
  const bool relayed =
      !following_.upstream().empty() && following_.upstream() != role_state_.duty.follow;
  if (relayed && contains(record.voters, name_) && !contains(role_state_.voters, name_)) {
    following_.hang_up();
  }
  role_state_.voters = record.voters;
  record_ = record;
  if (!role_state_.orders || role_state_.orders->duty != orders.duty) {
    following_.hang_up();
    role_state_.changed.notify_all();
  }
  role_state_.orders = orders;
}

void RoleRunner::describe(NodeStatus& status) {
  keeper_.describe(status, [&]() REQUIRES_ROLE_LOCK {
    status.upstream = following_.upstream();
    status.mention(!following_.copy_progress().empty(), following_.copy_progress());
    status.mention(following_.fate() == Fate::kKeepShards,
                   "it keeps its folder, which may have the only copy of some shards");
    status.mention(following_.fate() == Fate::kAwaitRoom,
                   "it has no room to set its data aside; see the runbook");
    status.mention(following_.awaits_spare(), kAwaitsSpare);
    status.mention(following_.keeps_lost_commits(),
                   "it has saved commits that the primary lacks, and keeps them; see the runbook");
  });
}

KnownPast RoleRunner::tell_past() {
  const RoleLock lock(role_state_);
  KnownPast known_past = following_.tell_past();
  known_past.opening |= !folder_was_new_ && role_state_.duty.follow == name_;
  return known_past;
}

void RoleRunner::feed(const Member& follower, Epoch epoch, replication::Channel& channel) {
  RoleLock lock(role_state_);
  std::optional<log::History> history;
  if (role_state_.duty.lead && role_state_.duty.epoch == epoch && keeper_.store() != nullptr) {
    history = keeper_.store()->log().history();
  }
  lock.unlock();
  channel.send(history ? to_text(*history) : "null", after(replication::kPatience));
  keeper_.feed(follower, epoch, channel);
}

void RoleRunner::donate(replication::Channel& channel) {
  keeper_.with_store([&](txn::Store& store) {
    cluster::donate(store, can_be_copied_, keeper_.parted_at(), channel);
  });
}

void RoleRunner::fetch_from(const std::string& donor, bool may_copy) {
  const RoleLock lock(role_state_);
  if (role_state_.duty.lead) {
    throw SqlError(sqlstate::kObjectNotInPrerequisiteState,
                   "{} is the primary, and cannot take the commits that {} has", name_, donor);
  }
  if (following_.connected()) {
    throw SqlError(sqlstate::kObjectNotInPrerequisiteState,
                   "there is nothing to recover: {} is taking log from the primary, {}", name_,
                   role_state_.duty.follow);
  }
  following_.fetch_from(donor, may_copy);
}

// Before the first duty in a cluster, so the log is as the disk had it.
void RoleRunner::check_against_receipt() {
  const std::optional<Receipt> receipt = receipts_.take_inherited();
  if (receipt && keeper_.store() != nullptr) {
    const bool intact = reaches(keeper_.store()->log().history(), *receipt);
    spdlog::info("this node's log {} all that its last process had synced",
                 intact ? "has" : "may not have");
    role_state_.update([&]() REQUIRES_ROLE_LOCK { role_state_.intact = intact; });
  }
}

void RoleRunner::run() {
  pthread_setname_np(pthread_self(), "role runner");
  try {
    while (true) {
      RoleLock lock(role_state_);
      role_state_.changed.wait(
          lock, [this]() REQUIRES_ROLE_LOCK { return role_state_.stopping || role_state_.orders; });
      if (role_state_.stopping) {
        break;
      }
      const Duty duty = role_state_.orders->duty;
      const Record record = record_;
      lock.unlock();
      if (record.revision != 0) {
        memory_.keep(record);  // Before this node counts as fenced.
      }
      if (keeper_.has_led()) {
        keeper_.close();  // A store cannot go back to being a follower.
      }
      keeper_.open();
      if (record.revision != 0) {
        check_against_receipt();
      }
      duty.lead ? leading_.lead(duty) : following_.follow(duty);
    }
  } catch (const std::exception& error) {
    failed_(error.what());
  }
  keeper_.close();
}

}  // namespace baton::cluster
