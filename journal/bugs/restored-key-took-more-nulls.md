# A primary key that a restore had left with NULLs took more, and grouped wrongly

**Found by** the author (a model) of [the fix that keeps such a key](old-dump-with-generated-key.md).

**How it showed.** After an old dump's generated key came back with a NULL, inserts could add more. `GROUP BY` on a key with NULLs or
duplicates showed the other columns of any one row.

**Cause.** Only the column's `NOT NULL` refused NULLs, and the restore had left it off. Grouping trusted every primary key.

**Fix.** Writers refuse a NULL in any column of a primary key. Where the key is not valid or lacks `NOT NULL`, grouping compares an
ungrouped column's values, and gives 21000 if they differ. Refusing the query outright was rejected, since views that group by the key would
not restore. `DROP EXPRESSION` on such a key is refused, because a dump carries such rows only under a generated one. An upgrade in place
never leaves such a key: it keeps the stored values.

**Test.** `tests/e2e/test_doubtful_keys.py`.

**Cost.** Those queries fail until the rows are mended. Not measured.
