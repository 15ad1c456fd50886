#include "paging/outbox.h"

#include <gtest/gtest.h>

#include <future>

namespace baton::paging {
namespace {

TEST(Outbox, IsFilledByPagesHoweverFewQuestionsAskForThem) {
  Outbox outbox;
  ASSERT_TRUE(outbox.make_room(Outbox::kMostUnanswered));
  auto next = std::async(std::launch::async, [&] { return outbox.make_room(1); });
  EXPECT_EQ(next.wait_for(std::chrono::milliseconds(50)), std::future_status::timeout);
  outbox.put("answer", Outbox::kMostUnanswered);
  EXPECT_EQ(outbox.take(), "answer");
  EXPECT_TRUE(next.get());
}

}  // namespace
}  // namespace baton::paging
