#include "log/file_format.h"
#include "pages/counters.h"
#include "pages/folder_sink.h"
#include "pages/folder_source.h"
#include "runtime/thread.h"
#include "support/temp_dir.h"

namespace baton::pages {
namespace {

using namespace test;

TEST(Folder, WorksOnARealDiskAndHasOneOwner) {
  const TempDir dir;
  const StorageOptions options{.dir = dir.path() / "new" / "node", .memory_bytes = 0};
  std::array workloads{Workload(1)};
  Lsn end{};
  EXPECT_EQ(inspect_folder(options), FolderState::kEmpty);
  {
    Counters counters(options);
    counters.lead();
    for (int count = 0; count < 400; ++count) {
      end = workloads[0].add(counters);
      ASSERT_TRUE(count != 200 || counters.storage.checkpoint_now(kNever));
    }
    counters.storage.log().flush();
    EXPECT_THAT([&] { Storage{options}; }, throws_state(sqlstate::kObjectInUse));
    EXPECT_THAT([&] { FolderSink{options}; }, throws_state(sqlstate::kObjectInUse));
  }
  EXPECT_EQ(inspect_folder(options), FolderState::kWhole);
  Counters counters(options);
  expect_counts(counters, workloads, end);
}

TEST(LocalStore, APageThatIsDroppedWhileItIsReadIsNotDamage) {
  SimDisk disk;
  const Folder folder(tiny_storage(disk), Folder::Purpose::kOpen);
  BareStore store(folder);
  store.prepare();
  const PageId page = version_page(0);
  std::string bytes(kPageBytes, 'x');
  store.write(std::array{PageImage{page, bytes.data()}});

  const ScheduleHook hook("pages.read.located", [&] {
    store.drop_versions_before(version_page(pages_in_slice(page)));
    disk.open(folder.pages_dir() / log::numbered_name(raw(page)), io::Disk::Create::kNo)->resize(0);
  });
  store.read(page, bytes.data());
  EXPECT_EQ(bytes, std::string(kPageBytes, '\0'));
}

// Pages 1 and 2, checkpointed, in that order after the file's header.
class StoredPages : public testing::Test {
 protected:
  StoredPages() {
    Counters counters(tiny_storage(disk));
    counters.lead();
    counters.add(PageId{1}, PageId{2});
    EXPECT_TRUE(counters.storage.checkpoint_now(kNever));
  }
  void open() { const Storage storage(tiny_storage(disk)); }

