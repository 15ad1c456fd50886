# One damaged page kept a standalone node from opening

**Found by** an independent tester (a model).

**How it showed**: After a kill, the node ended at every start if its log had a long change to the damaged
page.

**Cause**: With no peer to take over, replay's read of the page threw.

**Fix**: Replay queues the change beside the page, however long it is. What does not fit the queue
[goes to a file](long-missed-changes-destroyed-a-page.md).

**Test**: `test_the_node_opens_though_its_log_changes_the_page` and `LostPage.*`.

**Cost**: None.
