#include "cluster/folder.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/error.h"
#include "io/private_file.h"
#include "pages/storage.h"
#include "support/temp_dir.h"

namespace baton::cluster {
namespace {

auto is_refused(const std::string& why) {
  return testing::ThrowsMessage<SqlError>(testing::HasSubstr(why));
}

class BoundFolder : public testing::Test {
 protected:
  BoundFolder() { Folder(dir, "ledger").bind("id-1"); }
  auto opening(const std::string& cluster, const std::string& id = "id-1") const {
    return [=, this] { Folder(dir, cluster).bind(id); };
  }

  test::TempDir parent;
  const std::filesystem::path dir = parent.path() / "data";
};

TEST_F(BoundFolder, OpensAgainOnlyInItsOwnCluster) {
  EXPECT_THAT(opening("other"), is_refused("belongs to cluster \"ledger\""));
  EXPECT_THAT(opening(""), is_refused("not to a standalone node"));
  EXPECT_THAT(opening("ledger", "id-2"), is_refused("another cluster of the same name"));
  EXPECT_NO_THROW(opening("ledger")());
}

TEST_F(BoundFolder, GivesNoPeerPortWithAFlippedDigit) {
  Folder(dir, "ledger").publish_peer_port(5433);
  EXPECT_EQ(Folder::read_peer_port(dir), 5433);
  std::string text = io::read_private_file(dir / "contact");
  text[text.rfind("5433")] = '4';
  io::write_private_file(dir / "contact", text);
  EXPECT_EQ(Folder::read_peer_port(dir), std::nullopt);
}

TEST_F(BoundFolder, IsRefusedWhileInUse) {
  const Folder running(dir, "ledger");
  EXPECT_THAT(opening("ledger"), is_refused("in use"));
}

TEST_F(BoundFolder, KnowsItsClusterFromEitherFileAndMendsTheOther) {
  for (const char* file : {"identity", "identity.copy", "identity"}) {
    io::write_private_file(dir / file, "{");
    EXPECT_THAT(opening("ledger", "id-2"), is_refused("another cluster of the same name"));
    EXPECT_NO_THROW(opening("ledger")());
  }
  std::filesystem::remove(dir / "identity");
  EXPECT_THAT(opening("other"), is_refused("belongs to cluster \"ledger\""));
}

TEST_F(BoundFolder, IsRefusedIfItsIdentityIsNewerDamagedOrLost) {
  std::filesystem::remove(dir / "identity.copy");
  io::write_private_file(dir / "identity", R"({"format": 2})");
  EXPECT_THAT(opening("ledger"), is_refused("newer version"));
  io::write_private_file(dir / "identity", "{");
  EXPECT_THAT(opening("ledger"), is_refused("damaged"));
  {
    const pages::Storage data({.dir = dir, .memory_bytes = 32 << 20});
  }
  std::filesystem::remove(dir / "identity");
  EXPECT_THAT(opening("ledger"), is_refused("holds data"));
}

}  // namespace
}  // namespace baton::cluster
