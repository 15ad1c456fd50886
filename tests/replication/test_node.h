// A real store that leads, follows and relays over loopback, as a test tells it to.
#pragma once

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <thread>

#include "replication/acceptor.h"
#include "replication/copying.h"
#include "replication/feed.h"
#include "replication/follower.h"
#include "support/temp_dir.h"
#include "txn/transaction.h"

namespace baton::replication {

using namespace std::chrono_literals;
using runtime::Interruptible;
using txn::Isolation;
using txn::Transaction;

inline constexpr TreeId kTree = txn::kCatalogTree;

inline Deadline soon() { return after(120s); }

inline bool eventually(const std::function<bool()>& holds) {
  for (const Deadline deadline = soon(); Clock::now() < deadline;) {
    if (holds()) {
      return true;
    }
    std::this_thread::sleep_for(1ms);
  }
  return false;
}

class TestNode {
 public:
  explicit TestNode(std::string name) : name_(std::move(name)) {
    open();
    runtime::Listener listener({});
    port_ = listener.port();
    acceptor_.emplace(std::move(listener), Secret{"secret"},
                      [this](Channel& channel) { serve(channel); });
  }
  ~TestNode() { close(); }

  void reopen() {
    close();
    open();
  }

  void lead(Epoch epoch, const std::vector<std::string>& voters,
            const std::vector<std::string>& known = {}) {
    disconnect();
    first_ = log().lead(epoch, log::Log::Replicas::kSynchronous);
    const std::scoped_lock lock(mutex_);
    feed = std::make_shared<Feed>(*store, known);
    feed->set_voters(voters, voters);
  }
  void promote() {
    ASSERT_TRUE(log().wait_saved(first_, soon(), Interruptible::kNo));
    store->promote();
  }

  // Returns once it has caught up at the place that it is given, and whether it had to copy pages.
  bool follow(const TestNode& primary) {
    Answer place;
    EXPECT_TRUE(eventually([&] {
      place = ask(primary);
      return place.wait == Duration::zero();
    }));
    take_log(place);
    return place.copy;
  }
  // Takes log from `relay`, whatever place the primary has in mind.
  void follow_through(const TestNode& primary, const TestNode& relay) {
    EXPECT_TRUE(eventually([&] { return relay.ready(); }));
    Answer place;
    EXPECT_TRUE(eventually([&] { return (place = ask(primary)).wait == Duration::zero(); }));
    place.guest = false;
    place.relay = {.name = relay.name_, .address = {.port = relay.port_}};
    take_log(place);
  }
  bool ready() const { return relay_->ready(); }
  bool may_take_clients() { return follower_->may_take_clients(); }
  bool following() const { return following_now_; }
  void disconnect() {
    if (channel_) {
      channel_->shutdown();
    }
    following_ = {};
  }

  Lsn put(std::string_view key, std::string_view value) const {
    Transaction transaction(*store);
    transaction.begin(Isolation::kReadCommitted);
    write(transaction, key, value);
    return transaction.commit();
  }
  // Commits something, and returns its ID.
  TxnId tick() const {
    Transaction transaction(*store);
    transaction.begin(Isolation::kReadCommitted);
    write(transaction, "clock", "tick");
    const TxnId id = transaction.id();
    transaction.commit();
    return id;
  }
  // About 400 kB, in keys that start with the batch's number.
  Lsn put_batch(int batch) const {
    Transaction transaction(*store);
    transaction.begin(Isolation::kReadCommitted);
    for (int row = 0; row < 100; ++row) {
      write(transaction, fmt::format("{}.{}", batch, row), fmt::format("{:4000}", batch));
    }
    return transaction.commit();
  }
  static void write(Transaction& transaction, std::string_view key, std::string_view value) {
    const txn::View view = transaction.begin_statement(Transaction::Intent::kWrite);
    if (std::string newest; !transaction.insert(view, kTree, key, value)) {
      transaction.update(view, kTree, key, value, txn::Basis::kView, newest);
    }
  }
  static std::string read(Transaction& transaction, std::string_view key) {
    std::string value;
    const txn::View view = transaction.begin_statement(Transaction::Intent::kRead);
    return view.of(kTree).read(key, value) ? value : "absent";
  }
  // As a client would. None is let in before the primary has heard of this node, however much log
  // has come: log comes down while the first report is still on its way up.
  void begin_report(Transaction& report) {
    EXPECT_TRUE(eventually([this] { return may_take_clients(); }));
    report.begin(Isolation::kRepeatableRead);
  }
  std::string get_at(Lsn position, std::string_view key) const {
    EXPECT_TRUE(store->wait_published(position, soon()));
    Transaction transaction(*store);
    transaction.begin(Isolation::kReadCommitted);
    return read(transaction, key);
  }
  log::Log& log() const { return store->log(); }

