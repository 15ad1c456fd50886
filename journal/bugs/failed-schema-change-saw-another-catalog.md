# A transaction that wrote nothing saw two catalogs

**Found by** the generated schedules, with `BATON_FUZZ_SEED=111` and the theme "partitions".

**How it showed.** `ATTACH PARTITION` failed since the partition was attached, and was rolled back to a savepoint. An insert then failed since it was detached. The transaction committed, and no serial state gives both errors.

**Cause.** A schema change reads the newest catalog, and takes no snapshot. That was checked only at a writer's commit, and this transaction had written nothing.

**Fix.** The validator keeps the versions of the catalog that a transaction has read with no lock, or under locks that a rollback has freed. With more than one, it is ahead, and [is checked](../one-state.md) before any reply.

**Test.** `test_a_schema_change_that_leaves_nothing_has_read_the_catalog`.
