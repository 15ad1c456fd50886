// Writes are refused before they take the room that a rollback needs, whoever has to do it.
#include "io/waiting_disk.h"
#include "txn/core.h"
#include "txn/harness.h"

namespace baton::txn {
namespace {

constexpr std::uint64_t kUndoneRows = 4000;
constexpr std::uint64_t kRowBytes = 1000;
constexpr std::uint64_t kUndoBytes = kUndoneRows * kRowBytes;
constexpr std::uint64_t kTooLittle = io::WaitingDisk::kMarginBytes + kUndoBytes * 3 / 4;

// It must outlive the stores.
struct SmallDisk {
  std::atomic<std::uint64_t> free_bytes = kTooLittle;
  io::WaitingDisk small_disk{io::system_disk(), [this] { return free_bytes.load(); }};
};

class RollbackRoomTest : protected SmallDisk, public StoreTest {
 protected:
  void SetUp() override {
    start();
    Client client(primary(), tree_);
    for (std::uint64_t number = 0; number < kUndoneRows; ++number) {
      client.put_new(key_of(number), std::string(kRowBytes, 'a'));
    }
    client.commit();
  }

  void rewrite(Client& client) {
    for (std::uint64_t number = 0; number < kUndoneRows; ++number) {
      client.set(key_of(number), "b");
    }
  }

  void leave_rollback_to_the_background() {
    Client client(primary(), tree_);
    rewrite(client);
    primary().pause_chores(true);
    client.rollback();
  }

  std::string try_to_write() {
    return state_of([&] { Client(primary(), tree_).put_new("new", "row"); });
  }
};

TEST_F(RollbackRoomTest, IsKeptAfterARestartUntilTheRollbackEnds) {
  leave_rollback_to_the_background();
  ASSERT_TRUE(primary().storage().checkpoint_now(kNever));
  Gate undoing("undo.after_change");
  options_.storage.disk = &small_disk;
  restart_primary();
  undoing.wait_until_reached();
  EXPECT_EQ(try_to_write(), "53100");
  EXPECT_TRUE(small_disk.allows(io::DiskUse::kNewData))
      << "it would hand over to a node with the same rollback";
  undoing.resume();
  while (primary().storage().room().promised() >= kUndoBytes) {
    runtime::sleep_for(std::chrono::milliseconds(1));
  }
  EXPECT_EQ(Client(primary(), tree_).get(key_of(0)), std::string(kRowBytes, 'a'));
}

TEST_F(RollbackRoomTest, IsKeptByTheNextPrimary) {
  Client unfinished(primary(), tree_);
  rewrite(unfinished);
  save();
  catch_up();
  log::Log& log = replica().log();
  log.wait_saved(log.lead(successor(log.last_epoch()), log::Log::Replicas::kNone), kNever,
                 runtime::Interruptible::kNo);
  Gate undoing("undo.after_change");
  replica().promote();
  undoing.wait_until_reached();
  EXPECT_GE(replica().storage().room().promised(), kUndoBytes);
}

TEST_F(RollbackRoomTest, IsKeptOnTheVotersAlsoOnceTheSessionHasLetGo) {
  const auto report_voter = [&](std::uint64_t available) {
    primary().storage().room().set_peers(
        pages::Room::Peers::kVoters,
        {{{.capacity = 1 << 30, .available = available, .log_limit = Lsn{UINT64_MAX}}}});
  };
  report_voter(kTooLittle);
  EXPECT_EQ(try_to_write(), "none");
  {
    Client client(primary(), tree_);
    EXPECT_EQ(state_of([&] { rewrite(client); }), "53100");
  }
  report_voter(1 << 30);
  leave_rollback_to_the_background();
  report_voter(kTooLittle);
  EXPECT_EQ(try_to_write(), "53100");
}

class SchemaChangeRoomTest : protected SmallDisk, public StoreTest {
 protected:
  void SetUp() override {
    options_.storage.disk = &small_disk;
    options_.storage.log_segment_bytes = 128 << 10;
    start();
  }
};

TEST_F(SchemaChangeRoomTest, DoesNotGoByAMeasureOfTheDiskNearAFilesEnd) {
  log::Log& log = primary().log();
  const std::uint64_t segment_bytes = options_.storage.log_segment_bytes;
  Client client(primary(), kCatalogTree);
  for (int each = 0; raw(log.appended()) % segment_bytes < segment_bytes - 4000; ++each) {
    client.put_new(key_of(each), std::string(100, 'x'));
  }
  bool had_its_file = false;
  const ScheduleHook hook("commit.found_room", [&] { had_its_file = true; });
  client.commit();
  EXPECT_TRUE(had_its_file);
}

TEST_F(SchemaChangeRoomTest, WaitsForASlowLogToReachItsFileAndHoldsWritersBack) {
  using namespace std::chrono_literals;
  Client changer(primary(), kCatalogTree);
  changer.put_new("table", "shape");
  Gate slow_disk("log.before_write");
  Client earlier(primary(), tree_);
  for (int each = 0; each < 150; ++each) {
    earlier.put_new(key_of(each), std::string(kRowBytes, 'x'));
  }
  std::atomic<bool> is_appended = false;
  std::atomic<bool> holds_writers = false;
  const ScheduleHook appended("commit.appended", [&] { is_appended = true; });
  const ScheduleHook holding("commit.holds_writers", [&] { holds_writers = true; });
  auto committing = in_background([&] { changer.commit(); });
  while (!is_appended && !holds_writers) {
    runtime::sleep_for(1ms);
  }
  auto writing = in_background([&] { earlier.put_new("later", "row"); });
  EXPECT_EQ(writing.wait_for(100ms), std::future_status::timeout);
  EXPECT_FALSE(is_appended);
  slow_disk.resume();
  committing.get();
  writing.get();
}

// Every session would wait for a commit that lay in a file which cannot be made.
TEST_F(SchemaChangeRoomTest, IsRefusedIfOthersTakeTheLastOfTheLogFirst) {
  log::Log& log = primary().log();
  Gate found_room("commit.found_room");
  auto committing = in_background([&] {
    Client client(primary(), kCatalogTree);
    client.put_new("table", "shape");
    return state_of([&] { client.commit(); });
  });
  found_room.wait_until_reached();
  free_bytes = 0;
  for (int each = 0; each < 20; ++each) {
    log.append(log::RecordType::kChanges, std::string(50'000, 'x'));
  }
  for (log.request_flush(); !small_disk.is_out_of_room();) {
    runtime::sleep_for(std::chrono::milliseconds(1));
  }
  const ScheduleHook ends_the_wait("commit.appended",
                                   [&] { free_bytes = io::Disk::kEndlessBytes; });
  found_room.resume();
  EXPECT_EQ(committing.get(), "53100");
  free_bytes = io::Disk::kEndlessBytes;
}

}  // namespace
}  // namespace baton::txn
