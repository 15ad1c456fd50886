#include "cli/status.h"

#include <gtest/gtest.h>

namespace baton::cli {
namespace {

using cluster::NodeStatus;

TEST(Watch, ShowsLagRatesAndTheHolderButNoRateAcrossARestart) {
  const std::vector<NodeStatus> before = {
      {.name = "a", .role = "primary", .pid = 1, .serving = true, .transactions = 100},
      {.name = "b", .role = "sync", .pid = 2, .serving = true},
      {.name = "c", .role = "sync", .pid = 3, .serving = true}};
  std::vector<NodeStatus> now = before;
  now[0].appended = now[0].published = Lsn{8'000'000};
  now[0].transactions = 900;
  now[0].requests = 1000;
  now[0].connections = 7;
  now[0].retained_bytes = 5'000'000;
  now[0].holders = {{"replica b", TxnId{42}, 1500, 4'000'000}};
  now[1].pid = 9;
  now[1].published = Lsn{5'000'000};
  now[2] = {.name = "c", .detail = "it has not started"};
  EXPECT_EQ(activity_as_text(now, before, std::chrono::seconds(2)),
            R"(NAME  ROLE     LAG     WRITES/S  REQUESTS/S  LOG/S   SESSIONS  RETAINED
a     primary  0.0 MB  400       500         4.0 MB  7         5.0 MB
b     sync     3.0 MB  -         -           -       0         0.0 MB
c     down     -       -         -           -       -         -         it has not started

NODE  OLDEST HOLDER OF THE HORIZON  XMIN  AGE    RETAINED
a     replica b                     42    1.5 s  4.0 MB
)");
}

}  // namespace
}  // namespace baton::cli
