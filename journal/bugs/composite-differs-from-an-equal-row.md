# A composite differed from an equal ROW

**Found by** an independent tester (a model).

**How it showed.** `DELETE ... WHERE price <> ROW('EUR', 5)` deleted the row with that price.

**Cause.** Records were compared by their fields' keys, and an integer's key is not a numeric's.

**Fix.** The binder gives a ROW the other side's types, and refuses shapes that stay unlike. Comparing checks those that it cannot know. That missed
`= ANY`, which hashed and never compared, so it hashes no anonymous records.

**Test.** `tests/sql/cases/values/rows_as_values.case`.
