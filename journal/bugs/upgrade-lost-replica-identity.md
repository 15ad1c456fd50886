# A table with large pg_lsn keys lost its replica identity in the upgrade

**Found by** an independent tester (a model).

**How it showed.** After the upgrade from 0.1.0, every update and delete of such a published table was refused.

**Cause.** Its primary key becomes an index of its own, and the default identity was only ever the key that holds the rows.

**Fix.** The default identity is the declared primary key, unless that is deferrable.

**Test.** `test_a_key_of_large_log_positions_is_still_published_and_restored` in `tests/formats/test_upgrade.py`.

**Cost.** Each update of such a table logs its old key. Not measured.
