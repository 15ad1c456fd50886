# A restore opened every tenant's rows while it ran

**Found by** an independent tester (a model).

**How it showed.** A tenant logged in with her restored password and read all rows, and wrote past triggers. After an interruption it stayed
so. Two testers found it apart.

**Cause.** Grants were committed before the rows, so that owners' functions could run. Row security, policies and triggers came in the last
transaction.

**Fix.** Grants commit together with the policies and triggers: see [the stages of a restore](../restore-stages.md). Row security is on from
the first commit, since `pg_read_all_data` needs no grant. Definer functions and revoked ones are closed until the end.

**Test.** `tests/e2e/test_unfinished_restores.py`.
