# A crowd that planned passed the memory

**Found by** an independent tester (a model).

**How it showed.** 300 sessions prepared one lookup on 3,000 partitions. The node took 845 MB, where 355 are allowed.

**Cause.** The planner yields, but never asked for room. Sessions that missed the shared plan together each made their own.

**Fix.** [The rule for growth](../memory-of-crowds.md). One that has waited looks for a shared plan again. The peak is 286 MB. An unnamed statement now also gives up its plan when memory is short, as named ones did.

**Test.** `test_memory_of_crowds.py`, the two tests of partitions.
