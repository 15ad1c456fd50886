# An unfinished restore let in those who need no grant

**Found by** the author (a model) of an earlier fix, and a reading of the code for the other routes.

**How it showed.** An owner, or a member of `pg_write_all_data`, could write before the triggers and checks stood. An owner saw
all rows of a table with forced row security, and had rights that it had given up. Any role could connect, and use `public`,
though the source had revoked that.

**Cause.** Only grants were held back, and none of these rights comes from one.

**Fix.** The first transaction forces row security, and takes from owners, the database and `public` what the source had revoked.
It lists its relations in the comment of its schema, and the server lets only the restorer write to those.

Giving the membership last was rejected, since the target may have the role already. The first fix knew the relations by a range
of OIDs, which also caught a table that another session made meanwhile.

**Test.** tests/e2e/test_rights_during_a_restore.py.

**Cost.** Each write by a role that is no superuser looks up one schema. Not measured. An owner can still alter, truncate or drop
its table, as in the source.
