# No REVOKE reached a table that was made anew

**Found by** an independent tester (a model).

**How it showed.** After `REVOKE ALL` and `DROP OWNED`, a role still read the dropped table in a kept snapshot.

**Cause.** A dropped table's grants stay until the floor passes, which can now take a year, and no statement can name them.

**Fix.** `DROP OWNED` and `REVOKE ... ON ALL` reach them. An import of the past also needs the privilege on a table that has taken the name.

**Test.** `session/rights_in_the_past.case`.

**Cost.** The grants do not record their schema, so `REVOKE ... ON ALL TABLES IN SCHEMA` reaches the dropped tables of every schema.

**Set aside.** Asking for the new table's privilege in every old snapshot. A job that drops, creates and then grants would cancel running reports.
