#include "cluster/protocol/quorum.h"

#include <fmt/format.h>

#include <algorithm>
#include <tuple>

namespace baton::cluster {
namespace {

Names absent(Names expected, const std::vector<Vote>& votes) {
  for (const Vote& vote : votes) {
    std::erase(expected, vote.name);
  }
  return expected;
}

std::ptrdiff_t majority_of(const Record& record) { return std::ssize(record.voters) / 2 + 1; }

bool are_vouched(const std::vector<Vote>& votes, const Names& vouched) {
  return !vouched.empty() && absent(vouched, votes).empty();
}

// One must have run throughout. Voters that were replaced while they were down have intact disks
// too, and if etcd has been restored meanwhile, only a third could tell them so.
bool have_lost_nothing(const std::vector<Vote>& votes, const Record& record) {
  return std::ranges::any_of(votes, &Vote::trusted) && has_whole_majority(votes, record);
}

}  // namespace

bool has_whole_majority(const std::vector<Vote>& votes, const Record& record) {
  const auto is_whole = [](const Vote& vote) { return vote.trusted || vote.intact; };
  return std::ranges::count_if(votes, is_whole) >= majority_of(record);
}

bool rests_on_restarted_disks(const std::vector<Vote>& votes, const Record& record,
                              const Names& vouched) {
  return std::ranges::count_if(votes, &Vote::trusted) < majority_of(record) &&
         !are_vouched(votes, vouched);
}

std::optional<std::string> why_no_quorum(const std::vector<Vote>& votes, const Record& record,
                                         Tip note, const Names& vouched) {
  const Names missing = absent(record.voters, votes);
  if (std::ssize(votes) < majority_of(record)) {
    return fmt::format("an election is waiting for {}", fmt::join(missing, " or "));
  }
  if (are_vouched(votes, vouched)) {
    return std::nullopt;
  }
  if (best_vote(votes, record).tip < note && missing.empty()) {
    return kSavedLogMissing;
  }
  // Saved log is on two voters, so a majority whose disks have not gone back must hold it.
  if (have_lost_nothing(votes, record) && best_vote(votes, record).tip >= note) {
    return std::nullopt;
  }
  if (!missing.empty()) {
    return fmt::format(
        "too few voters have caught up since they started, so an election needs {} too, or "
        "baton recover",
        fmt::join(missing, " and "));
  }
  // All the voters together hold it unless two disks have gone back.
  if (std::ranges::count_if(votes, [&](const Vote& vote) { return vote.tip < note; }) > 1) {
    return kTwoDisksLost;
  }
  return std::nullopt;
}

const Vote& best_vote(const std::vector<Vote>& votes, const Record& record) {
  const unsigned most_cores = std::ranges::max(votes, {}, [](const Vote& vote) {
                                return vote.fitness.cores;
                              }).fitness.cores;
  return *std::ranges::max_element(votes, {}, [&](const Vote& vote) {
    const auto earliness = record.voters.end() - std::ranges::find(record.voters, vote.name);
    return std::tuple(vote.tip, !vote.stopping, vote.cleared,
                      vote.trusted ? vote.fitness.rank(most_cores) : std::pair(false, false),
                      vote.trusted ? vote.replayed : Lsn{}, vote.name == record.primary, earliness);
  });
}

}  // namespace baton::cluster
