// Real threads, for the races that schedule points do not name, and for ThreadSanitizer.
#include <random>
#include <thread>

#include "txn/harness.h"

namespace baton::txn {
namespace {

constexpr std::uint64_t kAccounts = 3000;
constexpr std::size_t kThreadsPadding = 300;
constexpr int kWriters = 6;
constexpr int kTransactionsEach = 1500;

// Money moves between accounts. An account exists only while its balance is not zero, so leaves
// split and merge all the time.
class ThreadsTest : public StoreTest, public testing::WithParamInterface<pages::Packing> {
 protected:
  void SetUp() override {
    options_.background_cleanup = true;
    options_.storage.memory_bytes = 6 << 20;
    options_.storage.packing = GetParam();
    options_.storage.checkpoint_log_bytes = 2 << 20;
    start();
  }

  void add(Client& client, std::uint64_t account, int amount) {
    const std::string key = key_of(account, kThreadsPadding);
    while (true) {
      std::string balance;
      const View view = client.begin_statement(Intent::kWrite);
      if (client.lock(view, tree_, key, LockMode::kUpdate, WaitPolicy::kWait, Basis::kNewest,
                      balance) == Outcome::kDone) {
        const int sum = std::stoi(balance) + amount;
        ASSERT_EQ(sum == 0 ? client.remove(key) : client.set(key, std::to_string(sum)),
                  Outcome::kDone);
        return;
      }
      if (client.put_new(key, std::to_string(amount))) {
        return;
      }
    }
  }

  void write(unsigned seed) {
    std::mt19937 random(seed);
    std::deque<std::pair<std::uint64_t, std::uint64_t>> to_pay_back;
    Client client(primary(), tree_);
    const auto move_one = [&](std::uint64_t low, std::uint64_t high, int amount) {
      add(client, low, amount);
      add(client, high, -amount);
    };
    for (int i = 0; i < kTransactionsEach; ++i) {
      if (i / 250 % 2 == 1 && !to_pay_back.empty()) {
        move_one(to_pay_back.front().first, to_pay_back.front().second, -1);
        to_pay_back.pop_front();
        client.commit();
        continue;
      }
      const std::uint64_t low = random() % 3;
      const std::uint64_t high = 3 + random() % kAccounts;
      move_one(low, high, 1);
      if (random() % 8 == 0) {
        client.rollback();
      } else {
        client.commit();
        to_pay_back.emplace_back(low, high);
      }
    }
  }

  void audit(Store& store, Direction direction) {
    Client client(store, tree_, Isolation::kRepeatableRead);
    const Rows rows = client.rows(direction);
    int total = 0;
    for (const auto& [key, balance] : rows) {
      total += std::stoi(balance);
    }
    EXPECT_EQ(total, 0);
    Client importer(primary(), tree_, Isolation::kRepeatableRead);
    importer.import_snapshot(client.export_token());
    client.commit();
    EXPECT_TRUE(importer.rows() == rows);
  }
};

TEST_P(ThreadsTest, MoneyIsConservedInEverySnapshotOnBothNodes) {
  catch_up();
  primary().hold_floor("replica", replica().oldest_xmin());
  {
    const auto repeat = [](auto action) {
      return std::jthread([action](const std::stop_token& stop) {
        while (!stop.stop_requested()) {
          action();
        }
      });
    };
    const std::jthread shipper = repeat([&] {
      catch_up();
      primary().hold_floor("replica", replica().oldest_xmin());
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
    });
    const std::jthread on_primary = repeat([&] { audit(primary(), Direction::kForward); });
    const std::jthread on_replica = repeat([&] { audit(replica(), Direction::kBackward); });
    std::vector<std::jthread> writers;
    writers.reserve(kWriters);
    for (unsigned seed = 0; seed < kWriters; ++seed) {
      writers.emplace_back([this, seed] { write(seed); });
    }
  }
  const Rows rows = Client(primary(), tree_).rows();
  catch_up();
  EXPECT_TRUE(Client(replica(), tree_).rows() == rows);
  EXPECT_GT(replica().counters().at("structure_changes"), 0U);
  restart_primary();
  EXPECT_TRUE(Client(primary(), tree_).rows() == rows);
}

INSTANTIATE_TEST_SUITE_P(Forms, ThreadsTest,
                         testing::Values(pages::Packing::kWhenShort, pages::Packing::kAlways));

}  // namespace
}  // namespace baton::txn
