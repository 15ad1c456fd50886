# Code, new maps and background buffers were outside `memory`

**Found by** a fault audit that noted each node's resident size, and by the night at fifty times the memory.

**How it showed.** Nodes with 64 MB went 23 MB past their bound. Replicas with 400 MB reached 478.

**Cause.** A sampling profiler of the heap, and the kernel's account of each mapping, showed five things.

| | Size | Now |
|---|---|---|
| The program's code, which is locked in memory. The tests subtracted it, and the manual did not | 28 MB | It comes out of the cache, wholly from 208 MB and not at all below 96. The tests count it |
| The maps of slices that were added since the start | 1 MB each, so 29 in that night | The pool gives as many blocks back to the kernel |
| Eight readers for a peer's copy or a backup, whatever the node's size | 36 MB | One for each 16 MB of the pool, and one while the heap is tight |
| The archiver's piece of log, up to four times over | 13 MB were seen | A piece is a thirty-second of the heap's limit |
| A start read each slice's whole journal into one string | Up to three times its queues, by reading the code | It reads 1 MB at a time |

The last three were measured as heap, but threads in the background never wait for room there.

Through 14 faults with an archive, a subscriber and copies, four nodes with 64 MB now reached 104 to 125 MB, where about 140 are allowed.

**Giving blocks back** splits the huge page around each. So only blocks near the pool's end are retired, as they come free. Queues keep theirs for good, and so the
region widens while blocks are owed. Keeping the maps themselves in blocks would be exact, but adds a step to every lookup, and was not built.

**Tests.** `tests/pages/frames_test.cpp`, and `test_a_small_node_is_copied_within_its_budget` in `tests/e2e/test_memory.py`.

**Cost.** A node with 400 MB has a tenth less cache. Taking the code out of small nodes' heaps instead would leave one with 32 MB always taking turns.
