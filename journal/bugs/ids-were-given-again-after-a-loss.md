# After `baton recover`, `pg_xact_status` called lost payments committed

**Found by** an independent tester (a model). The manual had admitted it.

**How it showed.** New transactions took the lost ones' IDs, so a client that asked about a lost payment, or even one that it had
rolled back, was told `committed`.

**Cause.** A new primary went on from the highest ID in its log.

**Fix.** The first promotion after a loss appends one abort record that ends a whole range of IDs, up to about the epoch times
2^40. It is due whenever nothing has ended since the loss, so a crash cannot leave it out, and it needs no page. The ranges are
kept with the checkpoint, and their IDs are `aborted`. A restore from a backup does the same.

**Test.** `test_no_transaction_id_or_sequence_value_is_given_again`.

**Cost.** The checkpoint's format changes. After a loss, an ID takes up to 6 bytes more in each log record that has one.
