# `recover` refused log that it could take

**Found by** an independent tester (a model).

**How it showed.** It copied a replica to a voter, and then said that no voter could take a page server's later commit.
Its hint was to give that up, though a second run would have succeeded.

**Cause.** It asked one donor for log, once, and never after a copy.

**Fix.** It goes round all donors, log before copies, until none brings the best voter further.

**Test.** `test_a_page_servers_log_is_taken_after_a_replicas_copy` in `tests/cluster/test_recover_hears_all.py`.
