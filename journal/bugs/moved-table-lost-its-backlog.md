# A table that moved to an older publication lost its waiting changes

**Found by** an independent tester (a model).

**How it showed.** After `ADD TABLE` and `SET PUBLICATION` on a subscriber that was behind, none of 130,000 rows
arrived.

**Cause.** A change goes by the publications that had its table then, and the stream no longer named that one.

**Fix.** The subscriber keeps the names that it gave up until the slot has passed that moment. A Baton publisher lets
them answer for the tables and kinds of change that are followed now, even if they have been dropped.

Another tester broke the first version three ways. A stale replica told the moment, so now only a primary does. A renamed
publication was not recognised, and now is by its first name. A table that then leaves the new publication too is still open.
A third found that on a replica the old publication then never ended, and sent deletes that the new one excludes. It now answers
only for what precedes the stream's start. One that was renamed and then dropped is still open: the subscriber would need its OID.

**Replaced.** All of this gave way to [a wait or a stop](../changing-publications.md), which also covers PostgreSQL.

**Test.** `tests/e2e/test_moving_tables.py`.
