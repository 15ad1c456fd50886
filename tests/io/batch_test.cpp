#include "io/batch.h"

#include <fcntl.h>
#include <gtest/gtest.h>

#include <latch>
#include <random>
#include <thread>

#include "io/long_reads.h"
#include "io/queue.h"
#include "io/traffic.h"
#include "runtime/descriptor.h"
#include "runtime/fiber.h"
#include "runtime/scheduler.h"
#include "runtime/sync.h"
#include "support/sql_state.h"
#include "support/temp_dir.h"

namespace baton::io {
namespace {

using runtime::Interruptible;

constexpr std::size_t kFileBytes = 2 << 20;

class PlainFile final : public Target {
 public:
  explicit PlainFile(const std::filesystem::path& path)
      : descriptor_(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, S_IRWXU)) {}

  int descriptor() const override { return hung ? -1 : descriptor_.get(); }
  bool can_read_sectors() const override { return takes_sectors; }
  bool is_ready_to_read() override { return !hung; }
  void read(std::uint64_t offset, std::span<char> blocks) override {
    longest_read = std::max(longest_read.load(), blocks.size());
    if (pread(descriptor(), blocks.data(), blocks.size(), offset) != std::ssize(blocks)) {
      throw SqlError(sqlstate::kIoError, "short read");
    }
  }
  void write(std::uint64_t offset, std::span<const char> blocks) override {
    EXPECT_EQ(pwrite(descriptor(), blocks.data(), blocks.size(), offset), std::ssize(blocks));
  }

  bool takes_sectors = false;
  std::atomic<bool> hung = false;
  std::atomic<std::size_t> longest_read = 0;  // Of those that the kernel's queue did not make.

 private:
  runtime::Descriptor descriptor_;
};

// Each test has threads of its own, since a thread keeps its queue.
class Batch : public testing::TestWithParam<Queue::Interface> {
 protected:
  Batch() {
    Queue::use(GetParam());
    std::ranges::generate(contents_, std::mt19937(1));
    std::vector<Request> writes;
    for (std::size_t at = 0; at < kFileBytes; at += 2 * kBlockBytes) {
      writes.push_back({&file_, at, 2 * kBlockBytes, &contents_[at]});
    }
    std::jthread([&] { write_all(writes); }).join();
  }
  ~Batch() override { Queue::use(Queue::Interface::kBest); }

  // Some are neighbours, some overlap, and there are more than a queue holds.
  std::vector<Request> some_reads(std::uint64_t seed) {
    std::mt19937_64 random(seed);
    std::vector<Request> reads;
    for (std::uint64_t offset = 0; reads.size() < 150; offset += random() % 9000) {
      offset = (random() % 4 == 0 ? random() : offset) % (kFileBytes - kMostReadBytes);
      reads.push_back({&file_, offset, static_cast<std::uint32_t>(1 + random() % kMostReadBytes)});
    }
    return reads;
  }

  void expect_right_bytes(std::uint64_t seed) {
    const std::vector<Request> requests = some_reads(seed);
    std::vector<std::string> found(requests.size());
    const Reads given_up(some_reads(~seed), Need::kSoon, [](std::size_t, std::string_view) {});
    Reads(requests, Need{seed % 2 == 0}, [&](std::size_t index, std::string_view bytes) {
      found[index] += bytes;
    }).wait(Interruptible::kNo);
    for (std::size_t index = 0; index < requests.size(); ++index) {
      ASSERT_TRUE(found[index] == contents_.substr(requests[index].offset, requests[index].bytes));
    }
  }

