# A loop that altered its table shifted its later rows

**Found by** an independent tester (a model), twice. No release had it.

**How it showed.** `FOR r IN TABLE bill` dropped a column in its first round. `b = r` then put the dropped value into `b.amount`.

**Cause.** After a body's own change a record [goes by position](kept-rows-were-known-by-their-names.md), as in PostgreSQL. But PostgreSQL refuses
to change the columns under an open query. Baton allows it, and the query goes on giving the old ones.

**Fix.** Once a column comes or goes under any open query or cursor of the session, no change in that transaction counts as its own. A record
then follows its columns, or gets 40001.

**Failed attempts.** The first looked only at `FOR` loops, and only at the table that the loop named. It missed cursors, a caller's query, temporary
tables, partitions and copies. It also counted a rename, which PostgreSQL allows, so a later `ROW(...)` got 40001 on every try.

**Cost.** In such a transaction, a `ROW(...)` or a text for a table that has had a column replaced gets 40001 on every try. PostgreSQL gives 55006.

**Test.** `tests/e2e/test_changes_under_a_reader.py`, `test_a_rename_in_a_loop_is_the_bodys_own` in `test_reloaded_rows.py`, and
`tests/differential/test_kept_rows.py`.
