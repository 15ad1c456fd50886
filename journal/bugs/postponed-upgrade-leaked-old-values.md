# Dumps and ALTER TABLE went wrong while an upgrade waited

**Found by** an independent tester (a model).

**How it showed.** `pg_dump` left out a sound index. A restored row had no parent. `ALTER ... USING` and `DROP EXPRESSION` kept an outdated value for good.

**Cause.** A waiting index showed as not valid. A dump always left out waiting generated values. Only queries were checked for waiting columns.

**Fix.** Such an index shows as valid. A dump keeps a table's stored values, with a warning, if a foreign key has one of its generated columns. Both statements get 55000.

**Test.** `test_generated_columns_and_indexes_wait` in `tests/formats/test_upgrade_without_room.py`.

**Cost.** Such a dump keeps the old values even where the upgrade would have found that the new ones break no key.
