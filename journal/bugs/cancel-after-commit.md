# A cancel turned a saved commit's reply into an error

**Found by** an independent tester (a model).

**How it showed.** An autocommit statement whose tag filled the reply buffer got its tag and then 57014, if
the client was behind in reading and sent a cancel. The change was saved, so a retry paid twice.

**Cause.** `WireClient::complete` flushed a full buffer after the commit, and that wait obeyed cancels. So did
the flushes after Execute, Close and Describe, and the Flush message.

**Fix.** Writing a tag never waits. A full buffer is emptied before the next step instead, where an error
belongs to a statement that has not run. `Conversation::flush_between_steps` ignores a cancel when the last
step committed.

**Test.** `tests/pgwire/session_steps_test.cpp`, `ACancelAfterACommitNeverTurnsItsReplyIntoAnError`. A first
version interrupted the commit at a schedule point, which shows nothing, since a send looks at cancels only
when it has to wait.

**Cost.** None.
