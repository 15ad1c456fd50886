# The search for a copy's witness stopped a subscriber

**Found by** an independent tester (a model).

**How it showed.** After a refresh and a new connection, a backlog over PostgreSQL's `temp_file_limit` gave 53000 at every try.

**Cause.** A regression of [the witness](lost-first-copy-goes-unnoticed.md). It was looked for with the SQL function, which
spools the whole backlog first.

**Fix.** A second stream looks for it, which starts at the copy, and only if the publisher has restarted since. Forgiving the
error would have left the copy unchecked.

**Test.** `test_the_backlog_before_a_copy_needs_no_temporary_file` in `tests/e2e/test_lost_copies.py`.
