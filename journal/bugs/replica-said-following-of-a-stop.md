# Replicas said `following` of a subscription that had stopped

**Found by** an independent tester (a model).

**How it showed.** Beside amounts that were a hundredth of the publisher's.

**Cause.** Most stops were only an error in the primary's memory.

**Fix.** The primary stores that it has stopped, from cluster version 7. Before that, a replica says `checking`. A new primary says `checking` until
it has got past where the last one stopped.

**Test.** `test_every_node_tells_of_a_stop`, in `tests/e2e/test_proven_tables.py`.

**Cost.** One commit for each stop and each resumption.
