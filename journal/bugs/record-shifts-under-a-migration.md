# A record shifted under a migration

**Found by** an independent tester (a model).

**How it showed.** A loop read `SELECT *` into a record and assigned that to a row variable. After another session's
`DROP COLUMN`, the credit got the debit.

**Cause.** The variable took the new columns. A record has no type, so it kept the old ones, and was copied by position.
In PostgreSQL the reader's lock makes the drop wait.

**Fix.** While a running function spans a schema change, every conversion to a row type asks the session first. A record
with the column names of another version of the table is carried over from that. One with other names gets 40001 if its
fields would shift.

Matching by name alone was rejected, since PostgreSQL goes by position and some programs rely on that.

The first try also gave that 40001 to a function that had altered the table itself, which no retry could mend. A call now
remembers which tables it has altered.

**Test.** `tests/sql/cases/values/records_across_migrations.case`.

**Later.** [A later fix](kept-rows-were-known-by-their-names.md) replaced the guess from names.
