#include "paging/lender.h"

#include "pages/lent_page.h"
#include "replication/acceptor.h"
#include "support/sim_disk.h"
#include "tree/excerpt.h"
#include "tree/page_format.h"
#include "txn/core.h"
#include "txn/harness.h"

namespace baton::paging {
namespace {

using namespace std::chrono_literals;
using replication::Channel;

struct HasSimDisk {
  test::SimDisk disk_;  // In a base, to outlive the stores.
};

// The replica lends, with an empty pool.
class Lending : protected HasSimDisk, public txn::StoreTest {
 protected:
  void SetUp() override {
    options_.storage.memory_bytes = 16 << 20;
    set_replica_disk(disk_);
    start();
    fill(0, 3000, 500);
    catch_up();
    ASSERT_TRUE(replica().storage().checkpoint_now(kNever));
    ASSERT_TRUE(replica().storage().checkpoint_now(kNever));
    restart_replica();
    catch_up();
    for (std::uint64_t page = 1; page < allocated_pages(); ++page) {
      if (replica().storage().holdings().has(PageId{page}) &&
          !replica().storage().pool().is_cached(PageId{page})) {
        absent_.push_back(PageId{page});
      }
    }
    ASSERT_GT(absent_.size(), 16U);

    const replication::Secret secret{"secret"};
    runtime::Listener listener({});
    const std::uint16_t port = listener.port();
    lender_.emplace(replica(), [](Report&) {});
    acceptor_.emplace(std::move(listener), secret, [this](Channel& to) { lender_->serve(to); });
    channel_.emplace(runtime::Socket::connect({.port = port}, kNever));
    channel_->authenticate(Channel::Side::kDialer, secret, kNever);
  }
  void TearDown() override { disk_.set_hung(false); }

  void ask(std::uint64_t ticket, PageId page, io::Asker asker, std::string wish = {},
           std::vector<PageId> more_pages = {}) {
    const Lsn saved = primary().log().saved();
    ByteWriter out(channel_->draft());
    Question{.ticket = ticket,
             .page = page,
             .needed = pages::point_at(primary().log(), saved),
             .saved = saved,
             .wish = std::move(wish),
             .more_pages = std::move(more_pages),
             .asker = asker}
        .write(out, channel_->protocol());
    channel_->send_draft(after(20s));
  }

  // The pages, by ticket.
  std::map<std::uint64_t, std::string> receive(std::size_t count) {
    std::map<std::uint64_t, std::string> lent;
    while (lent.size() < count) {
      ByteReader in(channel_->receive(after(20s)));
      for (Report::read(in); !in.done();) {
        const Answer answer = Answer::read(in);
        EXPECT_EQ(answer.kind, Answer::Kind::kPage);
        reflects_ = answer.reflects.position;
        EXPECT_TRUE(lent.emplace(answer.ticket, answer.packed).second);
      }
    }
    return lent;
  }

  void expect_page(PageId page, std::string_view lent) {
    tree::PageBuffer whole;
    ASSERT_TRUE(pages::unpack_from_peer(tree::page_format(), page, lent, whole.bytes));
    EXPECT_EQ(pages::page_lsn(whole.bytes), primary().storage().pool().write(page).lsn());
  }

  // The values in the excerpts of one answer.
  static std::vector<std::string> rows_in(std::string_view excerpts) {
    std::vector<std::string> values;
    for (ByteReader in(excerpts); !in.done();) {
      const auto bytes = in.fixed<std::uint32_t>();
      in.fixed<std::uint32_t>();
      tree::PageBuffer copy;
      const std::string_view excerpt = in.bytes(bytes);
      for (std::uint64_t row = 0; row < 3000; ++row) {
        const std::string key = txn::key_of(row, 500);
        if (tree::copy_needed(excerpt, {key}, {}, copy)) {
          const tree::NodeView leaf(copy.bytes);
          for (int slot = 0; slot < leaf.count(); ++slot) {
            values.emplace_back(tree::value_of(leaf.payload(slot)));
          }
          break;
        }
      }
    }
    return values;
  }

