# A restored call lost an overload that no cast can choose

**Found by** the author (a model) of an earlier fix.

**How it showed.** After a restore, a view or column called a later `f(int)` in place of `f(anyelement)` or `f(VARIADIC int[])`.
If a default had made the call ambiguous, the restore was refused.

**Cause.** Stored text knows its function, but SQL has no way to name one of those.

**Fix.** Under an empty search path, such a call is shown after a comment with its function's types, and the parser keeps that. So
it works through `pg_dump` too, and other servers ignore it.

Renaming the rivals during each step was rejected, since an index's function may call them by name. New syntax would have kept
0.4.0 and PostgreSQL from reading the dump.

**Test.** tests/e2e/test_restored_calls.py.

**Cost.** A dump of 0.4.0 or of PostgreSQL has no such comments.
