# Subscriptions stopped for good while their tables were equal

**Found by** an independent tester (a model).

**How it showed.** After `VACUUM FULL`, a migration of two tables, an empty partition that the role could not read, an older writer in a new hash
partition, a `TRUNCATE` seen from a standby, and a copy into a table in order of insertion. Under `disable_on_error` no comparison could lift the
stop.

**Cause.** Whatever a rule could not decide was a stop. Two descriptions in a row were taken for PostgreSQL's root and partition, from Baton too. The
wrong accessor was asked for the primary key. A stored doubt disabled the subscription again at each `ENABLE`.

**Fix.** By [the design](../proven-tables.md), a doubt is settled by a comparison. Descriptions are paired only for PostgreSQL, a partition with no
pages needs no right, the declared key counts, and only a new doubt disables.

**Test.** `test_a_harmless_change_stops_nothing`, and `test_a_migration_of_two_tables_stops_nothing` with the four after it, in
`tests/e2e/test_proven_tables.py`.
