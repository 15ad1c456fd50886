# The first upgraded primary took duplicates into a unique index

**Found by** an independent tester (a model). No release had it.

**How it showed.** Just after the switchover, a second 'Nguyễn' got past a unique index over `unaccent`, which the mend then found invalid.

**Cause.** A promoted replica mends beside its sessions. Only the planner avoided the old keys. Writers probed them with new ones.

**Fix.** A writer waits until this primary has mended the table, before it takes the table's lock. It gets 55000 after 10 s, since it
may hold another lock that the mend needs. Treating the index as postponed meanwhile was rejected: replicas of 0.4.0 still read it.

The first fix mended in the order of creation, so a transaction that had written an earlier table held up the mend that it waited for. The
tables that writers wait for now come first. It also let writers skip an index that is not unique, whose entries then no longer told its time zone.

**Test.** `tests/cluster/test_corrected_keys_in_a_roll.py`.
