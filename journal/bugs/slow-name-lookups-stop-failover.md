# With slow name look-ups, a failover never ended

**Found by** an independent tester (a model).

**How it showed.** With host names and a name server that took a second, commits went on until the primary changed. Then
nobody could follow the new one.

**Cause.** Every connection looked its name up afresh, inside a deadline of 300 or 400 ms.

**Fix.** `runtime/resolver.h` remembers each name's last addresses, and looks again on a thread of its own. Only a
name's first look-up is waited for. Numeric addresses no longer need a thread of the blocking pool either.

**Test.** `tests/runtime/resolver_test.cpp`. It hung when the resolver was made to wait for every look-up, as the old
code did.

**Cost.** After a name moves to another address, the first call still goes to the old one.
