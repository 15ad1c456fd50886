# Only a superuser could restore a row that no longer fits its partition

**Found by** an independent tester (a model).

**How it showed.** All rows were loaded, and then `ATTACH` was refused.

**Cause.** Only a superuser's restore could attach a partition unchecked.

**Fix.** An owner's may too if a key calls a function, since it can bring about that state anyway. Rows that a corrected built-in has moved still need a superuser.

**Test.** `test_a_row_stays_in_a_partition_that_it_no_longer_fits`, in `tests/e2e/test_restores_by_other_roles.py`.
