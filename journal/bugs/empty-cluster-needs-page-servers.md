# In a cluster with no commit, voters ended if they started before the page servers

**Found by** an independent tester (a model).

**How it showed**: Each elected voter exited with `page 1 is not available`.

**Cause**: If no transaction had ever written, a promotion read page 1 to learn whether the fixed trees had
been made.

**Fix**: The log tells: making them is its first record, apart from epochs, whose sizes are known. A promotion
reads no page.

**Test**: `test_voters_of_a_cluster_with_no_commit_open_before_the_page_servers`.

**Cost**: None.
