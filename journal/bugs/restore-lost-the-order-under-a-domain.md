# A restore lost the order of insertion under a domain's key

**Found by** an independent tester (a model).

**How it showed.** A table that had taken that order by itself came back in the order of its random key, if that key was a domain or had been retyped.

**Cause.** The dump repeated the server's test for a `uuid` key, less exactly.

**Fix.** It asks whether a key of one column has a tree of its own. A `pg_lsn` key is left out, since an upgrade gives it one for another reason, as `tests/formats/test_upgrade.py` showed.

**Test.** `tests/e2e/test_dump_choices.py`.
