# A far-behind replica was copied over though it had another history

**Found by** a model, reading the code.

**How it showed.** All voters went back with their memory while a replica was away with later commits. It returned after the primary had recycled that log,
was told to copy, and erased them. A node whose folder did not open did so even if the log was there.

**Cause.** The primary no longer knew its checksum at the replica's end, and an unknown one passed for agreement.

**Fix.** [Checksums outlive their log, and one function decides what may be erased](../proof-before-erasing.md).

**Test.** `tests/cluster/test_histories_out_of_reach.py` and `tests/cluster/fate_test.cpp`.

**Cost.** Such a replica usually leaves a segment or two in an `uncompared-…` folder. Rarely it sets all of its data aside, or waits for the room to.
