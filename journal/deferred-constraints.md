# Deferred constraints

**Problem.** Django declares every foreign key `DEFERRABLE INITIALLY DEFERRED`, so its first migration was
refused. PostgreSQL queues a trigger for each changed row version and skips those whose version is dead.
Baton's rows have no address that outlives an update, and a unique index has one entry for each key.
The options were compared by reasoning, and the chosen ones checked against PostgreSQL by
`tests/differential/test_definitions.py`. Nothing here was timed.

## Foreign keys

| Option | Verdict |
|---|---|
| Lock the parent at once, and queue only the keys that have none | Least memory. But two transactions that each add a child and then lock the parent `FOR UPDATE` would deadlock, which they do not in PostgreSQL |
| Queue the child's row key, and read the row at the commit | A row that changes its primary key has to be queued again, by every path that can move it |
| **Queue the key's values. If the parent is missing at the commit, search for a child that still has them** | Chosen. The search runs only where the check would otherwise fail, and is the one that the parent's side already has |

A queue of values grows with the transaction. So past 1 MB it turns into the first option, which lets a
bulk load of any size through.

The same search settles a statement that both adds a child and removes its parent. Such a child used to be
checked as it was written, and then deleted by the cascade without a word.

## Unique constraints

| Option | Verdict |
|---|---|
| A plain index, searched for duplicates at the check | A view does not see another transaction's open insert, so every row would need a lock on its key until the commit |
| **A unique index, with a clashing entry set aside under a longer key** | Chosen. Rows that do not clash cost nothing, the check is one insert, and what is committed is an ordinary unique index |

The price is that an insert waits at once for another open insert of the same key, where PostgreSQL waits at
the check. A deferrable primary key cannot order the table, so its rows get hidden numbers.
