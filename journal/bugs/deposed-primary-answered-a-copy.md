# A deposed primary answered a COPY's rows, and a Sync

**Found by** an independent tester (a model). Release 0.5.0 has it too.

**How it showed.** A `COPY` began, the primary was paused and deposed, and only then did the client send its rows. It got `COPY 1` for a key that
the successor had inserted, or a unique violation for one that it had deleted. With a stopped clock, a Sync gave the same from a deferred key.

**Cause.** A reply waits for a confirmation that began after its request. Only a statement counted as a request, so one from before the failover served.

**Fix.** Each piece of `COPY` data counts too, as does a Sync that commits changes. A commit that is saved still stands in for the confirmation.

**Test.** `TheRowsOfACopyAreARequestOfTheirOwn` and `SoIsASyncThatChecksADeferredKey` in `tests/pgwire/confirmation_test.cpp`.

**Cost.** A `COPY` in a transaction block waits for one more round trip at its end.
