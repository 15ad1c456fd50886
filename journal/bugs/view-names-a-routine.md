# A literal that named a routine or a type stopped dumps and restores

**Found by** an independent tester (a model). The fixer (a model) found the arrays of types, and the rows.

**How it showed.** One view with a `regproc`, `regprocedure` or `regtype[]` literal stopped every dump. A check or generated column with one refused every row.
A default failed once its function was renamed. A composite literal with any `reg...` field stopped the restore, and so did whatever 0.4.0 had stored without a schema.

**Cause.** These were stored by name, and only a session can look such a name up. Describing a view has no session, and a restore no search path.

**Fix.** From cluster version 5 all are stored as OIDs and shown as names, and a lone routine's is a dependency, as in PostgreSQL. [An earlier try](named-routine-stopped-the-restore.md)
with OIDs lacked that dependency. At version 4 they keep full names, since 0.4.0 would dump the numbers.

A stored name that the binder cannot look up is read when the expression runs. A restore that has nothing else left to try keeps an unknown name as it
is written, so the definition means what it did. Qualifying old names in the dump was rejected: 0.4.0 stored `DEFAULT 'h'` with no cast, the
name may mean another routine in each session, and dumps that exist already would still fail. A second tester (a model) found two gaps: such a name in a policy
stopped the dump's `COPY`, and one in a check stopped the restore. The policy's is now read only if it runs, and the check is left `NOT VALID`.

**Test.** `tests/sql/cases/schema/routines_in_literals.case`, `tests/e2e/test_names_in_old_literals.py`, and `test_literals_name_the_same_objects` in `tests/e2e/test_what_is_dumped_restores.py`.

**Left.** A literal from before version 5 follows no rename until it is defined again. [`pg_dump`'s script keeps it](last-obstacles-to-restores.md) as it is written.
