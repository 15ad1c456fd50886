#include "paging/readers.h"

#include <gtest/gtest.h>

#include <thread>

#include "io/disk_budget.h"
#include "runtime/sync.h"

namespace baton::paging {
namespace {

using enum io::Asker;
using runtime::Interruptible;

std::shared_ptr<Outbox> new_borrower() {
  return std::make_shared<Outbox>([] {});
}

// A lookup is for one page, and any other for a run.
Job job_of(const std::shared_ptr<Outbox>& borrower, io::Asker asker, char name = 0) {
  Question question{.ticket = static_cast<std::uint64_t>(name), .asker = asker};
  question.more_pages.resize(asker == kShortWork ? 0 : pages::Loan::kMostPages - 1);
  return {borrower, std::move(question)};
}

class TakingTurns : public testing::Test {
 protected:
  void add(const std::shared_ptr<Outbox>& borrower, io::Asker asker, std::string_view names) {
    std::ranges::for_each(names, [&](char name) { turns_.add(job_of(borrower, asker, name)); });
  }
  std::string take(int most) {
    std::string names;
    for (std::optional<Turn> turn; most-- > 0 && (turn = turns_.take([](auto) { return true; }));) {
      names += static_cast<char>(turn->jobs.front().question.ticket);
    }
    return names;
  }

  Turns turns_;
  const std::shared_ptr<Outbox> first_ = new_borrower();
  const std::shared_ptr<Outbox> second_ = new_borrower();
};

TEST_F(TakingTurns, ALookupPassesScansWhichPassDumps) {
  add(first_, kBulkWork, "ddd");
  add(first_, kLongWork, "sss");
  add(first_, kShortWork, "l");
  EXPECT_EQ(take(4), "lsds");
  add(first_, kShortWork, "l");
  EXPECT_EQ(take(9), "ldsd");
}

TEST_F(TakingTurns, EachAskerHasItsShareOfABusyDiskAndSavesNoneUp) {
  add(first_, kShortWork, std::string(2000, 'l'));
  take(1000);
  add(first_, kLongWork, std::string(100, 's'));
  add(first_, kBulkWork, std::string(100, 'd'));
  const std::string order = take(110);
  EXPECT_EQ(std::ranges::count(order, 'l'), 90);
  EXPECT_EQ(std::ranges::count(order, 's'), 10);
  EXPECT_EQ(std::ranges::count(order, 'd'), 10);
}

TEST_F(TakingTurns, BorrowersAlternateHoweverMuchOneAsks) {
  add(first_, kLongWork, "abcd");
  add(second_, kLongWork, "XY");
  EXPECT_EQ(take(9), "aXbYcd");
}

TEST_F(TakingTurns, ABorrowerThatTakesNoAnswersWaitsAndOneThatHasGoneIsForgotten) {
  first_->expect({.pages = 1});
  first_->put(std::string(Outbox::kMostBytesOfAnswers, 'a'), {.pages = 1});
  add(first_, kShortWork, "abc");
  add(second_, kShortWork, "XY");
  EXPECT_EQ(take(9), "XY");
  first_->take();
  EXPECT_EQ(take(1), "a");
  first_->close();
  EXPECT_EQ(take(9), "");
  EXPECT_EQ(first_.use_count(), 1);
}

TEST_F(TakingTurns, AScansSinglePagesAreReadARunAtATime) {
  for (std::uint64_t page = 0; page < 20; ++page) {
    turns_.add({first_, {.page = PageId{page}, .asker = kLongWork}});
  }
  const std::optional<Turn> turn = turns_.take([](io::Asker) { return true; });
  EXPECT_EQ(turn.value().jobs.size(), pages::Loan::kMostPages);
  EXPECT_EQ(turn.value().cost, Turn::kCostOfRun);
}

// Its turns wait, as for a disk, until the test lets as many end.
struct HeldReaders {
  explicit HeldReaders(Readers::Of whose)
      : readers(whose, [this](const Turn& turn) {
          EXPECT_EQ(io::asker_of_caller(), turn.asker());
          const std::uint64_t number = ++counted;
          last = static_cast<char>(turn.jobs.front().question.ticket);
          begun.advance(number);
          may_end.wait(number, kNever, Interruptible::kNo);
        }) {}
  ~HeldReaders() { may_end.advance(UINT64_MAX); }

  void add(io::Asker asker, std::size_t count, char name) {
    std::vector<Job> jobs(count, job_of(borrower, asker, name));
    readers.add(jobs);
  }
  void await_begun(std::uint64_t turns) { begun.wait(turns, kNever, Interruptible::kNo); }

  const std::shared_ptr<Outbox> borrower = new_borrower();
  std::atomic<std::uint64_t> counted = 0;
  std::atomic<char> last = 0;
  runtime::Watermark begun;
  runtime::Watermark may_end;
  Readers readers;
};

TEST(Readers, SlowReadsOfWritersLeaveFewScansAtTheDiskAndDoNotHoldWritersBack) {
  using namespace std::chrono_literals;
  Deadline later = after(1h);  // So that the limit outlasts any delay of this test.
  const auto note_reads = [&](Duration took) {
    for (int read = 0; read < 300; ++read) {
      io::DiskBudget::of_this_node().note_urgent_read(took, later += 1ms);
    }
  };
  note_reads(100us);
  note_reads(5ms);
  {
    HeldReaders others(Readers::Of::kOthers);
    others.add(kLongWork, 100, 's');
    others.await_begun(io::DiskBudget::kLeastDepthOfLoans);
    others.add(kShortWork, 6, 'l');
    HeldReaders writers(Readers::Of::kWriters);
    writers.add(kShortWork, 100, 'w');
    writers.await_begun(100);
    EXPECT_EQ(others.counted, io::DiskBudget::kLeastDepthOfLoans);

    others.may_end.advance(1);
    others.await_begun(io::DiskBudget::kLeastDepthOfLoans + 6);
    EXPECT_EQ(others.last, 'l');
  }
  note_reads(100us);
}

}  // namespace
}  // namespace baton::paging
