# A migration that reloaded its table from a copy stored NULLs

**Found by** an independent tester (a model). No release had it.

**How it showed.** A `DO` block dropped and added two columns, and then read a copy of the old table into a row variable. The new columns were NULL.

**Cause.** An earlier fix takes a record with a table's former column names for one of its former rows, and follows its columns. This record was new.

**Fix.** After the body's own change, a record with the right number of fields goes by position, as in PostgreSQL.

**Later.** [A later fix](kept-rows-were-known-by-their-names.md) replaced the guess from names.

**Test.** `tests/e2e/test_reloaded_rows.py`.
