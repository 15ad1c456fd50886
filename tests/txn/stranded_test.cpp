#include "txn/stranded.h"

#include <gtest/gtest.h>

namespace baton::txn {
namespace {

TEST(Stranded, ATryThatWaitedLongForPeersDoesNotPutOffTheNext) {
  using std::chrono::seconds;
  EXPECT_GE(Stranded::pause_after(seconds(0)), seconds(1));
  EXPECT_LE(Stranded::pause_after(seconds(60)), seconds(5));
}

}  // namespace
}  // namespace baton::txn
