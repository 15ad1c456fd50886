# The lead passed between two ailing voters, and never reached the sound one

**Found by** an independent tester (a model). Another saw a voter of half the size win two elections of two.

**Cause.** Heirs were ranked by replay and name. The guard against rounds held only if both had the same reason.

**Fix.** One ranking by health and then size chooses every heir, and breaks ties between equal logs. A slow primary stays if its heir would ail.
Standing still is averaged over five seconds, so that one pause does not decide an election. A node that is still starting is not ranked, so a new cluster's first primary is as before.

**What remains.** The furthest log still wins, and under load that is seldom a tie. Nothing takes the lead back from a small node.

**Test.** `SlowPrimary.HandsOverToTheVoterThatIsWell`, `StaysIfNoVoterIsBetterOff`, `HasTheLargerVoterForItsHeir` and `BestVote`.
