# A lost first copy went unnoticed if a replica had given it

**Found by** the model that fixed [the same on a primary](lost-first-copy-goes-unnoticed.md).

**How it showed.** A whole cluster was put back to before a table's first copy. The subscriber kept the rows, and said `following`.

**Cause.** The copy's witness is a message in the publisher's log, which a replica cannot write.

**Fix.** Where it can leave no message, the subscriber keeps a fingerprint of the log at the copy, and takes it again after the
publisher's restart. For Baton that is the nonce of the epoch there. For PostgreSQL it is a hash of the bytes before, read as a standby would.

Fingerprints could replace the messages altogether, but 0.4.0 gives none, and a hosted PostgreSQL may refuse physical replication.

**Test.** `test_a_copy_from_a_replica` and `test_a_publisher_that_takes_no_message` in `tests/e2e/test_lost_copies.py`.

**Cost.** A replica on 0.4.0 still has no witness. Nor does a nonce change if the voters are put back with their memory.
