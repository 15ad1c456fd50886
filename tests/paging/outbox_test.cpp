#include "paging/outbox.h"

#include <gtest/gtest.h>

#include <future>

namespace baton::paging {
namespace {

TEST(Outbox, TooManyUnansweredQuestionsStopTheNextUntilAnswersLeave) {
  Outbox outbox([] {});
  const Outbox::Owed owed{.pages = 1, .bytes = Outbox::kMostBytesOfQuestions};
  ASSERT_TRUE(outbox.await_room_for_questions(kNever));
  outbox.expect(owed);
  auto next =
      std::async(std::launch::async, [&] { return outbox.await_room_for_questions(kNever); });
  outbox.put("answer", owed);
  EXPECT_EQ(next.wait_for(std::chrono::milliseconds(50)), std::future_status::timeout);
  EXPECT_EQ(outbox.take(), "answer");
  EXPECT_TRUE(next.get());
}

TEST(Outbox, IsFullWhileItsAnswersAreNotTakenAndSaysWhenThatEnds) {
  int told = 0;
  Outbox outbox([&] { ++told; });
  outbox.expect({.pages = 2});
  outbox.put(std::string(Outbox::kMostBytesOfAnswers / 2, 'a'), {.pages = 1});
  EXPECT_FALSE(outbox.is_full());
  outbox.put(std::string(Outbox::kMostBytesOfAnswers / 2, 'b'), {.pages = 1});
  EXPECT_TRUE(outbox.is_full());
  EXPECT_TRUE(outbox.await_room_for_questions(kNever));
  outbox.take();
  EXPECT_FALSE(outbox.is_full());
  outbox.take();
  EXPECT_EQ(told, 1);
}

}  // namespace
}  // namespace baton::paging
