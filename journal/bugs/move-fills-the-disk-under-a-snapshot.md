# A background move filled the disk while an old snapshot lasted

**Found by** an independent tester, before any release had it, with a table of 0.5.0 on a disk of 700 MB.

**How it showed.** After the upgrade, with no command, every write got 53100. That went on after the snapshot had ended.

**Cause.** A move copies values first, and takes them out of their rows only once the floor has passed. It ran up to 1 GB ahead, whatever
the disk had. Its only brake was the retention limit, which counts old versions, and a move makes almost none. Once the disk was full,
the strip that would have given room back was refused like any write, and a resumed move had to copy before it could strip.

**Fix.** `txn::room_for_chores` gives what the fullest disk can spare, and zero while much log is kept, since a move's log could
also have had writes refused. A move has at most a 256th of that copied and not stripped. Strips and sweeps wait for checkpoints as cleanup
does, and are never refused. A resumed move strips what an earlier one copied, with no write of its own.

**Test.** `MovingRows.CopiesOnlyAShareOfTheRoomAndStripsWithNone`, and `test_a_move_waits_for_ample_room`.

**Cost.** A table on a nearly full disk is not moved. A replica that does not vote reports no room, so only the bound protects it.
