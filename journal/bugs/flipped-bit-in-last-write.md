# A flipped bit in the last write dropped acknowledged commits

**Found by** an earlier review, and shown by an independent tester (a model).

**How it showed**: A standalone node that was killed within 5 ms of a commit, and had a bit of that record
flipped, opened without the commit.

**Cause**: Nothing told damage to the last write from a tear.

**Fix**: Nothing has to. Each batch's seal comes with the XOR of its sectors and of their hashes, and opening
rebuilds one wrong sector, whether it was torn or damaged. Completing a write that was never acknowledged is
harmless. Larger damage is left to [the mirror](damaged-log-on-a-standalone-node.md).

**Test**: `LastWrite.AFlippedBitAnywhereInItIsMended`.

**Cost**: The log is hashed once more as it is written, and about one small write in eight takes a second
block. Not measured.
