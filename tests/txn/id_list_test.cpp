#include "txn/id_list.h"

#include <gtest/gtest.h>

#include <random>

namespace baton::txn {
namespace {

TEST(IdList, ItsCopiesStayAsTheyWereWhileItGrowsAndDrains) {
  std::mt19937 random(1);
  IdList list;
  std::vector<TxnId> model;
  std::vector<std::pair<IdList, std::vector<TxnId>>> copies;
  std::uint64_t next = 1;
  for (int step = 0; step < 30'000; ++step) {
    if (model.empty() || random() % 100 < (step / 5'000 % 2 == 0 ? 75 : 20)) {
      model.push_back(TxnId{next += 1 + random() % 3});
      list.push_back(model.back());
    } else {
      const auto ended = model.begin() + (random() % 4 == 0 ? 0 : random() % model.size());
      ASSERT_TRUE(list.erase(*ended));
      ASSERT_FALSE(list.erase(*ended));
      model.erase(ended);
    }
    ASSERT_EQ(list.empty(), model.empty());
    ASSERT_TRUE(model.empty() || list.front() == model.front());
    const TxnId asked{random() % (next + 2)};
    ASSERT_EQ(list.contains(asked), std::ranges::binary_search(model, asked));
    if (step % 100 == 0) {
      copies.emplace_back(list, model);
    }
  }
  for (const auto& [copy, ids] : copies) {
    EXPECT_EQ(copy.list(), ids);
  }
}

}  // namespace
}  // namespace baton::txn
