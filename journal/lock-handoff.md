# What a lock hands on

## Problem

A lock passes on when its holder's commit is appended, and snapshots are taken at the saved position.
Only reading a row made a session wait for its commit. So `LOCK TABLE` and then a REPEATABLE READ count
missed the last holder's insert in 50 of 50 tries, and a read in the transaction after a `FOR UPDATE`
missed it in 45 of 50. Clients that lock, check and withdraw overdrew their account in every round. The
history checker saw none of it, because its clients locked only rows that they also wrote.

## Options

None of these was timed against another. They differ in how many waits for a sync they add.

| Option | Why not |
|---|---|
| Hold explicit locks until the commit is saved | A hot row under `FOR UPDATE` would change hands once a sync ([early-lock-release.md](early-lock-release.md)) |
| Depend on the last commit only after a wait | A lock is often free because it was let go early. The model catches this as `BROKEN_ONLY_AFTER_A_WAIT` |
| Depend on the log's last commit at every grant | Right, but under load some commit is always unsaved, so each `SELECT ... FOR UPDATE` would wait for a sync with its lock held |
| Delay the session's own snapshots, and not its replies | A client that locks on one connection and reads on another would still miss the commit |

## Kept

A holder leaves what it depends on with the lock, and the next one takes that over, as a vector clock
would. The waits are the ones that already existed. The position is kept for each of the lock table's 512
shards, in the cache line that a request reads anyway, so an update pays two loads. Key-share locks leave
theirs apart: every foreign key check takes one, and they conflict only with deletes and `FOR UPDATE`.
