# Fewer bytes of log for a write

## Problem

Every node writes the log, so 13 on one machine at 60,000 transactions a second wrote 360 MB/s to a disk that sustains 345. The same bytes cross the network.

## Options

| Option | Log saved | Verdict |
|---|---|---|
| A mask of zero bytes over the whole record | 7%, by hand | The masks eat most of it |
| Counting runs of zeros alone | 13%, by hand | Part of the next |
| **Usual forms in one byte, keys as varints, and runs of zeros** | 21% by hand, and less when measured | Built, as a spelling that restores the old record exactly. So replay and the version store are as they were |
| A frame of 6 bytes for short records | 4% | Not built: every reader of the log would need both |
| One frame for a transaction's records, with its ID once | A further quarter | A record is appended under its leaf's latch, and must be redone from that page alone |

## Result

Bytes of log for a transaction, over 128,000 of the night's writes on 8.4 million cached accounts:

| | Before | After |
|---|---|---|
| Alone | 246 | 213 |
| Beside an old snapshot | 307 | 254 |

Counting a real log's records by their form then showed three misses. With 3 million accounts and no old snapshot, 191 bytes became 170:

| | Bytes saved |
|---|---|
| The two forms for a plain update never matched, since they forgot the stamp's depth. The test had made up its own records | 7 |
| An index's key starts with a byte that says "not null", and so was not taken for integers | 8 |
| A split logs its new leaf packed, where it used LZ4 | 6 |

The aim of 150 is missed: frames alone take 35, and a commit's time 7. The cost in CPU, on the primary and in replay, was not measured by itself.

The larger lever is that ten of those nodes never vote, and could write their log compressed in batches. Positions would then no longer be offsets in files.
Measured later, LZ4 would save only 19% of these shorter records.
