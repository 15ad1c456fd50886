// A primary and a replica in one process, with the log between them moved by hand, so that a test
// decides what is saved and what is replayed.
#pragma once

#include <gtest/gtest.h>

#include <atomic>
#include <future>
#include <latch>
#include <map>
#include <memory>
#include <string>

#include "base/schedule_point.h"
#include "support/sql_state.h"
#include "support/temp_dir.h"
#include "txn/scan.h"
#include "txn/store.h"
#include "txn/transaction.h"

namespace baton::txn {

using Rows = std::map<std::string, std::string>;
using Intent = Transaction::Intent;

// Keys that sort as their numbers do. Padding makes pages hold few of them.
std::string key_of(std::uint64_t number, std::size_t padding = 0);

// Fails the test if the keys are out of order.
Rows scan_rows(const View& view, TreeId tree, const KeyRange& range = {},
               Direction direction = Direction::kForward);

using test::state_of;

// A transaction with one-line statements.
class Client : public Transaction {
 public:
  Client(Store& store, TreeId tree, Isolation isolation = Isolation::kReadCommitted);

  bool put_new(std::string_view key, std::string_view value);
  // These two re-check after a wait, as a statement does.
  Outcome set(std::string_view key, std::string_view value);
  Outcome remove(std::string_view key);
  Outcome lock_row(std::string_view key, LockMode mode, WaitPolicy policy = WaitPolicy::kWait);
  std::optional<std::string> get(std::string_view key);
  Rows rows(Direction direction = Direction::kForward);
  std::string export_token();

 private:
  TreeId tree_;
};

// Parks the `skip`+1st other thread that reaches a schedule point, until resume().
class Gate {
 public:
  explicit Gate(std::string point, int skip = 0);
  ~Gate() { resume(); }

  void wait_until_reached();
  bool reached() const { return state_->reached.try_wait(); }
  void resume();

 private:
  struct State {
    std::atomic<int> skip;
    std::latch reached{1};
    std::latch resumed{1};
  };
  std::shared_ptr<State> state_;
  ScheduleHook hook_;
};

template <typename Action>
auto in_background(Action action) {
  return std::async(std::launch::async, std::move(action));
}

class StoreTest : public testing::Test {
 protected:
  // With kByHand nothing is saved until save() is called.
  enum class Saving { kAtOnce, kByHand };

  void SetUp() override { start(); }
  void start(Saving saving = Saving::kAtOnce);
  // As after a crash, but with the log as far as it was appended.
  void restart_primary(Saving saving = Saving::kAtOnce);
  void save();

  Store& primary() { return *primary_; }
  Store& replica();
  void restart_replica() { replica_.reset(); }
  // Has the node open on this disk from its next start on. The disk must outlive the node.
  void set_primary_disk(io::Disk& disk) { primary_disk_ = &disk; }
  void set_replica_disk(io::Disk& disk) { replica_disk_ = &disk; }
  void stop_both();
  // Sends the replica all saved log. The second also waits for its replay.
  Lsn ship_log();
  void catch_up();

  void fill(std::uint64_t first, std::uint64_t end, std::size_t padding = 0);
  void remove_range(std::uint64_t first, std::uint64_t end, std::size_t padding = 0);
  std::uint64_t allocated_pages();

  test::TempDir dir_;
  StoreOptions options_{.storage = {.memory_bytes = 32 << 20, .keep_log_bytes = 1ULL << 30},
                        .background_cleanup = false};
  TreeId tree_{};

 private:
  StoreOptions options_for(const char* name, io::Disk* disk) const;

  io::Disk* primary_disk_ = nullptr;
  io::Disk* replica_disk_ = nullptr;
  std::unique_ptr<Store> primary_;
  std::unique_ptr<Store> replica_;
};

}  // namespace baton::txn
