# A restore stopped at a partition whose rows no longer fitted

**Found by** the author (a model) of an earlier fix.

**How it showed.** The partition could not be attached if a function in an index or in the key failed on its rows, or now gave
other values.

**Cause.** An attachment takes only a valid index, and checks the bounds.

**Fix.** It is tried again with `baton.as_stored`, and warns. That adopts an index with misfits, and for a superuser's restore
leaves the rows where they were. The second try comes only when no other attachment can pass, since a key's function may just be
waiting for another table.

**Test.** tests/e2e/test_restored_partitions.py.
