# Four dumps that did not restore

Each had been left as an expected failure. None lost data, since each stopped with an error.

**A view in a circle, dumped by 0.4.0.** The view's types come from its function's, and those from the view's, so the dump has them nowhere.
Reading them from the function's body would be a guess: `SELECT 3` serves a view of `int` and one of `numeric`, and `n / 2` tells them
apart. So the restore asks, and `--view` gives the columns of the stand-in that breaks the circle.

**An index that a generated column names, with rows that no longer fit it.** The column holds the index's OID, so the index must come before
the rows, and it refused them. Replacing an index under its OID, or a load that sets entries aside, had been judged too risky. Neither is
needed: `REINDEX` keeps the OID, and the upgrade has a state for an index that is empty and unused. A part that fails is now loaded between two
of them, in one transaction. Each such part rebuilds the table's early indexes.

**`pg_dump`'s script, on a name that 0.4.0 stored without its schema.** Qualifying it would change what it means to some sessions. A session
with an empty `search_path` and `check_function_bodies = off`, as each such script has, now keeps an unknown name as it is written, as
`baton restore` does. A misspelt name in such a script therefore fails when it is used, and not when it is defined.

**A row or key that is too long for Baton.** The dump of PostgreSQL passed it, and the restore stopped.

| Option | |
|---|---|
| Work out Baton's sizes in SQL | A second copy of the encodings, and a near miss would stop a good move |
| Look at the rows as they are dumped | Costs no second read, but tells only at the end, and every machine of a dump would need its own node |
| Evaluate each index's expressions in PostgreSQL | Runs users' functions with the dump's rights |
| **Ask PostgreSQL for the longest rows, and try those** | One more read of the tables at risk, for each index at risk, by all the workers |

It goes by the length of the columns' text. So it can miss a key that an expression makes much longer, or a row that is the longest only in
Baton's encoding. The restore then fails aloud, as before.

**Tests.** The last two of `tests/e2e/test_dump_misfits.py`, `test_pg_dumps_script_keeps_them`, and `test_a_dump_passes_only_rows_that_fit`.
