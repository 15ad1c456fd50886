# A start on a wholly full disk sometimes waited for room

**Found by** an independent tester (a model).

**How it showed.** After a crash just after a large update, about one start in five with 128 MB did not open until there was room.

**A wrong guess.** The log named `control.new`, so journals were kept from the reserve. That message was only a draw that succeeded.

**The first cause.** Opening the store took the reserve back at once. With only the start's half left, it could then write nothing. So small a reserve is now taken back only after replay.

**The second cause.** The stacks show replay waiting for a frame, in a pool that is full of pages which it cannot write. The same changes had fitted before the crash. Three attempts, each added to the last, did not end it, and were taken out:

1. Writing each file's part of a batch by itself, so that leaves whose file cannot grow do not keep pages of versions out of their own file's free blocks.
2. Packing leaves during recovery, which is off when there is no room at all, once no frame is free.
3. Packing them earlier, since packing takes memory too.

All three tried to make replay fit in memory. Nothing guarantees that: it queues changes where the primary changed whole pages, so the same changes take other room.

**Fix.** The room is reserved beforehand. Once the node's debt to its disk passes a quarter of the pool, the file `reserve` grows to cover the rest, up to the pool's size. Every start already
cut that file short, and so does release 0.4.0, so there is nothing new to find in a folder. The room counts as free, and gives way to any of the node's own writes and temporary files, so no limit moves.
It takes at most half of what is free, which is also where checkpoints start to hurry.

**Test.** `tests/cluster/test_start_without_room.py` has the first cause. Its limit of 5 s leaves out only the time spent waiting for a core. `tests/cluster/test_recovery_without_room.py` has the second.
The other tests of full disks now take this room away too, so that they meet what they did before.

**Cost.** `df` shows up to the pool's size less during heavy writing. The file follows the debt within 20 ms, or half a second after a quiet spell. A program that goes on taking every byte gets this room as well,
and a file system without `fallocate` reserves none.
