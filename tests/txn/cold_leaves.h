// A fixture whose tree has several times as many leaves as the pool holds, each half full.
#pragma once

#include <random>
#include <string>

#include "tree/check.h"
#include "tree/descent.h"
#include "txn/core.h"
#include "txn/harness.h"

namespace baton::txn {

template <std::size_t KeyBytes, std::size_t MemoryBytes>
class ColdLeavesTest : public StoreTest {
 protected:
  static constexpr std::uint64_t kFirstKeys = 12'000;
  static constexpr std::uint64_t kKeysApart = 1000;

  ColdLeavesTest() {
    options_.storage.memory_bytes = MemoryBytes;
    options_.storage.packing = pages::Packing::kOnLoad;
  }

  // In the order of their numbers. Their tails do not pack.
  static std::string key(std::uint64_t number) {
    std::string text = key_of(number);
    for (std::mt19937_64 random(number); text.size() < KeyBytes;) {
      ByteWriter(text).fixed(random());
    }
    return text;
  }
  // Inserts that number's key, and notes it in `expected_`.
  virtual void add(Client& client, std::uint64_t number) = 0;

  void SetUp() override {
    start();
    Client client(primary(), tree_);
    for (std::uint64_t each = kFirstKeys; each-- > 0;) {  // Falling keys leave leaves half full.
      add(client, each * kKeysApart);
    }
    client.commit();
  }

  // Without reading it.
  PageId leaf_of(Store& store, std::uint64_t number) {
    return tree::guess_leaf(store.core().forest, tree_, key(number)).value();
  }
  // Expects a sound tree, in which a scan finds just the rows in `expected_`.
  void expect_scan(Store& store) {
    EXPECT_TRUE(Client(store, tree_).rows() == expected_);
    tree::check_tree(store.core().forest, tree_,
                     [](const auto& damage) { ADD_FAILURE() << damage; });
  }

  Rows expected_;
};

}  // namespace baton::txn
