# Where privileges live, and when they are checked

## The problem

A shape is looked up by the position of a snapshot and never invalidated. That is right for shapes
and wrong for privileges: a report that holds an old snapshot, or imports one, must stop reading
when its `SELECT` is revoked. The check also runs on every payment, so it has to be nearly free.

## Decisions

**Check against the newest catalog, on every run.** The binder lists a plan's needs: relation,
privilege, columns, and the view that it is read through. The list does not depend on the role, so
sessions of different roles still share plans. Each run, and each FETCH, walks it against the newest
catalog. Each role's inherited roles are worked out once for each catalog.

Remembering a plan's approval for one catalog and role was considered and not built, because the
plain check was too cheap to matter. Under `pgbench -S -M prepared -c4`, as a role with only `SELECT`,
the check's functions had 0.6% of the server's `perf` samples (one run of 4 s, 9,881 samples, on a
busy machine where the kernel had 80% and Baton's own code 14%). A replica used to find its newest
schema version under a shared lock, and now keeps it in an atomic as the primary does.

**Grants have rows of their own, apart from shapes.** Putting them in the table's shape was the
smaller change, and was set aside on paper. GRANT would then take the table's exclusive lock, so the
very role that is losing a privilege could hold up the REVOKE with an open write. It would also raise
the table's revision, and fail every REPEATABLE READ writer with 40001.

**A dropped object's grants stay until the floor passes the drop.** An old snapshot still reads a
dropped table, and the newest catalog no longer has it. Refusing would let DDL cancel a report.
Falling back to the snapshot's grants would let `REVOKE` followed by `DROP TABLE` give the privilege
back. So the row is marked with the dropping transaction, and a later drop erases those below the floor.

## Routes that are easy to miss

- A constraint's error prints the failing row, so `UPDATE cards SET holder = NULL` shows the card
  number to a role that may only update the holder. The detail is removed unless the role can read the
  table. The first version missed `EXPLAIN ANALYZE`, which runs a plan by another path.
- An identity column needs no privilege on its sequence, but a function that skipped the check could
  be called by name. It is registered as an operator made of letters, which no query can spell.
- `pg_locks` first told rows apart by a hash of the key, against which anyone could have tested
  guesses. It now numbers them.
- With privileges on `pg_catalog` shown and no row for it in `pg_init_privs`, pg_dump wrote a GRANT
  on that schema, and every restore failed. The existing round-trip test caught it.
