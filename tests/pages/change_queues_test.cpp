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

}  // namespace
}  // namespace baton::pages
