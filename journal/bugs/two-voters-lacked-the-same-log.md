# Two voters that lacked the same log opened without the third

**Found by** reading the comparison of pages (a model).

**How it showed.** Under 0.4.0 one voter skipped log, and another was copied from it. Upgraded while the third was down, they agreed, and opened after 10 s without a saved commit.

**Cause.** The primary stopped waiting for a silent voter, so that the cluster would not stay shut.

**Fix.** It waits for that voter or for `baton recover`, and does not replace the voter meanwhile.

**Test.** `tests/cluster/test_probation.py`, `test_two_voters_with_the_same_damage_wait_for_the_third_or_an_operator`.

**Cost.** Such an upgrade needs all three voters, or an operator.
