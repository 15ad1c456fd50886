# Row locks in any number

## Problem

A foreign key check locks its parent row, and an explicit lock was an entry of about 256 bytes in memory.
At the default memory, a COPY or an `INSERT ... SELECT` failed with 53200 past 716,800 different parents.
Cascades, upserts and `FOR UPDATE` had the same limit. PostgreSQL has none, since it writes such locks into
the rows.

## Options

| Option | Why not |
|---|---|
| Write the lock into the row | Every payment's foreign key check would become a logged write to a hot parent |
| Past a limit, lock the whole parent table against deletes and `FOR UPDATE` | A nightly load would stop every payment that locks its account |
| Spill the keys to a temporary file | Each writer of the parent table would have to search that file under a latch |
| A set of 64-bit hashes | It moves the limit about twenty times further, and keeps it |

## Kept

Past an eighth of the budget, a transaction keeps further locks in Bloom filters, at four bytes each.
Whoever wants such a row enters its holder in the lock table, as for a stamp, so queues, timeouts and the
deadlock check needed no change. When the budget allows no larger filter, the last one fills up, and the
lock turns by degrees into the second option. It never fails, and never lets a row go.

A row that was not locked can look locked, so `NOWAIT` and `SKIP LOCKED` can pass over it. The test that
locks 60,000 rows allows two such rows in 8,571. Other writers pay one load of a word that rarely changes.

Those false locks were later [removed](bugs/free-rows-look-locked.md): the keys go to a file, and the filters only save reads.
