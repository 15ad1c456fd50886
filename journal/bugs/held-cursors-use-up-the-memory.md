# Idle cursors used up the memory for statements

**Found by** an independent tester (a model).

**How it showed.** About 600 `WITH HOLD` cursors of 700 rows made others' small statements get 53200. So did a hundred or two cursors over sorts of 9,000 rows.

**Cause.** Stored rows always kept their first 128 kB in memory, even once they spilled. A sort kept its rows and its input's buffers until its last row was fetched.

**Fix.** Stored rows spill whole, and in short blocks if the heap is filling. Then a cursor whose plan ends in a sort also stores its rows at its
next fetch, and lets its execution go. Its first row has cost all of its work already, so that does not show.

**Missed at first.** A cursor over a hash join or a grouping keeps its memory, since running it to its end could take any time or fail early.
A second tester stopped a node of 256 MB with 39 of those. What they hold is now counted when their session goes idle, and once that nearly
fills the heap, another such cursor is refused at its first fetch (`test_idle_cursors_over_hashes_leave_room`). That refused a third of some reports whose cursors
were busy, as a third tester showed, so it first waits while others are fetching (`tests/e2e/test_busy_cursors.py`).

**Test.** `test_idle_held_cursors_leave_room` and `test_idle_cursors_over_sorts_leave_room` in `tests/e2e/test_what_sessions_keep.py`.
