#include "sql/exec/sorter.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <random>
#include <string>
#include <utility>
#include <vector>

#include "base/error.h"
#include "support/temp_dir.h"

namespace baton::sql::exec {
namespace {

using Records = std::vector<std::pair<std::string, std::string>>;

// Keys share long prefixes, repeat, and differ only in trailing zero bytes.
Records random_records(unsigned seed, std::size_t count) {
  std::mt19937 random(seed);
  const std::size_t shared = std::array{0, 7, 16, 40}[seed % 4];
  const unsigned alphabet = std::array{1, 2, 256}[seed % 3];
  Records records;
  for (std::size_t i = 0; i < count; ++i) {
    std::string key(random() % 8 == 0 ? 0 : shared, 'k');
    std::generate_n(std::back_inserter(key), random() % 24, [&] { return random() % alphabet; });
    records.emplace_back(key, std::to_string(i));
  }
  return records;
}

Records drain(Sorter& sorter, const Records& input) {
  for (const auto& [key, value] : input) {
    sorter.add(key, value);
  }
  sorter.finish();
  Records output;
  while (const std::optional<txn::Entry> entry = sorter.next()) {
    output.emplace_back(entry->key, entry->value);
  }
  return output;
}

bool in_key_order(const Records& records) {
  return std::ranges::is_sorted(records, {}, &Records::value_type::first);
}

Records sorted(Records records) {
  std::ranges::sort(records);
  return records;
}

TEST(Sorter, GivesEveryRecordInKeyOrderWhateverItsMemory) {
  const test::TempDir dir;
  // The smallest makes more runs than one merge takes.
  for (const std::size_t memory : {4 << 10, 200 << 10, 64 << 20}) {
    for (unsigned seed = 0; seed < 12; ++seed) {
      Workspace workspace({.memory_bytes = memory, .directory = dir.path()});
      const Records input = random_records(seed, 6000);
      {
        Sorter sorter(workspace);
        const Records output = drain(sorter, input);
        ASSERT_TRUE(in_key_order(output)) << "seed " << seed << ", memory " << memory;
        ASSERT_EQ(sorted(output), sorted(input));
        EXPECT_TRUE(memory > (4 << 10) || workspace.file_bytes_in_use() > 0);
      }
      EXPECT_EQ(workspace.memory_in_use(), 0);
      EXPECT_EQ(workspace.file_bytes_in_use(), 0);
    }
  }
}

TEST(Sorter, RunsOfManyBlocksComeBackWhole) {
  const test::TempDir dir;
  Workspace workspace({.memory_bytes = 2 << 20, .directory = dir.path()});
  const Records input = random_records(11, 400'000);  // More runs than one merge takes.
  Sorter sorter(workspace);
  const Records output = drain(sorter, input);
  EXPECT_TRUE(in_key_order(output));
  EXPECT_TRUE(sorted(output) == sorted(input));
}

TEST(Sorter, KeepsTheFirstRecordsAndDropsMostOthers) {
  Workspace workspace;
  for (const std::size_t keep : {1, 10, 300}) {
    const Records input = random_records(2, 6000);
    Sorter sorter(workspace, keep);
    const Records output = drain(sorter, input);
    ASSERT_GE(output.size(), keep);
    EXPECT_LT(output.size(), input.size() / 4);
    const Records expected = sorted(input);
    for (std::size_t i = 0; i < keep; ++i) {
      ASSERT_EQ(output[i].first, expected[i].first);
    }
  }
}

// If they filled it, the node's heap would be tight, and their fibers would take turns.
TEST(Sorter, ThePartsOfOneSortLeaveHalfOfTheWorkspace) {
  constexpr std::size_t kParts = 8;
  Workspace workspace({.memory_bytes = 16 << 20});
  std::deque<Sorter> sorters;
  while (sorters.size() < kParts) {
    sorters.emplace_back(workspace, std::nullopt, kParts);
  }
  std::size_t most = 0;
  for (std::size_t record = 0; record < 100'000; ++record) {
    sorters[record % kParts].add(std::to_string(record), std::string(200, 'v'));
    most = std::max(most, workspace.memory_in_use());
  }
  EXPECT_GT(most, workspace.memory_bytes() / 4);
  EXPECT_LE(most, workspace.memory_bytes() / 2);
}

TEST(Sorter, RefusesToPassTheLimitOnFiles) {
  const test::TempDir dir;
  Workspace workspace({.memory_bytes = 4 << 10, .file_bytes = 20 << 10, .directory = dir.path()});
  try {
    Sorter sorter(workspace);
    drain(sorter, random_records(1, 6000));
    FAIL() << "it wrote past the limit";
  } catch (const SqlError& error) {
    EXPECT_EQ(error.state, sqlstate::kConfigurationLimitExceeded);
  }
  EXPECT_EQ(workspace.file_bytes_in_use(), 0);
  EXPECT_TRUE(std::filesystem::is_empty(dir.path()));
}

TEST(Reservation, LeavesAsMuchAsItTakesUnlessItCannotSpill) {
  constexpr std::size_t kMiB = 1 << 20;
  Workspace workspace({.memory_bytes = 100 * kMiB});
  Reservation first(workspace);
  Reservation second(workspace);
  EXPECT_FALSE(first.allows(60 * kMiB));
  EXPECT_TRUE(first.allows(40 * kMiB));
  EXPECT_FALSE(second.allows(40 * kMiB));
  second.require(50 * kMiB);
  EXPECT_THROW(second.require(70 * kMiB), SqlError);
  EXPECT_TRUE(Reservation(workspace).allows(100 << 10)) << "small queries always go on";
  first.release();
  second.release();
  EXPECT_EQ(workspace.memory_in_use(), 0);
}

}  // namespace
}  // namespace baton::sql::exec
