// Times the transaction layer alone, without SQL or a network: payments shaped like the night's,
// their replay, scans, and a row updated ten million times. Every answer is checked.
//
//   engine_bench DIR [ACCOUNTS] [PAYMENTS] [WORKERS]
#include <fmt/core.h>

#include <cmath>
#include <filesystem>
#include <latch>
#include <random>

#include "base/bytes.h"
#include "base/check.h"
#include "runtime/scheduler.h"
#include "txn/scan.h"
#include "txn/store.h"
#include "txn/transaction.h"

namespace baton::txn {
namespace {

using Intent = Transaction::Intent;

constexpr std::size_t kAccountBytes = 160;  // The balance, a time, and text.
constexpr std::size_t kTransferBytes = 60;
constexpr int kSessions = 512;

struct Ledger {
  std::uint64_t size;
  TreeId accounts{};
  TreeId transfers{};
  TreeId by_payee{};
  std::atomic<std::uint64_t> next_transfer = 0;
};

std::string key_of(std::uint64_t number) {
  std::string key;
  ByteWriter(key).fixed(__builtin_bswap64(number));
  return key;
}

template <typename Action>
double seconds_for(const Action& action) {
  const Deadline start = Clock::now();
  action();
  return std::chrono::duration<double>(Clock::now() - start).count();
}

void add_to_balance(Transaction& transaction, TreeId accounts, std::uint64_t account,
                    std::int64_t amount, std::string& row) {
  const View view = transaction.begin_statement(Intent::kWrite);
  const std::string key = key_of(account);
  CHECK(view.of(accounts).read(key, row), "account {} is missing", account);
  for (Basis basis = Basis::kView;; basis = Basis::kNewest) {
    store(row.data(), load<std::int64_t>(row.data()) + amount);
    store(row.data() + 8, Clock::now().time_since_epoch().count() / 1000);
    if (transaction.update(view, accounts, key, row, basis, row) == Outcome::kDone) {
      return;
    }
  }
}

void pay(Store& store, Ledger& ledger, unsigned seed, std::uint64_t payments) {
  std::mt19937_64 random(seed);
  Transaction transaction(store);
  std::string row;
  const std::string transfer(kTransferBytes, 't');
  for (std::uint64_t i = 0; i < payments; ++i) {
    // The logarithm of a Zipfian rank is close to uniform.
    const double rank = std::pow(ledger.size, std::uniform_real_distribution()(random));
    const std::uint64_t payee = static_cast<std::uint64_t>(rank) * 1000003 % ledger.size;
    const std::uint64_t payer = (payee + 1 + random() % (ledger.size - 1)) % ledger.size;
    const auto amount = static_cast<std::int64_t>(random() % 50000);
    add_to_balance(transaction, ledger.accounts, std::min(payer, payee), amount, row);
    add_to_balance(transaction, ledger.accounts, std::max(payer, payee), -amount, row);
    {
      const View view = transaction.begin_statement(Intent::kWrite);
      const std::string id = key_of(ledger.next_transfer++);
      transaction.insert(view, ledger.transfers, id, transfer);
      transaction.insert(view, ledger.by_payee, key_of(payee) + id, {});
    }
    transaction.commit();
  }
}

void load_accounts(Store& store, Ledger& ledger) {
  Transaction transaction(store);
  ledger.accounts = transaction.create_tree();
  ledger.transfers = transaction.create_tree();
  ledger.by_payee = transaction.create_tree();
  const double seconds = seconds_for([&] {
    const View view = transaction.begin_statement(Intent::kWrite);
    const std::string row(kAccountBytes, '\0');
    for (std::uint64_t account = 0; account < ledger.size; ++account) {
      transaction.insert(view, ledger.accounts, key_of(account), row);
    }
  });
  transaction.commit();
  fmt::print("load: {:.0f} ns a row\n", seconds * 1e9 / ledger.size);
}

void sum_balances(Transaction& reader, const Ledger& ledger, std::string_view label) {
  const View view = reader.begin_statement(Intent::kRead);
  std::int64_t total = 0;
  std::uint64_t rows = 0;
  const double seconds = seconds_for([&] {
    Scan scan(view.of(ledger.accounts), {}, Direction::kForward);
    for (auto batch = scan.next(1024); !batch.empty(); batch = scan.next(1024)) {
      rows += batch.size();
      for (const Entry& entry : batch) {
        total += load<std::int64_t>(entry.value.data());
      }
    }
  });
  CHECK(total == 0 && rows == ledger.size, "{} rows hold {}", rows, total);
  fmt::print("scan, {}: {:.1f} ns a row\n", label, seconds * 1e9 / rows);
}

void look_up_accounts(Store& store, const Ledger& ledger) {
  constexpr int kRounds = 20000;
  constexpr int kKeys = 50;
  Transaction reader(store);
  const View view = reader.begin_statement(Intent::kRead);
  std::mt19937_64 random(0);
  std::vector<std::string> keys(kKeys);
  std::vector<std::string_view> views(kKeys);
  std::vector<std::optional<std::string_view>> values(kKeys);
  Arena arena;
  const double seconds = seconds_for([&] {
    for (int round = 0; round < kRounds; ++round) {
      for (int i = 0; i < kKeys; ++i) {
        views[i] = keys[i] = key_of(random() % ledger.size);
      }
      arena.reset();
      view.of(ledger.accounts).read_many(views, arena, values);
      CHECK(std::ranges::all_of(values, &std::optional<std::string_view>::has_value), "no account");
    }
  });
  fmt::print("lookup, {} at a time: {:.0f} ns a key\n", kKeys, seconds * 1e9 / kRounds / kKeys);
}

void run_payments(Store& store, Ledger& ledger, std::uint64_t payments, unsigned workers) {
  const Lsn log_before = store.log().appended();
  const std::uint64_t retained_before = store.retained_bytes();
  const std::clock_t cpu_before = std::clock();
  const double seconds = seconds_for([&] {
    std::latch done(kSessions);
    runtime::Scheduler scheduler(workers);
    for (unsigned session = 0; session < kSessions; ++session) {
      scheduler.spawn([&, session] {
        pay(store, ledger, session, payments / kSessions);
        done.count_down();
      });
    }
    done.wait();
  });
  fmt::print("payments: {:.0f} a second; each {:.1f} us of CPU, {} B of log, {} B of versions\n",
             payments / seconds, 1e6 * (std::clock() - cpu_before) / CLOCKS_PER_SEC / payments,
             (store.log().appended() - log_before) / payments,
             (store.retained_bytes() - retained_before) / payments);
}

void read_hot_row(Store& store, const Ledger& ledger) {
  constexpr int kUpdates = 10'000'000;
  Transaction reader(store);
  reader.begin(Isolation::kRepeatableRead);
  const View view = reader.begin_statement(Intent::kRead);
  std::string before;
  view.of(ledger.accounts).read(key_of(0), before);
  Transaction writer(store);
  std::string row;
  for (int update = 1; update <= kUpdates; ++update) {
    add_to_balance(writer, ledger.accounts, 0, 1, row);
    if (update % 1000 == 0) {
      writer.commit();
    }
  }
  const double seconds = seconds_for([&] { view.of(ledger.accounts).read(key_of(0), row); });
  CHECK(row == before, "the old snapshot reads another value");
  fmt::print("first read of a row updated {} times since: {:.0f} us\n", kUpdates, seconds * 1e6);
}

void run(const std::filesystem::path& dir, Ledger ledger, std::uint64_t payments,
         unsigned workers) {
  CHECK(!std::filesystem::exists(dir), "{} exists already", dir.string());
  const StoreOptions options{
      .storage = {.dir = dir, .memory_bytes = 6ULL << 30, .checkpoint_log_bytes = 1ULL << 40}};
  std::unique_ptr<Store> store = Store::open_standalone(options);
  load_accounts(*store, ledger);
  store->clean_up();
  store->storage().checkpoint_now(kNever);
  {
    Transaction old(*store);
    old.begin(Isolation::kRepeatableRead);
    sum_balances(old, ledger, "new snapshot");
    look_up_accounts(*store, ledger);
    run_payments(*store, ledger, payments, workers);
    sum_balances(old, ledger, "snapshot from before the payments");
  }
  store.reset();
  const double seconds = seconds_for([&] { store = Store::open_standalone(options); });
  fmt::print("recovery from disk: {:.0f} payments a second\n", payments / seconds);
  read_hot_row(*store, ledger);
  store.reset();
  std::filesystem::remove_all(dir);
}

}  // namespace
}  // namespace baton::txn

int main(int argc, char** argv) {
  CHECK(argc >= 2, "usage: engine_bench DIR [ACCOUNTS] [PAYMENTS] [WORKERS]");
  const auto number = [&](int index, std::uint64_t otherwise) {
    return index < argc ? std::stoull(argv[index]) : otherwise;
  };
  baton::txn::run(argv[1], {number(2, 3'000'000)}, number(3, 2'048'000), number(4, 8));
}