  SimDisk disk;
  const std::string slice = "/node/pages/" + log::numbered_name(0);
};

TEST_F(StoredPages, ADamagedPageIsAnErrorEachTimeAndHarmsNoOther) {
  disk.tamper(slice, [](std::string& bytes) { bytes[io::kBlockBytes + 100] ^= 1; });
  Counters counters(tiny_storage(disk));
  counters.storage.pool().fetch(std::array{PageId{1}});
  for (int tries = 0; tries < 100; ++tries) {
    ASSERT_THAT([&] { counters.count(PageId{1}); }, throws_state(sqlstate::kDataCorrupted));
  }
  EXPECT_EQ(counters.count(PageId{2}), 1U);
}

TEST_F(StoredPages, AWriteThatTheDiskLostIsAnErrorAndNotAnOldPage) {
  Counters counters(tiny_storage(disk));
  counters.lead();
  std::string before;
  disk.tamper(slice, [&](const std::string& bytes) { before = bytes; });
  counters.add(PageId{1}, PageId{2});
  ASSERT_TRUE(counters.storage.checkpoint_now(kNever));
  disk.tamper(slice, [&](std::string& bytes) { bytes = before; });
  for (std::uint64_t page = 100; counters.storage.pool().read_if_cached(PageId{1}); ++page) {
    for (std::uint64_t each = 0; each < 200; ++each) {
      counters.count(PageId{200 * page + each});
    }
  }
  EXPECT_THAT([&] { counters.count(PageId{1}); }, throws_state(sqlstate::kDataCorrupted));
}

TEST_F(StoredPages, ADamagedMapIsRefused) {
  disk.tamper(slice, [](std::string& bytes) { bytes.resize(2 * io::kBlockBytes); });
  EXPECT_THAT([&] { open(); }, throws_state(sqlstate::kDataCorrupted));
}

TEST_F(StoredPages, NoFlippedBitKeepsBothPagesOutOfReach) {
  for (const std::string& file : {slice, std::string("/node/checkpoint")}) {
    std::string stored;
    disk.tamper(file, [&](const std::string& bytes) { stored = bytes; });
    for (std::size_t at = 8; at <= stored.find_last_not_of('\0'); at += at < 40 ? 1 : 512) {
      const std::unique_ptr<SimDisk> copy = disk.after_power_cut(0);
      copy->tamper(file, [&](std::string& bytes) { bytes[at] ^= 1; });
      Counters counters(tiny_storage(*copy));
      const auto is_sound = [&](PageId page) {
        return log::is_undamaged([&] { EXPECT_EQ(counters.count(page), 1U); });
      };
      EXPECT_TRUE(is_sound(PageId{1}) || is_sound(PageId{2})) << file << " " << at;
    }
  }
}

TEST_F(StoredPages, ACheckFindsDamageToTheMapAndTheCheckpointWhichTheNextOneMends) {
  Counters counters(tiny_storage(disk));
  counters.lead();
  counters.storage.stop_checkpoints();
  EXPECT_THAT(counters.storage.check_own_files(), testing::IsEmpty());
  for (const std::string& file : {slice, std::string("/node/checkpoint")}) {
    disk.tamper(file, [](std::string& bytes) { bytes[bytes.find_last_not_of('\0')] ^= 1; });
  }
  EXPECT_THAT(
      counters.storage.check_own_files(),
      testing::ElementsAre(testing::HasSubstr("checkpoint file"), testing::HasSubstr("map")));
  ASSERT_TRUE(counters.storage.checkpoint_now(kNever));
  EXPECT_THAT(counters.storage.check_own_files(), testing::IsEmpty());
}

TEST_F(StoredPages, ACheckpointWithNoSoundCopyIsRefused) {
  disk.tamper("/node/checkpoint", [](std::string& bytes) {
    bytes[24] ^= 1;
    bytes[bytes.size() / 2 + 24] ^= 1;
  });
  EXPECT_THAT([&] { open(); }, throws_state(sqlstate::kDataCorrupted));
}

TEST_F(StoredPages, AMissingSliceIsRefused) {
  disk.remove(slice);
  EXPECT_THAT([&] { open(); }, throws_state(sqlstate::kIoError));
}

TEST_F(StoredPages, AMissingLogIsRefused) {
  disk.remove("/node/log");
  EXPECT_THAT([&] { open(); }, throws_state(sqlstate::kDataCorrupted));
}

TEST_F(StoredPages, ANewerFormatIsRefusedUntouched) {
  for (const std::string& file : {slice, std::string("/node/checkpoint")}) {
    const int step = file == slice ? 1 : 2;  // With no bundles, a checkpoint has the last but one.
    change_version(disk, file, step);
    disk.plan_power_cut(0, 0);
    EXPECT_THAT([&] { open(); }, throws_state(sqlstate::kFeatureNotSupported));
    EXPECT_FALSE(disk.power_was_cut()) << "something was written";
    disk.plan_power_cut(-1, 0);
    change_version(disk, file, -step);
  }
  EXPECT_NO_THROW(open());
}

TEST(Folder, ItsPageMapsComeOutOfThePool) {
  SimDisk disk;
  StorageOptions options = tiny_storage(disk);
  options.memory_bytes = 32 << 20;
  std::optional<Counters> node(options);
  const std::size_t whole = node->storage.pool().capacity();
  node->lead();
  for (std::uint64_t slice = 1; slice <= 8; ++slice) {
    node->add(PageId{1}, PageId{slice * pages_in_slice(PageId{})});
  }
  ASSERT_TRUE(node->storage.checkpoint_now(kNever));
  node.emplace(options);
  EXPECT_NEAR((whole - node->storage.pool().capacity()) * Frames::kBytesEach, 8 << 20, 1 << 15);
}

// A node with two epochs, whose first log is gone.
class Copy : public testing::Test {
 protected:
  Copy() {
    options.checkpoint_log_bytes = 32 << 10;
    for (int epoch = 0; epoch < 2; ++epoch) {
      source.emplace(options);
      source->lead();
      for (int count = 0; count < 400; ++count) {
        workloads[0].add(*source);
      }
      EXPECT_TRUE(source->storage.checkpoint_now(kNever));
    }
    EXPECT_TRUE(eventually([&] { return source->storage.log().oldest() > log::kLogStart; }));
  }

  void copy_to(SimDisk& target) {
    FolderSource from(source->storage);
    FolderSink to(tiny_storage(target));
    bool whole = false;
    for (std::string chunk; from.next(chunk);) {
      EXPECT_FALSE(whole);
      EXPECT_LE(chunk.size(), kMaxCopyChunkBytes);
      whole = to.accept(chunk);
    }
    EXPECT_TRUE(whole);
  }

