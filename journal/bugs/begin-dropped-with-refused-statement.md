# BEGIN was dropped with a later statement that Baton refuses

**Found by** an independent tester (a model).

**How it showed.** `BEGIN; LISTEN x` in one message left the session in autocommit. A client that went on had
its next update committed, and its ROLLBACK undid nothing.

**Cause.** The whole text was converted to syntax trees before any of it ran, and conversion raises 0A000.
PostgreSQL refuses a whole text only for its grammar.

**Fix.** `parse_script` gives the statements before the refused one, and the session raises the error in its
turn. A text that is beyond a limit on size, depth or memory cannot be split, so only a BEGIN at its start
runs.

**Test.** `tests/pgwire/session_steps_test.cpp`, `StatementsBeforeARefusedOneRun`.

**Cost.** None.
