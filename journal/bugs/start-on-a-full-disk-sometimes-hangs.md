# A start on a wholly full disk sometimes waits for room

One of its two causes is open.

**Found by** an independent tester (a model).

**How it shows.** After a crash just after a large update, about one start in five with 128 MB does not open until there is room.

**A wrong guess.** The log named `control.new`, so journals were kept from the reserve. That message was only a draw that succeeded.

**The cause that is fixed.** Opening the store took the reserve back at once. With only the start's half left, it could then write nothing. So small a reserve is now taken back only after replay.

**The cause that is open.** The stacks show replay waiting for a frame, in a pool that is full of pages which it cannot write. The same changes had fitted before the crash. Three attempts, each added to the last, did not end it, and were taken out:

1. Writing each file's part of a batch by itself, so that leaves whose file cannot grow do not keep pages of versions out of their own file's free blocks.
2. Packing leaves during recovery, which is off when there is no room at all, once no frame is free.
3. Packing them earlier, since packing takes memory too.

What fills the pool was not counted. The mergers are the next suspect, since they turn queued changes into pages that must be written.

**Test.** `tests/cluster/test_start_without_room.py` has the first. Its limit of 5 s is back, and leaves out only the time spent waiting for a core. `tests/known_issues/test_recovery_without_room.py` has the second.
