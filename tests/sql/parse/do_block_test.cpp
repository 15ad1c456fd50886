#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <vector>

#include "sql/parse/parse.h"
// Last, for its macros.
#include "sql/parse/raw_tree.h"

namespace baton::sql {
namespace {

// Each raw_tree::MemoryScope is a child of the thread's top context.
int top_level_contexts() {
  MemoryContext probe = pg_query_enter_memory_context();
  int count = 0;
  for (MemoryContext each = probe->parent->firstchild; each != nullptr; each = each->nextchild) {
    ++count;
  }
  pg_query_exit_memory_context(probe);
  return count;
}

// Reading a body opens scopes of its own. It may also wait for room, and other fibers parse then.
TEST(DoBlock, ItsBodyIsReadWithNoMemoryScopeOpen) {
  const int at_rest = top_level_contexts();
  std::vector<int> open;
  const Script script =
      parse_script("DO $$ BEGIN DROP TABLE a; END $$; DO $$ BEGIN DROP TABLE b; END $$; SELECT 1",
                   [&](std::size_t /*tokens*/) { open.push_back(top_level_contexts() - at_rest); });
  EXPECT_FALSE(script.refusal);
  EXPECT_EQ(script.statements.size(), 3);
  EXPECT_THAT(open, testing::ElementsAre(0, 0, 0));  // The text, and each body.
}

}  // namespace
}  // namespace baton::sql
