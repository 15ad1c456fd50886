# A new cluster's replica opened before there was a catalog

**Found by** the end-to-end tests, once nodes began to read the catalog as they open.

**How it showed.** `baton up` failed now and then, with "tree 1 was freed while a snapshot needs it" on a replica.

**Cause.** A replica that connected before the first primary had planted the fixed trees was caught up at the epoch's record. A
client could have met the same window.

**Fix.** A replica opens only once it has replayed a record that is not an epoch.

**Test.** Every test that starts a cluster. Two of three in `test_recover.py` failed without it.

**Cost.** None.
