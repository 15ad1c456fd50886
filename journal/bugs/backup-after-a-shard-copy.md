# A backup that was taken after a shard copy could not be restored

**Found by** an independent tester (a model), under faults. No release had backups of page servers.

**How it showed.** `verify` called the backup sound, and its restore stopped with "slot 62 is past the page's end".

**Cause.** A backup needs each page to be at least as new as its checkpoint. A freed page counts too, since its position is what makes
replay pass over the older changes. But a server that takes on a shard copies only the pages in use. Reading then showed a second case: a dropped
table's leaves are freed without being rewritten, so an older server listed them as unchanged since a base that never had them.

| Option | |
|---|---|
| Copy free pages too | The map does not say which were ever used, so it is 131,000 requests for the smallest database |
| Refuse a backup whose checkpoint is older than the copy | A replica's checkpoint waits for a server that is away, which is just when shards are copied |
| **Pass over changes to a page that is not there** | It is free at some point before the backup's end, and any later use makes it afresh |

**Fix.** That, and a page that an older layer does not list is left out. Both could hide a page that is really missing, so a restore of all shards now ends by
checking that it has every page which the map calls used.

**Test.** `tests/cluster/test_backups_after_shard_copies.py`.
