# Row counts that leave early, under constraints

## Problem

A row's lock passes on when a commit is appended, and the next holder's `UPDATE 1` could leave before that commit was saved. But any
check or foreign key on the table turned that off, so an interactive client held a hot row through a sync. Nearly every real schema has one.
With all of a ledger's payments going to one account, a single `CHECK (length(currency) = 3)` cut 6,885 a second to 1,557.

## Options

| Option | Outcome |
|---|---|
| Count only the constraints that use an assigned column | Not enough. This ledger has `balance >= 0`, as most do |
| Let a passed check through, since the transaction cannot commit before the last holder's | Wrong. `UPDATE 1` for a withdrawal tells of the unsaved deposit, and a client can act on it |
| Decide from the expressions, as that adding a positive amount keeps `balance >= 0` | Not built. It covers few shapes, and each is a proof to get wrong |
| **Try the statement on the row's saved version too** | Chosen. It covers conditions, checks, `NOT NULL`, domains, generated columns, index expressions and arithmetic alike |

It runs only if the row's last version is unsaved, and after the write, so the outcome is known by then. If the second try fails, the reply
waits as before. A foreign key needed nothing: its check only locks the parent, which already notes whether that exists in saved log.

`bench/run_ledger.py --engine baton --payments 100000 --part hot --seconds 4` ran three times on 32 cores, in turn with the build before. Interactive payments to one account, a second:

| | Every constraint | No check or foreign key | Ratio |
|---|---|---|---|
| Before | 1,361, 1,475, 1,583 | 3,489, 3,640, 3,651 | 0.39 to 0.43 |
| Now | 3,433, 3,405, 3,353 | 3,231, 3,656, 3,379 | **0.93 to 1.06** |

## What it showed of the old rule

The old rule trusted any update by key of a table without constraints. Those told of unsaved commits too, by not failing:
`SET balance = 77 / balance`, `SET debt = length(note)` on a `NOT NULL` column, `SET rank = 2` on a unique one, and a trigger whose `WHEN` did not hold.
They now wait. `tests/pgwire/early_count_test.cpp` has each.

## Wrong guesses

- **A second change to the same row can just wait.** Nobody knows what the first would have made of the saved version. But an existing test changes
  a row twice, and so does a payment with a fee. The transaction now keeps the values that the first try assigned, for its last four rows.
- **Trying costs too little to matter.** It is inside the hot row's hold, and a client that sends whole transactions gains nothing from it. A session
  stops after eight such commits in a row, and starts again when a reply is due in the middle of one. Until then its counts simply wait.
- **A failover would show a count that left too early.** With the protection taken out, a history with two of those kept every promise: a sync is
  quicker than a client's next question. With `--postings --disks --faults hang_disk_primary` it was caught 23 times in 40 s.

## Still waits

`RETURNING`, even of an insert's own values; `ON CONFLICT`; a check that is not immutable; and any table that is partitioned, for updates.
