# Where a reply waits for the commits that it shows

## Problem

Locks pass on when a commit is appended, so the next holder reads unsaved data, and nothing unsaved may
reach a client. If each statement waited before it returned, a pipelined payment would hold its first
row's lock through the previous payment's replication, which is what early release exists to avoid.

## Kept

The wait is at the one place where bytes leave, the flush of the connection's buffer. A pipeline runs
on while its replies collect, and by its own commit everything before it is saved too, so the wait
costs nothing. Rows, errors, notices and COPY data all pass there, so a new kind of reply cannot miss it.
If the session is ended during the wait, the buffer is dropped back to the tag of its last saved commit,
and the reason follows that. At first the whole buffer was dropped, so a pipeline's first transaction,
though saved, got only an error, and a retry paid twice.

With that one call removed, four of the six tests in `tests/pgwire/unsaved_test.cpp` fail: rows, a count
that depends on contents, an error and COPY data all leak.

An unknown commit outcome sends nothing after that tag, not even a reason. An implicit transaction's
`INSERT 0 1` is in the buffer before its commit starts, and a client could take it for success.

## One owner

The rule had come to be spread over flags in the session and the connection. `ReplyGate` now holds it as a state machine without I/O,
and `tests/sql/session/reply_gate_test.cpp` runs every sequence of up to six of its events.
