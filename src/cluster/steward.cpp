#include "cluster/steward.h"

#include <pthread.h>
#include <spdlog/spdlog.h>

#include "base/error.h"
#include "cluster/log_calls.h"
#include "cluster/slot_calls.h"
#include "log/file_format.h"
#include "txn/slots.h"

namespace baton::cluster {

using namespace std::chrono_literals;

Steward::Steward(txn::StoreOptions options, Folder& folder, Door& door, Peers& peers,
                 PageService& pages, Callbacks callbacks)
    : options_(std::move(options)),
      folder_(folder),
      folder_was_new_(folder.cluster_id().empty()),
      door_(door),
      peers_(peers),
      pages_(pages),
      callbacks_(std::move(callbacks)),
      duty_{.follow = peers.self().name},
      thread_([this] { run(); }) {}

Steward::~Steward() { stop(); }

void Steward::stop() {
  std::unique_lock lock(mutex_);
  stopping_ = true;
  if (upstream_ != nullptr) {
    upstream_->shutdown();
  }
  changed_.notify_all();
  lock.unlock();
  thread_ = {};
}

Facts Steward::facts() {
  const std::scoped_lock lock(mutex_);
  Facts facts{.duty = duty_,
              .tip = {.end = log::kLogStart},
              .damaged = folder_.damaged(),
              .full = options_.storage.disk->is_full(),
              .trusted = trusted_,
              .connected = connected_,
              .open = open_,
              .lapsed = lapsed_};
  if (store_) {
    const log::Log& log = store_->log();
    facts.saved = log.saved();
    facts.tip = {log.last_epoch(), log.appended()};
    facts.replayed = store_->published();
    readable_ = readable_ || open_ || (readable_at_ && facts.replayed >= *readable_at_);
    facts.readable = readable_;
  }
  if (feed_) {
    facts.followers = feed_->followers();
    std::erase_if(facts.followers,  // They can never be voters.
                  [this](const auto& follower) { return peers_.is_page_server(follower.first); });
  }
  return facts;
}

void Steward::obey(const Orders& orders, const Record& record, const std::string& obstacle) {
  const Names& voters = record.voters;
  const std::scoped_lock lock(mutex_);
  if (orders.serve && readable_ && peers_.self().page_server) {
    if (std::exchange(refusal_, std::nullopt)) {
      door_.refuse("this node is a page server, and takes no SQL");
    }
  } else if (orders.serve && readable_) {
    if (std::exchange(refusal_, std::nullopt)) {
      door_.attach(*store_);
      spdlog::info("accepting clients");
    }
  } else if (const std::string reason = obstacle.empty() ? "this node is catching up" : obstacle;
             refusal_ != reason) {
    door_.refuse(reason);
    refusal_ = reason;
  }
  // A new folder gets its identity with etcd's first answer. Data without one could never open.
  if (folder_was_new_ && voters.empty()) {
    return;
  }
  if (feed_) {
    feed_->set_voters(orders.counted, orders.fed, voters);
  }
  // A voter takes its log from the primary itself.
  const std::string& self = peers_.self().name;
  const bool relayed = !upstream_name_.empty() && upstream_name_ != duty_.follow;
  if (relayed && contains(voters, self) && !contains(voters_, self)) {
    upstream_->shutdown();
  }
  voters_ = voters;
  vouched_epoch_ = record.vouched.empty() ? vouched_epoch_ : record.epoch;
  if (store_ && orders.duty.lead) {
    store_->set_read_lease(orders.lease);
    store_->log().set_replicas_full(orders.voters_full);
    store_->log().set_allowance(orders.allowance);
  }
  if (!orders_ || orders_->duty != orders.duty) {
    if (upstream_ != nullptr) {
      upstream_->shutdown();
    }
    changed_.notify_all();
  }
  orders_ = orders;
}

void Steward::describe(NodeStatus& status) {
  const std::scoped_lock keeps_store(describing_);
  std::unique_lock lock(mutex_);
  status.trusted = trusted_ && store_;  // One that is reopening its data can take no part yet.
  status.upstream = upstream_name_;
  // The protocol leads before this thread has heard of it, let alone promoted the store.
  const bool promoting = (duty_.lead || status.role == "primary") && !open_;
  status.serving = !refusal_ && !promoting;
  status.detail = refusal_.value_or(promoting ? "this node is being promoted" : "");
  const auto mention = [&](bool applies, std::string_view what) {
    if (applies) {
      status.detail += fmt::format("{}{}", status.detail.empty() ? "" : "; ", what);
    }
  };
  mention(options_.storage.disk->is_full(), "its disk is full");
  mention(!open_failure_.empty(), open_failure_);
  mention(folder_.damaged(), "its data is damaged, and is to be replaced");
  mention(keeps_only_copy_, "it keeps its folder, which may have the only copy of some shards");
  txn::Store* store = store_.get();
  lock.unlock();
  if (store != nullptr) {
    describe_store(*store, status);
    pages_.describe(*store, status);
  }
}

Door::Replicas Steward::replicas() {
  std::unique_lock lock(mutex_);
  const auto feed = feed_;
  lock.unlock();
  Door::Replicas replicas = feed ? feed->replicas() : Door::Replicas();
  for (auto& replica : replicas) {
    replica.relay = replica.relay.empty() ? peers_.self().name : replica.relay;
  }
  return replicas;
}

void Steward::feed(const Member& follower, Epoch epoch, replication::Channel& channel) {
  std::unique_lock lock(mutex_);
  const auto feed = duty_.epoch == epoch ? feed_ : nullptr;
  const auto relay = duty_.epoch == epoch ? relay_ : nullptr;
  lock.unlock();
  if (feed) {
    feed->serve({follower.name, {follower.host, follower.peer_port}, !follower.page_server},
                channel);
  } else if (relay) {
    relay->serve(follower.name, channel);
  }
}

void Steward::send_backup(replication::Channel& channel) {
  std::unique_lock lock(mutex_);
  const auto [feed, relay] = std::pair(feed_, relay_);
  lock.unlock();
  if (feed) {
    feed->serve_backup(channel);
  } else if (relay) {
    relay->serve_backup(channel);
  }
}

void Steward::answer_about_slot(replication::Channel& channel) {
  const std::string request(channel.receive(after(replication::kPatience)));
  const std::scoped_lock keeps_store(describing_);
  std::unique_lock lock(mutex_);
  txn::Store* store = open_ ? store_.get() : nullptr;
  lock.unlock();
  if (store != nullptr) {
    channel.send(store->slots().answer(request), after(replication::kPatience));
  }
}

void Steward::answer_about_log(replication::Channel& channel) {
  const std::string request(channel.receive(after(replication::kPatience)));
  const std::scoped_lock keeps_store(describing_);
  std::unique_lock lock(mutex_);
  txn::Store* store = store_.get();
  lock.unlock();
  channel.send(store != nullptr ? lend_log(store->log(), request) : "", after(kSilenceLimit));
}

std::string Steward::ask_primary_about_slot(const std::string& request) {
  std::unique_lock lock(mutex_);
  const std::string primary = duty_.follow;
  lock.unlock();
  return ask_about_slot(peers_, primary, request);
}

// Requires mutex_.
bool Steward::superseded(const Duty& duty) const { return stopping_ || orders_->duty != duty; }

bool Steward::wait_for_change(const Duty& duty, Duration longest) {
  std::unique_lock lock(mutex_);
  return changed_.wait_for(lock, longest, [&] { return superseded(duty); });
}

void Steward::update(const std::function<void()>& change) {
  {
    const std::scoped_lock lock(mutex_);
    change();
    pages_.set_caught_up(trusted_);
  }
  callbacks_.facts_changed();
}

void Steward::run() {
  pthread_setname_np(pthread_self(), "steward");
  pages_.configure(options_.storage);
  options_.storage.on_damage = std::bind_front(&Steward::mend_log, this);
  try {
    while (true) {
      std::unique_lock lock(mutex_);
      changed_.wait(lock, [this] { return stopping_ || orders_; });
      if (stopping_) {
        break;
      }
      const Duty duty = orders_->duty;
      lock.unlock();
      if (feed_) {
        close_store();  // A store cannot go back to being a follower.
      }
      open_store();
      duty.lead ? lead(duty) : follow(duty);
    }
  } catch (const std::exception& error) {
    callbacks_.failed(error.what());
  }
  close_store();
}

// On any thread, which may hold a page's latch.
void Steward::note_damage() {
  if (folder_.damaged() || peers_.self().page_server) {
    return;
  }
  spdlog::error("this node's data is damaged, and will be replaced with a copy of a peer's");
  folder_.set_damaged(true);
  const std::scoped_lock lock(mutex_);
  if (upstream_ != nullptr) {
    upstream_->shutdown();
  }
}

std::string Steward::mend_log(Lsn from, const log::History& history) {
  std::unique_lock lock(mutex_);
  const Names voters = voters_;
  lock.unlock();
  std::string records = borrow_log(peers_, voters, from, history);
  note_damage();
  return records;
}

void Steward::open_store() {
  if (store_) {
    return;
  }
  std::unique_ptr<txn::Store> store;
  std::string failure;
  try {
    if (pages::inspect_folder(options_.storage) != pages::FolderState::kPartialCopy) {
      store = std::make_unique<txn::Store>(options_);
      pages_.attach(*store);
      store->slots().set_forwarder(
          [this](const std::string& request) { return ask_primary_about_slot(request); });
      follower_ = std::make_unique<replication::Follower>(*store, peers_.self().name);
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
  update([&] {
    open_failure_ = failure;
    store_ = std::move(store);
    trusted_ = trusted_ && store_;
  });
}

void Steward::close_store() {
  stop_relaying();
  std::unique_ptr<txn::Store> store;
  std::shared_ptr<replication::Feed> feed;
  update([&] {
    store = std::move(store_);
    feed = std::move(feed_);
    readable_at_.reset();
    readable_ = open_ = false;
    refusal_ = stopping_ ? "this node is shutting down" : "this node is reopening its data";
    door_.refuse(*refusal_);
  });
  if (store) {
    store->storage().begin_shutdown();
  }
  if (feed) {
    feed->close();
  }
  pages_.detach();
  door_.detach();
  describing_.lock();  // Not held any longer, since closing can wait for the disk.
  describing_.unlock();
  store.reset();
  follower_.reset();
}

void Steward::lead(const Duty& duty) {
  if (!store_) {
    throw SqlError(sqlstate::kObjectNotInPrerequisiteState,
                   "this node was elected, but its folder is damaged or half copied");
  }
  log::Log& log = store_->log();
  log.flush();
  auto past = log::Log::Past::kWhole;
  update([&] { past = vouched_epoch_ == duty.epoch ? log::Log::Past::kInDoubt : past; });
  const Lsn first = log.lead(duty.epoch, log::Log::Replicas::kSynchronous, past);
  Names expected = peers_.other_members();
  update([&] {
    lapsed_ = orders_->lapsed;
    std::erase_if(expected, [this](const std::string& name) { return contains(lapsed_, name); });
  });
  auto feed = std::make_shared<replication::Feed>(*store_, expected);
  update([&] {
    feed->set_voters(orders_->counted, orders_->fed, voters_);
    feed_ = feed;
    duty_ = duty;
    trusted_ = true;
  });
  // promote() would wait for this too, but could not be called off.
  while (!store_->wait_published(first, after(20ms))) {
    if (wait_for_change(duty, {})) {
      return;
    }
  }
  store_->promote();
  follower_->stop_confirming();
  update([&] { open_ = true; });
  spdlog::info("open for writes in epoch {}", raw(duty.epoch));
  while (!wait_for_change(duty, 1s)) {
    feed->expire_leases(Clock::now());
    Names lapsed = peers_.other_members();
    std::erase_if(lapsed, [&](const std::string& name) { return feed->has_lease(name); });
    update([&] { lapsed_ = std::move(lapsed); });
  }
}

}  // namespace baton::cluster
