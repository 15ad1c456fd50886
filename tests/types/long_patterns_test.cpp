// Reading a long date pattern lets other work in.
#include <gtest/gtest.h>

#include "runtime/task.h"
#include "support/sql_state.h"
#include "types/datetime/pattern.h"

namespace baton::types {
namespace {

TEST(LongPatterns, ReadingOneCanBeCancelled) {
  runtime::Task::current().interrupt(SqlError(sqlstate::kQueryCanceled, "enough"));
  EXPECT_EQ(test::state_of([] { read_date("", std::string(20000, 'a')); }), "57014");
  runtime::Task::current().discard_interrupt();
}

}  // namespace
}  // namespace baton::types
