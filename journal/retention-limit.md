# The retention limit

**Problem.** A payment keeps 163 bytes for an old snapshot, so the fixed default of 32 GB lasted 88 minutes at 40,000
a second. A dump of 3 TB takes 91 minutes at 550 MB/s. A slot's 16 GB lasted 13 minutes. The server logged nothing
before it ended the snapshot. These times are arithmetic, and the options were compared by reasoning.

| Option | Verdict |
|---|---|
| A larger constant | Too large for a small disk and too small for a large one |
| A share of the disk's size | Ends a dump on a nearly empty disk, and fills a nearly full one |
| End the oldest snapshot whenever the disk is short | A disk that something else has filled would end every snapshot in turn |
| **What is kept plus what is free, less a reserve, but at least that reserve** | Chosen. The limit stays put as versions grow, so half of it is a fair warning: at a steady rate, as much time is left as has passed |

The limit is worked out for each disk that commits depend on, and the least counts. Going by the roomiest voter would let a
forgotten snapshot fill the other one, and cost the cluster its failover. A disk that is full already is left out while
commits do without it, or one stray file would end snapshots and slots on every node.
