#include "base/bytes.h"

#include <gtest/gtest.h>

#include "base/arena.h"
#include "base/error.h"

namespace baton {
namespace {

TEST(Bytes, ReadsBackWhatWasWritten) {
  std::string bytes;
  ByteWriter(bytes).varint(0).varint(UINT64_MAX).fixed(std::int16_t{-2}).sized("text");
  ByteReader reader(bytes);
  EXPECT_EQ(reader.varint(), 0U);
  EXPECT_EQ(reader.varint(), UINT64_MAX);
  EXPECT_EQ(reader.fixed<std::int16_t>(), -2);
  EXPECT_EQ(reader.sized(), "text");
  EXPECT_TRUE(reader.done());
}

TEST(Bytes, RefusesDataThatIsCutShort) {
  EXPECT_THROW(ByteReader("\x05xy").sized(), SqlError);
  EXPECT_THROW(ByteReader("\x80").varint(), SqlError);
}

TEST(Arena, KeepsCopiesUntilResetAndThenGivesLargeBlocksBack) {
  Arena arena;
  const std::string_view first = arena.copy("first");
  const std::string large(1 << 20, 'x');
  EXPECT_EQ(arena.copy(large), large);
  EXPECT_EQ(first, "first");
  arena.reset();
  EXPECT_LT(arena.reserved_bytes(), large.size());
}

}  // namespace
}  // namespace baton
