# The search for a stranded transaction's rows stopped at a damaged leaf

**Found by** a developer (a model), reading the code.

**How it showed**: With one damaged page of old versions and one damaged leaf, a key that an unfinished transaction had inserted further on in
that table gave XX001 to whoever inserted it again, for as long as the leaf stayed damaged.

**Cause**: Without the versions, the rollback searches every tree for its rows. It went from each leaf's fence to the next, and a damaged leaf has none.

**Fix**: It takes the next key from the lowest sound node above, and still searches again later. `baton check` already went on in that way.

**Test**: `test_rows_beyond_a_damaged_leaf_are_found_without_their_versions`. Beside it,
`test_rows_whose_versions_have_passed_the_retention_limit_still_fail` shows that such rows give XX001, and never a wrong answer, once cleanup has
dropped the damaged page. That needed no fix.

**Cost**: None.
