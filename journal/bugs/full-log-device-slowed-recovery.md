# A full log device slowed recovery

**Found by** a developer (a model), who crashed a node after eight kinds of load, with each device full in turn.

**How it showed.** After 500,000 updates of an indexed column, a start took 30 s. With the data device full it took 6.

**Cause.** The debt was held to what the fuller device could spare, so replay waited for a checkpoint after every megabyte. But recovery adds nothing to the log's device.

**Fix.** Until replay has reached the log that the start found, a roomy data device alone sets the limit.

**Test.** The case `log` in `tests/cluster/test_recovery_without_room.py`.

**Cost.** None.
