# One damaged page stopped all cleanup, or the rebuilding of every shard

**Found by** an independent tester (a model).

**How it showed**: On a standalone node old versions of every table grew without bound. With page servers, a
new server stayed at 0 shards.

**Cause**: Cleanup tried the same leaf for ever, before its other work. A page server always tried the same
eight shards, and gave them all up at one page.

**Fix**: Cleanup passes over a damaged leaf, page of old versions, or inner page of a dropped table. A copy
drops only the shard that the page is in, and that shard waits until the others have had their turn. Repairs
of lost pages take turns too. A page that is only out of reach, with 58030, is still waited for by cleanup.
[A rollback](damaged-page-stopped-a-rollback.md) goes on without a damaged page too.

**Test**: `test_cleanup_goes_on_past_the_page`. `tests/cluster/test_lost_pages.py` shows the rebuilding.

**Cost**: The pages under a damaged inner page of a dropped table are never freed.
