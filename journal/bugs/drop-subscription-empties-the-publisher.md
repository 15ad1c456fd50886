# Dropping a subscription emptied its publisher's table

**Found by** an independent tester (a model).

**How it showed.** Two clusters followed each other. One subscription was dropped during its first copy, and both ended with no
rows.

**Cause.** A split copy is taken back by a truncation, which was streamed as a local change.

**Fix.** A published table is never split, and one that is being filled cannot be published. So no stream has a part of a copy.
Marking the truncation's origin was set aside: the mark covers a whole transaction, and consumers of any origin would still be
emptied.

**Test.** `test_consumers_get_nothing_of_a_copy_that_was_cut_short`, `test_a_part_of_a_copy_is_neither_changed_nor_published` in
`tests/e2e/test_first_copies.py`.

**Cost.** A published table is copied on one core.