  struct Talk {
    bool is_whole = false;
    bool has_resumed = false;
    std::uint64_t tree_bytes = 0;  // Of the pages that were sent, without old versions.
  };
  // Breaks off after so many slices.
  static Talk talk(Storage& storage, const StorageOptions& target, int slices = INT32_MAX) {
    std::deque<std::string> told;
    FolderSink to(target, [&](std::string_view message) { told.emplace_back(message); });
    FolderSource from(storage,
                      [&, heard = 0]() mutable { return std::string_view(told.at(heard++)); });
    Talk outcome;
    bool is_in_trees = true;
    for (std::string chunk; slices > 0 && from.next(chunk);) {
      outcome.is_whole = to.accept(chunk);
      ByteReader in(std::string_view(chunk).substr(1));
      const auto kind = in.fixed<CopyChunk>();
      slices -= kind == CopyChunk::kMark ? 1 : 0;
      outcome.has_resumed |= kind == CopyChunk::kResume;
      is_in_trees &= kind != CopyChunk::kSlice || !is_version_page(in.varint<PageId>());
      outcome.tree_bytes = is_in_trees ? to.progress().bytes_sent : outcome.tree_bytes;
    }
    EXPECT_TRUE(!outcome.is_whole || to.progress().bytes_left == 0);
    return outcome;
  }
  Talk talk(SimDisk& target, int slices = INT32_MAX) {
    return talk(source->storage, tiny_storage(target), slices);
  }
  void work(int records) {
    for (int count = 0; count < records; ++count) {
      workloads[0].add(*source);
    }
    EXPECT_TRUE(source->storage.checkpoint_now(kNever));
  }
  void expect_whole(SimDisk& target) {
    Counters copy(tiny_storage(target));
    expect_counts(copy, workloads, source->storage.log().appended());
  }

