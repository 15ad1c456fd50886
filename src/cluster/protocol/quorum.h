// When a set of voters proves that its best log has every saved commit.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "cluster/protocol/fitness.h"
#include "cluster/protocol/types.h"

namespace baton::cluster {

inline constexpr const char* kTwoDisksLost =
    "two voters' disks are empty or old, so commits may be missing; restore one, or vouch for the "
    "third with baton recover";
inline constexpr const char* kSavedLogMissing =
    "every voter's log ends before a position that was saved; restore a newer disk, or open from "
    "the best that is left with baton recover";

struct Vote {
  std::string name;
  Incarnation incarnation{};
  Tip tip;
  Lsn replayed{};
  bool trusted = false;
  bool intact = false;
  bool stopping = false;
  bool cleared = false;
  Fitness fitness;
};

// Returns nothing if the votes are enough, and otherwise what is missing, in an operator's words.
// `vouched` names the disks that an operator has told us to accept without proof.
std::optional<std::string> why_no_quorum(const std::vector<Vote>& votes, const Record& record,
                                         Tip note, const Names& vouched);

// Whether a quorum of these votes rests on voters that have not caught up since they started,
// and that nobody has vouched for.
bool rests_on_restarted_disks(const std::vector<Vote>& votes, const Record& record,
                              const Names& vouched);

// Whether a majority of the voters show, with no help from the note, that no disk has gone back.
bool has_whole_majority(const std::vector<Vote>& votes, const Record& record);

// The best log. Among equals it prefers one that stays, then one that has been cleared, then the
// fittest running replica, and the one with the least left to replay, then the last primary, then
// the record's order. There must be a vote.
const Vote& best_vote(const std::vector<Vote>& votes, const Record& record);

}  // namespace baton::cluster
