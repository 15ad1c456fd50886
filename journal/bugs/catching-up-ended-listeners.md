# A borrowing replica that caught up ended its listeners

**Found by** an independent tester (a model), in a record of clients' errors.

**How it showed.** After a stall of some seconds, sessions with `LISTEN` got 58P01.

**Cause.** The log in memory waited only for replay, and overran the thread that reads notifications.

**Fix.** It waits for that thread too, while there is a listener. That thread waits for no client.

**Test.** `LogInMemory.LetsGoOfNothingThatAListenerHasYetToRead`, and `test_a_listener_keeps_its_session_while_the_replica_catches_up`.
