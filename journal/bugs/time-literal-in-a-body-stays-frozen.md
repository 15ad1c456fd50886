# A literal time in a body stayed frozen

**Found by** an independent tester (a model).

**How it showed.** `'now'` in a SQL function, a default or a `RETURN` kept the session's first value. Literals ignored a later
`SET TimeZone`.

**Cause.** A plan with such a literal was kept for one session, with no end.

**Fix.** It is kept for one transaction's start, zone and date style. PostgreSQL's freezing of such literals in PL/pgSQL's queries
is not copied: a worker's sessions share plans, so it never held reliably here.

**Test.** `tests/sql/cases/routines/settings_in_bodies.case`.

**Cost.** Such a statement is planned once in each transaction.
