# A lost first copy went unnoticed if the publisher gave no witness

**Found by** a model that read the code.

**How it showed.** A publisher took no message and refused physical replication. Its disk was put back to before a table's copy, and the
subscriber kept the lost rows and said `following`.

**Cause.** With neither [a message nor a fingerprint](lost-copy-from-a-replica.md), the copy was not checked. Nor was it if the
fingerprint was refused the second time.

**Fix.** A disk is not put back under a running server, so the subscriber keeps a hash of the server's start time instead. If that has
changed, or a fingerprint is refused, each table whose copy the slot has not passed is stopped until it is compared or copied again.
A later transaction that the publisher must send again anyway is proof enough, which spares most restarts of PostgreSQL, whose slots go back.

The hash is stored where the fingerprint would be, and is even where that is odd. Release 0.5.0 takes it for a fingerprint that it
cannot get again, and goes on as it did.

**Test.** `test_a_publisher_that_gives_no_fingerprint_either` in `tests/e2e/test_lost_copies.py`.

**Cost.** An ordinary restart of such a publisher just after a copy stops the table too. A copy that 0.5.0 made has no such hash.