  test::TempDir dir_;
  PlainFile file_{dir_.path() / "file"};
  std::string contents_ = std::string(kFileBytes, '\0');
};

TEST_P(Batch, FibersAndThreadsGetEachReadOnceAndRight) {
  constexpr int kFibers = 40;
  std::latch finished(kFibers);
  runtime::Scheduler scheduler(2);
  for (int fiber = 0; fiber < kFibers; ++fiber) {
    scheduler.spawn([&, fiber] {
      expect_right_bytes(fiber);
      finished.count_down();
    });
  }
  std::jthread([&] { expect_right_bytes(kFibers); }).join();
  finished.wait();
}

TEST_P(Batch, AFileThatTakesSectorsIsReadNoFurtherThanThose) {
  file_.takes_sectors = true;
  std::jthread([&] {
    Reads({{&file_, 7 * kSectorBytes + 1, 2 * kSectorBytes}}, Need::kNow, [](auto, auto) {
    }).wait(Interruptible::kNo);
    EXPECT_EQ(file_.longest_read, GetParam() == Queue::Interface::kBlocking ? 3 * kSectorBytes : 0);
    expect_right_bytes(1);
  }).join();
}

TEST_P(Batch, AWorkerThatScansComesToReadLongRuns) {
  std::vector<Request> requests;
  for (std::size_t at = 512; at + kMostReadBytes < kFileBytes; at += 9728) {
    requests.push_back({&file_, at, 9728});
  }
  allow_long_reads(2 << 20);
  std::size_t longest = 0;
  runtime::Scheduler(1).spawn([&] {
    for (int pass = 0; pass < 12; ++pass) {
      Reads(requests, Need::kSoon, [&](std::size_t index, std::string_view bytes) {
        EXPECT_TRUE(bytes == contents_.substr(requests[index].offset, requests[index].bytes));
      }).wait(Interruptible::kNo);
    }
    longest = file_.longest_read;
  });
  allow_long_reads(0);
  EXPECT_TRUE(GetParam() != Queue::Interface::kBlocking || longest > 200'000) << longest;
}

// Counts the requests that the queue has let out, by holding every one back for a while.
class CountingFile final : public Target {
 public:
  bool is_ready_to_read() override {
    ++looks;
    return is_open;
  }
  void read(std::uint64_t /*offset*/, std::span<char> /*blocks*/) override {}
  void write(std::uint64_t /*offset*/, std::span<const char> /*blocks*/) override {}

  bool is_open = false;
  unsigned looks = 0;
};

TEST_P(Batch, SlowSyncsHoldALongRequestsReadsBackMoreThanAShortOnes) {
  using namespace std::chrono_literals;
  const Deadline later = after(1h);  // So that the limit outlasts any delay of this test.
  const auto note_syncs = [&](Duration took) {
    for (int sync = 0; sync < 300; ++sync) {
      DiskBudget::of_this_node().note_sync(took, later);
    }
  };
  const auto depth_reached = [](bool is_long) {
    CountingFile file;
    std::vector<Request> requests(100, {&file, 0, 100});
    for (std::size_t index = 0; index < requests.size(); ++index) {
      requests[index].offset = index << 20;
    }
    is_long ? runtime::begin_long_work() : runtime::begin_short_work();
    Reads reads(requests, Need::kNow, [](std::size_t, std::string_view) {});
    Queue::of_this_thread().poll(Clock::now(), Queue::Next::kSleep);
    const unsigned depth = file.looks;
    file.is_open = true;
    reads.wait(Interruptible::kNo);
    return depth;
  };
  std::latch finished(1);
  runtime::Scheduler scheduler(1);
  scheduler.spawn([&] {
    note_syncs(1us);
    EXPECT_EQ(depth_reached(false), DiskBudget::kMostDepth);
    for (int sync = 0; sync < 72; ++sync) {
      DiskBudget::of_this_node().note_sync(10ms, later);
    }
    EXPECT_EQ(depth_reached(false), DiskBudget::kLeastPressingDepth);
    EXPECT_EQ(depth_reached(true), DiskBudget::kLeastPatientDepth);
    const runtime::Unhurried unhurried(true);
    EXPECT_EQ(depth_reached(false), DiskBudget::kMostDepth);
    EXPECT_EQ(depth_reached(true), DiskBudget::kLeastPatientDepth);
    note_syncs(1us);
    finished.count_down();
  });
  finished.wait();
}

TEST_P(Batch, ADumpHasItsShareOfABusyDiskBehindAnyLongReports) {
  std::string order;
  std::latch finished(1);
  runtime::Scheduler scheduler(1);
  scheduler.spawn([&] {
    CountingFile file;
    file.is_open = true;
    std::vector<Request> requests(100, {&file, 0, 100});
    for (std::size_t index = 0; index < requests.size(); ++index) {
      requests[index].offset = index << 20;
    }
    const auto ask = [&](Duration worked, char name) {
      runtime::Fiber::running()->worked = worked;
      return Reads(requests, Need::kNow,
                   [&, name](std::size_t, std::string_view) { order += name; });
    };
    std::array all{ask(runtime::kLongWork, 'l'), ask({}, 's'), ask(runtime::kBulkWork, 'b')};
    std::ranges::for_each(all, [](Reads& reads) { reads.wait(Interruptible::kNo); });
    finished.count_down();
  });
  finished.wait();
  order.resize(80);
  EXPECT_EQ(std::ranges::count(order, 'b'), 20);
  EXPECT_EQ(std::ranges::count(order, 'l'), 30);
}

TEST_P(Batch, RequestsAreCountedByKindAsTheDiskGetsThem) {
  auto before = traffic_by_name();
  runtime::Scheduler(1).spawn([] {
    CountingFile file;
    file.is_open = true;
    const auto read = [](Duration worked, std::vector<Request> requests) {
      runtime::Fiber::running()->worked = worked;
      Reads(std::move(requests), Need::kNow, [](std::size_t, std::string_view) {
      }).wait(Interruptible::kNo);
    };
    read({}, {{&file, 4000, 100}});
    read(runtime::kLongWork, {{&file, 0, 100}, {&file, 2 * kBlockBytes, 100}});
    read(runtime::kBulkWork, {{&file, 0, 100}, {&file, 1 << 20, 100}});
  });
  const auto added = [&](std::string_view name) {
    return traffic_by_name().at(name) - before[name];
  };
  EXPECT_EQ(added("disk_short_reads"), 1U);
  EXPECT_EQ(added("disk_short_read_bytes"), 2 * kBlockBytes);
  EXPECT_EQ(added("disk_long_reads"), 1U);
  EXPECT_EQ(added("disk_long_read_bytes"), 3 * kBlockBytes);
  EXPECT_EQ(added("disk_bulk_reads"), 2U);
  EXPECT_EQ(added("disk_bulk_read_bytes"), 2 * kBlockBytes);
  EXPECT_EQ(added("disk_writes"), 0U);
}

TEST_P(Batch, TheReadsOfLockHoldersPassOthersButNotForEver) {
  std::string order;
  std::latch finished(1);
  runtime::Scheduler scheduler(1);
  scheduler.spawn([&] {
    CountingFile file;
    file.is_open = true;
    std::vector<Reads> all;
    for (const char name : std::string("abhhhhhhhhhh")) {
      runtime::Fiber::running()->holds_locks = name == 'h';
      all.push_back(Reads({{&file, all.size() << 20, 100}}, Need::kNow,
                          [&, name](std::size_t, std::string_view) { order += name; }));
    }
    std::ranges::for_each(all, [](Reads& reads) { reads.wait(Interruptible::kNo); });
    finished.count_down();
  });
  finished.wait();
  EXPECT_EQ(order, "hhhhhhhhahhb");
}

TEST_P(Batch, ShortReportsAreServedOldestFirstAndLongOnesAsTheyAsk) {
  std::string order;
  std::latch finished(1);
  runtime::Scheduler scheduler(1);
  scheduler.spawn([&] {
    runtime::Fiber& fiber = *runtime::Fiber::running();
    CountingFile file;
    file.is_open = true;
    std::vector<Reads> all;
    const auto ask = [&](char name, int minutes_old, Duration worked, Need need) {
      fiber.request_began = Clock::now() - std::chrono::minutes(minutes_old);
      fiber.worked = worked;
      all.push_back(Reads({{&file, all.size() << 20, 100}}, need,
                          [&, name](std::size_t, std::string_view) { order += name; }));
    };
    ask('L', 40, runtime::kLongWork, Need::kNow);
    ask('c', 10, runtime::kMiddleWork, Need::kNow);
    ask('a', 30, runtime::kMiddleWork, Need::kSoon);
    ask('b', 20, runtime::kMiddleWork, Need::kNow);
    std::ranges::for_each(all, [](Reads& reads) { reads.wait(Interruptible::kNo); });
    finished.count_down();
  });
  finished.wait();
  EXPECT_EQ(order, "abcL");
}

TEST_P(Batch, OnlyAHurriedReadIsStartedInTheMiddleOfARound) {
  const auto is_started = [](bool is_unhurried) {
    const runtime::Unhurried unhurried(is_unhurried);
    CountingFile file;
    Reads reads({{&file, 0, 100}}, Need::kNow, [](std::size_t, std::string_view) {});
    Queue::of_this_thread().poll(after(std::chrono::seconds(1)), Queue::Next::kRestOfRound);
    const unsigned looks = file.looks;
    file.is_open = true;
    reads.wait(Interruptible::kNo);
    return looks > 0;
  };
  std::latch finished(1);
  runtime::Scheduler scheduler(1);
  scheduler.spawn([&] {
    EXPECT_FALSE(is_started(true));
    EXPECT_TRUE(is_started(false));
    EXPECT_FALSE(is_started(true));
    finished.count_down();
  });
  finished.wait();
}

TEST_P(Batch, UnhurriedReadsEndThoughNoBatchOfLogComes) {
  fcntl(file_.descriptor(), F_SETFL, O_DIRECT);  // Or each would end as it starts.
  runtime::Watermark batch;
  runtime::Scheduler scheduler(1);
  for (int waiter = 0; waiter < 10; ++waiter) {
    scheduler.spawn([&] {
      const runtime::BatchWait batch_wait;
      batch.wait(1, kNever, Interruptible::kNo);
    });
  }
  scheduler.spawn([&] {
    for (int request = 0; request < 100; ++request) {
      static_cast<void>(runtime::BatchWait());
      runtime::begin_short_work();
    }
    const runtime::Unhurried unhurried(true);
    for (const Request& request : some_reads(1)) {
      Reads({request}, Need::kNow, [&](std::size_t, std::string_view bytes) {
        EXPECT_TRUE(bytes == contents_.substr(request.offset, request.bytes));
      }).wait(Interruptible::kNo);
    }
    batch.advance(1);
  });
  batch.wait(1, kNever, Interruptible::kNo);
}

TEST_P(Batch, AReadPastTheEndFailsAlone) {
  std::jthread([&] {
    std::array<std::size_t, 2> sizes{1, 1};
    Reads({{&file_, 2 * kFileBytes, 100}, {&file_, 5, 100}}, Need::kNow,
          [&](std::size_t index, std::string_view bytes) { sizes.at(index) = bytes.size(); })
        .wait(Interruptible::kNo);
    EXPECT_EQ(sizes, (std::array<std::size_t, 2>{0, 100}));
  }).join();
}

TEST_P(Batch, AWaitForAHungDiskCanBeCancelledAndItsReadIsThenDropped) {
  std::latch finished(1);
  runtime::Scheduler scheduler(1);
  scheduler.spawn([&] {
    file_.hung = true;
    runtime::Task::current().interrupt(SqlError(sqlstate::kQueryCanceled, "cancelled"));
    const auto read = [&] {
      Reads({{&file_, 0, 100}}, Need::kNow, [](std::size_t, std::string_view) {
        ADD_FAILURE();
      }).wait(Interruptible::kYes);
    };
    EXPECT_EQ(test::state_of(read), "57014");
    file_.hung = false;
    expect_right_bytes(1);
    finished.count_down();
  });
  finished.wait();
}

constexpr std::array kNames{"best", "aio", "blocking"};
INSTANTIATE_TEST_SUITE_P(EachInterface, Batch,
                         testing::Values(Queue::Interface::kBest, Queue::Interface::kAio,
                                         Queue::Interface::kBlocking),
                         [](const auto& each) { return kNames.at(each.index); });

}  // namespace
}  // namespace baton::io
