# A new column's values differed on a subscriber

**Found by** a search for other routes to [a replaced column](column-replaced-in-two-steps.md) (by a model).

**How it showed.** After `ADD COLUMN ... DEFAULT random()` or `now()` on both sides, every old row differed, and the state was
`following`.

**Cause.** The stream carries no rows that `ALTER TABLE` fills, and only a change of type was told of.

**Fix.** A Baton publisher tells of this too, if the table has rows and the default is not immutable.

**Test.** `test_new_values_that_cannot_be_computed_again_stop_it` in `tests/e2e/test_reused_names.py`.

**Cost.** It needs cluster version 5. PostgreSQL does not tell.