  std::unique_ptr<txn::Store> store;
  std::shared_ptr<Feed> feed;
  std::string parent;  // Empty for the primary.

 private:
  void open() {
    store = std::make_unique<txn::Store>(options_);
    follower_.emplace(*store, name_);
    const std::scoped_lock lock(mutex_);
    relay_ = std::make_shared<Relay>(*store, name_, [this] { follower_->hurry(); });
  }
  void close() {
    disconnect();
    close_store();
  }
  void close_store() {
    const std::scoped_lock lock(mutex_);
    std::exchange(relay_, nullptr)->close();
    if (feed) {
      std::exchange(feed, nullptr)->close();
    }
    store.reset();
  }

  void serve(Channel& channel) {
    const std::string name(channel.receive(soon()));
    const Peer peer{name, {.port = load<std::uint16_t>(channel.receive(soon()).data())}};
    std::unique_lock lock(mutex_);
    const auto [as_primary, as_relay] = std::pair(feed, relay_);
    lock.unlock();
    if (as_primary) {
      as_primary->serve(peer, channel);
    } else if (as_relay) {
      as_relay->serve(peer, channel);
    }
  }
  void connect(std::uint16_t port) {
    channel_.emplace(runtime::Socket::connect({.port = port}, soon()));
    channel_->authenticate(Channel::Side::kDialer, Secret{"secret"}, soon());
    channel_->send(name_, soon());
    ByteWriter(channel_->draft()).fixed(port_);
    channel_->send_draft(soon());
  }
  Answer ask(const TestNode& primary) {
    disconnect();
    connect(primary.port_);
    return follower_->request(*channel_);
  }
  void take_log(Answer place) {
    parent = place.relay.name;
    if (!parent.empty()) {
      connect(place.relay.address.port);
      place.copy ? request_copy(*channel_, true) : follower_->request(*channel_, place.guest);
    }
    if (place.copy) {
      close_store();
      receive_copy(*channel_, options_.storage);
      open();
      follower_->request(*channel_);
    }
    place.guest = false;  // It stays until the test moves it.
    caught_up_ = false;
    following_now_ = true;
    following_ = std::jthread([this, place] {
      EXPECT_THROW(follower_->follow(*channel_, place, *relay_, 1h, [this] { caught_up_ = true; }),
                   runtime::NetworkError);
      following_now_ = false;
    });
    EXPECT_TRUE(eventually([this] { return caught_up_.load(); }));
  }

  std::string name_;
  test::TempDir dir_;
  txn::StoreOptions options_{.storage = {.dir = dir_.path(), .memory_bytes = 32 << 20},
                             .background_cleanup = false};
  Lsn first_{};
  std::uint16_t port_ = 0;
  std::mutex mutex_;  // Guards feed and relay_ against serve().
  std::shared_ptr<Relay> relay_;
  std::optional<Follower> follower_;
  std::optional<Channel> channel_;
  std::atomic<bool> caught_up_ = false;
  std::atomic<bool> following_now_ = false;
  std::jthread following_;
  std::optional<Acceptor> acceptor_;
};

}  // namespace baton::replication
