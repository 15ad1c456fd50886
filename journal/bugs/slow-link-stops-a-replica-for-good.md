# A slow link stopped a replica for good

**Found by** an independent tester (a model).

**How it showed.** Behind 1.5 Mbit/s, one burst of writes made a replica ask for the same batch every 2 s, for ever.

**Cause.** One deadline covered a whole message, however steadily its bytes came. The parent also gave up on a child
that reported only after a whole batch.

**Fix.** In `Channel`, each part of any message that gets through renews its deadline, once the peer has proved itself.
A follower reports between the parts.

**Limit.** With TLS a part is a record of 16 kB, so a link must carry about 11 kB a second.

**Test.** `tests/cluster/test_poor_links.py`.
