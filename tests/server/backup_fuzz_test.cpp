// A damaged backup is refused, or gives sound pages. That holds behind a good envelope too.
#include <gtest/gtest.h>

#include <random>

#include "pages/changes.h"
#include "pages/copy_chunks.h"
#include "server/backup/page_layers.h"
#include "support/fuzzing.h"
#include "support/temp_dir.h"

namespace baton::server {
namespace {

using test::mutated;

// It has these pages and a change to each of those, and says that the first four exist.
std::string part_with(std::initializer_list<std::uint64_t> numbers,
                      std::initializer_list<std::uint64_t> changed = {}, Lsn position = {}) {
  std::string stored(1, static_cast<char>(pages::PageBatch::Kind::kPages));
  for (const std::uint64_t number : numbers) {
    pages::PackedPages one;
    one.add(nullptr, PageId{number}, std::string(pages::kPageBytes, 'x').data());
    pages::write_stored_page({PageId{number}, one.extents.front(), one.bytes}, stored);
  }
  for (const std::uint64_t number : changed) {
    std::string list;
    pages::add_change(position, "change", list);
    pages::write_stored_page({.id = PageId{number}, .queue = list}, stored);
  }
  std::string listing = {static_cast<char>(pages::PageBatch::Kind::kSlice), 0, 0b1111};
  listing.resize(2 + pages::pages_in_slice({}) / 8);
  std::string part;
  ByteWriter(part).sized(stored).sized(listing);
  return part;
}

class BackupFuzz : public testing::TestWithParam<int> {
 protected:
  void SetUp() override {
    for (const std::string& part : {part_with({1}, {2, 3, 3}, Lsn{20}),
                                    part_with({2}, {1, 3}, Lsn{10}), part_with({0, 1, 2, 3, 4})}) {
      manifest.layers.push_back({vault.begin_copy(), 0, {{0, 1, pages::ShardSet::kAll}}});
      vault.write_part(manifest.layers.back().copy, 0, part);
    }
  }

  std::optional<std::multiset<std::uint64_t>> restore(const std::string& stored) {
    return unless_damaged([&] {
      std::multiset<std::uint64_t> found;
      read_page_layers(
          vault, BackupManifest::decode(stored), pages::ShardSet::kAll, 1,
          [&](std::span<const pages::StoredPage> some) {
            for (const pages::StoredPage& page : some) {
              std::string whole(pages::kPageBytes, '\0');
              EXPECT_TRUE(
                  pages::unpack_page(nullptr, page.id, page.extent, page.bytes, whole.data()));
              found.insert(raw(page.id));
            }
          },
          [&](std::span<const pages::StoredPage> some) {
            for (const pages::StoredPage& page : some) {
              changes.emplace_back(raw(page.id), raw(pages::last_position(page.queue)));
            }
          });
      return found;
    });
  }

  test::TempDir dir;
  Vault vault{Place{.location = dir.path()}};
  BackupManifest manifest;
  std::vector<std::pair<std::uint64_t, std::uint64_t>> changes;  // Each one's page and position.
  std::mt19937 random{test::fuzz_seed(GetParam())};
};

TEST_P(BackupFuzz, EachListedPageComesOnceOrTheBackupIsRefused) {
  EXPECT_EQ(restore(manifest.encode()), (std::multiset<std::uint64_t>{0, 1, 2, 3}));
  EXPECT_EQ(changes, (decltype(changes){{3, 10}, {2, 20}, {3, 20}}));
  int refused = 0;
  for (int round = 0; round < 200; ++round) {
    const std::string damaged = mutated(manifest.encode(), random);
    unless_damaged([&] { return BackupManifest::decode(damaged, true); });
    refused += restore(damaged) ? 0 : 1;
  }
  EXPECT_GT(refused, 100);
  manifest.layers.pop_back();
  EXPECT_EQ(restore(manifest.encode()), std::nullopt);
  EXPECT_THROW(BackupChecker(vault, 1).check(manifest), SqlError);
}

TEST_P(BackupFuzz, DamagedPartsGiveNoDamagedPage) {
  const std::string& copy = manifest.layers.front().copy;
  const std::string name = fmt::format("parts/{}/{:016}", copy, 0);
  const std::string file = vault.depot().read(name)->read_rest();
  for (int round = 0; round < 60; ++round) {
    vault.depot().put(name, mutated(file, random));
    EXPECT_EQ(restore(manifest.encode()), std::nullopt);
    vault.write_part(copy, 0, mutated(part_with({1, 2}, {3}, Lsn{5}), random));
    restore(manifest.encode());
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, BackupFuzz, testing::Range(1, 4));

}  // namespace
}  // namespace baton::server
