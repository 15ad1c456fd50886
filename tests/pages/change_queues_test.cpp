#include "pages/change_queues.h"

#include <gtest/gtest.h>

#include <random>

#include "pages/changes.h"

namespace baton::pages {
namespace {

// The pages' share of memory keeps changing, and with it the number of chains in a group.
TEST(ChangeQueues, KeepEachListAndWhatWasStoredOfItWhenGroupsAreSharedOutAgain) {
  constexpr std::size_t kPages = 3 * ChangeQueues::kGroupPages;
  Frames frames(256);
  ChunkPool chunks(&frames);
  {
    ChangeQueues queues(chunks, kPages);
    std::array<std::string, kPages> lists;
    std::array<std::size_t, kPages> stored{};
    std::mt19937 random(1);
    for (std::uint64_t step = 1; step < 20'000 && !HasFailure(); ++step) {
      const std::size_t page = random() % kPages;
      if (const auto choice = random() % 40; choice == 0) {
        chunks.fit_to(500 << random() % 8);
      } else if (choice < 4) {
        queues.clear(page);
        lists[page].clear();
        stored[page] = 0;
      } else if (choice == 4 && page < queues.end()) {
        queues.store(page - page % ChangeQueues::kGroupPages, ChangeQueues::Part::kNew,
                     [&](std::size_t each, std::size_t before, std::string_view gained) {
                       EXPECT_EQ(before, std::exchange(stored[each], lists[each].size()));
                       EXPECT_EQ(gained, lists[each].substr(before));
                     });
        EXPECT_EQ(stored[page], lists[page].size());
      } else {
        std::string list;
        add_change(Lsn{step}, std::string(1 + random() % 90, static_cast<char>(step)), list);
        ASSERT_TRUE(queues.add(page, list, ChunkPool::Force::kNo));
        lists[page] += list;
      }
      const std::size_t checked = random() % kPages;
      std::string copy;
      queues.copy(checked, copy);
      EXPECT_EQ(copy, lists[checked]);
    }
  }
  EXPECT_EQ(chunks.used_bytes(), 0U);
}

TEST(ChunkPool, TakesLeastOfAPoolThatTheDataHasJustOutgrown) {
  constexpr std::size_t kBlocks = 1 << 15;
  Frames frames(kBlocks);
  ChunkPool chunks(&frames);
  const auto share_with = [&](std::size_t pages_for_a_block) {
    chunks.fit_to(pages_for_a_block * kBlocks);
    return static_cast<double>(chunks.bytes_for_a_page() * pages_for_a_block) / kPageBytes;
  };
  EXPECT_EQ(share_with(1), 1.0 / 4);
  EXPECT_EQ(share_with(4), 1.0 / 16);
  EXPECT_EQ(share_with(16), 1.0 / 4);
  EXPECT_EQ(share_with(64), 1.0 / 2);
}

class ExtraChunks : public testing::TestWithParam<ChunkPool::Force> {};

// They are taken by recovery, or are forced in before there is a limit, as a start's queues are.
TEST_P(ExtraChunks, AreGivenBackWhileQueuesRemain) {
  constexpr std::size_t kPages = 4096;
  Frames frames(4096);
  ChunkPool chunks(&frames);
  ChangeQueues queues(chunks, kPages);
  const std::size_t free_at_first = frames.free_count();
  const bool is_forced = GetParam() == ChunkPool::Force::kYes;
  if (!is_forced) {
    chunks.fit_to(kPages, ChunkPool::Recovering::kYes);
  }
  std::vector<std::string> lists(kPages);
  std::uint64_t step = 0;
  for (std::string list; chunks.fullness() < (is_forced ? 2.2 : 0.9); list.clear()) {
    ++step;
    add_change(Lsn{step}, std::string(100, static_cast<char>(step)), list);
    ASSERT_TRUE(queues.add(step % kPages, list, GetParam()));
    lists[step % kPages] += list;
  }
  const std::size_t borrowed = free_at_first - frames.free_count();
  for (std::size_t page = 0; page < kPages; ++page) {
    chunks.fit_to(kPages);
    ASSERT_TRUE(is_forced || chunks.fullness() < 0.97);
    // A whole group keeps its extra chunks in use. Others keep only some of their queues.
    const std::size_t kind = page / ChangeQueues::kGroupPages % 6;
    if (kind != 0 && (kind > 2 || page % 2 != 0)) {
      queues.clear(page);
      lists[page].clear();
    }
  }
  chunks.shrink();
  ASSERT_EQ(free_at_first - frames.free_count(), borrowed);
  ASSERT_TRUE(chunks.wants_extra_chunks_back());
  for (std::size_t first = 0; first < kPages; first += ChangeQueues::kGroupPages) {
    queues.renew_chunks(first);
  }
  chunks.shrink();
  EXPECT_FALSE(chunks.wants_extra_chunks_back());
  EXPECT_LT(free_at_first - frames.free_count(), borrowed * 2 / 3);
  while (Frame* frame = frames.try_take_free()) {
    std::memset(frame->data(), 0, kPageBytes);
  }
  for (std::size_t page = 0; page < kPages; ++page) {
    std::string found;
    queues.copy(page, found);
    ASSERT_TRUE(found == lists[page]) << page;
  }
}

INSTANTIATE_TEST_SUITE_P(Both, ExtraChunks,
                         testing::Values(ChunkPool::Force::kNo, ChunkPool::Force::kYes));

}  // namespace
}  // namespace baton::pages
