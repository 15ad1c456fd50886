#include "cluster/roles/lenders.h"

#include <fmt/core.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace baton::cluster {
namespace {

using testing::ElementsAre;
using testing::UnorderedElementsAre;

class ChoiceOfLenders : public testing::Test {
 protected:
  ChoiceOfLenders() {
    for (const char* name : {"a", "b", "c", "self", "other"}) {
      members_[name] = {.name = name, .borrows = name[1] != '\0'};
    }
  }

  void add_spares(int count, const std::string& zone) {
    for (int each = 0; each < count; ++each) {
      const std::string name = fmt::format("{}{}", zone, each);
      members_[name] = {.name = name, .zone = zone};
    }
  }
  Names chosen(std::vector<Member> Lenders::* kind, const Member& self = {.name = "self"}) const {
    Names names;
    const Lenders lenders = choose_lenders(self, members_, "b", {"a", "b", "c"}, absent_);
    for (const Member& each : lenders.*kind) {
      names.push_back(each.name);
    }
    return names;
  }

  std::map<std::string, Member> members_;
  Names absent_;
};

TEST_F(ChoiceOfLenders, SparesThePrimaryAndWithEnoughOthersTheVotersToo) {
  add_spares(2, "x");
  EXPECT_THAT(chosen(&Lenders::usual), UnorderedElementsAre("a", "c", "x0", "x1"));
  EXPECT_THAT(chosen(&Lenders::reserve), ElementsAre("b"));
  add_spares(3, "x");
  EXPECT_THAT(chosen(&Lenders::usual), UnorderedElementsAre("x0", "x1", "x2"));
  EXPECT_THAT(chosen(&Lenders::reserve), ElementsAre("a", "b", "c"));
}

TEST_F(ChoiceOfLenders, SparesThatAreDownRelieveNobodyAndTakeNoPlace) {
  add_spares(3, "x");
  absent_ = {"x0", "x1", "x2"};
  EXPECT_THAT(chosen(&Lenders::usual), UnorderedElementsAre("a", "c", "x0", "x1", "x2"));
  EXPECT_THAT(chosen(&Lenders::reserve), ElementsAre("b"));
  add_spares(20, "x");
  absent_.clear();
  absent_ = chosen(&Lenders::usual);
  EXPECT_THAT(chosen(&Lenders::usual), testing::SizeIs(2 * absent_.size()));
}

TEST_F(ChoiceOfLenders, SpreadsBorrowersOverTheCopiesInTheirZone) {
  add_spares(20, "x");
  add_spares(20, "y");
  std::map<std::string, int> borrowers;
  for (int each = 0; each < 200; ++each) {
    for (const std::string& name :
         chosen(&Lenders::usual, {.name = fmt::format("r{}", each), .zone = "y"})) {
      ++borrowers[name];
    }
  }
  EXPECT_THAT(borrowers, testing::SizeIs(20));
  EXPECT_THAT(borrowers, testing::Each(testing::Pair(testing::StartsWith("y"), testing::Lt(90))));
}

}  // namespace
}  // namespace baton::cluster
