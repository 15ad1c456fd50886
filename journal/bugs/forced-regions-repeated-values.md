# Forced promotions that missed each other repeated sequence values

**Found by** an independent tester (a model), with real clusters.

**How it showed.** Two regions that were forced in an interrupted switch gave 19,971 of 20,000 values twice. And a second forced promotion skipped 12,570 values of a `serial` where the first had drawn 300,000.

**Cause.** Both skipped by one rule from one log. The part for the time grew by only 1,550 a second for an `int`, where the manual says a million.

**Fix.** A forced promotion counts one whole loss more for each that it has missed or may have missed ([the rules](../region-rules.md)). The time's part follows the manual. Each region's IDs jump to its own half of the calendar's stretches.

**Test.** `test_the_winner_gives_no_sequence_value_of_the_loser` and the next in `tests/cluster/test_forced_regions.py`, and `models/forced_turns.pml`.

**Cost.** A loss takes up to three sixteenths of what is left of an `int`, where it took up to two. The first ID after a forced promotion may wait 2 s longer.