  std::vector<PageId> absent_;
  Lsn reflects_{};  // By the last answer.
  std::optional<Lender> lender_;
  std::optional<replication::Acceptor> acceptor_;
  std::optional<Channel> channel_;
};

TEST_F(Lending, ACachedPageIsLentWhileThousandsWaitForTheDisk) {
  constexpr std::size_t kWaiting = 3000;
  const PageId cached = absent_.back();
  absent_.pop_back();
  replica().storage().pool().read(cached);
  disk_.set_hung(true);
  for (std::uint64_t ticket = 0; ticket < kWaiting; ++ticket) {
    ask(ticket, absent_[ticket % absent_.size()], static_cast<io::Asker>(ticket % io::kAskers));
  }
  ask(kWaiting, cached, io::Asker::kShortWork);
  expect_page(cached, receive(1).at(kWaiting));

  disk_.set_hung(false);
  for (const auto& [ticket, lent] : receive(kWaiting)) {
    expect_page(absent_[ticket % absent_.size()], lent);
  }
}

TEST_F(Lending, AWithdrawnQuestionIsNotTakenToTheDisk) {
  fill(3000, 3010, 500);
  const PageId cached = absent_.back();
  replica().storage().pool().read(cached);
  ask(1, absent_.front(), io::Asker::kShortWork);
  ByteWriter out(channel_->draft());
  Question{.ticket = 1, .is_withdrawal = true}.write(out, channel_->protocol());
  Question{.ticket = 2,
           .page = cached,
           .needed = pages::point_at(replica().log(), replica().published())}
      .write(out, channel_->protocol());
  channel_->send_draft(after(20s));
  for (int answers = 0; answers < 2;) {
    ByteReader in(channel_->receive(after(20s)));
    for (Report::read(in); !in.done(); ++answers) {
      const Answer answer = Answer::read(in);
      EXPECT_EQ(answer.kind == Answer::Kind::kPage, answer.ticket == 2);
      ship_log();
    }
  }
}

TEST_F(Lending, ItStillReportsWhileItLeavesQuestionsUnread) {
  constexpr std::size_t kWishBytes = 100 << 10;
  disk_.set_hung(true);
  for (std::uint64_t ticket = 0; ticket * kWishBytes < Outbox::kMostBytesOfQuestions; ++ticket) {
    ask(ticket, absent_.front(), io::Asker::kShortWork,
        pages::wish_for_part(std::string(kWishBytes, 'k')));
  }
  ByteReader in(channel_->receive(after(20s)));
  Report::read(in);
  EXPECT_TRUE(in.done());
}

TEST_F(Lending, AQuestionThatIsAheadOfReplayIsAnsweredOnceThatHasCaughtUp) {
  fill(3000, 3010, 500);
  ask(1, absent_.front(), io::Asker::kShortWork);
  ship_log();
  expect_page(absent_.front(), receive(1).at(1));
}

TEST_F(Lending, ADumpsLeavesPassAFullPoolByWithTheirQueuedChanges) {
  txn::Client writer(primary(), tree_);
  for (std::uint64_t row = 0; row < 3000; row += 7) {
    writer.set(txn::key_of(row, 500), "new");
  }
  writer.commit();
  catch_up();
  pages::BufferPool& pool = replica().storage().pool();
  std::vector<std::optional<pages::WriteGuard>> filling;
  while (!pool.bypass().is_in_use()) {
    filling.push_back(
        pool.try_write_scratch(PageId{raw(pages::kFirstScratchPage) + filling.size()}));
  }
  std::erase_if(absent_, [&](PageId page) {
    const pages::WriteGuard own = primary().storage().pool().write(page);
    const tree::NodeView node(own.data());
    return pool.is_cached(page) || node.tree() != tree_ || !node.is_leaf();
  });
  ASSERT_GE(absent_.size(), pages::Loan::kMostPages);
  absent_.resize(pages::Loan::kMostPages);
  const auto lend_run = [&](io::Asker asker) {
    ask(1, absent_.front(), asker, tree::Wish{tree_}.encode(),
        {absent_.begin() + 1, absent_.end()});
    return receive(1).at(1);
  };
  const auto count_cached = [&] {
    return std::ranges::count_if(absent_, [&](PageId page) { return pool.is_cached(page); });
  };
  const std::string passed = lend_run(io::Asker::kBulkWork);
  const Lsn reflected = reflects_;
  EXPECT_EQ(count_cached(), 0);
  const std::string through_pool = lend_run(io::Asker::kLongWork);
  EXPECT_EQ(count_cached(), std::ssize(absent_));
  EXPECT_EQ(reflected, reflects_);
  EXPECT_EQ(rows_in(passed), rows_in(through_pool));
  EXPECT_GT(std::ranges::count(rows_in(passed), "new"), 16);
}

TEST(Question, AnOlderLenderIsToldOnlyWhetherItIsFromThePrimary) {
  const auto as_read = [](const Question& question, unsigned protocol) {
    std::string bytes;
    ByteWriter out(bytes);
    question.write(out, protocol);
    ByteReader in(bytes);
    return Question::read(in);
  };
  Question dumps{.asker = io::Asker::kBulkWork};
  EXPECT_EQ(as_read(dumps, kProtocolWithAskers).asker, io::Asker::kBulkWork);
  EXPECT_EQ(as_read(dumps, kProtocolWithAskers - 1).asker, io::Asker::kShortWork);
  dumps.is_from_primary = true;
  EXPECT_FALSE(as_read(dumps, kProtocolWithAskers).is_urgent());
  EXPECT_TRUE(as_read(dumps, kProtocolWithAskers - 1).is_urgent());
  dumps.more_pages = {PageId{1}};
  EXPECT_EQ(as_read(dumps, kProtocolWithAskers - 1).asker, io::Asker::kLongWork);
}

}  // namespace
}  // namespace baton::paging
