// It is here because only this test program measures its heap.
#include <gtest/gtest.h>

#include "runtime/scheduler.h"
#include "server/backup/vault.h"
#include "support/heap_limit.h"
#include "support/temp_dir.h"

namespace baton::cli {
namespace {

TEST(ArchiveMemory, WritingAPieceNeedsRoomForOnlyOneCopy) {
  constexpr std::size_t kBytes = 16 << 20;
  const test::TempDir dir;
  const server::Vault vault({.location = dir.path()});
  vault.begin_log();
  const server::Piece piece{Lsn{7}, std::string(kBytes, 'r')};
  {
    const test::HeapLimit limit(kBytes + kBytes / 4);
    runtime::Scheduler(1).spawn([&] {
      const runtime::heap::Refusable refusable;
      EXPECT_NO_THROW(vault.write_piece(1, Lsn{100}, piece));
    });
  }
  ASSERT_EQ(vault.pieces().size(), 1);
  const server::Piece read = vault.read_piece(1, vault.pieces().front());
  EXPECT_EQ(read.position, piece.position);
  EXPECT_TRUE(read.records == piece.records);
}

}  // namespace
}  // namespace baton::cli
