#include "cluster/roles/lenders.h"

#include <xxhash.h>

#include <algorithm>

namespace baton::cluster {
namespace {

// Each line costs two threads at either end.
constexpr std::size_t kMostSpareLenders = 6;
constexpr std::size_t kSparesThatRelieveVoters = 3;

}  // namespace

Lenders choose_lenders(const Member& self, const std::map<std::string, Member>& members,
                       const std::string& primary, const Names& voters) {
  Lenders lenders;
  for (const auto& [name, member] : members) {
    if (!member.borrows && !contains(voters, name)) {
      lenders.usual.push_back(member);
    }
  }
  const std::uint64_t seed = XXH3_64bits(self.name.data(), self.name.size());
  std::ranges::sort(lenders.usual, {}, [&](const Member& each) {
    return std::pair(each.zone != self.zone,
                     XXH3_64bits_withSeed(each.name.data(), each.name.size(), seed));
  });
  lenders.usual.resize(std::min(lenders.usual.size(), kMostSpareLenders));
  const bool spares_voters = lenders.usual.size() >= kSparesThatRelieveVoters;
  for (const std::string& name : voters) {
    if (const auto voter = members.find(name); voter != members.end()) {
      (spares_voters || name == primary ? lenders.reserve : lenders.usual).push_back(voter->second);
    }
  }
  return lenders;
}

}  // namespace baton::cluster
