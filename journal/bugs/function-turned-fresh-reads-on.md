# A function that turned fresh reads on read stale rows

**Found by** a review, before any release had it.

**How it showed.** On a replica that was cut off, a function with `SET baton.fresh_reads = on` answered from what the replica had. So did a `DO` block with
`SET LOCAL`, and a function that was called after `set_config` in the same statement.

**Cause.** The only wait was where a client's statement is admitted, and the setting was still off there.

**Fix.** A routine's statements take their snapshots in one place, which now waits if the client's statement has not. A function that is not volatile, or runs under
REPEATABLE READ, has only its caller's snapshot. If its own `SET` turns the setting on, a replica refuses the call with 0A000.

**Test.** `test_it_holds_when_a_running_statement_turns_it_on` and the next in `tests/cluster/test_fresh_reads.py`. All six cases failed without the fix.
