#include "tree/packed_node.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <random>

#include "tree/node.h"

namespace baton::tree {
namespace {

// Returns the packed size, or zero if the node does not shrink.
std::size_t expect_round_trip(const PageBuffer& page) {
  std::string packed(pages::kPageBytes, '\0');
  packed.resize(pack_node(page.bytes, packed));
  if (packed.empty()) {
    return 0;
  }
  PageBuffer copy;
  std::ranges::fill(copy.bytes, 'x');
  EXPECT_TRUE(unpack_node(packed, copy.bytes));
  const NodeView before(page.bytes);
  Node after(copy.bytes);
  EXPECT_EQ(pages::page_lsn(copy.bytes), pages::page_lsn(page.bytes));
  EXPECT_EQ(std::tuple(after.tree(), after.level(), after.count(), after.free_bytes(),
                       after.fences().lower, after.fences().upper),
            std::tuple(before.tree(), before.level(), before.count(), before.free_bytes(),
                       before.fences().lower, before.fences().upper));
  if (after.free_bytes() >= NodeView::entry_bytes(7, 0)) {  // It must take changes too.
    after.insert(after.count(), "shared\xFF", "");
  }
  for (int slot = 0; slot < before.count(); ++slot) {
    EXPECT_EQ(after.key(slot), before.key(slot));
    EXPECT_EQ(after.payload(slot), before.payload(slot));
    EXPECT_EQ(after.lower_bound(before.key(slot)), slot);
  }
  return packed.size();
}

// Each byte of an entry is constant, rarely different, within a small range or anything.
TEST(PackedNode, EveryShapeOfEntryComesBack) {
  for (std::uint64_t seed = 0; seed < 420; ++seed) {
    std::mt19937_64 random(seed);
    const auto some_bytes = [&, kinds = random()](std::size_t least, std::size_t spread) {
      std::string bytes(least + random() % (spread + 1), '\0');
      for (std::size_t at = 0; at < bytes.size(); ++at) {
        const std::array<std::uint64_t, 4> choices{at, random() % 20 == 0 ? random() : 7,
                                                   235 + random() % 16, random() % 255};
        bytes[at] = static_cast<char>(choices.at(kinds >> 2 * (at % 32) & 3) % 255);
      }
      return bytes;
    };
    PageBuffer page{};
    store(page.bytes, seed);
    Node node(page.bytes);
    node.reset(TreeId{9}, seed % 2,
               {"shared", seed % 3 == 0 ? std::nullopt : std::optional("shared\xFF\xFF")});
    const std::size_t key_bytes = random() % 12;
    const std::size_t payload_bytes = random() % (seed % 5 == 0 ? 4000 : 60);
    const std::size_t key_spread = random() % 2 * 9;
    const std::size_t payload_spread = random() % 2 * 300;
    for (std::uint64_t tries = seed % 7 == 0 ? seed % 4
                                             : 30000 / (20 + payload_bytes + payload_spread / 2);
         tries > 0; --tries) {
      const std::string key = "shared" + some_bytes(key_bytes, key_spread);
      const std::string payload = some_bytes(payload_bytes, payload_spread);
      const int slot = node.lower_bound(key);
      if (node.holds(slot, key)) {
        node.remove(slot, 1);
      } else if (NodeView::entry_bytes(key.size(), payload.size()) <= node.free_bytes()) {
        node.insert(slot, key, payload);
      }
    }
    SCOPED_TRACE(seed);
    EXPECT_TRUE(expect_round_trip(page) > 0 || node.free_bytes() < 1000);
  }
}

TEST(PackedNode, WhatEntriesShareTakesNoRoom) {
  PageBuffer page{};
  Node node(page.bytes);
  node.reset(TreeId{9}, 0, {});
  std::mt19937 random(1);
  while (node.free_bytes() > 100) {
    std::string payload(40, 's');
    store(&payload[30], static_cast<std::uint16_t>(random()));
    node.insert(node.count(), fmt::format("account {:08}", node.count()), payload);
  }
  EXPECT_LT(expect_round_trip(page), 5U * node.count());
}

}  // namespace
}  // namespace baton::tree
