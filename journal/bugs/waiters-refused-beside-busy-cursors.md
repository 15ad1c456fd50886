# Statements that waited for memory were refused while cursors were about to free it

**Found by** `test_reports_through_cursors_take_turns`, which failed in 7 of 54 runs on a very busy machine.

**How it showed.** Of 40 clients that read reports through cursors, one got 53200.

**Cause.** A waiter is refused after 3 s in which nobody with a turn has run. A cursor that is being read asks for no more memory, so it has no turn, and slow clients made the node look stuck.
Only the wait at a cursor's first fetch knew of other cursors' fetches.

**Fix.** The heap keeps the time of the last such fetch, and both waits go by it. The test then passed 32 of 32 runs under the same load.

**Cost.** While any cursor is being read, a hopeless request can wait 23 s for its refusal, instead of 3.
