# `baton verifier` kept a carriage return

**Found by** an independent tester (a model).

**How it showed.** With a password's file from Windows, the verifier was that of the password and a CR, so the superuser could not log in.

**Cause.** The line was read up to its LF.

**Fix.** One function takes off a CR and a byte order mark. It also serves the key's file, a dump's list of omissions and the password in the `env` of `baton up`. The mark alone had done
no harm to a password, since SASLprep drops it.

**Test.** `tests/e2e/test_windows_lines.py`, for the verifier only.

**Cost.** None.
