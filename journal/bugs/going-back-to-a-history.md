# A subscriber kept the rows of a history that its publisher had left

**Found by** an independent tester (a model).

**How it showed.** The voters were put back to images, and a subscriber applied a new commit. Then the cluster was recovered to
the first history, from a replica. The subscriber went on, with the given-up row.

**Cause.** The first history had nothing for it past the images, so it rightly went on in the second. But it kept the position
that it had passed in the first, which then vouched for that slot. After a recovery the last transaction was not sent again
either.

**Fix.** A commit below that position now lowers it, so the first history's slot is found to be further on. The old position is
kept too, for a second history that grows past it. The last transaction is sent again after a recovery as well.

**Test.** `tests/cluster/test_publisher_regains_a_history.py`.

Other consumers and `WAIT FOR LSN` give only a position, and needed [another fix](other-historys-position-passed.md).
