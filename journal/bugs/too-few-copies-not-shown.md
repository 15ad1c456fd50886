# Nothing showed that shards had too few copies

**Found by** an independent tester (a model).

**How it showed**: The manual said to remove page servers one by one, waiting until none is copying. That
holds at once for the first 10 s, so following it lost shards.

**Cause**: Status showed only what each server had been told to copy.

**Fix**: Each node that reads from page servers counts the working copies of each shard, and is `unprotected`
while any has too few. That reaches `baton status`, the metric and the health check, and the manual now waits
for it.

**Test**: `test_a_shard_that_is_copied_before_the_first_table_has_the_catalog` and
`Placing.AStuckServerIsReplacedHoweverLittleItLacks`.

**Cost**: None.
