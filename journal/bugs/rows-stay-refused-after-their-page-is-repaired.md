# Rows got XX001 for minutes after their page was repaired

**Found by** an independent tester (a model).

**How it showed.** With no damage left anywhere, the rows of a rollback were refused for 213 s more.

**Cause.** The next try came after twenty times the last one's length, most of which was waiting for page servers.

**Fix.** It rests for at most 5 s.

**Test.** `Stranded.ATryThatWaitedLongForPeersDoesNotPutOffTheNext`, which checks only the pause. A test with page servers failed without the fix and passed with it, but took 110 s and depended on speed, so it was not kept.

**Cost.** While such damage lasts, its thread may be busy most of the time.
