# An upgrade stranded an unfinished restore

**Found by** an independent tester (a model).

**How it showed.** The same command said "an unfinished restore of another dump".

**Cause.** The dump was known by a checksum of its steps after the restore had rewritten them, and steps by their numbers.

**Fix.** The checksum is taken first, and a step is known by its text. A record of 0.4.0 or earlier is taken over if the tables hold exactly
the rows of the parts that it lists. One that has loaded no row cannot be told from another dump's, and is still refused.

**Test.** `tests/e2e/test_unfinished_restores.py`.
