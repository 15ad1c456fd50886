# A full page server erased the last good copy of a page

**Found by** an independent tester (a model).

**How it showed.** With two copies, one server was out of room and the other had a bad block. After a `DROP TABLE` the
full one gave its folder up for a smaller copy, and that page was lost for good. No release did this: it came with [the
fix for smaller disks](smaller-node-never-got-room-back.md).

**Cause.** It asked only whether another server held each shard, as a server does whose own copy is of no more use. This
one's copy was good.

**Fix.** Two other servers must hold each shard, as two voters must hold the log, and a node with any known damage does
not count. Leaving out only the reported damage was not enough, since the other copy may have damage that nobody has
read. So with two copies a full server stays full until an operator acts, which is the lesser bug and is a known issue.
The runbook first told that operator to empty the folder once `baton check` had passed. The tester lost a page that way too, since
the check reads through caches, so it now says to keep the folder until the new copy is whole.

**Test.** `FreshStart.AShardIsGivenUpOnlyIfTwoSoundServersHaveIt`. The page server's case in `test_smaller_disk.py` now
has three copies, and the one with two is `tests/known_issues/test_smaller_page_server.py`, which passed before this
fix.

**Cost.** That availability. [A later fix](../one-policy-for-room.md) gave it back, and was undone, since it erased a dropped table's pages ahead of the server's log.
