# A replica that replaced its data gave its readers no conflict error

**Found by** an independent tester (a model), who read the brief against the manual.

**How it showed.** A report on a replica that had to copy its pages afresh ended with 57P01, as if the node had been shut down. The brief allows a replica's query only a right answer
or a conflict error, and a client that retries on 40001 gave up.

**Cause.** Every closing of the store ended its sessions in the same way.

**Fix.** A closing that comes before a copy, from the primary, a relay or in `baton recover`, ends them with 40001 and PostgreSQL's words for a session that recovery ends. The first cause
stands until the node serves again, so the later refusals of the same closing cannot overwrite it. A reader that is waiting for a page server gets the same error.

**Test.** `tests/cluster/test_replaced_data.py`.

**Cost.** None. The connection still ends, since a session's prepared plans and settings belong to the store that is closed.
