#include <sys/mman.h>
#include <unistd.h>

#include <random>
#include <thread>

#include "pages/counters.h"

namespace baton::pages {
namespace {

using namespace test;

constexpr std::size_t kCedingBlocks = 2048;

std::vector<Frame*> take_and_fill_all(Frames& frames) {
  std::vector<Frame*> taken;
  while (Frame* frame = frames.try_take_free(Frames::Take::kEvenLast)) {
    std::memset(taken.emplace_back(frame)->data(), 'x', kPageBytes + kMostListedBytes);
  }
  return taken;
}

bool is_resident(char* address) {
  unsigned char flags = 0;
  mincore(address - reinterpret_cast<std::uintptr_t>(address) % getpagesize(), 1, &flags);
  return (flags & 1) != 0;
}

TEST(FrameDeathTest, AStepOutOfOrderStopsTheProcess) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  Frames frames(64);
  Frame& frame = *frames.try_take_free();
  EXPECT_DEATH(frame.unlatch(), "before it has had a page");
  ASSERT_TRUE(frames.insert(frame, PageId{1}));
  EXPECT_DEATH(frames.insert(frame, PageId{2}), "cannot go from");
  EXPECT_DEATH(frames.give_back(frame), "cannot go from");
  EXPECT_DEATH(frame.begin_write(), "without its claim");
  frame.unlatch();
  EXPECT_DEATH(frame.mark_dirty(), "without its latch");
  EXPECT_DEATH(frames.remove(frame), "without its latch");
  ASSERT_TRUE(frame.try_latch());
  frames.remove(frame);
  frames.give_back(frame);
  EXPECT_DEATH(frames.give_back(frame), "cannot go from");
}

// Gives the page a frame that starts with its number, and is whole if no length is given.
bool add_page(Frames& frames, std::uint64_t page, std::size_t packed_bytes) {
  Frame* frame = frames.try_take_free();
  if (frame == nullptr) {
    return false;
  }
  std::string bytes(packed_bytes == 0 ? kPageBytes : packed_bytes, static_cast<char>(page));
  store(bytes.data(), page);
  bytes.copy(frame->data(), bytes.size());
  if (packed_bytes > 0 && !frames.try_reshape(*frame, bytes, bytes.substr(0, 48), 0, 0)) {
    frames.give_back(*frame);
    return false;
  }
  EXPECT_TRUE(frames.insert(*frame, PageId{page}));
  frame->unlatch();
  return true;
}

void drop_page(Frames& frames, std::uint64_t page) {
  Frame& frame = *frames.find(PageId{page});
  while (!frame.try_latch()) {
    std::this_thread::yield();
  }
  frames.remove(frame);
  frames.give_back(frame);
}

// True too if it has changed meanwhile.
bool holds_its_page(const Frame& frame) {
  const io::RacyReads racy;
  const std::uint64_t version = frame.version();
  const std::uint64_t page = raw(frame.page());
  if (Frame::is_latched(version) || PageId{page} == kNoPage) {
    return true;
  }
  const std::string_view packed = frame.packed_bytes();
  const std::string_view bytes =
      packed.empty() ? std::string_view(frame.data(), kPageBytes) : packed;
  return (load<std::uint64_t>(frame.data()) == page && load<std::uint64_t>(bytes.data()) == page &&
          bytes.back() == static_cast<char>(page)) ||
         !frame.is_unchanged_since(version);
}

TEST(Pieces, WasteLittleAtAnyLength) {
  constexpr std::size_t kBlocks = 1 << 15;
  Pieces pieces(nullptr, 0, Pieces::blocks_in_run_for(kBlocks));
  double waste = 0;
  for (std::size_t bytes = 1000; bytes < 9000; ++bytes) {
    const std::size_t room = pieces.room_in(pieces.size_for(bytes));
    ASSERT_GE(room, bytes);
    ASSERT_LE(room, bytes * 1.055);
    waste += static_cast<double>(room - bytes) / bytes / 8000;
  }
  EXPECT_LT(waste, 0.02);
}

TEST(Pieces, SmallLeavesFillThePoolAndPayForTheirFrames) {
  constexpr std::size_t kLeafBytes = 1000;
  Frames frames(kCedingBlocks);
  std::uint64_t pages = 0;
  while (add_page(frames, pages, kLeafBytes)) {
    ++pages;
  }
  EXPECT_GT(pages * kLeafBytes, kCedingBlocks * sizeof(Block) * 0.8);
  EXPECT_NEAR(frames.ceded() * sizeof(Block),
              (pages - kCedingBlocks * kMostFramesInBlock) * sizeof(Frame), sizeof(Block));
}

TEST(Pieces, HolesOfOneSizeBecomeRoomForAnotherWhileReadersLookOn) {
  Frames frames(kCedingBlocks);
  std::mt19937 random(1);
  std::vector<std::uint64_t> held;
  std::uint64_t next = 0;
  const std::jthread other([&](const std::stop_token& stop) {
    for (std::size_t index = 0; !stop.stop_requested(); ++index) {
      ASSERT_TRUE(frames.used() == 0 || holds_its_page(frames[index % frames.used()]));
      frames.close_holes(kCedingBlocks / 8);
    }
  });
  for (const std::size_t bytes : {0, 4225, 1400, 0, 9000, 3000}) {
    SCOPED_TRACE(bytes);
    std::ranges::shuffle(held, random);
    for (const std::size_t kept = held.size() / 8; held.size() > kept; held.pop_back()) {
      drop_page(frames, held.back());
    }
    const std::uint64_t first = next;
    for (int failures = 0; failures < 100;) {
      if (add_page(frames, next, bytes)) {
        held.push_back(next++);
      } else if (frames.close_holes(0) == 0) {
        ++failures;
      }
      if (next % 300 == 299) {  // These never move, and must keep no other from doing so.
        next += frames.try_take_free(Frames::Take::kLasting) != nullptr ? 1 : 0;
      }
    }
    EXPECT_GT((next - first) * (bytes == 0 ? kPageBytes : bytes),
              kCedingBlocks * sizeof(Block) * 0.6);
    for (const std::uint64_t page : held) {
      ASSERT_TRUE(holds_its_page(*frames.find(PageId{page})));
    }
  }
}

TEST(Ceding, RunsThatStayInUseAreEmptiedForIt) {
  constexpr std::size_t kCeded = 100;
  Frames frames(kCedingBlocks);
  std::uint64_t pages = 0;
  while (add_page(frames, pages, 4000)) {
    ++pages;
  }
  for (std::uint64_t page = 0; page < pages / 4; ++page) {
    drop_page(frames, page);
  }
  const std::size_t free = frames.free_count();
  ASSERT_TRUE(frames.cede(kCeded * sizeof(Block)));
  for (std::size_t turn = 0; turn < kCeded; ++turn) {
    frames.warm();
  }
  EXPECT_NEAR(frames.free_count(), free - kCeded, 8);
  for (std::uint64_t page = pages / 4; page < pages; ++page) {
    ASSERT_TRUE(holds_its_page(*frames.find(PageId{page})));
  }
}

TEST(Ceding, BlocksGoBackToTheKernelAsTheyComeFreeAndTheirNeighboursStayWhole) {
  constexpr std::size_t kCeded = 200;
  Frames frames(kCedingBlocks);
  const std::vector<Frame*> taken = take_and_fill_all(frames);
  ASSERT_TRUE(frames.cede(kCeded * sizeof(Block)));
  std::vector<char*> freed;
  for (std::size_t index = 0; index < taken.size(); ++index) {
    if (index % 8 != 0) {
      freed.push_back(taken[index]->data() + kPageBytes / 2);
      frames.give_back(*taken[index]);
    }
  }
  frames.warm();
  const std::size_t released = freed.size() - std::ranges::count_if(freed, is_resident);
  EXPECT_EQ(released, kCeded);
  for (std::size_t index = 0; index < taken.size(); index += 8) {
    const std::string_view bytes(taken[index]->data(), kPageBytes + kMostListedBytes);
    ASSERT_EQ(bytes, std::string(bytes.size(), 'x'));
  }
  EXPECT_EQ(take_and_fill_all(frames).size(), freed.size() - kCeded);
}

TEST(Ceding, APoolKeepsThreeQuarters) {
  Frames frames(kCedingBlocks);
  EXPECT_FALSE(frames.cede(kCedingBlocks * sizeof(Block)));
  EXPECT_EQ(take_and_fill_all(frames).size(), kCedingBlocks / 4 * 3);
}

TEST(Ceding, TheMapsOfNewSlicesTakeTheirMemoryFromThePool) {
  SimDisk disk;
  StorageOptions options = tiny_storage(disk);
  options.memory_bytes = 24 << 20;
  Counters counters(options);
  counters.lead();
  constexpr std::uint64_t kSlices = 4;
  for (std::uint64_t slice = 1; slice <= kSlices; ++slice) {
    counters.add(PageId{0}, PageId{slice * pages_in_slice(PageId{})});
  }
  ASSERT_TRUE(counters.storage.checkpoint_now(kNever));
  BufferPool& pool = counters.storage.pool();
  std::vector<PageId> pages;
  while (pages.size() < pool.capacity()) {
    static_cast<void>(pool.read(pages.emplace_back(PageId{pages.size()})));
  }
  EXPECT_LE(std::ranges::count_if(pages, [&](PageId page) { return pool.is_cached(page); }),
            pool.capacity() - kSlices * ((1 << 20) / sizeof(Block)));
}

}  // namespace
}  // namespace baton::pages
