# A reload ended a node that had just been started

**Found by** an independent tester (a model).

**How it showed.** SIGHUP in a node's first 60 ms ended it. systemd takes that signal for a clean stop, and would not have started it again.

**Cause.** All but about 2 ms of that time go to the dynamic loader, before any of our code runs. So blocking the signal earlier in
`main` mends next to nothing.

**Fix.** It is left to whoever starts the node. `baton up` starts it with the signal blocked, and the systemd unit restarts it.
Other supervisors can use `env --block-signal=HUP`.

**Test.** `test_a_reload_ends_no_node_that_is_starting` in `tests/e2e/test_signals_under_up.py`. The unit's line was not run under systemd.
