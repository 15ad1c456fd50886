// This program does not measure its heap, so only what a test counts is in use.
#include <gtest/gtest.h>

#include <absl/cleanup/cleanup.h>

#include "sql/runner/stop.h"
#include "support/heap_limit.h"
#include "support/test_server.h"

namespace baton::test {
namespace {

constexpr std::int64_t kHeapBytes = 32 << 20;

class CatalogMemory : public testing::Test {
 protected:
  std::string state_of(const std::string& sql) {
    client_.send(sql);
    return state_in(await(client_));
  }

  std::string state_with_a_full_heap(const std::string& sql) {
    constexpr std::int64_t kFilled = kHeapBytes + (1 << 20);
    const HeapLimit limit(kHeapBytes);
    runtime::heap::count(kFilled);
    const absl::Cleanup empty = [] { runtime::heap::count(-kFilled); };
    return state_of(sql);
  }

  TestServer server_;
  CaseSession client_{server_.conninfo()};
};

TEST_F(CatalogMemory, ASmallCatalogGrowsWhileQueriesFillTheHeap) {
  EXPECT_EQ(state_with_a_full_heap("CREATE TABLE t (id int)"), "");
  EXPECT_EQ(state_with_a_full_heap("CREATE ROLE clerk"), "");
}

TEST_F(CatalogMemory, ALargeOneDoesNot) {
  ASSERT_EQ(state_of("CREATE TABLE large (note text)"), "");
  ASSERT_EQ(state_of("COMMENT ON TABLE large IS '" + std::string(kHeapBytes / 8, 'x') + "'"), "");
  EXPECT_EQ(state_with_a_full_heap("CREATE TABLE t (id int)"), "53200");
  EXPECT_EQ(state_of("CREATE TABLE t (id int)"), "");
}

}  // namespace
}  // namespace baton::test
