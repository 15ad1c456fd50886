# One large write drained the reserve, and still waited

**Found by** an independent tester (a model), who read [the change that draws on it a little at a time](reserve-was-given-up-at-once.md).

**How it showed**: On a wholly full disk, while the node waited to make a file longer, `reserve` fell from 1.8 MB to its last megabyte in a moment, and the node went on waiting.
Whatever had filled the disk could then take the room that was kept for a drop's checkpoint.

**Cause**: A waiting write drew 16 kB and tried again at once, however much it lacked.

**Fix**: A file that is to grow draws only if what is left covers all that it lacks. Otherwise it waits, as it did after draining it.

**Test**: `Reserve.GoesOnlyToAFileThatItIsEnoughFor`.

**Cost**: None known. Many small writes can still use the reserve up if another program takes every byte that they leave. Speed was not measured.
