#include <sys/mman.h>
#include <unistd.h>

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

TEST(Ceding, BlocksGoBackToTheKernelAsTheyComeFreeAndTheirNeighboursStayWhole) {
  constexpr std::size_t kCeded = 200;
  Frames frames(kCedingBlocks);
  const std::vector<Frame*> taken = take_and_fill_all(frames);
  ASSERT_TRUE(frames.cede(kCeded * sizeof(Block)));
  std::vector<char*> freed;
  for (std::size_t index = 0; index < taken.size(); ++index) {
    if (index % 4 != 0) {
      freed.push_back(taken[index]->data() + kPageBytes / 2);
      frames.give_back(*taken[index]);
    }
  }
  frames.warm();
  const std::size_t released = freed.size() - std::ranges::count_if(freed, is_resident);
  EXPECT_EQ(released, kCeded);
  for (std::size_t index = 0; index < taken.size(); index += 4) {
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
