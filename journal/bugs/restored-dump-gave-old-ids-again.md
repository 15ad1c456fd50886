# After a dump and a restore, an outbox skipped rows

**Found by** an independent tester (a model).

**How it showed.** Restored rows were hidden from a poller that reads below the snapshot's xmin, and new rows
got IDs that it had passed.

**Cause.** A dump did not record transaction IDs, and the new cluster's started again.

**Fix.** The manifest has the snapshot's xmax, and the restore skips to it with `baton_skip_transaction_ids`.
For an older dump it takes the highest value in the restored `xid8` columns. The skipped IDs have no known
outcome: `aborted` would invite a client to repeat a payment.

**Test.** `test_transaction_ids_go_on_past_the_dumps`, in tests/e2e/test_dump_fidelity.py.

**Cost.** It needs a superuser, and a restore by anyone else prints the call to make. An older dump's IDs in
`bigint` columns are [passed in another way](old-dump-gave-unmarked-ids-again.md).
