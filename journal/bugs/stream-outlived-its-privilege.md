# A consumer could get changes from after its privilege was revoked

**Found by** `test_streaming_needs_its_own_privilege_and_stops_when_that_is_revoked`, on a loaded machine.

**How it showed.** The consumer got a row that was inserted after `ALTER ROLE ... NOREPLICATION`.

**Cause.** The sender checked the role, waited for more log, and sent all that had come meanwhile.

**Fix.** It checks the role once it has chosen how far to read.

**Test.** That test, in `tests/e2e/test_change_stream.py`, now revokes and inserts in one commit.

**Cost.** One more look at the catalog's version for each batch. Not measured.
