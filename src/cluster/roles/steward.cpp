#include "cluster/roles/steward.h"

#include <pthread.h>
#include <spdlog/spdlog.h>

#include "base/error.h"
#include "cluster/recovery/rescue.h"

namespace baton::cluster {

Steward::Steward(txn::StoreOptions options, Folder& folder, Memory& memory, ReceiptBook& receipts,
                 Door& door, Peers& peers, PageService& pages, Callbacks callbacks)
    : name_(peers.self().name),
      page_server_(peers.self().page_server),
      folder_was_new_(folder.cluster_id().empty()),
      memory_(memory),
      receipts_(receipts),
      failed_(std::move(callbacks.failed)),
      desk_(name_, {.under_lock =
                        [&pages, &receipts](const Desk& desk) REQUIRES_DESK {
                          pages.set_caught_up(desk.trusted);
                          receipts.set_valid(desk.trusted || desk.intact);
                        },
                    .after = std::move(callbacks.facts_changed)}),
      keeper_(std::move(options), desk_, folder, receipts, door, peers, pages,
              [this]() REQUIRES_DESK { following_.hang_up(); }),
      following_(desk_, keeper_, folder, peers, pages),
      leading_(desk_, keeper_, peers),
      fresh_start_(desk_, keeper_, following_, peers, pages),
      thread_([this] { run(); }) {}

Steward::~Steward() { stop(); }

void Steward::stop() {
  DeskLock lock(desk_);
  desk_.stopping = true;
  following_.hang_up();
  desk_.changed.notify_all();
  lock.unlock();
  thread_ = {};
}

Facts Steward::facts() {
  const DeskLock lock(desk_);
  Facts facts{.duty = desk_.duty,
              .trusted = desk_.trusted,
              .intact = desk_.intact,
              .connected = following_.connected()};
  leading_.add_facts(facts);
  keeper_.add_facts(facts);
  return facts;
}

void Steward::obey(const Orders& orders, const Record& record, const std::string& obstacle) {
  const DeskLock lock(desk_);
  keeper_.mind_door(orders.serve, obstacle);
  // A new folder gets its identity with etcd's first answer. Data without one could never open.
  if (folder_was_new_ && record.voters.empty()) {
    return;
  }
  keeper_.obey(orders, record.voters);
  leading_.note_record(record);
  // A voter takes its log from the primary itself.
  const bool relayed = !following_.upstream().empty() && following_.upstream() != desk_.duty.follow;
  if (relayed && contains(record.voters, name_) && !contains(desk_.voters, name_)) {
    following_.hang_up();
  }
  desk_.voters = record.voters;
  record_ = record;
  if (!desk_.orders || desk_.orders->duty != orders.duty) {
    following_.hang_up();
    desk_.changed.notify_all();
  }
  desk_.orders = orders;
}

void Steward::describe(NodeStatus& status) {
  keeper_.describe(status, [&]() REQUIRES_DESK {
    status.upstream = following_.upstream();
    status.mention(!following_.copy_progress().empty(), following_.copy_progress());
    status.mention(following_.keeps_only_copy(),
                   "it keeps its folder, which may have the only copy of some shards");
    status.mention(following_.stranded(),
                   "it has saved commits that the primary lacks, and keeps them; see the runbook");
  });
}

Testimony Steward::testify() {
  const DeskLock lock(desk_);
  Testimony testimony = following_.testify();
  testimony.opening = !folder_was_new_ && desk_.duty.follow == name_;
  return testimony;
}

void Steward::feed(const Member& follower, Epoch epoch, replication::Channel& channel) {
  DeskLock lock(desk_);
  std::optional<log::History> history;
  if (desk_.duty.lead && desk_.duty.epoch == epoch && keeper_.store() != nullptr) {
    history = keeper_.store()->log().history();
  }
  lock.unlock();
  channel.send(history ? to_text(*history) : "null", after(replication::kPatience));
  keeper_.feed(follower, epoch, channel);
}

void Steward::donate(replication::Channel& channel) {
  keeper_.with_store([&](txn::Store& store) { cluster::donate(store, !page_server_, channel); });
}

void Steward::fetch_from(const std::string& donor, bool may_copy) {
  const DeskLock lock(desk_);
  if (desk_.duty.lead) {
    throw SqlError(sqlstate::kObjectNotInPrerequisiteState,
                   "{} is the primary, and cannot take the commits that {} has", name_, donor);
  }
  following_.fetch_from(donor, may_copy);
}

// Before the first duty in a cluster, so the log is as the disk had it.
void Steward::check_against_receipt() {
  const std::optional<Receipt> receipt = receipts_.take_inherited();
  if (receipt && keeper_.store() != nullptr) {
    const bool intact = reaches(keeper_.store()->log().history(), *receipt);
    spdlog::info("this node's log {} all that its last process had synced",
                 intact ? "has" : "may not have");
    desk_.update([&]() REQUIRES_DESK { desk_.intact = intact; });
  }
}

void Steward::run() {
  pthread_setname_np(pthread_self(), "steward");
  try {
    while (true) {
      DeskLock lock(desk_);
      desk_.changed.wait(lock, [this]() REQUIRES_DESK { return desk_.stopping || desk_.orders; });
      if (desk_.stopping) {
        break;
      }
      const Duty duty = desk_.orders->duty;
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
