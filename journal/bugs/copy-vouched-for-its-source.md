# A copy vouched for its source, and the sound voter gave its data up

**Found by** an independent tester (a model). No release had this.

**How it showed.** A node that had skipped log led under 0.4.0. An upgraded voter took a copy from it, and was
[cleared](unchecked-node-was-trusted.md) as one of two that agreed. The sound third then set its data aside.

**Cause.** The copy and its source counted as two witnesses.

**Fix.** A folder remembers that it is a copy until it is cleared, and says so. Unless all the voters agree, such a one
counts for nobody. Discounting it only in its own verdict was not enough, since its source would have counted it next.
The first try counted it again when no voter differed, and so the moment that the sound one stopped for its upgrade.

Nothing records a copy that 0.4.0 made, so that mark gave way to [a rule that counts no votes](two-damaged-voters-outvote-a-sound-one.md).

**Test.** `test_a_copy_is_no_second_witness_for_its_source` in `tests/cluster/test_probation.py`.
