# A forced promotion opened from a log that had been given up

**Found by** an independent tester (a model), with real clusters.

**How it showed.** East had made its record again, and so had higher epochs than west's forced promotion. When east was forced in turn, a voter's old log won over two that had west's commits.

**Cause.** The best log was the one with the highest epoch, and each region skips epochs at random.

**Fix.** The record names the last forced promotion by turn. If any node's log has that promotion, a log with higher epochs that lacks it counts as empty, in the command and in the election.

**Test.** `test_a_log_that_was_given_up_does_not_win_by_its_higher_epoch` in `tests/cluster/test_forced_regions.py`.

**Wrong guesses.** Longer skips would only make the crossing rarer, and positions have room for about eight million epochs.
