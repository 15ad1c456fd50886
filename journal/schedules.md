# Several sessions against PostgreSQL

## Problem

The differential tests ran one session, so nothing compared who waits, or what a waiter then sees. A missed
commit, a repeated sequence value and a false deadlock were all found by hand.

## How

`tests/differential/test_schedules.py` sends one statement at a time to the same session of both servers. It
goes on when each session has finished or `pg_blocking_pids` shows it waiting, so no step depends on time. One
run pauses both synchronous replicas whenever a step hands a lock on. A schedule ends early at a deadlock, or
when two sessions race for one lock, since PostgreSQL promises no order there.

## What the first 800 seeds found

| Found | Now |
|---|---|
| A child's insert waited for a parent that no commit had made | 23503 at once |
| A parent's delete waited for an update of its child's other columns | The same |
| REPEATABLE READ waited for a row that it had already lost, or skipped it as locked | 40001 at once |
| It could not insert a key that had come and gone since its snapshot | It can |
| `ON CONFLICT DO NOTHING` skipped a row because of a version that the snapshot lacked | 40001 |
| It could not write to a table after any schema change | Only after one that moves rows, or changes a name, a type or a key |

They also caught a mistake in one of these fixes within minutes. Two differences were left, in which Baton
waits or fails less, and each ends about one other seed in 500. An insert that clashes in a unique index does not
wait for an update of that row's other columns. And a cascade does not fail over a child that another
transaction has deleted since the snapshot.

Of seeds 40001 to 41500, five differed. In four, a REPEATABLE READ writer goes on where PostgreSQL gives 40001: past such a child, or
under a parent whose other unique key has changed. Every key holds afterwards, so adding the error would only cost retries. In the
fifth, Baton reports a deadlock while PostgreSQL still waits for another holder of the row.
