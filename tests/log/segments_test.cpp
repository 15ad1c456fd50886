#include "log/segments.h"

#include "log/log_helpers.h"

namespace baton::log {
namespace {

TEST(Segments, TheFirstSpareIsFilledAtOnceAndTheSecondAsTheLogGrows) {
  constexpr std::uint64_t kBytes = 1 << 20;
  test::SimDisk disk;
  disk.create_folder("/log");
  Segments segments(disk, "/log", kBytes);
  EXPECT_TRUE(segments.prepare_ahead(Lsn{1}));
  EXPECT_TRUE(segments.has(Lsn{kBytes}));

  EXPECT_FALSE(segments.prepare_ahead(Lsn{kBytes / 2}));
  EXPECT_TRUE(segments.is_preparing());
  EXPECT_FALSE(segments.has(Lsn{2 * kBytes}));
  EXPECT_TRUE(segments.prepare_ahead(Lsn{kBytes * 7 / 8}));
  EXPECT_TRUE(segments.has(Lsn{2 * kBytes}));

  // The log has overtaken the filling.
  EXPECT_FALSE(segments.prepare_ahead(Lsn{kBytes + 100}));
  EXPECT_TRUE(segments.prepare_ahead(Lsn{2 * kBytes + 100}));
  EXPECT_TRUE(segments.has(Lsn{3 * kBytes}));
}

}  // namespace
}  // namespace baton::log
