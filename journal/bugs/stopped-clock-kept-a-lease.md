# A primary whose clocks had all stopped answered stale

**Found by** an independent tester (a model), by reading. The manual had admitted it as a limit.

**How it showed.** With a preloaded library that hides a pause from every clock, as some hypervisors do, a deposed primary woke
with time left on its lease and gave an old value.

**Cause.** Nothing but the lease told a primary that it still was one.

**Fix.** A reply waits until a counted voter has answered a question that was put after the request came. Sessions share rounds. A
saved commit of the session's own counts as one. The questions have a connection of their own: on the log's stream they would wait
for the voter's disk, and reads must go on when that is full or hung. The count of a change by key was at first let through, which
was [a bug too](deposed-primary-counted-a-row.md).

**Test.** `test_a_primary_whose_machine_was_suspended_answers_nothing_stale[1]`, and `tests/pgwire/confirmation_test.cpp`.

**Cost.** Each read on the primary, and each interactive statement that returns rows, takes a round trip to a voter more. Not
measured. Replicas, standalone nodes and payments that are sent in one piece pay nothing.
