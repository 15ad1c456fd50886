# Damaged log cost a standalone node its last commits, or kept it shut

**Found by** an independent tester (a model).

**How it showed**: With two sectors of the last write spoilt, a killed node opened without commits that it had
acknowledged. One sector was enough when the log ended in the seventh sector of a block. A bad record in any
earlier write since the checkpoint kept the node shut, with every sound row out of reach.

**Cause**: The node had one copy of its log, and the only proof that a write was whole lay in that write. The
parity, which could rebuild one sector, began in a sector that could also hold log.

**Fix**: A standalone node writes each batch to `mirror/` once it is durable in `log/`, and only then
acknowledges it. Opening and reading take from either copy what the other lacks, and opening brings both level.
Damage to both is refused, since any trace of a write in the mirror proves that it was once whole. The parity now
starts in a sector of its own, and erasing a torn tail also writes over blocks that cannot be read.

A synced mark of the log's end would cost the same second sync and only notice the damage. Skipping a bad record
would leave pages that miss a change, with no way to tell which. Writing both copies at once would let both be
torn, and so bring the doubt back.

**Test**: `MirroredLog.*`, `Parity.SharesNoSectorWithTheLog` and `test_its_log`.

**Cost**: A standalone node's commit waits for two syncs in a row, so a lone client's rate may halve. The log
since the checkpoint takes twice the writes and room, and a start reads it twice. Older log, which only slots and
the archive need, has one copy. On every node one small write in four takes a second block, where one in eight did.
Not measured.
