# After `baton recover`, sequences gave values again

**Found by** an independent tester (a model).

**How it showed.** Clients had seen the values in payments that were then given up, and other payments got them. The same followed
a restore to a point in time.

**Cause.** A sequence went on from the last reserve in the surviving log.

**Fix.** A counter's row says how many losses came before it. For each later one, the counter skips a sixteenth of what it has
left, up to a billion values, when it is next read. So a promotion touches no sequence. OIDs and hidden row numbers are counters
too. Nobody can know how far the lost log had got, so this is a margin and not a proof: a new `serial` is safe for 134 million
lost values, a `smallserial` for 2,000.

**Test.** `test_no_transaction_id_or_sequence_value_is_given_again`.

**Cost.** A gap in every sequence after each `baton recover` or restore from a backup. `setval` undoes it.
