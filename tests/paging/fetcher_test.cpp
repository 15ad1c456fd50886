// A real fetcher against lenders that answer as the test says.
#include "paging/fetcher.h"

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "replication/acceptor.h"

namespace baton::paging {
namespace {

using namespace std::chrono_literals;
using replication::Channel;

const replication::Secret kSecret{"secret"};

// It always gives reports, so that its line stays up.
class FakeLender {
 public:
  // It answers with its name as the page, or never if there is no `kind`.
  FakeLender(std::string name, std::optional<Answer::Kind> kind,
             pages::ShardSet held = pages::ShardSet::kAll)
      : FakeLender(std::move(name), kind, held, runtime::Listener({})) {}

  Contact contact() const {
    return {name_, 1, [port = port_] {
              auto channel =
                  std::make_unique<Channel>(runtime::Socket::connect({.port = port}, after(10s)));
              channel->authenticate(Channel::Side::kDialer, kSecret, after(10s));
              return channel;
            }};
  }
  int questions() const { return questions_; }
  int withdrawals() const { return withdrawals_; }

 private:
  FakeLender(std::string name, std::optional<Answer::Kind> kind, pages::ShardSet held,
             runtime::Listener listener)
      : name_(std::move(name)),
        kind_(kind),
        held_(held),
        port_(listener.port()),
        acceptor_(std::move(listener), kSecret, [this](Channel& channel) { serve(channel); }) {}

  void serve(Channel& channel) {
    while (true) {
      ByteReader in(channel.receive(kNever));
      ByteWriter out(channel.draft());
      Report{.held = held_}.write(out);
      while (!in.done()) {
        const Question question = Question::read(in);
        ++(question.is_withdrawal ? withdrawals_ : questions_);
        if (kind_ && !question.is_withdrawal) {
          Answer{.ticket = question.ticket, .kind = *kind_, .packed = name_}.write(out);
        }
      }
      channel.send_draft(kNever);
    }
  }

  const std::string name_;
  const std::optional<Answer::Kind> kind_;
  const pages::ShardSet held_;
  const std::uint16_t port_;
  std::atomic<int> questions_ = 0;
  std::atomic<int> withdrawals_ = 0;
  replication::Acceptor acceptor_;
};

bool comes_true(const std::function<bool()>& condition) {
  for (const Deadline end = after(30s); Clock::now() < end; std::this_thread::sleep_for(1ms)) {
    if (condition()) {
      return true;
    }
  }
  return false;
}

class Fetching : public testing::Test {
 protected:
  // ThreadSanitizer cannot see the lock under which the library makes its logger on first use.
  static void SetUpTestSuite() { spdlog::default_logger(); }

  void connect(const std::vector<Contact>& contacts) {
    fetcher_.set_lenders(contacts);
    while (!std::ranges::all_of(fetcher_.sightings(),
                                [](const auto& each) { return each.second.connected; })) {
      std::this_thread::sleep_for(1ms);
    }
  }
  // The answer, or the error's SQLSTATE.
  std::string fetch(PageId page) {
    const auto loan = std::make_shared<pages::Loan>();
    loan->page = page;
    fetcher_.ask({&loan, 1});
    loan->answered.wait(1, kNever, runtime::Interruptible::kNo);
    return loan->error ? std::string(loan->error->state.code) : loan->packed;
  }

