# A subscription never got past its first host

**Found by** an independent tester (a model).

**How it showed.** It stayed stopped at a replica that was cut off, beside three healthy hosts.

**Cause.** Every attempt took the first host that let it log in.

**Fix.** When a host cannot start a stream, the list starts one host later.

**Test.** `test_a_subscriber_passes_over_a_host_that_cannot_serve_it` in `tests/cluster/test_subscriptions_after_faults.py`.
