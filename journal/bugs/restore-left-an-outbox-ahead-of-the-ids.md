# A restore without a superuser left an outbox ahead of the transaction IDs

**Found by** the author (a model) of an earlier fix.

**How it showed.** The restore succeeded, and a poller then skipped rows. It printed the call to make for an `xid8` column, and
nothing for a `bigint`.

**Cause.** Only a superuser can skip IDs.

**Fix.** Such a restore is refused, with nothing changed, until the IDs are past the dump's. A `bigint` counts if its default is
an ID, also in a dump that does not record the next one. Letting any restorer skip was rejected: one role could take the whole
cluster's IDs past what a `double` holds. A `bigint` that an application fills itself cannot be told from any other.

**Test.** `test_no_restorer_leaves_an_outbox_ahead_of_the_ids`, in tests/e2e/test_dumped_extras.py.