  SimDisk disk;
  StorageOptions options = tiny_storage(disk);
  std::array<Workload, 1> workloads{Workload(1)};
  std::optional<Counters> source;
};

TEST_F(Copy, OfANodeUnderLoadRecoversAndFollows) {
  // Between finding a page and reading it, the page moves and its blocks are used again.
  std::atomic<int> reads = 0;
  std::mutex working;
  const auto is_copier = [] {
    std::array<char, 16> name{};
    pthread_getname_np(pthread_self(), name.data(), name.size());
    return std::string_view(name.data()) == "folder copy";
  };
  SimDisk target;
  {
    const ScheduleHook hook("pages.read.located", [&] {
      if (is_copier() && ++reads % 25 == 0) {
        std::jthread([&] {
          runtime::describe_thread("workload");
          const std::scoped_lock lock(working);
          for (int count = 0; count < 400; ++count) {
            workloads[0].add(*source);
            EXPECT_TRUE(count % 100 != 0 || source->storage.checkpoint_now(kNever));
          }
        }).join();
      }
    });
    const ScheduleHook repairs("copy.repairing", [] { ADD_FAILURE() << "taken for damaged"; });
    copy_to(target);
  }
  EXPECT_GE(reads, 100);

  Counters copy(tiny_storage(target));
  log::Log& log = copy.storage.log();
  expect_counts(copy, workloads, log.appended());
  EXPECT_EQ(log.history().epochs, source->storage.log().history().epochs);
}

TEST_F(Copy, CutShortNeverOpens) {
  int partial = 0;
  int whole = 0;
  for (int changes = 0; whole == 0; changes += 2) {
    SimDisk target;
    target.plan_power_cut(changes, changes);
    copy_to(target);
    const auto after_cut = target.take_power_cut();
    const StorageOptions reopened = tiny_storage(*after_cut);
    if (inspect_folder(reopened) == FolderState::kPartialCopy) {
      ++partial;
      EXPECT_THAT([&] { Storage{reopened}; },
                  throws_state(sqlstate::kObjectNotInPrerequisiteState));
    } else if (inspect_folder(reopened) == FolderState::kWhole) {
      ++whole;
      Counters copy(reopened);
      expect_counts(copy, workloads, source->storage.log().appended());
    }
  }
  EXPECT_GT(partial, 10);
}

TEST_F(Copy, ReplacesAnOldFolder) {
  SimDisk target;
  {
    Counters old(tiny_storage(target));
    old.lead();
    old.add(PageId{1}, PageId{2});
    ASSERT_TRUE(old.storage.checkpoint_now(kNever));
  }
  copy_to(target);
  Counters copy(tiny_storage(target));
  EXPECT_EQ(copy.count(PageId{1}), 0U);
  expect_counts(copy, workloads, source->storage.log().appended());
}

TEST_F(Copy, GoesOnAfterEachInterruption) {
  const auto hold = source->storage.log().hold(source->storage.log().appended());
  SimDisk target;
  EXPECT_FALSE(talk(target, 1).has_resumed);
  for (int tries = 1; tries <= 4; ++tries) {  // There are four slices.
    work(100);
    const Talk outcome = talk(target, 1);
    EXPECT_TRUE(outcome.has_resumed);
    EXPECT_EQ(outcome.is_whole, tries == 4);
  }
  expect_whole(target);
}

TEST_F(Copy, DoesNotGoOnFromAnotherHistory) {
  SimDisk other_disk;
  copy_to(other_disk);
  Counters other(tiny_storage(other_disk));
  other.lead();
  for (std::uint64_t page = 0; page < 30'000; page += 1500) {
    other.add(PageId{page}, PageId{page + 1});
  }
  other.add(PageId{200'000}, PageId{200'001});
  ASSERT_TRUE(other.storage.checkpoint_now(kNever));
  const auto hold = source->storage.log().hold(source->storage.log().appended());
  work(30);
  SimDisk target;
  talk(other.storage, tiny_storage(target), 3);
  EXPECT_FALSE(talk(target).has_resumed);
  expect_whole(target);
  Counters copy(tiny_storage(target));
  EXPECT_EQ(copy.count(PageId{1}) + copy.count(PageId{200'000}), 0U);
}

TEST_F(Copy, SendsOnlyPagesThatDifferOrAreDamaged) {
  SimDisk target;
  const std::uint64_t all = talk(target).tree_bytes;
  EXPECT_LT(talk(target).tree_bytes, 100U);
  work(5);
  target.tamper("/node/pages/" + log::numbered_name(0), [](std::string& bytes) { ++bytes[4100]; });
  EXPECT_LT(talk(target).tree_bytes, all / 5);
  expect_whole(target);

  target.remove("/node/pages/" + log::numbered_name(pages_in_slice(PageId{})));
  EXPECT_LT(talk(target).tree_bytes, all / 2);
  expect_whole(target);
}

TEST_F(Copy, OverAnOldFolderIsFinishedAfterAnyPowerCut) {
  SimDisk old;
  talk(old);
  work(20);
  int resumed = 0;
  for (int changes = 0; !HasFailure(); changes += 5) {
    const auto target = old.after_power_cut(0);
    target->plan_power_cut(changes, changes);
    talk(*target);
    if (!target->power_was_cut()) {
      break;
    }
    const auto after_cut = target->take_power_cut();
    resumed += talk(*after_cut).has_resumed ? 1 : 0;
    expect_whole(*after_cut);
  }
  EXPECT_GT(resumed, 3);
}

// Until it has replayed its log, a new copy believes that a slot needs more than it was given.
TEST_F(Copy, OfACopyHasTheLogThatConsumersNeed) {
  log::Log& log = source->storage.log();
  SimDisk first;
  const std::size_t segment_bytes = tiny_storage(first).log_segment_bytes;
  const Lsn was_needed = log.appended();
  while (log.appended() < was_needed + segment_bytes) {
    workloads[0].add(*source);
  }
  const Lsn needed = log.appended();
  log.keep_for_consumers(needed);
  workloads[0].add(*source);
  ASSERT_TRUE(source->storage.checkpoint_now(kNever));
  copy_to(first);

  source.emplace(tiny_storage(first));
  const Lsn start = source->storage.log().oldest();
  EXPECT_TRUE(was_needed < start && start <= needed);
  EXPECT_EQ(raw(start) / segment_bytes, raw(needed) / segment_bytes);
  source->storage.log().keep_for_consumers(was_needed);
  SimDisk second;
  copy_to(second);
  EXPECT_EQ(Storage(tiny_storage(second)).log().oldest(), start);
  source.reset();
}

TEST_F(Copy, RefusesADamagedOrSkippedChunk) {
  SimDisk target;
  FolderSource from(source->storage);
  FolderSink to(tiny_storage(target));
  std::string first;
  std::string second;
  ASSERT_TRUE(from.next(first) && from.next(second));
  for (const std::string& bad : {second, first.substr(1), std::string()}) {
    EXPECT_THAT([&] { to.accept(bad); }, throws_state(sqlstate::kDataCorrupted));
  }
  EXPECT_FALSE(to.accept(first));
}

}  // namespace
}  // namespace baton::pages
