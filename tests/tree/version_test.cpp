#include "tree/version.h"

#include <gtest/gtest.h>

namespace baton::tree {
namespace {

TEST(Version, NumbersOfEveryLengthComeBackWhateverFollowsThem) {
  for (int bits = 1; bits <= 64; ++bits) {
    for (const std::uint64_t pattern : {~0ULL, 1ULL << 63, 0xA5C3'96F0'1E87'4B2DULL}) {
      for (const std::string_view delta : {"", "\xFF\xFF\xFF\xFF\xFF\xFF\xFF\xFF\xFF"}) {
        const std::uint64_t number = pattern >> (64 - bits);
        std::string bytes;
        Version{.writer = TxnId{number},
                .key = "k",
                .is_base = true,
                .replaced = Stamp{.writer = TxnId{number - 1},
                                  .previous = VersionAddress{number / 3},
                                  .base = {VersionAddress{number}}},
                .delta = delta}
            .encode(bytes);
        const VersionView read(bytes);
        EXPECT_EQ(raw(read.writer), number);
        EXPECT_EQ(raw(read.replaced.writer), number - 1);
        EXPECT_EQ(raw(read.replaced.previous), number / 3);
        EXPECT_EQ(raw(read.replaced.base.address), number);
        EXPECT_EQ(read.delta, delta);
      }
    }
  }
}

}  // namespace
}  // namespace baton::tree
