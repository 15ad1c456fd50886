# A move filled a replica that does not vote

**Found by** an independent tester (a model).

**How it showed.** A replica with 120 MB free was down to 2 MB during a background move, and stopped replaying.

**Cause.** Only voters and page servers told the primary of their room.

**Fix.** From protocol 7 each replica's standing has what it can spare for chores, and the primary takes the least for as long as that replica has a lease. A node of an earlier release, or one behind a relay of one, still says nothing.

**Test.** `test_move_beside_a_small_replica.py`. Every node has a disk of its own there, since an earlier form of it depended on the free room of the machine.

**Cost.** One short replica pauses every move, with a warning.
