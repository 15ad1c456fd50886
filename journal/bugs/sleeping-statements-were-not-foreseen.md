# With thousands of sessions, the rate stayed low after a failover

**Found by** the script `rate-stays-halved-after-a-failover`, which 0.4.0 had passed. It failed three runs of five.

**How it showed.** 4,500 of 5,000 sessions queued for one account, and the queue never drained.

**Cause.** Our own fix for what sessions keep. When the heap is short, a prepared statement drops its plan between
runs. Looking ahead asked the statement for its plan, got none, and fetched nothing. So each payment read its pages
under the hot lock. `page_hits` showed it: 34 for each payment, against 47 with few sessions.

**Wrong guess.** The new limit on loans. That load borrows nothing.

**Fix.** A statement that is asleep gives the worker's shared plan, which is the one that it wakes up with.

**Test.** `test_a_pipeline_fetches_its_rows_before_its_first_lock[True]` in `tests/cluster/test_page_servers.py`.
