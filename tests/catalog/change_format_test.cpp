#include "catalog/change_format.h"

#include <gtest/gtest.h>

namespace baton::catalog {
namespace {

// A slot's backlog can hold such shapes after an upgrade.
TEST(ChangeFormat, AShapeOfTheFirstVersionHasItsLabels) {
  std::string bytes;
  ByteWriter out(bytes);
  out.varint(1).varint(20000).sized("public").sized("pay").varint(ReplicaIdentity::kFull).varint(1);
  out.sized("state").varint(kFirstUserOid).fixed(std::int32_t{-1}).varint(true);
  out.sized("public").sized("stage").varint(1).sized("paid").sized("\1");
  out.sized("first").varint(kInsertChange).sized("second").varint(kDeleteChange);

  const StreamShape shape = StreamShape::decode(bytes);
  EXPECT_FALSE(shape.cells_have_labels);
  EXPECT_EQ(shape.columns.at(0).enum_type.labels.at(0).text, "paid");
  EXPECT_EQ(shape.publications.at(1).name, "second");
  EXPECT_EQ(shape.publications.at(1).oid, kNoOid);
}

}  // namespace
}  // namespace baton::catalog
