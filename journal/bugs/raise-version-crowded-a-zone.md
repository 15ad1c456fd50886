# `baton raise-version` left commits in one zone

**Found by** a model, reading the other callers of a switchover after a slow primary's was fixed.

**How it showed.** With the primary alone in its zone and both synchronous replicas in another, one of those became the
primary, and its neighbour then saved nearly every commit.

**Cause.** A version comes with a new epoch, and the only way to one was to hand over.

**Fix.** In that case the primary gives the next epoch to itself. Handing over and back lost, since commits would be in
one zone in between, and for good if the command were ended.

**Test.** `test_raising_the_version_keeps_commits_in_two_zones` in `tests/cluster/test_zones.py`.

**Cost.** That primary reopens its store, so writes pause for longer than in a switchover.
