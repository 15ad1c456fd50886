# A PostgreSQL subscriber kept copied rows that were given up

**Found by** an independent tester (a model).

**How it showed.** After `baton recover` it went on, with 150 payments where the cluster had 50.

**Cause.** Its position is that of its last streamed commit, which a copy does not move.

**Fix.** Its position no longer lifts the doubt, and an operator checks its copies. It is known by the three settings that
PostgreSQL 15 and later connect with. Other consumers' positions remain their word.

**Test.** `test_postgresql_goes_on_once_its_copies_are_vouched_for` in `tests/cluster/test_slots_after_recover.py`.

**Cost.** A PostgreSQL subscriber needs a step after every recovery.
