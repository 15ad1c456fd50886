# Two functions gave positions without the jump

**Found by** an independent tester (a model).

**How it showed.** After `baton recover` or a restore, `pg_logical_emit_message` and `baton_snapshot_position` gave positions that
`WAIT FOR LSN` refused as given up.

**Cause.** They did not go through the log's numbering.

**Fix.** They do, and so does the position inside a transactional message that a stream sends. Every other function and view of
that type already did.

**Test.** `test_old_tokens_positions_and_slots_are_refused`.

**Cost.** None.
