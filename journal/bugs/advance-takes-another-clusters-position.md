# A slot could be advanced to another restored cluster's position

**Found by** an independent tester (a model), as a lead.

**How it showed.** `pg_replication_slot_advance` succeeded, and gave up the slot's whole backlog.

**Cause.** A position beyond the log's end means the end, as in PostgreSQL. So the check that `START_REPLICATION` makes was left
out.

**Fix.** It is made here and for a running consumer's confirmations too. Only a position from `FFFFFFFF/0` on is exempt.

**Test.** `test_no_slot_moves_to_a_position_of_another_restore` in `tests/e2e/test_two_restores.py`.
