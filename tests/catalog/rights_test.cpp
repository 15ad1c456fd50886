#include "catalog/rights.h"

#include <gtest/gtest.h>

namespace baton::catalog {
namespace {

// Working out every role's memberships beforehand would take hours, and 10 GB.
TEST(Rights, OnlyTheRolesInUseHaveTheirMembershipsWorkedOut) {
  constexpr Oid kEach = 35'000;
  constexpr Oid kGroup = 100'000;
  std::vector<Role> roles{{kGroup, "staff"}};
  for (Oid number = 1; number <= kEach; ++number) {
    roles.front().member_of.push_back({kGroup + number, kBootstrapRole});
    roles.push_back({kGroup + number, "tenant"});
    roles.push_back({kGroup + kEach + number, "user"});
    roles.back().member_of = {{kGroup, kBootstrapRole}};
  }
  Rights::Changes changes;
  for (Role& role : roles) {
    changes.add(std::make_shared<const Role>(std::move(role)));
  }
  const Rights rights(Rights("baton"), changes);
  const Authority& user = *rights.find(kGroup + 2 * kEach);
  EXPECT_TRUE(user.has_privileges_of(kGroup + kEach));
  EXPECT_FALSE(user.is_member_of(kGroup + kEach + 1));
  EXPECT_EQ(user.memberships().size(), kEach + 2);
}

}  // namespace
}  // namespace baton::catalog
