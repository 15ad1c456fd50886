# A statement that was run again saw its first attempt's `currval()`

**Found by** an independent tester, for SERIALIZABLE, which no release had. Looking for others of its kind found the same in schema changes, which 0.5.0 has.

**How it showed.** A serializable `INSERT INTO lines VALUES (lastval(), 5)` had a trigger that drew from another sequence and then waited for a hot row. The second attempt
attached the line to somebody else's order, and committed. An `ALTER TABLE` that gave way to a writer did the same in a new column's default. Such a default's
`set_config`, `pg_notify` and `pg_advisory_lock` also took effect twice.

**Cause.** An attempt was undone as by a rollback to a savepoint, which leaves `currval` and `lastval` alone on purpose. A schema change undid only rows, locks and shapes.
It did not give way once it had called a user's function, but built-in ones did not count.

**Fix.** Three places run a statement again: `StatementRetry`, `CourteousLocker`, and the loop around `Outdated`. Each now restores both values. The last two also restore settings and
notifications, and do not repeat after a session's advisory lock or a `setval()`. The first did all that already. Other repeats under READ COMMITTED come before any function has run.

An attempt still leaves a gap in a sequence. One that changed no row keeps its locks until the transaction ends.

**Test.** The end of `isolation/serializable_retries.case`, and `schema/repeated_attempts.case`.
