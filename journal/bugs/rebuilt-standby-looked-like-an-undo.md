# A rebuilt standby looked like an interrupted switch

**Found by** an independent tester (a model), with real clusters.

**How it showed.** West finished a switch, took commits, and was destroyed and rebuilt. A plain `baton promote` in east gave those commits up with no mark, and repeated their keys.

**Cause.** An offer was compared only by turns, and a new cluster has turn 0.

**Fix.** An offer names the generation of the record that may take it. Before cluster version 7, that record must at least have followed. A rebuilt standby grants no lease either, until a primary in office has taken it on.

**Test.** `test_nor_does_it_undo_a_switch_that_the_last_one_finished` and the one before it in `tests/cluster/test_partner_identity.py`, and `models/forced_turns.pml`.
