#include "cluster/roles/lenders.h"

#include <spdlog/spdlog.h>
#include <xxhash.h>

#include <algorithm>

#include "cluster/etcd/pace.h"
#include "cluster/json.h"

namespace baton::cluster {
namespace {

// Each line costs two threads at either end.
constexpr std::size_t kMostSpareLenders = 6;
constexpr std::size_t kSparesThatRelieveVoters = 3;
constexpr std::size_t kAdviceCallsPerSecond = 50;  // From all borrowers together.
constexpr Duration kLeastBetweenAdvice = std::chrono::seconds(2);
constexpr Duration kWaitForFirstAdvice = std::chrono::milliseconds(500);

}  // namespace

Lenders choose_lenders(const Member& self, const std::map<std::string, Member>& members,
                       const std::string& primary, const Names& voters, const Names& absent) {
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
  std::size_t taken = 0;
  std::size_t present = 0;
  for (; taken < lenders.usual.size() && present < kMostSpareLenders; ++taken) {
    present += contains(absent, lenders.usual[taken].name) ? 0 : 1;
  }
  lenders.usual.resize(taken);
  const bool spares_voters = present >= kSparesThatRelieveVoters;
  for (const std::string& name : voters) {
    if (const auto voter = members.find(name); voter != members.end()) {
      (spares_voters || name == primary ? lenders.reserve : lenders.usual).push_back(voter->second);
    }
  }
  return lenders;
}

bool LenderAdvice::refresh(const std::string& primary, const Names& voters) {
  const bool is_first = due_ == Deadline{};
  if (!answer_.valid() && Clock::now() >= due_) {
    std::vector<Member> asked = peers_.find_others(voters);
    if (asked.empty()) {
      return false;
    }
    std::ranges::stable_partition(asked, [&](const Member& each) { return each.name != primary; });
    answer_ = std::async(std::launch::async, [this, voter = asked[failures_ % asked.size()]] {
      return ask({voter.host, voter.peer_port}, peers_.secret(),
                 {.purpose = Purpose::kLenders, .to = voter.name, .from = peers_.self()},
                 after(kSilenceLimit))
          .get<std::vector<Member>>();
    });
    due_ = after(kLeastBetweenAdvice);
  }
  if (!answer_.valid() || answer_.wait_for(is_first ? kWaitForFirstAdvice : Duration::zero()) !=
                              std::future_status::ready) {
    return false;
  }
  try {
    advised_ = answer_.get();
  } catch (const std::exception& error) {
    spdlog::debug("a voter has not said whom to borrow from: {}", error.what());
    ++failures_;
    return false;
  }
  failures_ = 0;
  due_ = std::max(due_, after(pause_for_rate(peers_.member_count(), kAdviceCallsPerSecond)));
  return true;
}

std::map<std::string, Member> LenderAdvice::members() const {
  std::map<std::string, Member> all = peers_.members();
  for (const Member& advised : advised_) {
    if (Member& known = all[advised.name]; known.name.empty() || known.serial < advised.serial) {
      known = advised;
    }
  }
  return all;
}

}  // namespace baton::cluster
