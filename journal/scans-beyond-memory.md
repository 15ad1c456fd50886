# Long scans when the data does not fit

**Method.** One standalone node with two workers, 8.4 million accounts and `memory = "205MB"`, which is ten times, after half a million of the night's
transactions. CPU is the workers', from `/proc/*/schedstat`. The machine and its disk were overloaded, and the same run varied by a third within the hour, so
compare only within a table.

The range summary was over half of the mix's CPU, at 3,700 to 4,700 µs. A third of that was rebuilding rows, though scans could already read columns.
They did so only for numbers, and only from leaves with no queued change, and beside writes there are hardly any such leaves.

| Change | Gain by itself |
|---|---|
| Columns take the overlay's updates as patches, and text is decoded only as far as the last wanted column, and only for rows that pass | The summary went to 2,600 to 2,900 µs, not in turns. A wider table of symbols for scans came with it |
| A long scan's leaves go from the read's buffer to the scan, and enter a full pool only at their third recent miss | Below |

| Summing a column from disk, ns a row, all threads, twice in turns | |
|---|---|
| Through the pool | 124, 125 |
| Past it, in batches of 4 to 35 leaves, each trimmed to the wanted columns | 92, 93 |
| At least 32 leaves | 85, 88 |
| **The same, not trimmed.** It was kept with at least 16, since each scan holds two batches | 82, 89 |
| 128 leaves, trimmed | 77, 90 |

**Wrong guess: the copies matter.** Trimming leaves a seventh of the bytes, and cost as much as it saved. What is left is flat: the kernel is over a fifth, and no
function has more than 7%.

Decoding in the read's callback would save one more copy. It runs outside any fiber, where long work would escape the scheduler's ranks, and was not built.
