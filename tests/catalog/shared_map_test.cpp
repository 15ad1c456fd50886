#include "catalog/shared_map.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace baton::catalog {
namespace {

using Model = std::map<unsigned, unsigned>;

void expect_same(const SharedMap<unsigned, unsigned>& map, const Model& model, unsigned probe) {
  Model found;
  for (auto each = map.begin(); each != map.end(); ++each) {
    ASSERT_TRUE(found.empty() || found.rbegin()->first < each.key());
    found[each.key()] = *each;
  }
  EXPECT_EQ(found, model);
  EXPECT_EQ(map.size(), model.size());
  EXPECT_EQ(map.find(probe) != nullptr, model.contains(probe));
  EXPECT_EQ(std::ranges::distance(map.between(probe, probe + 100)),
            std::distance(model.lower_bound(probe), model.lower_bound(probe + 100)));
}

TEST(SharedMap, EveryCopyStaysAsItWas) {
  constexpr unsigned kKeys = 4000;
  std::mt19937 random(1);
  std::vector<std::pair<SharedMap<unsigned, unsigned>, Model>> versions(1);
  for (unsigned round = 0; round < 300; ++round) {
    auto [map, model] = versions.back();
    const bool erases = random() % 300 < round;
    for (unsigned key = random() % kKeys, left = random() % 300; left > 0; --left) {
      key = (key + 1 + random() % 2) % kKeys;
      if (erases) {
        map.erase(key);
        model.erase(key);
      } else {
        map.set(key, model[key] = round);
      }
    }
    versions.emplace_back(map, model);
  }
  for (const auto& [map, model] : versions) {
    expect_same(map, model, random() % kKeys);
  }
}

}  // namespace
}  // namespace baton::catalog
