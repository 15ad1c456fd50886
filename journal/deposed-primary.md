# A deposed primary keeps its cache

A primary that had been paused for 4 s took up to 21 s to serve as a replica, and every switchover left the cluster a voter short for as long.
Its pages hold changes that were never saved, so it closed its store and recovered as after a crash: all log since the checkpoint, into an empty pool.

| Option | Outcome |
|---|---|
| Take a checkpoint before closing | Rejected. Up to 250,000 dirty pages take about as long to write, and the unsaved ones cannot be written at all |
| Undo the unsaved records | Rejected. Splits and merges have no undo |
| Turn the open store back into a follower | Rejected on paper. Every thread and cache of a primary would need a way back, in code that runs once a month |
| Close it, and give the next one the frames | Not enough by itself: replay would still latch every page, and read those that are not cached |
| **The same, and replay only the pages that were dropped** | Chosen |

The store commits its last checkpoint again as it closes, so that evicted pages count. Every page is then as it was at the saved position, but for the few
with later changes. Those are dropped, and replay rebuilds them as a page server would its own share. It still reads the log from the checkpoint, for those pages and for its own state.

Three nodes with 2 GB each shared four cores of a busy machine, with 1 million accounts. The primary was paused after 550 MB of the night's writes. One run each:

| | Serves after | CPU | Read from disk | Pages read |
|---|---:|---:|---:|---:|
| Before | 8.0 s | 9.2 s | 781 MB | 15,727 |
| Now | 2.5 s | 1.8 s | 414 MB | 4 |

Seven pages were dropped. Closing took 1.1 s, opening 0.4 s and replay 0.9 s.

A node that stores no pages still starts with an empty cache, but its checkpoints are 4 s apart. One that has met damage or is short of room recovers as before.
