# An unfinished restore let in those who need no grant

**Found by** the author (a model) of an earlier fix, and a reading of the code for the other routes.

**How it showed.** A member of `pg_write_all_data` could write before the triggers and checks stood. An owner saw all rows of a
table with forced row security, and had rights that it had given up. Any role could connect, and use `public`, though the source
had revoked that.

**Cause.** Only grants were held back, and none of these rights comes from one.

**Fix.** The first transaction forces row security, and takes from owners, the database and `public` what the source had revoked.
The server refuses writes by `pg_write_all_data` to the relations whose OIDs lie between those of the restore's schema and its
record.

Giving that membership last was rejected, since the target may have the role already. Taking it away meanwhile would stop that
role's work on other tables.

**Test.** tests/e2e/test_rights_during_a_restore.py.

**Cost.** A table that another session creates during the restore's first transaction is closed to `pg_write_all_data` too, until
the restore ends.
