// Neighbours stay together on disk, so that a scan reads them with few requests.
#include "pages/counters.h"

namespace baton::pages {
namespace {

using namespace test;

class Runs : public testing::TestWithParam<bool> {
 protected:
  static constexpr std::uint64_t kPages = 2048;

  void open(std::size_t memory_bytes) {
    disk_.set_large_sectors(GetParam());
    StorageOptions options = tiny_storage(disk_);
    options.memory_bytes = memory_bytes;
    options.log_segment_bytes = 1 << 20;
    counters_.emplace(options);
    counters_->lead();
  }

  Lsn log_bytes(std::size_t bytes) {
    log::Log& log = storage().log();
    const Lsn position = log.append(log::RecordType::kChanges, std::string(bytes, 'x'));
    log.wait_saved(position, kNever, kUninterrupted);
    return position;
  }

  // As eight sessions would, each with its own part of a table.
  void load() {
    for (std::uint64_t step = 0; step < kPages / 8; ++step) {
      for (std::uint64_t session = 0; session < 8; session += 2) {
        counters_->add(PageId{session * kPages / 8 + step},
                       PageId{(session + 1) * kPages / 8 + step});
      }
      log_bytes(128 << 10);
    }
    for (int more = 0; more < 17; ++more) {
      log_bytes(128 << 10);
    }
    ASSERT_TRUE(storage().checkpoint_now(kNever));
  }

  // The mean number of places that a run's pages are in.
  double count_pieces() {
    std::uint64_t pieces = 0;
    for (std::uint64_t first = 0; first < kPages; first += kPagesInRun) {
      std::map<std::uint32_t, std::uint32_t> blocks;
      for (std::uint64_t page = first; page < first + kPagesInRun; ++page) {
        const Extent extent = storage().local().locate(PageId{page}).extent;
        blocks[extent.first_sector] = extent.end_block();
      }
      std::uint32_t end = 0;
      for (const auto& [first_sector, end_block] : blocks) {
        pieces += end == 0 || first_sector / kSectorsInBlock > end + 5 ? 1 : 0;
        end = end_block;
      }
    }
    return static_cast<double>(pieces * kPagesInRun) / kPages;
  }

  Storage& storage() { return counters_->storage; }

  SimDisk disk_;
  std::optional<Counters> counters_;
};

TEST_P(Runs, ACheckpointWritesThoseOfALoadWhole) {
  open(96 << 20);
  load();
  EXPECT_LT(count_pieces(), 1.5);
}

TEST_P(Runs, SoDoesEviction) {
  open(48 << 20);
  load();
  EXPECT_LT(count_pieces(), 1.5);
}

TEST_P(Runs, MergingEvenChangesKeepsThemSo) {
  open(16 << 20);
  load();
  std::mt19937_64 random(1);
  std::vector<std::uint64_t> counts(kPages, 1);
  for (int round = 0; storage().tally().merges < 3 * kPages; ++round) {
    const Lsn position = log_bytes(1);
    for (std::uint64_t page = 0; page < kPages; ++page) {
      std::string change;
      ByteWriter(change).fixed(PageId{page});
      if (random() % 4 == 0 && storage().pool().defer(PageId{page}, position, change)) {
        ++counts[page];
      }
      if (storage().pool().is_cached(PageId{page})) {
        storage().pool().release(PageId{page});
      }
    }
    storage().pool().await_room_to_defer();
    if (round % 32 == 0) {
      ASSERT_TRUE(storage().checkpoint_now(kNever));
    }
  }
  EXPECT_LT(count_pieces(), 10);  // Page by page, it comes to 15.
  for (std::uint64_t page = 0; page < kPages; ++page) {
    ASSERT_EQ(counters_->count(PageId{page}), counts[page]);
  }
}

INSTANTIATE_TEST_SUITE_P(WithAndWithoutLargeSectors, Runs, testing::Bool());

}  // namespace
}  // namespace baton::pages
