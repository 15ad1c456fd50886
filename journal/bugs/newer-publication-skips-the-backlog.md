# A newer publication skipped the backlog

**Found by** an independent tester (a model).

**How it showed.** After `SET PUBLICATION` to a new one, a subscriber had 2 of 100 payments. A running stream also outlived `DROP
PUBLICATION`.

**Cause.** A stream asked only whether its publications existed when it began.

**Fix.** A publication records where it was made, and its making, renaming and dropping are in the log. `stream/followed.h` stops
at an older change that it would send now, and at a drop. PostgreSQL 15 stops at any older change, which would jam every `ADD
PUBLICATION` under load. Sending the older changes was set aside, since the log may lack some kinds of them. What precedes the
stop is now delivered before the error. Two gaps [were left](write-while-a-publication-is-remade.md).

**Test.** `test_a_change_that_is_older_than_its_publication_is_not_skipped`,
`test_a_stream_stops_where_its_publication_was_dropped`, `test_a_subscriber_applies_all_that_came_before_the_drop` in
`tests/e2e/test_publication_names.py`.

**Cost.** The log has these changes from cluster version 5. Before that only a running stream notices a drop, by the catalog.
