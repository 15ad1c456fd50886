// Giving a slice's disk space back, step by step.
#include <spdlog/sinks/ringbuffer_sink.h>
#include <spdlog/spdlog.h>

#include <future>
#include <random>

#include "io/waiting_disk.h"
#include "pages/changes.h"
#include "pages/counters.h"

namespace baton::pages {
namespace {

using namespace test;

class Shrink : public testing::Test {
 protected:
  static constexpr std::uint64_t kPages = 600;

  void SetUp() override {
    store_.prepare();
    for (std::uint64_t page = 0; page < kPages; ++page) {
      write(page, 1);
    }
    commit();
    full_bytes_ = disk_.bytes_in("/node/pages");
    for (std::uint64_t page = 0; page < kPages; ++page) {
      if (page % 10 != 9) {
        write(page, 0);
      }
    }
    commit();
  }

  // A count of zero makes a blank page.
  void write(std::uint64_t page, std::uint64_t count) {
    std::string& image = expected_[page];
    image.clear();
    ByteWriter(image).fixed(++position_).fixed(page).bytes(page_body(PageId{page}, count));
    store_.write(std::array{PageImage{PageId{page}, image.data()}});
  }

  void commit() {
    ASSERT_TRUE(store_.commit({}, [] { return true; }));
  }

  void shrink(const std::function<void()>& after_each_step) {
    for (bool busy = true; busy; after_each_step()) {
      busy = store_.give_back_space();
      if (!busy && store_.has_dropped_files()) {
        commit();
        busy = true;
      }
    }
  }

  void expect_pages(PageStore& store) const {
    std::string found(kPageBytes, 'x');
    for (const auto& [page, image] : expected_) {
      store.read(PageId{page}, found.data());
      ASSERT_TRUE(store.has(PageId{page}) && found == image) << "page " << page;
    }
  }

  StorageOptions options() {
    StorageOptions options = tiny_storage(disk_);
    options.disk = &measured_;
    return options;
  }

  SimDisk disk_;
  std::atomic<std::uint64_t> free_bytes_ = io::Disk::kEndlessBytes;
  io::WaitingDisk measured_{disk_, [this] { return free_bytes_.load(); }};
  Folder folder_{options(), Folder::Purpose::kOpen};
  log::Log log_{folder_.log_options(), log::kLogStart};
  BareStore store_{folder_};
  std::map<std::uint64_t, std::string> expected_;
  std::uint64_t position_ = std::uint64_t{5} << 32;
  std::uint64_t full_bytes_ = 0;
};

TEST_F(Shrink, TheFileFallsToItsLivePagesAndSurvivesAPowerCutAtEveryStep) {
  std::uint64_t seed = 0;
  shrink([&] {
    const auto after_cut = disk_.after_power_cut(++seed);
    BareStore reopened(Folder(tiny_storage(*after_cut), Folder::Purpose::kOpen));
    expect_pages(reopened);
  });
  expect_pages(store_);
  EXPECT_LT(disk_.bytes_in("/node/pages"), full_bytes_ / 5);
}

TEST_F(Shrink, AFullDiskGetsBackGapsThatWouldOtherwiseBeKept) {
  constexpr std::uint64_t kMany = 4000;
  shrink([] {});
  for (std::uint64_t page = 0; page < kMany; ++page) {
    write(page, 1);
  }
  commit();
  for (std::uint64_t page = 0; page < kMany / 10; ++page) {
    write(page, 0);
  }
  commit();
  shrink([] {});
  const std::uint64_t before = disk_.bytes_in("/node/pages");
  free_bytes_ = io::WaitingDisk::kMarginBytes / 2;
  measured_.measure_free(0);
  shrink([] {});
  expect_pages(store_);
  EXPECT_LT(disk_.bytes_in("/node/pages"), before / 100 * 94);
}

// Only a commit frees blocks, so one that waited for room would keep it from ever coming back.
TEST_F(Shrink, ACommitDoesNotWaitForAJournalWhoseRoomHasJustBeenTaken) {
  shrink([] {});
  std::minstd_rand random(1);
  for (std::uint64_t page = 9; page < kPages; page += 10) {
    std::string change(8000, '\0');
    std::ranges::generate(change, [&] { return static_cast<char>(random()); });
    std::string list;
    add_change(Lsn{++position_}, change, list);
    ASSERT_TRUE(store_.queue_anyway(PageId{page}, list));
  }
  free_bytes_ = 3 * io::kMarginBytes;
  measured_.measure_free(0);
  free_bytes_ = 0;
  auto is_whole =
      std::async(std::launch::async, [&] { return store_.commit({}, [] { return true; }); });
  EXPECT_EQ(is_whole.wait_for(std::chrono::minutes(1)), std::future_status::ready);
  free_bytes_ = io::Disk::kEndlessBytes;
  EXPECT_FALSE(is_whole.get());
}

TEST_F(Shrink, APageThatIsWrittenWhileItMovesKeepsTheWrite) {
  const ScheduleHook hook("pages.move.copied", [&] { write(kPages - 1, position_); });
  shrink([] {});
  expect_pages(store_);
}

TEST_F(Shrink, APageWhoseOldPlaceIsUsedAgainMeanwhileIsNotCalledDamaged) {
  const auto write_from = [&](std::uint64_t first, std::uint64_t end, std::uint64_t count) {
    for (std::uint64_t page = first; page < end; ++page) {
      write(page, count);
    }
  };
  write_from(0, kPages, 1);
  commit();
  write_from(0, kPages, 0);
  ASSERT_TRUE(store_.commit({}, [&] {
    write_from(0, 20, 2);  // No checkpoint keeps their places.
    return true;
  }));
  const auto logged = std::make_shared<spdlog::sinks::ringbuffer_sink_mt>(1);
  spdlog::default_logger()->sinks().push_back(logged);
  const ScheduleHook hook("pages.move.chosen", [&] { write_from(0, 4 * kPages, 3); });
  store_.give_back_space();
  store_.give_back_space();
  spdlog::default_logger()->sinks().pop_back();
  EXPECT_EQ(logged->last_formatted(), std::vector<std::string>());
  expect_pages(store_);
}

TEST_F(Shrink, APageThatCannotBeReadStaysWhereItIs) {
  const auto [slice, extent, queue] = store_.locate(PageId{kPages - 1});
  disk_.set_unreadable(slice->file().path(), extent.offset());
  shrink([] {});
  disk_.set_unreadable(slice->file().path(), std::nullopt);
  expect_pages(store_);
}

TEST_F(Shrink, SoDoesOneThatReadsWronglyForAWhile) {
  const auto [slice, extent, queue] = store_.locate(PageId{kPages - 1});
  const auto flip = [path = slice->file().path(), offset = extent.offset(), this] {
    disk_.tamper(path, [&](std::string& bytes) {
      if (offset < bytes.size()) {
        bytes[offset] ^= 1;
      }
    });
  };
  flip();
  shrink([] {});
  flip();
  expect_pages(store_);
}

}  // namespace
}  // namespace baton::pages
