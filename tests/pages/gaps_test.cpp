// The room that pages leave unused when they are rewritten at random.
#include <random>

#include "pages/counters.h"

namespace baton::pages {
namespace {

using namespace test;

// Pages of about 7 KiB, as a table's are, which share most of their blocks with neighbours. The
// parameter is whether the disk has large sectors, which rule gaps out.
class Gaps : public testing::TestWithParam<bool> {
 protected:
  void load(std::uint64_t pages) {
    disk_.set_large_sectors(GetParam());
    store_.prepare();
    images_.resize(pages);
    write(0, pages);
  }

  void write(std::uint64_t first, std::uint64_t end) {
    std::vector<PageImage> batch;
    for (std::uint64_t page = first; page < end; ++page) {
      std::string& image = images_[page] = {};
      ByteWriter(image).fixed(log::kLogStart).fixed(page);
      for (const std::size_t bytes = 6400 + random_() % 1100; image.size() < bytes;) {
        ByteWriter(image).fixed(random_());
      }
      image.resize(kPageBytes);
      batch.push_back({PageId{page}, image.data()});
    }
    store_.write(batch);
  }
  void rewrite(int pages) {
    for (int each = 0; each < pages; ++each) {
      const std::uint64_t page = random_() % images_.size();
      write(page, page + 1);
    }
  }
  bool commit() {
    return store_.commit({}, [] { return true; });
  }

  void expect_to_survive_power_cut(std::uint64_t seed, const std::vector<std::string>& committed) {
    const auto after_cut = disk_.after_power_cut(seed);
    BareStore reopened(Folder(tiny_storage(*after_cut), Folder::Purpose::kOpen));
    std::string found(kPageBytes, 'x');
    for (std::uint64_t page = 0; page < images_.size(); ++page) {
      reopened.read(PageId{page}, found.data());
      ASSERT_TRUE(found == committed[page]) << page;
      store_.read(PageId{page}, found.data());
      ASSERT_TRUE(found == images_[page]) << page;
    }
  }
  double size_against_live() {
    double live = 0;
    for (std::uint64_t page = 0; page < images_.size(); ++page) {
      live += store_.locate(PageId{page}).extent.bytes();
    }
    return static_cast<double>(disk_.bytes_in("/node/pages")) / live;
  }

  SimDisk disk_;
  const Folder folder_{tiny_storage(disk_), Folder::Purpose::kOpen};
  const log::Log log_{folder_.log_options(), log::kLogStart};
  BareStore store_{folder_};
  std::mt19937_64 random_{1};
  std::vector<std::string> images_;
};
INSTANTIATE_TEST_SUITE_P(Sectors, Gaps, testing::Bool());

TEST_P(Gaps, PagesThatAreRewrittenAtRandomFillThemAndSpareTheLastCheckpoints) {
  load(1200);
  for (int round = 0; round < 100; ++round) {
    ASSERT_TRUE(commit());
    const bool cuts_power = round % 20 == 19;
    const std::vector<std::string> committed = cuts_power ? images_ : std::vector<std::string>();
    rewrite(24);
    if (cuts_power) {
      expect_to_survive_power_cut(round, committed);
    }
  }
  EXPECT_LT(size_against_live(), GetParam() ? 1.5 : 1.2);
}

using Compacting = Gaps;
INSTANTIATE_TEST_SUITE_P(Sectors, Compacting, testing::Values(true));

TEST_P(Compacting, ClosesTheGapsOnceRoomIsScarceAndSparesTheLastCheckpoint) {
  load(2400);
  for (int round = 0; round < 50; ++round) {
    rewrite(48);
    ASSERT_TRUE(commit());
  }
  EXPECT_FALSE(store_.compact(io::Disk::kEndlessBytes));
  EXPECT_GT(size_against_live(), 1.25);
  for (int step = 0;
       store_.give_back_space() || store_.compact(0) || (store_.has_dropped_files() && commit());
       ++step) {
    if (step % 25 == 4) {
      expect_to_survive_power_cut(step, images_);
    }
  }
  expect_to_survive_power_cut(0, images_);
  EXPECT_LT(size_against_live(), 1.17);
}

}  // namespace
}  // namespace baton::pages
