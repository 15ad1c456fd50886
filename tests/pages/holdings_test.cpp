#include "pages/holdings.h"

#include <gtest/gtest.h>

#include "pages/counters.h"

namespace baton::pages {
namespace {

TEST(Holdings, AStartErasesTheShardsThatWereLetGoBeforeACrash) {
  test::SimDisk disk;
  StorageOptions options = test::tiny_storage(disk);
  options.keeping = Keeping::kShards;
  const Folder folder(options, Folder::Purpose::kOpen);
  const log::Log log(folder.log_options(), log::kLogStart);
  const PageId page{7};
  {
    test::BareStore store(folder);
    Holdings holdings(folder, store);
    holdings.prepare();
    store.prepare();
    const std::string image(kPageBytes, 'x');
    holdings.write(std::array{PageImage{page, image.data()}});
    ASSERT_TRUE(holdings.commit({}, [] { return true; }));
    holdings.release(only(shard_of(page)), log);
  }
  test::BareStore store(folder);
  ASSERT_TRUE(store.has(page));
  const Holdings holdings(folder, store);
  EXPECT_FALSE(store.has(page));
}

}  // namespace
}  // namespace baton::pages
