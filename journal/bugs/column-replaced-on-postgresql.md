# A subscriber of PostgreSQL kept the values of a column that had been replaced

**Found by** the model that fixed [the same for a Baton publisher](column-replaced-in-two-steps.md).

**How it showed.** After `DROP note` and `ADD note` on the publisher, the subscriber had the old notes and said `following`.

**Cause.** PostgreSQL describes the table again, but only by its columns' names.

**Fix.** The subscriber stores the number that the publisher has for each column's source. At each description it asks `pg_attribute`,
and stops if one differs. A refresh treats such a table as one that was replaced.

A tester (a model) broke the first try twice. It stopped before a backfill that a swap of names had followed, so a description that is
plainly older than the catalog is no longer judged. And it stopped while PostgreSQL had no free connection, so it now falls back on one for replication.

**Not fixed.** The answer is as of now, not as of the stream. So if a column is replaced on both sides while older changes wait, those
put their values into the new one. `tests/known_issues/test_streams.py` shows that.

**Test.** `test_one_that_postgresql_replaces_stops_it_until_a_refresh` in `tests/e2e/test_reused_names.py`.

**Cost.** A round trip for each description, on a second connection, without which the subscription stops. It needs cluster version 5.
