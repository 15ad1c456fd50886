#include <fmt/format.h>
#include <gtest/gtest.h>

#include <random>

#include "pages/changes.h"
#include "tree/leaf_change.h"
#include "tree/node.h"
#include "tree/page_format.h"

namespace baton::tree {
namespace {

// They are applied in another order than they were made in, and each insert shifts later slots.
TEST(QueuedInserts, AmongUpdatesLeaveAPackedLeafAsTheyLeaveAWholeOne) {
  int runs = 0;
  for (std::uint64_t seed = 0; seed < 200 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    PageBuffer page{};
    store(page.bytes + sizeof(Lsn), PageId{100});
    Node node(page.bytes);
    node.reset(TreeId{99}, 0, {});
    std::string packed(pages::kPageBytes, '\0');
    std::string list;
    const std::uint64_t steps = 41 + random() % 70;
    for (std::uint64_t step = 1; step <= steps; ++step) {
      const bool is_in_run = seed % 2 == 0 && step + 12 > steps;
      const std::string key =
          fmt::format("{:08}", is_in_run ? 50'000 + step : random() % 100 * 1000);
      const int slot = node.lower_bound(key);
      const std::string value(random() % 12 == 0 ? 9 : 8, static_cast<char>(step));
      LeafChange change{ChangeKind::kInsert, slot, {TxnId{step}}, key, value};
      std::string delta;
      if (node.holds(slot, key)) {
        append_delta(value_of(node.payload(slot)), value, delta);
        change.kind = ChangeKind::kUpdate;
        change.bytes = delta;
      }
      std::string encoded;
      change.encode(encoded);
      pages::add_change(Lsn{step}, encoded, list);
      change.apply(page.bytes);
      store(page.bytes, Lsn{step});
      if (step == 40) {
        packed.resize(page_format().pack(page.bytes, packed));
      }
    }
    PageBuffer overlay;
    PageBuffer copy;
    ASSERT_GT(page_format().make_overlay(packed, list, overlay.bytes), 0U);
    page_format().expand(packed, overlay.bytes, copy.bytes);
    const NodeView made(copy.bytes);
    ASSERT_EQ(made.count(), node.count());
    EXPECT_EQ(NodeView(overlay.bytes).free_bytes(), node.free_bytes());
    for (int slot = 0; slot < node.count(); ++slot) {
      EXPECT_EQ(made.key(slot), node.key(slot));
      EXPECT_EQ(made.payload(slot), node.payload(slot));
      EXPECT_EQ(made.continues_run(slot + 1), node.continues_run(slot + 1));
      runs += made.continues_run(slot + 1) ? 1 : 0;
    }
  }
  EXPECT_GT(runs, 50);
}

}  // namespace
}  // namespace baton::tree
