#include <future>
#include <latch>

#include "io/disk_budget.h"
#include "pages/counters.h"

namespace baton::pages {
namespace {

using namespace test;

constexpr int kFirstSeedWithLargeSectors = 1000;
constexpr int kFirstSeedWithBundles = 2000;

class PowerCut : public testing::TestWithParam<int> {};

TEST_P(PowerCut, RecoveryRebuildsEveryPageFromAPrefixOfTheLog) {
  std::mt19937_64 random(GetParam());
  std::array workloads{Workload(random()), Workload(random())};
  auto disk = std::make_unique<SimDisk>();
  disk->set_large_sectors(GetParam() / kFirstSeedWithLargeSectors == 1);
  const bool has_bundles = GetParam() >= kFirstSeedWithBundles;
  std::array<Lsn, workloads.size()> acknowledged{};
  for (int round = 0; round < 8 && !HasFailure(); ++round) {
    StorageOptions options = tiny_storage(*disk);
    options.checkpoint_log_bytes = 4096 << random() % 4;
    options.memory_bytes = random() % 2 == 0 ? 0 : 8 << 20;
    options.spilling = has_bundles ? Spilling::kAtRandom : options.spilling;
    disk->plan_power_cut(static_cast<int>(random() % (round % 3 == 0 ? 30 : 900)), random());
    {
      Counters counters(options);
      log::Log& log = counters.storage.log();
      ASSERT_GE(log.appended(), std::ranges::max(acknowledged));
      const Checkpoint checkpoint = counters.storage.last_checkpoint();
      EXPECT_EQ(checkpoint.state,
                checkpoint.redo == log::kLogStart ? "" : std::to_string(raw(checkpoint.redo)));
      // No page may be ahead of what the log knows to be saved.
      expect_counts(counters, workloads, log.saved());
      std::ranges::for_each(workloads, [&](Workload& each) { each.forget_after(log.appended()); });
      counters.lead();
      expect_counts(counters, workloads, log.appended());

      std::vector<std::jthread> threads;
      threads.reserve(workloads.size());
      for (std::size_t each = 0; each < workloads.size(); ++each) {
        threads.emplace_back([&, each] {
          for (int steps = 0; !disk->power_was_cut();) {
            workloads[each].add(counters);
            if (const auto slices = counters.storage.local().tree_slices();
                has_bundles && !slices.empty() && ++steps % 4 == 0) {
              const auto how = static_cast<Slice::Bundling>(steps / 4 % 4);
              std::size_t next = 0;
              slices[0]->bundle(slices[0]->list_groups(next, Slice::kGroupsAtOnce, how), how);
            }
            const Lsn position = workloads[each].add(counters);
            log.wait_saved(position, kNever, kUninterrupted);
            acknowledged[each] = disk->power_was_cut() ? acknowledged[each] : position;
          }
        });
      }
    }
    disk = disk->take_power_cut();
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, PowerCut, testing::Range(0, 12));
INSTANTIATE_TEST_SUITE_P(Bundles, PowerCut,
                         testing::Range(kFirstSeedWithBundles, kFirstSeedWithBundles + 8));
INSTANTIATE_TEST_SUITE_P(LargeSectors, PowerCut,
                         testing::Range(kFirstSeedWithLargeSectors,
                                        kFirstSeedWithLargeSectors + 3));

TEST(Checkpoint, WaitsForAPageThatIsLatchedButNotYetChanged) {
  SimDisk disk;
  Counters counters(tiny_storage(disk));
  counters.lead();
  std::latch logged(1);
  std::latch resume(1);
  const ScheduleHook hook("counters.logged", [&] {
    logged.count_down();
    resume.wait();
  });
  const std::jthread writer([&] { counters.add(PageId{1}, PageId{2}); });
  logged.wait();
  EXPECT_FALSE(counters.storage.checkpoint_now(after(std::chrono::milliseconds(50))));
  resume.count_down();
  EXPECT_TRUE(counters.storage.checkpoint_now(kNever));

  const auto after_cut = disk.after_power_cut(1);
  Counters reopened(tiny_storage(*after_cut));
  EXPECT_EQ(reopened.storage.last_checkpoint().redo, reopened.storage.log().appended());
  EXPECT_EQ(reopened.count(PageId{1}), 1U);
}

TEST(Checkpoint, KeepsUpWithPagesThatNeverStopChangingAndReusesTheirSpace) {
  SimDisk disk;
  StorageOptions options = tiny_storage(disk);
  options.checkpoint_log_bytes = 16 << 10;
  Counters counters(options);
  counters.lead();
  const Lsn far = log::kLogStart + 60 * options.checkpoint_log_bytes;
  while (counters.storage.last_checkpoint().redo < far) {
    counters.add(PageId{1}, PageId{2});
  }
  EXPECT_TRUE(eventually([&] { return counters.storage.log().oldest() > log::kLogStart; }));
  EXPECT_LE(disk.bytes_in("/node/pages"), 32 * kPageBytes);
}

// Makes the node's syncs count as slow for the next minute.
void crowd() {
  using namespace std::chrono_literals;
  io::DiskBudget& budget = io::DiskBudget::of_this_node();
  budget.note_any_sync(1us, Clock::now());
  for (int sync = 0; sync < 20; ++sync) {
    budget.note_any_sync(20ms, after(1min + sync * 20ms));
  }
}

StorageOptions large_cache(SimDisk& disk) {
  StorageOptions options = tiny_storage(disk);
  options.memory_bytes = 2ULL << 30;
  options.checkpoint_log_bytes = 1 << 30;
  return options;
}

TEST(Checkpoint, OfALargeCacheGivesWayToSlowSyncsButStillComes) {
  using namespace std::chrono_literals;
  SimDisk disk;
  StorageOptions options = large_cache(disk);
  options.checkpoint_time = 400ms;
  Counters counters(options);
  const Lsn start = counters.storage.last_checkpoint().redo;
  crowd();
  const Deadline began = Clock::now();
  counters.lead();
  EXPECT_TRUE(eventually([&] {
    crowd();
    return counters.storage.last_checkpoint().redo > start;
  }));
  EXPECT_GT(Clock::now() - began, 700ms);
}

TEST(Checkpoint, OfANodeThatCommitsWaitForLeavesNoMoreLogForSlowSyncs) {
  constexpr int kSteps = 8;
  constexpr std::uint64_t kStepBytes = 9 << 20;  // Just over an eighth of its turn.
  SimDisk disk;
  StorageOptions options = large_cache(disk);
  options.checkpoint_time = std::chrono::hours(1);
  options.log_segment_bytes = 16 << 20;
  std::atomic<int> notes = 0;
  Counters counters(options);
  counters.lead();
  Storage& storage = counters.storage;
  log::Log& log = storage.log();
  storage.stop_checkpoints();
  const Lsn start = storage.last_checkpoint().redo;
  storage.start_checkpoints([&] {
    ++notes;
    return Checkpoint{log.appended(), "state"};
  });
  const std::string filler(64 << 10, 'f');
  for (int step = 0; step < kSteps; ++step) {
    ASSERT_TRUE(eventually([&] { return notes > step; }));
    for (const Lsn end = log.appended() + kStepBytes; log.appended() < end; crowd()) {
      log.wait_saved(log.append(log::RecordType::kChanges, filler), kNever, kUninterrupted);
    }
  }
  EXPECT_TRUE(eventually([&] { return storage.last_checkpoint().redo > start; }));
  storage.stop_checkpoints();
}

TEST(Checkpoint, ComesSoonerWhenChangedPagesAreEvicted) {
  SimDisk disk;
  StorageOptions options = tiny_storage(disk);
  options.checkpoint_time = std::chrono::hours(1);
  options.checkpoint_evictions = 64;
  Counters counters(options);
  const Lsn start = counters.storage.last_checkpoint().redo;
  counters.lead();
  std::uint64_t page = 0;
  EXPECT_TRUE(eventually([&] {
    counters.add(PageId{1 + page % 500}, PageId{501 + page % 500});
    ++page;
    return counters.storage.last_checkpoint().redo > start;
  }));
}

// Otherwise a node that keeps crashing would have more to replay each time.
TEST(Checkpoint, GetsPastTheLogOfALongRecoveryWithinATurn) {
  SimDisk disk;
  StorageOptions options = tiny_storage(disk);
  options.checkpoint_time = std::chrono::hours(1);
  options.checkpoint_log_bytes = 2 << 20;
  Counters counters(options);
  counters.lead();
  Storage& storage = counters.storage;
  storage.stop_checkpoints();
  const Checkpoint old = storage.last_checkpoint();
  Lsn opened{};
  while (opened < old.redo + options.checkpoint_log_bytes) {
    opened = counters.add(PageId{1}, PageId{2});
  }
  std::atomic<int> steps_of_recovery = 8;
  storage.start_checkpoints([&] {
    return --steps_of_recovery >= 0 ? old : Checkpoint{storage.log().appended(), "state"};
  });
  EXPECT_TRUE(eventually([&] {
    return counters.add(PageId{1}, PageId{2}) > opened && storage.last_checkpoint().redo >= opened;
  }));
  storage.stop_checkpoints();
  EXPECT_LT(storage.log().appended() - opened, options.checkpoint_log_bytes);
}

TEST(Checkpoint, KeepsWhatAnUnfinishedRecoveryHasReplayed) {
  SimDisk disk;
  StorageOptions options = tiny_storage(disk);
  options.checkpoint_time = std::chrono::hours(1);
  Counters counters(options);
  counters.lead();
  Storage& storage = counters.storage;
  storage.stop_checkpoints();
  const Lsn half_way = counters.add(PageId{1}, PageId{2});
  const Lsn end = counters.add(PageId{1}, PageId{2});
  ASSERT_TRUE(storage.log().wait_saved(end, kNever, runtime::Interruptible::kNo));
  storage.start_checkpoints([&] { return Checkpoint{half_way, "state"}; });
  EXPECT_TRUE(eventually([&] { return storage.last_checkpoint().redo == half_way; }));
  storage.stop_checkpoints();
}

TEST(Checkpoint, IsNotOpenedWhileAKilledProcessStillWritesToItsPages) {
  SimDisk disk;
  {
    Counters counters(tiny_storage(disk));
    counters.lead();
    counters.add(PageId{1}, PageId{2});
    ASSERT_TRUE(counters.storage.checkpoint_now(kNever));
  }
  auto written = disk.open("/node/pages/" + disk.list("/node/pages").at(0), io::Disk::Create::kNo);
  ASSERT_TRUE(written->try_lock());
  auto count =
      std::async(std::launch::async, [&] { return Counters(tiny_storage(disk)).count(PageId{1}); });
  EXPECT_EQ(count.wait_for(std::chrono::milliseconds(300)), std::future_status::timeout);
  written.reset();
  EXPECT_EQ(count.get(), 1U);
}

TEST(Checkpoint, ComesToAnIdleNodeToo) {
  SimDisk disk;
  StorageOptions options = tiny_storage(disk);
  options.checkpoint_time = std::chrono::milliseconds(40);
  Counters counters(options);
  counters.lead();
  const Lsn end = counters.add(PageId{1}, PageId{2});
  EXPECT_TRUE(eventually([&] { return counters.storage.last_checkpoint().redo == end; }));
}

}  // namespace
}  // namespace baton::pages
