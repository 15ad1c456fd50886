# A replica with no room kept every dropped table on the others

**Found by** a random mix of loads, drops, kills and filler files on three small disks.

**How it showed.** One voter had less room than the others, and stopped replaying. Once those were full too, `DROP TABLE`
committed and gave no room on any node.

**Cause.** The stalled replica went on reporting the oldest snapshot that it could hand out, which held cleanup back.

**Fix.** While writes are refused for lack of room, the primary holds nothing for a replica that has had log to replay and
has replayed none for 10 s. That replica still answers from what it has.

**Test.** `Relaying.AStalledReplicaHoldsNoVersionsWhileWritesAreRefused`.

**Cost.** When that replica goes on, queries that are still open there may get 40001.
