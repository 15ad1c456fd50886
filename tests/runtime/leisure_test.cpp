#include "runtime/leisure.h"

#include <gtest/gtest.h>

#include <vector>

namespace baton::runtime {
namespace {

using namespace std::chrono_literals;

// So many sessions of one of eight workers commit in turn, at that rate on all of them.
Duration leisure_with(std::size_t sessions, int commits_in_second) {
  Leisure leisure;
  std::vector<std::uint32_t> seen_in(sessions);
  const Duration gap = Duration(8s) / commits_in_second;
  for (std::size_t commit = 0; commit < 5000; ++commit) {
    leisure.note_commit(Deadline{1h} + gap * static_cast<int>(commit), seen_in[commit % sessions],
                        8);
  }
  return leisure_between_batches();
}

TEST(Leisure, NeedsManySessionsAndManyCommits) {
  EXPECT_EQ(leisure_with(128, 40'000), Leisure::kMost);
  EXPECT_LE(leisure_with(8, 40'000), 100us);
  EXPECT_LE(leisure_with(128, 1000), 100us);
  EXPECT_EQ(leisure_with(128, 10), 0us);
}

}  // namespace
}  // namespace baton::runtime
