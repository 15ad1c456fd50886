# Functions and triggers

## Problem

Ledgers and job queues keep much of their logic in the database. It had to run on a worker's fibers without cost to statements that
use none, and without a way round the rule that nothing unsaved reaches a client.

## Kept

- **An own reader for PL/pgSQL.** It cuts a body into steps, and hands each piece of SQL to the usual parser. A body in SQL becomes a
  short program of the same steps, so there is one interpreter.
- **Statements nest as frames.** Each has its view, catalog and pending triggers. The same change gave
  [held replies](holding-back-replies.md) one owner, and any call marks the reply as showing contents. Deciding more finely would have
  to follow every branch: a function that merely does not raise an error has told the client about a row.
- **Plans are checked at each use, and never invalidated.** The check compares a catalog pointer, a version of the search path and the
  variables' types. So a worker's sessions can share a compiled body, where PostgreSQL compiles it for each connection.
- **Stored text names a function by OID,** as it does an enum, so a rename touches nothing else.
- **Triggers are in the table's shape, and fire from its writer.** COPY, MERGE, upserts and foreign keys' actions all pass there. A table
  without any pays a null test for each row. With one, the writer no longer holds index entries back, since a function may read them.
- **A row type has no catalog row.** Its ID is its relation's OID with the top bit set.

## Where it departs from PostgreSQL

Replacing a body rebuilds the indexes that can reach it. PostgreSQL finds an entry to delete by its row's address, so a stale one only
gives wrong answers. Baton computes the old key from the old row, and with a changed function it could never remove the entry.

## Cost

Server CPU seconds, the median of three runs on one busy machine, so only rough. PostgreSQL ran without JIT or parallel workers.

| | Baton | PostgreSQL 18 |
|---|---|---|
| 2 million calls that add two numbers | 1.41 | 0.78 |
| 10 million turns of a loop that adds | 0.93 | 0.44 |
| 300,000 calls that look up a row | 0.36 | 1.14 |
| 200,000 updates under a BEFORE trigger | 0.55 | 1.73 |
| The same under an AFTER trigger that inserts | 0.68 | 2.24 |

Pure computation is slower: a simple expression runs through the batch evaluator, one row at a time, and each use copies a shared pointer.

## Left

SQL functions are not inlined, and a column cannot have a composite type. A deep recursion's stack is not counted in `memory`.
