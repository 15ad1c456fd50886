# A damaged identity file kept a node shut

**Found by** an independent tester (a model).

**How it showed**: With one byte of `identity` changed, a standalone node refused its folder, as damaged, newer or
another cluster's. A changed digit of the ID went unnoticed there, and made a cluster refuse its own node.

**Cause**: The file had one copy and no checksum.

**Fix**: `identity.copy` holds the same text in the usual envelope, twice and with a checksum, and counts when the two
differ. A start that accepts the folder writes whichever is damaged or missing. `identity` stays plain text, so
that people, and the messages of earlier releases, can still say whose a folder is.

**Test**: `BoundFolder.KnowsItsClusterFromEitherFileAndMendsTheOther` and `test_its_identity`.

**Cost**: One more file of 8 KiB. An earlier release's folder gets it at its first start.
