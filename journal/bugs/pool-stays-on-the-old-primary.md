# A pool stayed on the old primary

**Found by** an independent tester (a model).

**How it showed.** Behind HAProxy with the manual's settings, all eight connections of a pool still got 25006 ten seconds after a switchover.

**Cause.** They connected again within the second that the balancer takes to mark the old primary down, and nothing ended them afterwards. A node cannot tell such a session from a reader's.

**Fix.** The manual's settings have `on-marked-down shutdown-sessions`. All eight then write again. The project's tests do not install HAProxy, so this was run by hand.
