#include "cluster/etcd/password.h"

#include <gtest/gtest.h>

#include "support/temp_dir.h"

namespace baton::cluster {
namespace {

class TwoNodesPassword : public testing::Test {
 protected:
  TwoNodesPassword() {
    start(one, "first");
    start(other, "first");
  }

  // Returns the verifier that the node then goes by.
  std::string start(const test::TempDir& folder, const std::string& configured) {
    Memory memory(folder.path(), true);
    SharedPassword password(configured, secret, memory);
    in_etcd = password.reconcile(in_etcd).value_or(in_etcd);
    return password.verifier();
  }

  test::TempDir one;
  test::TempDir other;
  replication::Secret secret{"a secret"};
  std::string in_etcd;
};

TEST_F(TwoNodesPassword, AnEditCanBeUndone) {
  EXPECT_EQ(start(one, "second"), "second");
  EXPECT_EQ(start(one, "first"), "first");
  EXPECT_EQ(start(other, "first"), "first");
}

TEST_F(TwoNodesPassword, AnEditThatWasOvertakenStaysSoUnderANewSecret) {
  start(one, "second");
  start(one, "third");
  EXPECT_EQ(start(other, "first"), "third");
  secret = {"another secret"};
  EXPECT_EQ(start(one, "third"), "third");
  EXPECT_EQ(start(other, "second"), "third");
}

TEST_F(TwoNodesPassword, AFolderThatMissedChangesUndoesNone) {
  start(one, "second");
  start(one, "first");
  EXPECT_EQ(start(other, "second"), "first");
}

}  // namespace
}  // namespace baton::cluster
