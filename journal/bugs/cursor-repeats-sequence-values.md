# A cursor repeated sequence values after ALTER SEQUENCE

**Found by** an independent tester (a model).

**How it showed.** A cursor and another session both got 1, 2 and 3. A rolled-back OWNED BY or SET GENERATED
also gave values again.

**Cause.** `nextval` trusted the shape it was given if the session's last statement was up to date, but a
cursor's is older. And every change replaced the counter, which a rollback brings back.

**Fix.** `nextval` and `setval` always take the counter from the newest catalog. Only a change of the
sequence's options replaces it, as in PostgreSQL.

**Test.** `tests/sql/cases/schema/older_transactions.case`.

**Cost.** One lookup for each value. Not measured.
