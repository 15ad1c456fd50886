# A lost voter's place went to the primary's own zone

**Found by** an independent tester (a model).

**How it showed.** With the manual's four nodes, one voter restarted for over 10 s, and the primary's zone was then
lost. The cluster stayed shut, and `baton recover` lost 52 to 70 confirmed commits.

**Cause.** Zones only ranked the candidates, so a replica beside the primary was taken if there was no other. It then
won every race to acknowledge.

**Fix.** It is no candidate while a voter in another zone keeps up, also as a second choice. Once that one has been away
for 10 s too, it is, since nothing could be committed otherwise.

**Test.** `NoVoteGoesBesideThePrimaryWhileCommitsAreSavedInTwoZones` in `tests/cluster/zones_test.cpp`.

**Cost.** A cluster whose only spare is beside the primary stays with two working voters, and has no failover until the
third is back.
