# A disk that filled just before a checkpoint's commit got no room back

**Found by** `test_with_no_room_for_the_journal`, once, on a very busy machine. It passed 104 more runs, so the cause is read from that run's log.

**How it showed.** Another program took the last 200 MB. The node waited for 1 MB, took that from its reserve in 9 ms, and then waited for 68 kB for good. `DROP TABLE` freed nothing.

**Cause.** Only a commit frees blocks, so it must never wait for room. It made room for its journals beforehand, but only if it knew the disk to be full, and that knowledge is a moment old.

**Fix.** It does so whenever the disk has under 320 MB free, and stores the maps alone if it cannot.

**Test.** `Shrink.ACommitDoesNotWaitForAJournalWhoseRoomHasJustBeenTaken`.

**Cost.** On such a disk, a file may grow a little sooner.

**What is left.** A disk that goes from over 320 MB to nothing within that moment still needs room from outside. Making room before every commit would cure that, but would grow files in small steps under the night's load, which was not timed.
