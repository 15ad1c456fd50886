# Snapshots that are kept under names

## Problem

A snapshot died with its last session. In trials of 0.5.0, a dump that was killed with 414 of 500 MB written began again, and so did one whose nodes all
restarted. A restore to a report's `now()` gave other totals than the report had.

## Where they are stored

| Option | |
|---|---|
| A row of the catalog | Transactional, and owners come free. But keeping is then a write, which a replica cannot make and which no exporter may have made. Each would also be a schema change, and end every plan. Not built |
| An entry among the counters | No new record. But a new primary could not raise its floor until it had read that page, from a page server that may be away. Not built |
| A slot with a snapshot in it | Slots keep log, have one user and lapse. None of that fits. Not built |
| **A log record of its own, and the checkpoint** | As slots are stored. Built |

Only the primary pins them. If replicas did too, `baton_horizon` would blame each replica, and a dead one would hold a dropped snapshot for its lease.

Nothing records that the retention limit has ended one. The floor is in the log, so a snapshot is lost exactly when the floor is above it, on every node.

## The handoff

The asker's own pin proves nothing, since its replica's lease may have lapsed. So the primary pins, logs, looks at the floor again, and waits for the
record to be saved. The second look is for the retention limit, which can revoke the pin and log its floor in between.
`models/kept_snapshot.pml` holds in 5,424 states, and its eight broken variants are caught.

The request carries the token, not the bare snapshot. That shows that it is of the primary's log, even if the asker holds commits that a recovery gave up.

## Who resolves a name

| Option | |
|---|---|
| The replica, from what it has replayed | It gives the old snapshot for a name that has been reused |
| The primary says where the table last changed, and the replica waits for that | One answer serves every name. But a replica that lags by minutes could not import yesterday's snapshot while dumps come and go. Not built |
| **The primary gives the token, once a voter has confirmed it** | Built |

Each question is a connection. With 300 sessions on three shared cores, an import by name cost the primary 538 µs of CPU, against 47 by token. Now those
who come during one question share the next, and it costs 57 µs. One session alone still waits about 1 ms.

## After a loss of commits

The lost log may have dropped a name and reused it, and the name would then go back to its old rows. Ending every snapshot would be safe, but
they cannot be made again. So the name is refused and the token still works, and keeping it again lifts the doubt. A restore is the same case.

## Errors

An unknown name had to stay 22023, which any text that is no token has always got. That is a poor answer for yesterday's name, so the last 100 that
ended are remembered, with the cause.

## Do the tests notice?

| Taken out | Caught by |
|---|---|
| A new primary's pins | `kept_snapshots_last`, ten times in one run of five faults |
| The question to the primary | At first nothing in the history checker: its 44 imports never met a replica between a drop and its replay. The client now imports just after each step, and `names_show_what_was_kept` failed three times |
| The doubt | `test_kept_snapshots.py` |

[Old-snapshot reads](old-snapshot-reads.md#several-old-snapshots) has what it costs to read in one.
