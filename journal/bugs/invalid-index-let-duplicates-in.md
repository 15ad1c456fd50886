# An index that the upgrade made invalid let duplicates in, and dumps left it out

**Found by** an independent tester (a model).

**How it showed.** Two rows had the same key under a corrected function. Once the first was deleted, the second's duplicate was
accepted. A row for which the expression failed could not be deleted, and `ON CONFLICT` did not work. A dump left the index out
without a word.

**Cause.** The index was treated as one that is being built concurrently, which may lack entries. Only the first of the clashing
rows had one.

**Fix.** Such an index has a state of its own (`catalog/misfit_index.h`). The other rows' entries lie aside, and one of them takes
the key over when its holder goes. So the key is taken exactly while some row has it, and upserts and foreign keys can rely on it.
Dumps and `LIKE` carry the index. A dump names an index that it leaves out for an unfinished concurrent build.

**Test.** `test_an_index_with_clashing_rows_lets_no_duplicate_in` and `test_a_dump_carries_what_the_upgrade_left`, in
`tests/formats/test_upgrade.py`.

**Cost.** Removing an entry from such an index takes one more search. Not measured.
