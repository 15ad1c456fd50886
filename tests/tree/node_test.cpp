#include "tree/node.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

#include "tree/delta.h"
#include "tree/version.h"

namespace baton::tree {
namespace {

std::string random_bytes(std::mt19937& random, std::size_t most) {
  std::string bytes(random() % (most + 1), '\0');
  for (char& byte : bytes) {
    byte = "\0\1a\xFF"[random() % 4];
  }
  return bytes;
}

TEST(Node, MatchesAMapThroughInsertsReplacementsAndRemovals) {
  std::mt19937 random(1);
  PageBuffer buffer;
  Node node(buffer.bytes);
  node.reset(TreeId{9}, 0, {"shared", "shared\xFF\xFF\xFF\xFF\xFF\xFF\xFF\xFF"});
  std::map<std::string, std::string> model;
  for (int step = 0; step < 20000; ++step) {
    const std::string key = "shared" + random_bytes(random, 6);
    const std::string payload = random_bytes(random, 300);
    const int slot = node.lower_bound(key);
    ASSERT_EQ(slot, std::distance(model.begin(), model.lower_bound(key)));
    ASSERT_EQ(node.holds(slot, key), model.contains(key));
    if (NodeView::entry_bytes(key.size(), payload.size()) > node.free_bytes()) {
      const int victim = static_cast<int>(random() % model.size());
      model.erase(std::string(node.key(victim)));
      node.remove(victim, 1);
    } else {
      node.holds(slot, key) ? node.replace(slot, payload) : node.insert(slot, key, payload);
      model[key] = payload;
    }
  }
  ASSERT_EQ(node.count(), static_cast<int>(model.size()));
  int slot = 0;
  for (const auto& [key, payload] : model) {
    EXPECT_EQ(node.key(slot), key);
    EXPECT_EQ(node.payload(slot++), payload);
  }
}

TEST(Node, RefencingDropsWhatLiesOutside) {
  PageBuffer buffer;
  Node node(buffer.bytes);
  node.reset(TreeId{9}, 0, {});
  for (const char* key : {"a", "ba", "bb", "c"}) {
    node.insert(node.count(), key, "payload");
  }
  node.refence({"b", "bz"});
  ASSERT_EQ(node.count(), 2);
  EXPECT_EQ(node.lower_bound("bb"), 1);
  EXPECT_EQ(node.fences().upper, "bz");
}

TEST(Delta, TurnsOneValueIntoAnotherAndSameLengthOnesBackAgain) {
  std::mt19937 random(2);
  for (int step = 0; step < 20000; ++step) {
    const std::string from = random_bytes(random, 24);
    const std::string to = random_bytes(random, 24);
    std::string delta;
    append_delta(from, to, delta);
    std::string value = from;
    apply_delta(delta, value);
    ASSERT_EQ(value, to);
    ASSERT_EQ(is_reversible(delta), from.size() == to.size());
    if (is_reversible(delta)) {
      apply_delta(delta, value);
      ASSERT_EQ(value, from);
    }
  }
}

TEST(Delta, HoldsOnlyTheBytesThatChanged) {
  const std::string from(1000, 'x');
  std::string to = from;
  to[500] = 'y';
  std::string delta;
  append_delta(from, to, delta);
  EXPECT_LE(delta.size(), 5U);
}

TEST(Anchor, LinksReachBackByPowersOfTheFanOut) {
  Anchor anchor;
  while (anchor.ordinal < 100) {
    anchor = anchor.next({VersionAddress{anchor.ordinal}, TxnId{}});
  }
  ASSERT_EQ(anchor.links.size(), 3U);
  EXPECT_EQ(raw(anchor.links[0].address), 99U);
  EXPECT_EQ(raw(anchor.links[1].address), 96U);
  EXPECT_EQ(raw(anchor.links[2].address), 64U);
}

}  // namespace
}  // namespace baton::tree
