# A role that a policy shut out could change today's rows

**Found by** an independent tester (a model).

**How it showed.** It imported an older kept snapshot, in which it was still a member, and committed an update, a delete and an insert.

**Cause.** An import left the transaction free to write, and needed no privilege. Every check then read the past.

**Fix.** Such an import is read-only and takes a privilege, and so does what it exports. A saved ordinary token was a second route, and is read-only too once it is old. See [rights in the past](../rights-in-the-past.md).

**Test.** `session/rights_in_the_past.case`, and `test_tokens_pass_between_releases_and_a_left_over_one_cannot_write`.

**Cost.** Roles that read the snapshots of others need `pg_read_history`.
