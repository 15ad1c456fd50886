# Prepared literals and a data-changing WITH ran at other times than in PostgreSQL

**Found by** an independent tester (a model).

**How it showed.** A prepared statement read `'now'` and `timestamptz` literals again on each run. A `WITH` that changed
rows ran a whole batch though only its first row was asked for, so it won a row that the main statement wins in
PostgreSQL.

**Cause.** Such literals were casts at run time, so that sessions could share the plan. A change ignored how many rows
its reader wanted.

**Fix.** The literals are read when the statement is first planned, and that plan is not shared. Later plans read them by
the same clock and time zone, since any schema change causes one. A change in a `WITH` takes
only as many rows as are wanted of it. A reader that asks for a batch still gets one, so which of two changes to a row
wins can still differ, as PostgreSQL's manual allows.

**Test.** `tests/sql/cases/session/times_of_evaluation.case`.

**Cost.** An unprepared statement with such a literal is planned each time. Not measured.