  Fetcher fetcher_{[] {}};
};

TEST_F(Fetching, ACopyThatDoesNotAnswerIsHedgedAndThenAvoided) {
  const FakeLender slow("slow", std::nullopt);
  const FakeLender quick("quick", Answer::Kind::kPage);
  connect({slow.contact()});
  std::jthread first([&] { EXPECT_EQ(fetch(PageId{0}), "quick"); });
  while (slow.questions() == 0) {
    std::this_thread::sleep_for(1ms);
  }
  connect({slow.contact(), quick.contact()});
  first.join();
  EXPECT_GE(fetcher_.hedges(), 1);
  for (int page = 0; page < 200; ++page) {
    ASSERT_EQ(fetch(PageId(page)), "quick");
  }
  EXPECT_LT(slow.questions(), 100);
}

TEST_F(Fetching, AQuestionIsWithdrawnOnceAnotherCopyHasAnswered) {
  const FakeLender slow("slow", std::nullopt);
  const FakeLender quick("quick", Answer::Kind::kPage);
  connect({slow.contact()});
  const std::jthread reader([&] { EXPECT_EQ(fetch(PageId{0}), "quick"); });
  EXPECT_TRUE(comes_true([&] { return slow.questions() == 1; }));
  connect({slow.contact(), quick.contact()});
  EXPECT_TRUE(comes_true([&] { return slow.withdrawals() == 1; }));
}

TEST_F(Fetching, ACopyThatClearsNothingGetsNoEndlessQueue) {
  const FakeLender hung("hung", std::nullopt);
  connect({hung.contact()});
  for (int round = 0; round < 20; ++round) {
    std::vector<std::shared_ptr<pages::Loan>> loans(1000);
    std::ranges::generate(loans, [] { return std::make_shared<pages::Loan>(); });
    fetcher_.ask(std::exchange(loans, {}));
    ASSERT_TRUE(comes_true([&] { return fetcher_.is_idle(); }));
  }
  EXPECT_TRUE(comes_true([&] { return hung.withdrawals() == hung.questions(); }));
  EXPECT_LT(hung.questions(), 10000);
}

TEST_F(Fetching, OnlyHoldersAreAskedAndARefusalGoesOnToTheNext) {
  const FakeLender other("other", Answer::Kind::kPage, pages::only(1));
  const FakeLender damaged("damaged", Answer::Kind::kRefused);
  const FakeLender behind("behind", Answer::Kind::kBehind);
  const FakeLender good("good", Answer::Kind::kPage, pages::only(0));
  connect({other.contact(), damaged.contact(), behind.contact(), good.contact()});
  EXPECT_EQ(fetch(PageId{0}), "good");
  EXPECT_EQ(other.questions(), 0);
}

TEST_F(Fetching, AReserveIsAskedOnlyForWhatTheOthersDoNotGive) {
  const FakeLender silent("silent", std::nullopt, pages::only(1));
  const FakeLender usual("usual", Answer::Kind::kPage, pages::only(0));
  const FakeLender reserve("reserve", Answer::Kind::kPage);
  Contact last = reserve.contact();
  last.resort = Resort::kReserve;
  connect({last, silent.contact(), usual.contact()});
  for (std::uint64_t run = 0; run < 5000; ++run) {
    if (const PageId page{run * pages::kPagesInRun}; pages::shard_of(page) == 0) {
      ASSERT_EQ(fetch(page), "usual");
    }
  }
  PageId unanswered{};
  while (pages::shard_of(unanswered) != 1) {
    unanswered = successor(unanswered);
  }
  const Deadline asked = Clock::now();
  EXPECT_EQ(fetch(unanswered), "reserve");
  EXPECT_GE(fetcher_.last_need_of_reserve(), asked + 500ms);
}

TEST_F(Fetching, TheLastResortIsNotAskedForWhatAnotherReserveGives) {
  const FakeLender primary("primary", Answer::Kind::kPage);
  const FakeLender voter("voter", Answer::Kind::kPage);
  std::vector contacts{primary.contact(), voter.contact()};
  contacts[0].resort = Resort::kLast;
  contacts[1].resort = Resort::kReserve;
  connect(contacts);
  for (int page = 0; page < 100; ++page) {
    const Deadline asked = Clock::now();
    EXPECT_TRUE(fetch(PageId(page)) == "voter" || Clock::now() >= asked + 500ms);
  }
}

TEST_F(Fetching, TwoBusyCopiesAreAwaitedBeforeOthersAreTroubled) {
  const std::array<FakeLender, 3> busy{
      {{"first", std::nullopt}, {"second", std::nullopt}, {"third", std::nullopt}}};
  const FakeLender reserve("reserve", Answer::Kind::kPage);
  Contact last = reserve.contact();
  last.resort = Resort::kReserve;
  const Deadline began = Clock::now();
  connect({busy[0].contact(), busy[1].contact(), busy[2].contact(), last});
  std::jthread reader([&] { EXPECT_EQ(fetch(PageId{0}), "reserve"); });
  std::this_thread::sleep_for(600ms);
  const int asked = busy[0].questions() + busy[1].questions() + busy[2].questions();
  const Deadline needed_reserve = fetcher_.last_need_of_reserve();
  if (Clock::now() < began + 1s) {  // Or a stalled test could make them look silent.
    EXPECT_LE(asked, 2);
    EXPECT_LT(needed_reserve, began);
  }
  connect({busy[0].contact(), last});
}

TEST_F(Fetching, ARestartEndsNoStallUntilTheServerIsLevel) {
  const FakeLender lender("looping", Answer::Kind::kPage);
  Contact contact = lender.contact();
  fetcher_.set_saved(Lsn{1});
  connect({contact});
  const Deadline first_start = Clock::now();
  for (int restart = 0; restart < 3; ++restart) {
    ++contact.process;
    connect({contact});
    const Duration failing = Clock::now() - first_start;
    EXPECT_GE(fetcher_.sightings().at("looping").stalled, failing);
  }
  fetcher_.set_saved(Lsn{});
  for (Duration stalled = 1h; stalled >= Clock::now() - first_start - 100ms;) {
    std::this_thread::sleep_for(1ms);
    stalled = fetcher_.sightings().at("looping").stalled;
  }
}

TEST_F(Fetching, APageThatNobodyCanGiveIsAnError) {
  const FakeLender damaged("damaged", Answer::Kind::kRefused);
  connect({damaged.contact()});
  EXPECT_EQ(fetch(PageId{0}), "58030");
}

}  // namespace
}  // namespace baton::paging
